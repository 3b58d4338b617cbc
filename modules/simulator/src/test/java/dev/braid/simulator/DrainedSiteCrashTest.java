package dev.braid.simulator;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.cluster.DrawnGeography;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** The placer has not yet had the time to move replicas off the node on which all now depend. */
    @ParameterizedTest
    @CsvSource({"s1, s2-1", "s1, s2-2", "s2, s1-1", "s2, s1-2"})
    void norDoesOneAtASiteOfTwoJustAfterTheDrain(String site, String crashed) {
        form(2);
        keysAfter(15);
        for (Node node : cluster.topology.site(site).nodes()) {
            Requests.ok(cluster, ASKED, "POST nodes/" + node.id() + "/drain", "");
            world.runUntil(() -> cluster.catalog().placement().on(node.id()).isEmpty(), Duration.ofSeconds(60));
        }
        cluster.machine(new NodeId(crashed)).kill();
        // Each look then comes just before a window's deadline.
        world.runFor(Duration.ofMillis(Math.floorMod(950 - world.millis(), 1000)));
        for (int second = 0; second < 10; second++) keysAfter(1);
    }

    private void crashAndExpectWindows() {
        keysAfter(15);
        cluster.machine(new NodeId("s2-1")).kill();
        for (int second = 0; second < 10; second++) keysAfter(1);
    }

    private void form() {
        form(1);
    }

    private void form(int nodesAtTheOthers) {
        var bare = new Topology(DrawnGeography.draw(3, world.forkRandom()).sites().stream()
                .map(site -> new Site(
                        site.name(),
                        site.region(),
                        site.location(),
                        site.streams(),
                        isFirst(site),
                        site.nodes().subList(0, isFirst(site) ? 3 : nodesAtTheOthers),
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
