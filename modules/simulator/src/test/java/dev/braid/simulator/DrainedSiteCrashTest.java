package dev.braid.simulator;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.cluster.DrawnGeography;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three sites ingest. The first has the consoles, and lends two nodes to the trio of each other, which has one of its own. */
class DrainedSiteCrashTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-1");

    @Test
    void aCrashHoldsNoWindow() {
        form();
        crashAndExpectWindows();
    }

    @Test
    void aCrashBesideADrainedSiteHoldsNoWindow() {
        form();
        var drained = new NodeId("s1-1");
        Requests.ok(cluster, ASKED, "POST nodes/" + drained + "/drain", "");
        world.runUntil(() -> cluster.catalog().placement().on(drained).isEmpty(), Duration.ofSeconds(60));
        crashAndExpectWindows();
    }

    private void crashAndExpectWindows() {
        keysAfter(15);
        cluster.machine(new NodeId("s2-1")).kill();
        for (int second = 0; second < 10; second++) keysAfter(1);
    }

    private void form() {
        var bare = new Topology(DrawnGeography.draw(3, world.forkRandom()).sites().stream()
                .map(site -> new Site(
                        site.name(),
                        site.region(),
                        site.location(),
                        site.streams(),
                        isFirst(site),
                        site.nodes().subList(0, isFirst(site) ? 3 : 1),
                        List.of()))
                .toList());
        var topology = new Topology(bare.sites().stream()
                .map(site -> Trios.form(
                        site,
                        List.of(
                                isFirst(site)
                                        ? List.of()
                                        : List.of(site.nodes().getFirst().id(), ASKED, new NodeId("s0-2"))),
                        bare))
                .toList());
        startScript(query("n", "measurements"), PLANNER, topology);
    }

    private static boolean isFirst(Site site) {
        return site.name().equals("s0");
    }
}
