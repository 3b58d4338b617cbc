package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.simulator.check.ResultCheck;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However two queries came by the same LATEST, they see the same rows. */
class SameLatestTest extends ScriptScenario {
    private static final String SLIDING = """
            CREATE VIEW sliding AS SELECT THIS_SECOND() AS ts, target, COUNT(*) AS n
            FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND) GROUP BY target;
            """;

    @ParameterizedTest
    @CsvSource({"seen, true", "counted, false", "counted, true"})
    void aQueryCanNotStartBeforeTheTableThatOthersRead(String view, boolean aSiteIsRetired) {
        start("measurements");
        if (aSiteIsRetired) ok("POST sites/s2/suspend", "");
        long past = now();
        fill(4);
        run(counting("young", latest(view)));
        fill(1);
        long few = countOf("young");

        assertThat(send("POST queries from=" + past, counting("old", latest(view))))
                .isEqualTo(409);
        long began = newest("young").firstWindow();
        ok("POST queries?from=" + began, counting("old", latest(view)));
        for (long window : List.of(began, began + 2, now() + 15))
            assertThat(countOf("young", window)).isEqualTo(countOf("old", window));
        assertThat(countOf("old")).isPositive().isEqualTo(few);
        assertThatNoVersionFollows();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aReaderThatWaitsBeginsWithTheTableAndAgreesInEveryWindow(String table) {
        start("measurements");
        fill(2);
        run(counting("young", table));
        fill(2);
        run(counting("report WITH (allowed_lateness = '20 s')", table));
        long began = newest("young").firstWindow();
        assertThat(newest("report").firstWindow()).isEqualTo(began);
        for (long window = began; window < began + 8; window++)
            assertThat(countOf("report", window)).isEqualTo(countOf("young", window));
        assertThat(countOf("report")).isPositive();
        assertThatNoVersionFollows();
    }

    @Test
    void soDoThoseOfAClustersFirstScript() {
        startScript(
                counting("q", DERIVED_TABLE) + counting("report WITH (allowed_lateness = '20 s')", DERIVED_TABLE),
                PLANNER);
        fill(2);
        long window = now();
        assertThat(countOf("report", window)).isPositive().isEqualTo(countOf("q", window));
        assertThatNoVersionFollows();
    }

    @Test
    void aReaderThatAnEarlierReleaseLeftOnAYoungerTableTakesTheOlder() {
        start(DERIVED_TABLE);
        fill(2);
        run(counting("apart", DERIVED_TABLE));
        long young = now();
        rewriteCatalog(draft -> draft.changeVersion(newest("apart").id(), version -> {
            TableUse use = version.tables().getFirst();
            return version.withTables(List.of(
                    TableUse.of(use.in(version.plan()), new Table(use.table().id(), young, young, null))));
        }));
        assertThat(countOf("apart")).isPositive().isEqualTo(countOf("q"));
        assertThatNoVersionFollows();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void readersOfATableThatIsBuiltOnAnotherAgree(String inner) {
        String outer = "LATEST((SELECT ts, target, (SELECT COUNT(*) FROM " + inner
                + ") AS known FROM counted), DESCRIPTOR(ts), DESCRIPTOR(target)) WHERE known > 3";
        start("measurements");
        long past = now();
        fill(4);
        world.runFor(Duration.ofSeconds(10));
        run(counting("young", outer));
        fill(1);
        world.runFor(Duration.ofSeconds(80));

        assertThat(send("POST queries from=" + past, counting("old", inner))).isEqualTo(409);
        world.runFor(Duration.ofSeconds(30));
        run(counting("report WITH (allowed_lateness = '3 s')", outer));

        long window = now() + 15;
        assertThat(countOf("young", window))
                .isEqualTo(countOf("report", window))
                .isPositive();
        assertThatNoVersionFollows();
    }

    @Test
    void aStreamsPageSaysWhereEachQuerysTablesBegan() {
        start("measurements");
        run(counting("old", latest("seen")));
        world.runFor(Duration.ofSeconds(3));
        run(counting("young", latest("seen")));

        assertThat(ok("GET streams/measurements", "").path("latest_from"))
                .hasToString(
                        "{\"old\":%d,\"young\":%<d}".formatted(newest("old").firstWindow()));
        assertThat(ok("GET streams/measurements", "").path("newest_latest_from"))
                .isEqualTo(ok("GET streams/measurements", "").path("latest_from"));
    }

    @Test
    void aReplacementBringsNoEarlierInputToATableThatHasBegun() {
        startScript(SLIDING + counting("q", "measurements"), PLANNER);
        fill(4);
        run(counting("first", latest("sliding")));
        fill(1);

        run(counting("q", latest("sliding")));

        for (long window : List.of(newest().firstWindow(), now() + 70))
            assertThat(countOf("q", window)).isPositive().isEqualTo(countOf("first", window));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAQueryKeepOtherRowsBecauseItsOtherTableNeedsEarlierInput(boolean beginsTheTable) {
        startScript(SLIDING + counting("q", DERIVED_TABLE), PLANNER);
        fill(4);
        String both =
                counting("two", latest("sliding") + " a LEFT JOIN " + DERIVED_TABLE + " b ON a.target = b.target");
        String one = counting("single", latest("sliding"));

        run(beginsTheTable ? both : one);
        fill(1);
        if (send("POST sql", beginsTheTable ? one : both) == 409) {
            world.runFor(Duration.ofSeconds(150));
            run(both);
        }

        long window = now() + 70;
        assertThat(countOf("two", window)).isPositive().isEqualTo(countOf("single", window));
        assertThatNoVersionFollows();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aReplacementsNewTableHasTheRowsThatAreSentOnceItIsAnswered(String table) {
        start("measurements");

        run(counting("q", table));
        fill(1);

        assertThat(countOf("q")).isPositive().isEqualTo(keysFromAllInput());
    }

    @Test
    void aReplacementThatTakesAColumnOutOfItsTableIsRefused() {
        start("LATEST((SELECT ts, target, rtt_us FROM measurements), DESCRIPTOR(ts), DESCRIPTOR(target))");

        assertThat(send("POST sql", counting("q", TABLE))).isEqualTo(409);
    }

    @Test
    void soIsOneWhoseWiderTableAnotherQueryHasJustBegun() {
        start(TABLE);
        String wider = "LATEST((SELECT ts, target, rtt_us FROM measurements), DESCRIPTOR(ts), DESCRIPTOR(target))";
        run(counting("trial", wider));

        assertThat(send("POST sql", counting("q", wider))).isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts, target, rtt_us * 3 AS v FROM measurements",
                "ts, target, source AS v FROM measurements",
                "ts, PREFIX(target, 32, 128) AS target, rtt_us * 2 AS v FROM measurements",
                "MAX(ts) AS ts, target, SUM(rtt_us) AS v FROM measurements GROUP BY target"
            })
    void soIsOneThatComputesItOtherwiseUnlessItIsForced(String rows) {
        String table = "LATEST((SELECT %s), DESCRIPTOR(ts), DESCRIPTOR(target))";
        start(table.formatted("ts, target, rtt_us * 2 AS v FROM measurements"));
        fill(1);

        assertThat(send("POST sql", counting("q", table.formatted(rows)))).isEqualTo(409);
        assertThat(countOf("q")).isPositive();

        ok("POST sql?force=true", counting("q", table.formatted(rows)));
        assertThat(countOf("q")).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (SELECT ts, rtt_us FROM measurements %s), DESCRIPTOR(ts), DESCRIPTOR()                                                 | m        | WHERE rtt_us > 0
            (SELECT ts, 1 AS k FROM measurements %s), DESCRIPTOR(ts), DESCRIPTOR(k)                                                | m        | WHERE rtt_us > 0
            (SELECT m.ts, %s AS k FROM measurements m LEFT JOIN route_changes r ON rtt_us = origin_as), DESCRIPTOR(ts), DESCRIPTOR(k) | m.rtt_us | r.origin_as
            """)
    void norIsATableEmptiedWhoseKeySaysLittleOfItsRows(String arguments, String before, String after) {
        start("LATEST(" + arguments.formatted(before) + ")");

        assertThat(send("POST sql", counting("q", "LATEST(" + arguments.formatted(after) + ")")))
                .isEqualTo(409);
    }

    @Test
    void aTableOfOtherThingsNeedsNoForce() {
        start(TABLE);

        run(counting("q", "LATEST((SELECT ts, prefix FROM route_changes), DESCRIPTOR(ts), DESCRIPTOR(prefix))"));

        assertThat(countOf("q")).isZero();
    }

    private void assertThatNoVersionFollows() {
        long last = cluster.catalog().queries().getLast().id();
        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.catalog().queries().getLast().id()).isEqualTo(last);
    }
}
