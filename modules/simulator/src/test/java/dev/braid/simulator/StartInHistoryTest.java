package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.SealedLog;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query can start from rows that only raw history has, and gives what it would have given live. */
class StartInHistoryTest extends TableScenario {
    private static final String SLIDE =
            "SELECT region, COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '20' SECOND) GROUP BY 1";
    private static final String PANES =
            "SELECT site, COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '7' DAY) GROUP BY 1";
    private static final String PANES_OF_RESULTS =
            "SELECT COUNT(*) AS n FROM LAGGED(TABLE counted, DESCRIPTOR(ts), INTERVAL '7' DAY)";

    /** Stands for the files, which the first two members of each trio have. */
    private final Map<ExpiredWindows.Read, SealedLog.SealedWindow> files = new HashMap<>();

    private long readNanos = 1_000_000;
    private long from;

    @Override
    ExpiredWindows historyOf(NodeId node) {
        return (read, reply, lacking) -> cluster.running(node).loop().schedule(readNanos, () -> {
            boolean isKeeper = cluster.topology.trio(read.trio()).members().indexOf(node) < 2;
            if (isKeeper && files.containsKey(read)) reply.accept(files.get(read));
            else lacking.run();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SLIDE,
                PANES,
                PANES_OF_RESULTS,
                "SELECT COUNT(*) AS n FROM " + TABLE,
                "SELECT COUNT(*) AS n FROM " + DERIVED_TABLE
            })
    void itGivesEveryWindowThroughAPowerLossOnItsWay(String select) {
        gatherHistory(SLIDE);
        readNanos = 100_000_000;
        Console reader = startInThePast(select);
        record(10);
        assertThat(reader.nextWindow()).isBetween(from + 1, oldestKept());

        loseFiles(name -> name.startsWith("replica/"));
        readNanos = 1_000_000;
        record(70);

        assertThat(reader.isLagging()).as("%s", reader).isFalse();
        assertThat(deliveries.of("past").firstKey()).isEqualTo(from);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aTableThatBeganBeforeTheClusterDidLacksNoPast(String table) {
        String select = "SELECT COUNT(*) AS n FROM " + table;
        gatherHistory(SLIDE + "; CREATE QUERY waits WITH (allowed_lateness = '6 s') AS " + select);
        Console reader = startInThePast(select);
        record(60);

        assertThat(reader.isLagging()).as("%s", reader).isFalse();
        assertThat(deliveries.of("past").firstKey()).isEqualTo(from);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void itHoldsNoLogBackAndADropEndsItWhereItIs() {
        gatherHistory(SLIDE);
        readNanos = 900_000_000;
        Console reader = startInThePast(SLIDE.replace("region", "site"));
        long created = Windows.of(world.millis());
        record(130);
        assertThat(oldestKept()).isGreaterThan(created);

        assertThat(send("DELETE queries/past", "")).isEqualTo(200);
        record(40);
        assertThat(reader.endedBecause()).isNotNull();
        assertThat(reader.nextWindow()).isLessThan(created);
    }

    @Test
    void aTableOverSumsLeavesNoSiteOutUntilItHasReachedTheLogs() {
        gatherHistory(SLIDE);
        readNanos = 900_000_000;
        Console reader = startInThePast("SELECT COUNT(*) AS n FROM " + DERIVED_TABLE);
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        record(10);
        assertThat(newest("past").leftOutSites()).isEmpty();

        readNanos = 1_000_000;
        record(150);
        assertThat(newest("past").leftOutSites()).containsExactly("s2");
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        record(30);
        assertThat(reader.isLagging()).isFalse();
        assertThat(deliveries.of("past").lastEntry().getValue().leftOutSites()).isEmpty();
    }

    @Test
    void aReplacementSumsItsPanesFromHistory() {
        gatherHistory(PANES);
        long first = newest().firstWindow();
        assertThat(send("POST queries", "CREATE OR REPLACE QUERY q AS " + PANES.replace("site", "region")))
                .isEqualTo(200);
        record(30);

        assertThat(console.isLagging()).isFalse();
        assertThat(newest().tables().getFirst().table().firstWindow()).isEqualTo(first);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void itIsRefusedWhereAStreamOrATableHasNoPast() {
        gatherHistory("SELECT COUNT(*) AS n FROM " + TABLE);
        assertThat(send("POST sql", "ALTER STREAM measurements SET (retention = '200 s')"))
                .isEqualTo(200);
        record(30);

        assertThat(send("POST queries from=-150", "CREATE QUERY past AS " + SLIDE))
                .isEqualTo(422);
        assertThat(send("POST queries from=-90", "CREATE QUERY past AS SELECT COUNT(*) AS n FROM route_changes"))
                .isEqualTo(422);
        assertThat(send("POST queries from=-90", "CREATE QUERY past AS SELECT COUNT(*) AS n FROM " + TABLE))
                .isEqualTo(422);
        assertThat(send("POST queries from=-90", "CREATE QUERY past AS " + SLIDE))
                .isEqualTo(200);
    }

    private void gatherHistory(String select) {
        startScript("ALTER STREAM measurements SET (retention = '30 d'); CREATE QUERY q AS " + select, PLANNER);
        from = Windows.of(world.millis());
        feed("s0");
        feed("s2");
        assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
        record(200);
        assertThat(oldestKept()).isGreaterThan(from + 100);
    }

    private Console startInThePast(String select) {
        assertThat(send("POST queries from=" + from, "CREATE QUERY past AS " + select))
                .isEqualTo(200);
        return new Console(cluster, site("s0"), 0, "past", from, deliveries);
    }

    private void record(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (Trio trio : cluster.topology.trios()) {
                SimulatedCluster.Running keeper = cluster.running(trio.members().getFirst());
                if (keeper != null)
                    keeper.loop()
                            .schedule(
                                    0,
                                    () -> copy(
                                            trio.name(),
                                            keeper.member().ingest().sealedLog(trio.name())));
            }
            world.runFor(Duration.ofSeconds(1));
        }
    }

    private void copy(String trio, @Nullable SealedLog log) {
        if (log == null) return;
        for (long window = log.oldestKept(); window < log.sealedBefore(); window++) {
            var read = new ExpiredWindows.Read(trio, "measurements", window, 0);
            if (!files.containsKey(read))
                log.readWithArrivals(window, read.stream(), rows -> files.put(read, rows), () -> {});
        }
    }
}
