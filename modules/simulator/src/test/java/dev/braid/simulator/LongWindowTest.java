package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Table;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.SimulatedSource;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long window keeps its sums through every fault and change, after the input that they came from has expired. */
class LongWindowTest extends TableScenario {
    private static final String BY_PREFIX = """
            SELECT PREFIX(target, 12, 24) AS prefix, COUNT(*) AS n, MAX(rtt_us), COUNT(DISTINCT source)
            FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' HOUR) GROUP BY 1""";
    private static final String BY_SITE = """
            SELECT site, FAMILY(target), COUNT(*) AS n, APPROX_QUANTILE(rtt_us, 0.9)
            FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '3' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, 1, 2""";
    /** Of each second's results, so that no trio can sum it alone. */
    private static final String PEAKS = """
            WITH rates AS (SELECT THIS_SECOND() AS ts, region, PREFIX(target, 12, 24) AS prefix, COUNT(*) AS sent FROM measurements GROUP BY 2, 3)
            SELECT region, prefix, SUM(sent) AS n, MAX(sent) FROM LAGGED(TABLE rates, DESCRIPTOR(ts), INTERVAL '31' DAY) GROUP BY 1, 2""";

    private static String create(String select) {
        return "CREATE OR REPLACE QUERY q AS " + select;
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_PREFIX, BY_SITE, PEAKS})
    void itOutlivesItsInputASplitAReplacementAMendEachDiskAndAPowerLoss(String select) {
        Table panes = fill(create(select));
        int stage = newest().tables().getFirst().stage();

        assertThat(send("PUT slices/q", "{\"stage\": " + stage + ", \"slices\": 2}"))
                .isEqualTo(200);
        isOnTimeAfter(20);
        assertThat(cluster.catalog().replicas())
                .anyMatch(replica -> replica.serving() && replica.partition().slices() == 2);
        assertThat(send("POST queries", create(select + " HAVING n > 1"))).isEqualTo(200);
        isOnTimeAfter(8);

        for (NodeId member : cluster.ingestNodes(site("s0"))) {
            cluster.machine(member).losePower();
            cluster.machine(member).disk().wipe();
            cluster.machine(member).start();
            world.runFor(Duration.ofSeconds(15));
        }
        loseFiles(name -> name.startsWith("replica/") && panes.hasShares());
        isOnTimeAfter(30);

        assertThat(newest().tables().getFirst().table()).isEqualTo(panes);
        checkResults();

        sources.forEach(SimulatedSource::stop);
        isOnTimeAfter(6);
        long total = total();
        stopQuery();
        assertThat(send("POST queries", create(select + " HAVING n >= 2"))).isEqualTo(200);
        follow();
        isOnTimeAfter(20);
        assertThat(total()).isEqualTo(total).isPositive();
    }

    @Test
    void aSuspendedSitesSumsLeaveItAndComeBackWithWhatTheSiteSavedMeanwhile() {
        fill(create(BY_SITE));
        long both = total();
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        isOnTimeAfter(8);
        assertThat(total()).isBetween(1L, both - 1);
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        isOnTimeAfter(20);
        assertThat(total()).isGreaterThan(both);
        checkResults();
    }

    @Test
    void itCountsTheBacklogThatItsQueryWaitsFor() {
        startScript("CREATE QUERY q WITH (allowed_lateness = '20 s') AS " + BY_SITE, PLANNER);
        for (int number = 0; number < 3; number++) feed("s0", number);
        world.runFor(Duration.ofSeconds(5));
        sources.getLast().fallSilent(Duration.ofSeconds(26));
        world.runFor(Duration.ofSeconds(90));
        assertThat(sources.getLast().batches)
                .anyMatch(sent ->
                        sent.receipt != null && !sent.receipt.lateWindows().isEmpty());

        loseFiles(name -> name.startsWith("replica/"));
        isOnTimeAfter(30);
        checkResults();
    }

    @Test
    void otherSumsAreRebuiltFromTheInputIfItIsKeptAndRefusedIfNot() {
        startScript(create(BY_SITE), PLANNER);
        long first = newest().firstWindow();
        feed("s0");
        isOnTimeAfter(70);
        assertThat(send("POST queries", create(BY_PREFIX))).isEqualTo(200);
        isOnTimeAfter(10);
        assertThat(newest().tables().getFirst().table().firstWindow()).isEqualTo(first);
        checkResults();

        expire();
        assertThat(send("POST queries", create(BY_SITE))).isEqualTo(409);
    }

    private Table fill(String script) {
        startScript(script, PLANNER);
        feed("s0");
        feed("s2");
        world.runFor(Duration.ofSeconds(10));
        expire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        return newest().tables().getFirst().table();
    }

    private void isOnTimeAfter(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
        assertThat(console.nextWindow())
                .as("%s", console)
                .isGreaterThan(newest().plan().windowAt(world.millis()) - 2);
    }

    private void checkResults() {
        new ResultCheck(cluster, sources, deliveries).run();
    }

    /** Of the column n, in the newest window that has rows. */
    private long total() {
        return deliveries.of("q").reversed().values().stream()
                .map(window -> new String(window.rowsJson(), StandardCharsets.UTF_8))
                .mapToLong(rows -> Pattern.compile("\"n\":([0-9]+)")
                        .matcher(rows)
                        .results()
                        .mapToLong(n -> Long.parseLong(n.group(1)))
                        .sum())
                .limit(3)
                .max()
                .orElseThrow();
    }
}
