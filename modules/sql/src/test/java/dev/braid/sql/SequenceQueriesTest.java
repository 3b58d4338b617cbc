package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Stage;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** LAG, sessions and ASOF JOIN give DuckDB's rows, however they are sliced and whenever they start. */
class SequenceQueriesTest {
    /** Each row with its session's bounds, by the manual's rule. It takes the keys, the gap and the greatest length. */
    static final String SESSIONS = """
            WITH gaps AS (SELECT *, COALESCE(ts - lag(ts) OVER (PARTITION BY %1$s ORDER BY ts) >= %2$d, true) AS begins FROM %4$s),
            runs AS (SELECT *, max(ts) FILTER (begins) OVER (PARTITION BY %1$s ORDER BY ts) AS began FROM gaps),
            cuts AS (SELECT *, CASE WHEN ts < began // 1000 * 1000 + %3$d THEN began // 1000 * 1000 + %3$d
                                    ELSE (ts // %3$d + 1) * %3$d END AS cut,
                               max(ts) OVER (PARTITION BY %1$s, began) + %2$d AS ends FROM runs)
            SELECT *, min(ts) OVER (PARTITION BY %1$s, began, cut) AS window_start, least(cut, ends) AS window_end FROM cuts""";

    @Test
    void lag() throws SQLException {
        try (var data = new TestData(1, 24)) {
            for (String keys :
                    List.of("", "PARTITION BY source, target", "PARTITION BY region, tag", "PARTITION BY n % 3"))
                for (String call : List.of("n, 1", "tag, 2", "target, 3", "ts, 1"))
                    for (int range : List.of(1, 4)) {
                        String value = call.substring(0, call.indexOf(','));
                        String over = " OVER (" + keys + " ORDER BY ts, " + value;
                        agree(
                                data,
                                "SELECT ts AS t, %s, LAG(%s) OVER (%s ORDER BY ts RANGE INTERVAL '%d' SECOND PRECEDING) FROM m"
                                        .formatted(value, call, keys, range),
                                "SELECT ts, %s, CASE WHEN ts - lag(%s)%s) <= %d000 THEN lag(%s)%s) END FROM m QUALIFY ts // 1000 = @"
                                        .formatted(value, call.replace(value, "ts"), over, range, call, over));
                    }
            agree(
                    data,
                    "SELECT site, n, LAG(n, 1, -7) OVER (PARTITION BY site ORDER BY n DESC), RANK() OVER (ORDER BY n) FROM m",
                    "SELECT site, n, LAG(n, 1, -7) OVER (PARTITION BY site ORDER BY n DESC), RANK() OVER (ORDER BY n) FROM m WHERE ts // 1000 = @");
            agree(data, """
                  SELECT site, COUNT(*) - LAG(COUNT(*)) OVER (PARTITION BY site ORDER BY window_start RANGE INTERVAL '30' SECOND PRECEDING)
                  FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_start, window_end, site""", """
                  SELECT site, c - lag(c) OVER (PARTITION BY site ORDER BY w)
                  FROM (SELECT site, ts // 2000 AS w, COUNT(*) AS c FROM m GROUP BY ALL) QUALIFY 2 * w + 1 = @""");
            agree(
                    data,
                    "SELECT ts, tag FROM m QUALIFY ts - LAG(ts) OVER (PARTITION BY tag ORDER BY ts RANGE INTERVAL '20' SECOND PRECEDING) > INTERVAL '0.3' SECOND",
                    "SELECT ts, tag FROM m QUALIFY ts - LAG(ts) OVER (PARTITION BY tag ORDER BY ts) > 300 AND ts // 1000 = @");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sessions(long seed) throws SQLException {
        try (var data = new TestData(seed, 24)) {
            for (String keys : List.of("target", "site, tag", "source, n", "ok"))
                for (int[] lengths : new int[][] {{1, 2}, {1, 5}, {2, 3}, {3, 7}}) {
                    String select =
                            "SELECT %s, window_start, window_end, window_end - window_start, COUNT(*), SUM(n), MAX(tag) FROM "
                                    .formatted(keys);
                    String groups = " GROUP BY window_start, window_end, " + keys;
                    agree(
                            data,
                            select
                                    + "SESSION(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(%s), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)"
                                            .formatted(keys, lengths[0], lengths[1])
                                    + groups,
                            select + "(" + SESSIONS.formatted(keys, 1000 * lengths[0], 1000 * lengths[1], "m")
                                    + ") WHERE (window_end - 1) // 1000 = @" + groups);
                }
            agree(
                    data,
                    "SELECT ts, window_end FROM TABLE(SESSION(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND)) WHERE window_end - window_start > INTERVAL '2' SECOND",
                    "SELECT ts, window_end FROM (" + SESSIONS.formatted("true", 1000, 4000, "r")
                            + ") WHERE (window_end - 1) // 1000 = @ AND window_end - window_start > 2000");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void asOfJoins(long seed) throws SQLException {
        try (var data = new TestData(seed)) {
            // DuckDB takes any of the rows that have one time.
            String untied =
                    "(SELECT * FROM r QUALIFY row_number() OVER (PARTITION BY %s, ts ORDER BY prefix, tag, n) = 1) r";
            for (String join : List.of("ASOF JOIN", "ASOF LEFT JOIN")) {
                for (String on : List.of(
                        "m.tag = r.tag AND m.ts >= r.ts",
                        "r.ts < m.ts AND r.n = m.n + 1",
                        "m.site = r.site AND m.tag = r.tag AND m.ts >= r.ts")) {
                    String keys = on.contains("site") ? "site, tag" : on.contains("tag") ? "tag" : "n";
                    String text =
                            "SELECT m.ts, m.target, r.ts AS since, r.prefix, r.n FROM m %s %s ON %s WHERE r.n IS DISTINCT FROM 3 AND m.d > 0 AND (r.ts IS NULL OR m.ts - r.ts < 4000)";
                    agree(
                            data,
                            text.formatted(join, "r", on),
                            text.formatted(join, untied.formatted(keys), on) + " AND m.ts // 1000 = @");
                }
                for (String op : List.of(">=", ">", "<=", "<")) {
                    String text =
                            "SELECT m.n, grade FROM m %s (VALUES (0, 'a'), (3, 'b'), (6, 'c')) AS g (low, grade) ON m.n %s g.low"
                                    .formatted(join, op);
                    agree(data, text, text + " WHERE ts // 1000 = @");
                    String ofTable = "SELECT m.tag, m.n, t.n AS nearest FROM m %s %s t ON m.tag = t.tag AND m.n %s t.n";
                    agree(
                            data,
                            ofTable.formatted(join, "LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(tag, n))", op),
                            ofTable.formatted(join, "(SELECT DISTINCT tag, n FROM r WHERE ts // 1000 < @)", op)
                                    + " WHERE ts // 1000 = @");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"window_start", "window_end", "window_start - INTERVAL '1' HOUR"})
    void aLagReachesJustTheWindowBeforeByAnyOfItsBounds(String time) throws SQLException {
        try (var data = new TestData(1, 24)) {
            agree(data, """
                  SELECT site, LAG(COUNT(*)) OVER (PARTITION BY site ORDER BY %s RANGE INTERVAL '3' SECOND PRECEDING)
                  FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, window_end, site""".formatted(time), """
                  SELECT site, CASE WHEN lag(w) OVER (PARTITION BY site ORDER BY w) = w - 1 THEN lag(c) OVER (PARTITION BY site ORDER BY w) END
                  FROM (SELECT site, ts // 3000 AS w, COUNT(*) AS c FROM m GROUP BY ALL) QUALIFY 3 * w + 2 = @""");
        }
    }

    @Test
    void aLagOfAnAggregateThatIsUsedNowhereElse() throws SQLException {
        try (var data = new TestData(1)) {
            String select = "SELECT n, LAG(COUNT(*), 1, MAX(n) + 1) OVER (ORDER BY n) FROM m ";
            agree(data, select + "GROUP BY n", select + "WHERE ts // 1000 = @ GROUP BY n");
        }
    }

    @Test
    void anAsOfJoinFindsTheResultOfAnEarlierWindow() throws SQLException {
        String text =
                "SELECT m.ts, t.ts AS since, t.c FROM m ASOF LEFT JOIN (%s) t ON m.site = t.site AND m.ts >= t.ts";
        try (var data = new TestData(1, 12)) {
            agree(
                    data,
                    text.formatted(
                            "SELECT THIS_SECOND() AS ts, site, COUNT(*) AS c FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, window_end, site"),
                    text.formatted("SELECT ts // 3000 * 3000 + 2000 AS ts, site, COUNT(*) AS c FROM r GROUP BY ALL")
                            + " WHERE m.ts // 1000 = @");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT window_end AS ts, n FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY window_start, window_end, n",
                "SELECT window_end AS ts, n FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_start, window_end, n",
                "SELECT window_end AS ts, n FROM HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_start, window_end, n",
                "SELECT MAX(ts) AS ts, n FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY n",
                "SELECT ts, n FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND)",
                "SELECT window_end AS ts, n FROM SESSION(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(n), INTERVAL '2' SECOND, INTERVAL '9' SECOND) GROUP BY window_end, n"
            })
    void orElseItIsRefused(String right) {
        assertThatThrownBy(() -> Agreement.plan("CREATE QUERY q AS SELECT t.ts FROM m ASOF JOIN (" + right
                        + ") t ON m.n = t.n AND m.ts >= t.ts"))
                .hasMessageContaining("THIS_SECOND()");
    }

    @Test
    void anAsOfJoinLooksAheadToTheEndOfASlidingWindow() throws SQLException {
        try (var data = new TestData(1, 12)) {
            agree(data, """
                    SELECT m.ts, t.c FROM m ASOF LEFT JOIN (
                      SELECT window_end, site, COUNT(*) AS c FROM HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)
                      GROUP BY window_end, site) t ON m.site = t.site AND m.ts < t.window_end""", """
                    SELECT m.ts, t.c FROM m LEFT JOIN (
                      SELECT site, COUNT(*) AS c FROM r WHERE ts // 1000 BETWEEN @ - 2 AND @ GROUP BY site) t ON m.site = t.site
                    WHERE m.ts // 1000 = @""");
        }
    }

    @Test
    void orToThatOfARowsOwnWindowButNeverToAnotherSeconds() throws SQLException {
        String text = """
                SELECT a.ts, t.c FROM %s a ASOF LEFT JOIN (
                  SELECT window_end, site, COUNT(*) AS c FROM TUMBLE(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND)
                  GROUP BY window_end, site) t ON a.site = t.site AND a.ts < t.window_end""";
        try (var data = new TestData(1, 12)) {
            agree(data, text.formatted("TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '3' SECOND)"), """
                    SELECT m.ts, t.c FROM m LEFT JOIN (
                      SELECT site, COUNT(*) AS c FROM r WHERE ts // 3000 * 3 + 2 = @ GROUP BY site) t ON m.site = t.site
                    WHERE m.ts // 3000 * 3 + 2 = @""");
        }
        for (String left : List.of("m", "TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '6' SECOND)"))
            assertThatThrownBy(() -> Agreement.plan("CREATE QUERY q AS " + text.formatted(left)))
                    .hasMessageContaining("THIS_SECOND()");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT LAG(n) OVER (PARTITION BY n ORDER BY ts RANGE INTERVAL '3' SECOND PRECEDING) FROM v",
                "SELECT n, window_end FROM SESSION(TABLE v, DESCRIPTOR(ts), DESCRIPTOR(n), INTERVAL '2' SECOND, INTERVAL '9' SECOND)",
                "SELECT r.tag FROM v ASOF JOIN r ON v.n = r.n AND v.ts >= r.ts",
                "SELECT r.tag FROM r ASOF JOIN v ON v.n = r.n AND r.ts >= v.ts"
            })
    void rowsFollowEachOtherOnlyByATimeThatEachHas(String select) {
        String query = "CREATE QUERY q AS WITH v AS (%s) " + select;
        String worst = "SELECT ARG_MAX(ts, x) AS ts, n FROM m %s GROUP BY n";
        String padded =
                "SELECT b.ts + INTERVAL '0' SECOND AS ts, m.n FROM m %s JOIN (SELECT THIS_SECOND() AS ts, n FROM r) b ON b.n = m.n";
        for (String view : List.of(worst.formatted(""), padded.formatted("LEFT"))) {
            assertThatThrownBy(() -> Agreement.plan(query.formatted(view))).hasMessageContaining("can be null");
            assertThat(Agreement.plan(query.formatted("SELECT * FROM (" + view + ") WHERE ts IS NOT NULL"))
                            .stages())
                    .isNotEmpty();
        }
        for (String view :
                List.of(worst.formatted("WHERE x IS NOT NULL"), worst.formatted("WHERE x > 0e0"), padded.formatted("")))
            assertThat(Agreement.plan(query.formatted(view)).stages()).isNotEmpty();
    }

    @Test
    void keysThatComeAndGoLeaveNothingBehind() {
        for (String select : List.of(
                "SELECT COUNT(before) FROM (SELECT LAG(n, 2) OVER (PARTITION BY n ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING) AS before FROM s)",
                "SELECT COUNT(*) FROM (SELECT n FROM SESSION(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(n), INTERVAL '2' SECOND, INTERVAL '9' SECOND) GROUP BY n HAVING COUNT(*) = 3)")) {
            var run = new ReferenceRun(
                    Agreement.plan("CREATE STREAM s (ts TIMESTAMP, n BIGINT)", "CREATE QUERY q AS " + select),
                    List.of("r"),
                    0);
            run.meter(bytes -> assertThat(bytes).isLessThan(6 << 20));
            for (long window = 0; window < 200; window++) {
                // Each key comes in three windows running.
                var rows = new Rows(Schema.parse("ts TIMESTAMP, n BIGINT"));
                for (int key = 0; key < 6000; key++) {
                    rows.longs(0).add(window * 1000);
                    rows.longs(1).add(window * 2000 + key);
                }
                var batch = Batch.of("p", window * 1000, window * 1000 + 1000, false, rows);
                long count = run.next(List.of(new ReferenceRun.Input("a", "r", "s", List.of(batch))))
                        .longs(0)
                        .get(0);
                if (window > 3) assertThat(count).isEqualTo(2000);
            }
        }
    }

    @Test
    void aTotalOverASequenceLeavesItsStageDivisible() {
        for (String from : List.of(
                "(SELECT LAG(n) OVER (PARTITION BY target ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING) AS n FROM m) r",
                "m ASOF JOIN r ON PREFIX(m.target, 24, 48) = r.prefix AND m.ts >= r.ts"))
            assertThat(Agreement.plan("CREATE QUERY q AS SELECT SUM(r.n) FROM " + from)
                            .stages())
                    .anyMatch(Stage::splittable);
    }

    static void agree(TestData data, String braid, String duck) throws SQLException {
        int rows = Agreement.check(
                data, "CREATE QUERY q AS " + braid, window -> duck.replace("@", window + "::BIGINT") + " ORDER BY ALL");
        assertThat(rows).as(braid).isPositive();
    }
}
