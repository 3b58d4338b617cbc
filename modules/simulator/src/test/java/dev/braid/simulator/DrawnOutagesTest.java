package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.check.TableCheck;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tables over sums, through outages that overlap and outlast their baselines. {@code -Doutages.seeds=N -Doutages.steps=10} draws more. With
 * {@code -Doutages.long=true} they outlast the retention time too, and spare the consoles' sites, whose windows would expire.
 */
class DrawnOutagesTest extends OutageScenario {
    private static final boolean LONG = Boolean.getBoolean("outages.long");
    private static final int SITES = LONG ? 8 : 6;
    private static final String COUNTS = """
            CREATE OR REPLACE QUERY %s WITH (leave_out_after = '%d s') AS
            WITH t AS (SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target)
            SELECT COUNT(*) AS targets, SUM(n) AS total%d FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(target));
            """;
    private static final String SQL = COUNTS.formatted("counts", 2, 0) + COUNTS.formatted("slow_counts", 20, 0) + """
            CREATE QUERY regional WITH (leave_out_after = '2 s') AS
            WITH t AS (SELECT THIS_SECOND() AS ts, region, target, COUNT(*) AS n FROM measurements GROUP BY region, target)
            SELECT region, COUNT(*) AS targets, SUM(n) AS total FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(region, target)) GROUP BY region;
            CREATE QUERY hours WITH (leave_out_after = '2 s') AS
            WITH t AS (SELECT THIS_SECOND() AS ts, COUNT(DISTINCT target) AS n FROM measurements)
            SELECT SUM(n) AS total FROM LAGGED(TABLE t, DESCRIPTOR(ts), INTERVAL '2' HOUR);
            """;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("outages.seeds", 1))
                .map(seed -> seed + Long.getLong("outages.first", 0));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWindowIsRightAndAllRowsAreBackInTheEnd(long seed) {
        start(seed, SITES, RoutineOutageTest.SQL.replaceFirst("(?s)CREATE QUERY.*", "") + SQL);
        if (LONG) Requests.ok(cluster, new NodeId("s0-1"), "PUT retention", "{\"retention_s\": 60}");
        var tables = new TableCheck(cluster, deliveries);
        var random = world.forkRandom();
        for (int step = 1; step <= Integer.getInteger("outages.steps", 5); step++) {
            String site = "s" + random.nextInt(LONG ? 2 : 0, SITES);
            Runnable undo = switch (random.nextInt(6)) {
                case 0, 1 -> cut(site);
                case 2 -> switchOff(site);
                case 3 -> {
                    send(site + "-1", "POST sites/" + site + "/suspend", "");
                    yield () -> send(site + "-1", "POST sites/" + site + "/resume", "");
                }
                case 4 -> {
                    send(site + "-1", "POST queries", COUNTS.formatted("counts", 2, step));
                    yield () -> {};
                }
                default -> {
                    var node = new NodeId(site + "-4");
                    Machine machine = cluster.machine(node);
                    if (machine.isUp() && tables.survivesWithout(List.of(node))) {
                        machine.losePower();
                        machine.disk().wipe();
                        machine.start();
                    }
                    yield () -> {};
                }
            };
            world.after(Duration.ofSeconds(random.nextInt(5, LONG ? 300 : 120)), undo);
            run(random.nextDouble(1, 60));
        }
        run(LONG ? 305 : 125);
        for (int site = 0; site < SITES; site++)
            assertThat(ask("s0-1", "POST sites/s" + site + "/resume").status()).isEqualTo(200);
        awaitAllSites(300);
        checkResults();
    }
}
