package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reader fills its own copy of a LATEST of sums, so all must have the same panes below it. */
class LatestOfPanesTest extends ScriptScenario {
    private static final String WAITING = " WITH (allowed_lateness = '3 s')";

    @ParameterizedTest
    @ValueSource(strings = {"seen", "counted"})
    void aLaterReaderFillsItFromTheSameLongWindow(String rows) {
        start("measurements");
        run(totals("old", rows));
        fill(6);
        run(totals("young", rows));
        fill(2);

        long window = now() + 6;
        assertThat(countOf("young", window)).isPositive().isEqualTo(countOf("old", window));
        long sum = countOf("old", window);
        ok("DELETE queries/old", "");
        world.runFor(Duration.ofSeconds(70));
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        assertThat(countOf("young", now() + 20)).isEqualTo(sum);
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @CsvSource({
        "seen, true, young",
        "seen, false, young",
        "counted, true, young",
        "counted, false, young",
        "seen, false, q",
        "counted, false, q"
    })
    void soDoesOneWithAnotherLateness(String rows, boolean waits, String name) {
        start("measurements");
        fill(2);
        world.runFor(Duration.ofSeconds(5));
        run(totals("old" + (waits ? "" : WAITING), rows));
        fill(6);
        world.runFor(Duration.ofSeconds(70));

        run(totals(name + (waits ? WAITING : ""), rows));
        fill(2);

        long window = now() + 16;
        assertThat(countOf(name, window)).isPositive().isEqualTo(countOf("old", window));
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {"seen", "counted"})
    void noneStartsBeforeTheTable(String rows) {
        start("measurements");
        long past = now();
        fill(3);
        run(totals("young", rows));
        assertThat(send("POST queries from=" + past, totals("old" + WAITING, rows)))
                .isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource({"seen, true", "counted, true", "seen, false", "counted, false"})
    void norJoinsItWithOlderPanesOfItsOwn(String rows, boolean waits) {
        String old = totals("old" + (waits ? WAITING : ""), rows);
        start("measurements");
        run(old.replace(latest("totals"), "totals"));
        fill(3);
        run(totals("young", rows));
        fill(3);
        assertThat(send("POST sql", old)).isEqualTo(409);
        assertThat(countOf("young", now() + 10)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"seen", "counted"})
    void onceTheInputHasExpiredOnlyAReaderWithTheSameLatenessIsTaken(String rows) {
        start("measurements");
        run(totals("old", rows));
        fill(2);
        expire();

        assertThat(send("POST sql", totals("young" + WAITING, rows))).isEqualTo(409);

        run(totals("young", rows));
        long window = now() + 6;
        assertThat(countOf("young", window)).isPositive().isEqualTo(countOf("old", window));
    }

    @Test
    void readersThatAnEarlierReleaseLeftOnUnequalPanesDoNotBothGoOn() {
        start("measurements");
        run(totals("old", "seen"));
        fill(2);
        run(totals("young" + WAITING, "seen"));
        expire();
        long began = now();
        rewriteCatalog(draft -> draft.changeVersion(
                newest("young").id(),
                version -> version.withTables(version.tables().stream()
                        .map(use -> use.table().isOfPanes()
                                ? TableUse.of(
                                        use.in(version.plan()),
                                        Table.ofShares(use.table().id(), began))
                                : use)
                        .toList())));
        assertThat(newest("young").stoppedBecause()).contains("old has the same LATEST");
        assertThat(send("POST sql", totals("young" + WAITING, "seen"))).isEqualTo(409);
        assertThat(countOf("old")).isPositive();
    }

    private static String totals(String name, String rows) {
        return """
                CREATE OR REPLACE QUERY %s AS WITH totals AS (
                  SELECT THIS_SECOND() AS ts, FAMILY(target) AS target, COUNT(*) AS n
                  FROM HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '2' HOUR) GROUP BY FAMILY(target))
                SELECT SUM(n) AS n FROM %s""".formatted(name, rows, latest("totals"));
    }
}
