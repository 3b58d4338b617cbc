package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ArrivalWatch;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with an allowed lateness that is longer than anything which the placer and the replicas would otherwise put up with. */
class LatenessTest extends TableScenario {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND)";

    @Test
    void aBacklogCountsInItsOwnWindowsThoughTheRetentionIsShorterAndEveryNodeRestarts() {
        begin(100, COUNT);
        assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
        // The backlog's arrival may expire before the run ends.
        new ArrivalWatch(cluster, sources).start();
        sources.getFirst().fallSilent(Duration.ofSeconds(30));
        world.runFor(Duration.ofSeconds(60));
        assertThat(sources.getFirst().lateWindows()).hasSizeGreaterThan(25);
        long last = sources.getFirst().lateWindows().last();
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(30));
        long calm = Windows.of(world.millis()) - 100;
        world.runFor(Duration.ofSeconds(60));

        assertThat(console.nextWindow()).isBetween(last + 6, Windows.of(world.millis()) - 100);
        assertThat(deliveries.lateFrom(calm)).isEmpty();
        assertThat(deliveries.of("q").values())
                .extracting(ResultWindow::missingSources)
                .containsOnly(0);
        assertThat(cluster.complaints()).isEmpty();
        check();
    }

    @Test
    void aLatenessThatIsAddedCanBeTakenBackAtOnce() {
        begin(0, COUNT);
        long from = console.nextWindow();
        replace(900);
        world.runFor(Duration.ofSeconds(20));
        assertThat(console.nextWindow()).isEqualTo(newest().firstWindow());
        assertThat(deliveries.lateFrom(from)).isEmpty();
        assertThat(cluster.complaints()).isEmpty();
        replace(0);
        world.runFor(Duration.ofSeconds(10));
        assertThat(console.nextWindow()).isGreaterThan(Windows.of(world.millis()) - 2);
        check();
    }

    @Test
    void aReplacementAndASuspensionTakeEffectAtTheQuerysOwnPresent() {
        begin(900, COUNT);
        replace(900, COUNT.replace("AS n", "AS pings"));
        assertThat(newest().firstWindow()).isLessThan(Windows.of(world.millis()) - 890);
        Machine restarted = cluster.machine(site("s0").nodes().getFirst().id());
        restarted.kill();
        restarted.start();
        world.runFor(Duration.ofSeconds(30));

        site("s2").nodes().forEach(node -> cluster.machine(node.id()).kill());
        world.runFor(Duration.ofSeconds(15));
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        world.runFor(Duration.ofSeconds(15));
        Query without = newest();
        assertThat(without.leftOutSites()).containsExactly("s2");
        assertThat(console.nextWindow()).isGreaterThan(Windows.of(world.millis()) - 902);
        check();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts, target FROM measurements",
                "SELECT DISTINCT ts, target FROM measurements",
                "SELECT MAX(ts) AS ts, target, ARG_MAX(source, ts) AS probe FROM measurements GROUP BY target",
                "SELECT ts, target FROM measurements QUALIFY ROW_NUMBER() OVER (PARTITION BY target ORDER BY ts DESC) = 1",
                "SELECT ts, target, owner FROM measurements LEFT JOIN owners ON LONGEST_MATCH(prefix, target)"
            })
    void aBacklogReachesATableThatChoosesRowsThoughItsQueryBeginsToWaitMeanwhile(String rows) {
        String newest =
                "SELECT SUM(EPOCH_MS(ts) %% 1000000) AS n FROM LATEST((%s), DESCRIPTOR(ts), DESCRIPTOR(target))";
        startScript(
                "CREATE TABLE owners (prefix CIDR, owner VARCHAR, PRIMARY KEY (prefix));"
                        + text(0, newest.formatted(rows)) + ";CREATE QUERY plain AS "
                        + newest.formatted("SELECT * FROM seen"),
                PLANNER);
        new Console(cluster, site("s0"), 0, "plain", newest("plain").firstWindow(), deliveries);
        feed("s0");
        expire();
        assertThat(send("PUT retention", "{\"retention_s\": 600}")).isEqualTo(200);
        world.runFor(Duration.ofSeconds(100 - Windows.of(world.millis()) % 60));
        sources.getFirst().stop();
        for (int number = 1; number < 4; number++)
            sources.add(new SimulatedSource(
                    cluster,
                    site("s0"),
                    cluster.catalog().findStream(DrawnGeography.MEASUREMENTS),
                    number,
                    SimulatedSource.Manner.DECLARING));
        sources.subList(1, 4).forEach(SimulatedSource::start);
        world.runFor(Duration.ofSeconds(2));
        sources.getLast().fallSilent(Duration.ofSeconds(25));
        world.runFor(Duration.ofSeconds(28));
        sources.forEach(SimulatedSource::stop);
        assertThat(sources.getLast().lateWindows()).hasSizeGreaterThan(20);
        long sum = keysAfter(5);
        assertThat(sum).isEqualTo(numberIn(deliveries.of("plain").lastEntry().getValue()));

        assertThat(send("POST queries", text(20, newest.formatted(rows)).replace(" q ", " report ")))
                .isEqualTo(200);
        new Console(cluster, site("s0"), 0, "report", newest("report").firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(30));
        assertThat(numberIn(deliveries.of("report").lastEntry().getValue())).isEqualTo(sum);
    }

    @Test
    void aBacklogReachesTheTableOfAQueryThatWaitsForLongerThanInputIsKept() {
        String sum = "SELECT SUM(EPOCH_MS(ts) % 1000000) AS n FROM " + DERIVED_TABLE;
        startScript(text(0, sum), PLANNER);
        feed("s0");
        expire();
        sources.getFirst().stop();
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (int number = 1; number < 4; number++)
            sources.add(new SimulatedSource(cluster, site("s0"), stream, number, SimulatedSource.Manner.DECLARING));
        world.runFor(Duration.ofSeconds(100 - Windows.of(world.millis()) % 60));
        sources.subList(1, 4).forEach(SimulatedSource::start);
        world.runFor(Duration.ofSeconds(2));
        sources.getLast().fallSilent(Duration.ofSeconds(25));
        world.runFor(Duration.ofSeconds(28));
        sources.forEach(SimulatedSource::stop);
        long expected = keysAfter(5);
        assertThat(baseline().fromWindow())
                .isBetween(
                        sources.getLast().lateWindows().first() + 5,
                        sources.getLast().lateWindows().last());

        for (String name : List.of("report", "heir")) {
            assertThat(send("POST queries", text(100, sum).replace(" q ", " " + name + " ")))
                    .isEqualTo(200);
            new Console(cluster, site("s0"), 0, name, newest(name).firstWindow(), deliveries);
            if (newest().isOpen()) assertThat(send("DELETE queries/q", "")).isEqualTo(200);
            world.runFor(Duration.ofSeconds(40));
        }
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(140));

        for (String name : List.of("report", "heir"))
            assertThat(deliveries.of(name).values())
                    .extracting(TableScenario::numberIn)
                    .hasSizeGreaterThan(60)
                    .containsOnly(expected);
    }

    private void begin(int seconds, String select) {
        startScript(text(seconds, select), PLANNER);
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (int number = 0; number < 4; number++)
            sources.add(new SimulatedSource(cluster, site("s0"), stream, number, SimulatedSource.Manner.DECLARING));
        sources.forEach(SimulatedSource::start);
        world.runFor(Duration.ofSeconds(5));
    }

    private static String text(int seconds, String select) {
        return "CREATE OR REPLACE QUERY q WITH (allowed_lateness = '" + seconds + " s') AS " + select;
    }

    private void replace(int seconds) {
        replace(seconds, COUNT);
    }

    private void replace(int seconds, String select) {
        assertThat(send("POST queries", text(seconds, select))).isEqualTo(200);
    }

    private void check() {
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(3));
        new ResultCheck(cluster, sources, deliveries).run();
    }
}
