package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows of over an hour, which are rolled up from panes. */
class LongWindowsTest {
    private static final String CALLS =
            "COUNT(*), SUM(n), MIN(x), MAX(tag), COUNT(DISTINCT n), COUNT(DISTINCT source), QUANTILE_DISC(n, 0.5), AVG(d)";
    private static final int HOUR = 3600;
    private static final int DAY = 24 * HOUR;
    /** The test's windows are this far apart. */
    private static final int STRIDE = 199;

    /** The pane is what the bounds are rounded to. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TUMBLE(M, INTERVAL '2' HOUR)                                          | 7200 | 0    | 7200 | 0   | 1  | tag
            TUMBLE(M, INTERVAL '90' MINUTE, INTERVAL '7' SECOND)                  | 5400 | 0    | 5400 | 7   | 1  | region, ok
            HOP(M, INTERVAL '10' MINUTE, INTERVAL '65' MINUTE)                    | 3900 | 0    | 600  | 0   | 1  | region, tag
            HOP(M, INTERVAL '2' HOUR, INTERVAL '70' MINUTE, INTERVAL '-1' MINUTE) | 4200 | 0    | 7200 | -60 | 1  | target
            HOP(M, INTERVAL '1' SECOND, INTERVAL '3777' SECOND)                   | 3777 | 0    | 1    | 0   | 60 | target
            LAGGED(M, INTERVAL '2' HOUR)                                          | 7200 | 1    | 1    | 0   | 60 | site
            LAGGED(M, INTERVAL '10' MINUTE, INTERVAL '1' HOUR)                    | 600  | 3600 | 1    | 0   | 60 | ok
            """)
    void equalDuckDbHoweverTheyAreSlicedOrStarted(
            String window, int size, int delay, int slide, int offset, int pane, String keys) throws SQLException {
        String braid = "SELECT window_start, window_end, %s, %s FROM %s GROUP BY window_start, window_end, %1$s"
                .formatted(keys, CALLS, window.replace("(M,", "(TABLE m, DESCRIPTOR(ts),"));
        agree(braid, now -> {
            long end = now + 1 - delay;
            if (Math.floorMod(end - size - offset, slide) != 0) return null;
            long start = (end - size) / pane * pane;
            if (delay > 1) end = end / pane * pane;
            return "SELECT %d000, %d000, %s, %s FROM m WHERE ts >= %1$d000 AND ts < %2$d000 GROUP BY %3$s"
                    .formatted(start, end, keys, CALLS);
        });
    }

    @Test
    void aSecondLooksUpItsBaselineInAUnionsPanes() throws SQLException {
        agree("""
                WITH u AS (SELECT ts, tag, n FROM m UNION ALL SELECT ts, tag, n FROM r),
                     base AS (SELECT tag, MAX(n) AS most, SUM(n) AS total FROM LAGGED(TABLE u, DESCRIPTOR(ts), INTERVAL '70' MINUTE) GROUP BY tag)
                SELECT m.tag, m.n, most, total FROM m JOIN base ON base.tag = m.tag""", now -> """
                WITH u AS (SELECT ts, tag, n FROM m UNION ALL SELECT ts, tag, n FROM r),
                     base AS (SELECT tag, MAX(n) AS most, SUM(n) AS total FROM u WHERE ts >= %d000 AND ts < %d000 GROUP BY tag)
                SELECT m.tag, m.n, most, total FROM m JOIN base ON base.tag = m.tag WHERE ts // 1000 = %2$d""".formatted((now - 4200) / 60 * 60, now));
    }

    @Test
    void anHourIsPairedWithTheOneBefore() throws SQLException {
        agree("""
                WITH h AS (SELECT window_start, window_end, tag, SUM(n) AS n FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY 1, 2, 3)
                SELECT a.tag, a.n, b.n AS was FROM h a JOIN h b ON a.tag = b.tag AND b.window_end = a.window_start""", now -> (now + 1) % HOUR != 0 ? null : """
                WITH h AS (SELECT ts // 3600000 AS hour, tag, SUM(n) AS n FROM m GROUP BY 1, 2)
                SELECT a.tag, a.n, b.n FROM h a JOIN h b ON a.tag = b.tag AND b.hour = a.hour - 1 WHERE a.hour = %d""".formatted(now / HOUR));
    }

    @Test
    void aCalendarsUnitSoFarIsAGroupOfALongerWindow() throws SQLException {
        agree(
                """
    SELECT ok, COUNT(*) FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '10' MINUTE, INTERVAL '2' HOUR)
    GROUP BY ok, DATE_TRUNC('hour', ts) HAVING DATE_TRUNC('hour', ts) = DATE_TRUNC('hour', THIS_SECOND())""",
                now -> (now + 1) % 600 != 0
                        ? null
                        : "SELECT ok, COUNT(*) FROM m WHERE ts // 1000 BETWEEN %d AND %d GROUP BY ok"
                                .formatted(now / HOUR * HOUR, now));
    }

    @Test
    void aDayOfSecondsTakesAboutTheMemoryOfAMinute() {
        assertThat(stateBytes("HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '1' DAY)", DAY + HOUR))
                .isLessThan(stateBytes("HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)", 70));
        String month = "TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '31' DAY)";
        assertThat(stateBytes(month, 2 * HOUR)).isEqualTo(stateBytes(month, 2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT n FROM HOP(M, INTERVAL '1' HOUR, INTERVAL '1' DAY)                                               | keeps only sums
            SELECT COUNT(*) FROM HOP(M, INTERVAL '1' SECOND, INTERVAL '1' DAY) WHERE ts <> THIS_SECOND()            | keeps only sums
            SELECT COUNT(*) FROM LAGGED(M, INTERVAL '32' DAY)                                                       | to 31 days
            SELECT COUNT(*) FROM LAGGED(M, INTERVAL '10' SECOND, INTERVAL '1' DAY)                                  | steps of 3600 s
            WITH h AS (SELECT window_start s, window_end e, n FROM LAGGED(M, INTERVAL '1' DAY) GROUP BY 1, 2, 3) SELECT a.n FROM h a JOIN h b ON a.n = b.n AND b.e = a.e - INTERVAL '1' DAY | start is rounded
            """)
    void whatPanesCannotGiveIsRefused(String select, String reason) {
        assertThatThrownBy(
                        () -> Agreement.plan("CREATE QUERY q AS " + select.replace("(M,", "(TABLE m, DESCRIPTOR(ts),")))
                .hasMessageContaining(reason);
    }

    private static long stateBytes(String window, int seconds) {
        QueryPlan plan = Agreement.plan(
                "CREATE QUERY q AS SELECT region, n, COUNT(*) FROM " + window + " GROUP BY window_end, region, n");
        CompiledQuery query = Engine.compile(plan);
        var rows = new Rows(Schema.parse("ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT"));
        var random = new SplittableRandom(1);
        for (int row = 0; row < 5000; row++) {
            rows.longs(0).add(TestData.FIRST * 1000);
            rows.column(1).addNull();
            rows.column(2).addNull();
            rows.longs(3).add(random.nextInt(200));
        }
        byte[] frame = query.siteRunner(0, "europe", "ams")
                .run(
                        TestData.FIRST,
                        List.of(Batch.of("p", TestData.FIRST * 1000, TestData.FIRST * 1000 + 1, false, rows)));
        StageRunner runner = query.stageRunner(1, TestData.FIRST);
        for (int second = 0; second < seconds; second++) {
            runner.accept(0, frame);
            runner.advance();
        }
        return runner.stateBytes();
    }

    /** Asks DuckDB about the seconds that have rows, or lie beside the start of a minute that is a multiple of ten. */
    private static void agree(String select, LongFunction<@Nullable String> duckSql) throws SQLException {
        QueryPlan plan = Agreement.plan("CREATE QUERY q AS " + select);
        assertThat(plan.hasUnboundedHistory()).isFalse();
        try (var data = new TestData(select.length(), 80, STRIDE)) {
            var whole = new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST);
            var sliced = new ReferenceRun(plan, Engine.compile(plan), TestData.REGIONS, TestData.FIRST, 2);
            int compared = 0;
            for (long now = TestData.FIRST; now < TestData.FIRST + (long) data.windows * STRIDE; now++) {
                if (now % 1013 == 0 || now % 3000 == 2998) sliced.reslice(1 + (int) (now % 3));
                if (now % 4999 == 0) {
                    sliced = new ReferenceRun(
                            plan, Engine.compile(plan), TestData.REGIONS, now - LookBack.besidesPanes(plan), 2);
                    for (StageTable table : StageTable.all(plan))
                        sliced.startTable(table.stage(), table.operator(), TestData.FIRST, List.of(), data::inputs);
                    while (sliced.window() < now) sliced.next(data.inputs(sliced.window()));
                }
                List<List<Object>> rows = TestData.values(whole.next(data.inputs(now)));
                assertThat(TestData.values(sliced.next(data.inputs(now)))).isEqualTo(rows);
                assertThat(sliced.isPartial(now)).isEqualTo(whole.isPartial(now));
                String oracle = duckSql.apply(now);
                if (oracle == null) assertThat(rows).isEmpty();
                else if (duckSql.apply(now - 1) == null
                        || (now + 2) % 600 < 4
                        || !data.inputs(now).isEmpty()) {
                    List<List<Object>> expected = data.ask(oracle + " ORDER BY ALL");
                    assertThat(Agreement.same(rows, expected))
                            .as("in window %d, %s and %s", now, rows, expected)
                            .isTrue();
                    compared += rows.size();
                }
            }
            assertThat(compared).isGreaterThan(10);
        }
    }
}
