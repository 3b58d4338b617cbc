package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trios;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.cluster.DrawnGeography;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site joins a region whose only other site is suspended, once a table's input has expired. Simulator seed 52001159. */
class NewSiteInSuspendedRegionTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-1");
    private static final String NEW_SITE = """
            {"name": "s2", "region": "r1", "location": [50, 10], "streams": ["measurements"], "consoles": false, "nodes": [
             {"name": "s2-1", "peer": "s2:7001", "http": "s2:8001"},
             {"name": "s2-2", "peer": "s2:7002", "http": "s2:8002"},
             {"name": "s2-3", "peer": "s2:7003", "http": "s2:8003"}]}""";

    @Test
    void theRegionHasItsEarlierRowsAgainAndAResumeLosesNoRow() {
        long without = suspendS1();
        addS2();
        assertThat(keysAfter(1)).isGreaterThan(without);
        Requests.ok(cluster, ASKED, "POST sites/s1/resume", "");
        assertThat(keysAfter(20)).isEqualTo(keysFromAllInput());
        new ResultCheck(cluster, sources, deliveries).run();
    }

    /** Simulator seed 258. */
    @Test
    void aSiteThatIsItselfSuspendedBeforeItOpensIsInNoTable() {
        startScript(query("n", REGIONAL_TABLE), PLANNER, DrawnGeography.draw(2, world.forkRandom()));
        operatorsNode = ASKED;
        feed("s1");
        fillAndExpire();
        Requests.ok(cluster, ASKED, "POST sites", NEW_SITE);
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        startS2();
        assertThat(world.runUntil(() -> cluster.catalog().isOpened("s2"), Duration.ofSeconds(90)))
                .isTrue();
        keysAfter(20);
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");

        feed("s2");
        long without = keysAfter(10);
        sources.getLast().stop();
        assertThat(keysAfter(10)).isEqualTo(without);
        Requests.ok(cluster, ASKED, "POST sites/s2/resume", "");
        assertThat(keysAfter(30)).isEqualTo(keysFromAllInput()).isGreaterThan(without);
        assertThat(lastWindow().leftOutSites()).isEmpty();
    }

    private long suspendS1() {
        startScript(query("n", REGIONAL_TABLE), PLANNER, DrawnGeography.draw(2, world.forkRandom()));
        operatorsNode = ASKED;
        feed("s1");
        long all = fillAndExpire();
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": 86400}");
        Requests.ok(cluster, ASKED, "POST sites/s1/suspend", "");
        long keys = keysAfter(80);
        assertThat(keys).isLessThan(all);
        return keys;
    }

    private void startS2() {
        var site = new Site(
                "s2",
                "r1",
                site("s1").location(),
                List.of(DrawnGeography.MEASUREMENTS),
                false,
                IntStream.rangeClosed(1, Trios.SIZE)
                        .mapToObj(number -> DrawnGeography.node("s2", number))
                        .toList(),
                List.of());
        cluster.startMachines(Trios.form(site, List.of(List.of()), cluster.topology));
    }

    private void addS2() {
        startS2();
        Requests.ok(cluster, ASKED, "POST sites", NEW_SITE);
        assertThat(world.runUntil(() -> newest().trios().contains("s2"), Duration.ofSeconds(90)))
                .isTrue();
        keysAfter(20);
        assertThat(lastWindow().leftOutSites()).containsExactly("s1");
    }

    private ResultWindow lastWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }
}
