package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bound on time either takes effect, or is refused with the form to use. */
class TimeBoundsTest {
    private static final String VIEWS = """
            CREATE VIEW hop5 AS SELECT * FROM HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND);
            CREATE VIEW lag5 AS SELECT * FROM LAGGED(TABLE r, DESCRIPTOR(ts), INTERVAL '5' SECOND);
            CREATE VIEW counts AS SELECT THIS_SECOND() AS ts, tag, COUNT(*) AS c FROM m GROUP BY tag;
            CREATE VIEW recent AS SELECT * FROM m WHERE ts > THIS_SECOND() - INTERVAL '9' SECOND;
            CREATE QUERY q AS SELECT COUNT(*) FROM
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            m WHERE ts > THIS_SECOND() - INTERVAL '5' MINUTE | INTERVAL '301' SECOND
            m WHERE ts + INTERVAL '1' SECOND >= THIS_SECOND() | INTERVAL '2' SECOND
            m WHERE ok OR NOT (ts < THIS_SECOND() - 2 * INTERVAL '5' SECOND) | INTERVAL '11' SECOND
            m WHERE EPOCH_MS(THIS_SECOND()) / 1000 - EPOCH_MS(ts) / 1000 < 60 | INTERVAL '61' SECOND
            m WHERE ts >= FLOOR(THIS_SECOND() TO MINUTE) | INTERVAL '60' SECOND
            m WHERE ts < THIS_SECOND() | LAGGED
            m WHERE ts > THIS_SECOND() + INTERVAL '5' SECOND | after this second
            m HAVING MAX(ts) < THIS_SECOND() - INTERVAL '10' SECOND | this second alone
            m HAVING MAX(ts) > MIN(ts) + INTERVAL '10' SECOND | this second alone
            m HAVING SUM(n) FILTER (WHERE ts > THIS_SECOND() - INTERVAL '3' SECOND) > 1 | this second alone
            hop5 WHERE ts >= FLOOR(THIS_SECOND() TO MINUTE) - INTERVAL '5' MINUTE | only 4 s back
            hop5 WHERE ts >= FLOOR(THIS_SECOND() TO HOUR) | INTERVAL '3600' SECOND
            hop5 WHERE FLOOR(ts TO MINUTE) >= THIS_SECOND() - INTERVAL '5' MINUTE | only 4 s back
            hop5 h JOIN m ON m.n = h.n AND m.ts >= FLOOR(h.ts TO MINUTE) - INTERVAL '5' MINUTE | this second alone
            counts a JOIN counts b ON a.tag = b.tag AND b.ts <> a.ts | always equal
            counts a, counts b WHERE a.tag = b.tag AND b.ts <= a.ts | always equal
            recent | INTERVAL '10' SECOND
            lag5 WHERE ts > THIS_SECOND() - INTERVAL '6' SECOND | only 5 s back
            m JOIN r ON m.n = r.n AND m.ts BETWEEN r.ts AND r.ts + INTERVAL '60' SECOND | INTERVAL '61' SECOND
            m JOIN r ON m.n = r.n AND m.ts BETWEEN r.ts AND r.ts + INTERVAL '0.2' SECOND | INTERVAL '2' SECOND
            m LEFT JOIN r ON m.n = r.n WHERE r.ts = m.ts - INTERVAL '1' SECOND | this second alone
            m JOIN r ON m.n = r.n AND ABS(EPOCH_MS(m.ts) - EPOCH_MS(r.ts)) < 5000 | this second alone
            m JOIN r ON m.n = r.n AND FLOOR(m.ts TO MINUTE) = FLOOR(r.ts TO MINUTE) | this second alone
            m JOIN hop5 h ON m.n = h.n AND m.ts < h.ts + INTERVAL '5' SECOND | only 4 s back
            m JOIN hop5 h ON m.n = h.n AND m.ts >= h.window_start | this second alone
            m WHERE EXISTS (SELECT * FROM r WHERE r.n = m.n AND r.ts > m.ts - INTERVAL '9' SECOND) | this second alone
            counts a JOIN counts b ON a.tag = b.tag AND b.ts > a.ts - INTERVAL '9' SECOND | this second alone
            (SELECT ts FROM m UNION ALL SELECT ts FROM r) WHERE ts > THIS_SECOND() - INTERVAL '9' SECOND | this second alone
            m WHERE ts > CASE WHEN ok THEN THIS_SECOND() ELSE THIS_SECOND() - INTERVAL '5' MINUTE END | INTERVAL '301' SECOND
            m WHERE ts > THIS_SECOND() - CASE WHEN ok THEN INTERVAL '9' SECOND END | INTERVAL '10' SECOND
            m WHERE COALESCE(ts, THIS_SECOND()) > THIS_SECOND() - INTERVAL '9' SECOND | INTERVAL '10' SECOND
            m WHERE NULLIF(ts, THIS_SECOND()) > THIS_SECOND() - INTERVAL '9' SECOND | INTERVAL '10' SECOND
            m WHERE ts > LEAST(THIS_SECOND(), THIS_SECOND() - INTERVAL '9' SECOND) | INTERVAL '10' SECOND
            m JOIN r ON m.n = r.n AND GREATEST(m.ts, r.ts) < LEAST(m.ts, r.ts) + INTERVAL '9' SECOND | this second alone
            m JOIN r ON m.n = r.n AND ABS(EPOCH_MS(m.ts) - EPOCH_MS(r.ts)) / 1000 < 5 | this second alone
            m WHERE FLOOR((EPOCH_MS(THIS_SECOND()) - EPOCH_MS(ts)) / 1000.0) < 60 | INTERVAL '61' SECOND
            m WHERE EPOCH_MS(ts) / 60000 = EPOCH_MS(THIS_SECOND()) / 60000 | this second alone
            m WHERE FLOOR(ts TO SECOND) IN (THIS_SECOND(), THIS_SECOND() - INTERVAL '2' SECOND) | this second alone
            m WHERE NOT (FLOOR(ts TO SECOND) <> THIS_SECOND() - INTERVAL '2' SECOND) | this second alone
            m, (VALUES (0), (9)) v(s) WHERE ts >= THIS_SECOND() - s * INTERVAL '1' SECOND | INTERVAL '10' SECOND
            lag5, (VALUES (2), (9)) v(s) WHERE ts >= THIS_SECOND() - s * INTERVAL '1' SECOND | only 5 s back
            m WHERE ts > THIS_SECOND() - n * INTERVAL '1' SECOND | how far back
            m JOIN r ON m.n = r.n AND m.ts < r.ts + r.n * INTERVAL '1' SECOND | how far back
            m WHERE POWER(EPOCH_MS(THIS_SECOND()) - EPOCH_MS(ts), 2) < 1e9 | how far back
            m WHERE CAST(ts AS VARCHAR) > CAST(THIS_SECOND() - INTERVAL '9' SECOND AS VARCHAR) | how far back
            """)
    void refusesABoundThatCannotTakeEffect(String from, String advice) {
        assertThatThrownBy(() -> Agreement.plan(VIEWS + from))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining(advice);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m WHERE ts >= THIS_SECOND() AND ts < THIS_SECOND() + INTERVAL '0.5' SECOND",
                "m WHERE FLOOR(ts TO SECOND) = THIS_SECOND() AND ts > '2027-01-15 08:00:01'",
                "m HAVING MAX(ts) > MIN(ts) + INTERVAL '0.5' SECOND",
                "m JOIN r ON m.n = r.n AND m.ts >= r.ts AND FLOOR(m.ts TO SECOND) = FLOOR(r.ts TO SECOND)",
                "m JOIN lag5 l ON m.n = l.n AND m.ts BETWEEN l.ts AND l.ts + INTERVAL '5' SECOND",
                "hop5 WHERE ts >= window_start AND ts < window_end AND ts > THIS_SECOND() - INTERVAL '4' SECOND",
                "lag5 WHERE ts > THIS_SECOND() - CASE WHEN n > 1 THEN INTERVAL '2' SECOND ELSE INTERVAL '5' SECOND END",
                "lag5 WHERE ts > THIS_SECOND() - n * INTERVAL '1' SECOND",
                "m LEFT JOIN lag5 l ON m.n = l.n WHERE COALESCE(l.ts, m.ts) <= m.ts",
                "m WHERE EPOCH_MS(ts) / 1000 = EPOCH_MS(THIS_SECOND()) / 1000 AND MOD(EPOCH_MS(ts), 2) = n",
                "m HAVING SUM(n) / (EPOCH_MS(MAX(ts)) - EPOCH_MS(MIN(ts))) > 1",
                "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND) WHERE ts >= FLOOR(THIS_SECOND() TO MINUTE)",
                "HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND) WHERE FLOOR(ts TO MINUTE) = FLOOR(THIS_SECOND() TO MINUTE)",
                "lag5 WHERE ts < THIS_SECOND() AND window_start < window_end",
                "hop5 a JOIN hop5 b ON a.n = b.n AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND",
                "LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE ts < THIS_SECOND() - INTERVAL '9' DAY",
                "counts a JOIN counts b ON a.tag = b.tag AND b.ts = a.ts - INTERVAL '2' SECOND"
            })
    void acceptsABoundWithinTheRows(String from) {
        assertThat(Agreement.plan(VIEWS + from).stages()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m WHERE ts BETWEEN TIMESTAMP '2027-01-15 07:50:00' AND TIMESTAMP '2027-01-15 07:59:59'",
                "m WHERE ts >= '2027-01-15 00:00:00'",
                "m WHERE '2027-01-15 07:59:59' > ts",
                "m WHERE ts > TIMESTAMP '2027-01-15 08:00:00' - INTERVAL '1' HOUR",
                "m WHERE FLOOR(ts TO MINUTE) IN ('2027-01-15 07:58:00', '2027-01-15 09:00:00')",
                "m WHERE EPOCH_MS(ts) / 1000 > 1799999000",
                "m WHERE ts > FROM_EPOCH_MS(1799999000000)",
                "m HAVING SUM(n) FILTER (WHERE ts < '2027-01-15 07:00:00') > 1",
                "counts WHERE ts = '2027-01-15 07:59:00'",
                "hop5 WHERE ts > '2027-01-15 07:59:50'",
                "hop5 WHERE window_start = '2027-01-15 07:00:00' GROUP BY window_start, window_end"
            })
    void aClusterRefusesAFixedTimeBeforeItsRowsButAFileMayHaveIt(String from) {
        assertThatThrownBy(() -> planAtEight(from)).hasMessageContaining("reaches back to 2027-01-15T0");
        assertThat(Agreement.plan(VIEWS + from).stages()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m WHERE ts BETWEEN '2027-01-15 08:00:00' AND '2027-01-15 09:00:00'",
                "m WHERE FLOOR(ts TO HOUR) = '2027-01-15 08:00:00'",
                "m WHERE THIS_SECOND() >= '2027-01-01 00:00:00'",
                "m WHERE EPOCH_MS(ts) - EPOCH_MS(THIS_SECOND()) < 500 AND EXTRACT(HOUR FROM ts) < 9",
                "m WHERE MOD(EPOCH_MS(ts), 2) = 0",
                "m ASOF JOIN (VALUES (1, TIMESTAMP '2020-01-01 00:00:00')) AS p (k, valid_from) ON m.n = p.k AND m.ts >= p.valid_from",
                "m JOIN (VALUES (1, TIMESTAMP '2020-01-01 00:00:00'), (2, TIMESTAMP '2030-01-01 00:00:00')) AS p (k, valid_from) ON m.n = p.k AND m.ts >= p.valid_from",
                "hop5 WHERE ts > '2027-01-15 07:59:57'",
                "m LEFT JOIN lag5 l ON m.n = l.n WHERE COALESCE(l.ts, TIMESTAMP '1970-01-01 00:00:00') <= m.ts",
                "LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE ts > '2001-01-01 00:00:00'"
            })
    void aClusterAcceptsAFixedTimeThatItsRowsCanHave(String from) {
        assertThat(planAtEight(from)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN s b ON a.n = b.n AND b.ended BETWEEN a.began - INTERVAL '5' SECOND AND a.began",
                "JOIN s b ON a.n = b.n AND b.ended = a.began",
                "JOIN s b ON a.n = b.n AND a.began - b.ended < 5000",
                "JOIN s b ON a.n = b.n AND a.began > b.began",
                "WHERE NOT EXISTS (SELECT * FROM s b WHERE a.n = b.n AND b.ended = a.began)"
            })
    void aSessionIsComparedWithOthersOnlyIfFromGivesThose(String join) {
        String start = """
                CREATE QUERY q AS WITH s AS (
                  SELECT THIS_SECOND() AS ts, n, window_start AS began, window_end AS ended
                  FROM SESSION(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(n), INTERVAL '2' SECOND, INTERVAL '9' SECOND) GROUP BY n, window_start, window_end)
                SELECT a.n FROM s a
                """;

        assertThatThrownBy(() -> Agreement.plan(start + join)).hasMessageContaining("sessions that end in this second");
        for (String earlier : List.of(
                "LATEST(TABLE s, DESCRIPTOR(ts), DESCRIPTOR(n)) b",
                "LAGGED(TABLE s, DESCRIPTOR(ts), INTERVAL '30' SECOND) b"))
            assertThat(Agreement.plan(start + join.replace("s b", earlier)).stages())
                    .isNotEmpty();
    }

    private static List<Planner.Declaration> planAtEight(String from) {
        return new SqlPlanner().planStartingAt(List.of(TestData.STREAMS), VIEWS + from, 1_800_000_000_400L, _ -> false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 59, 60, 61, 300, 3599, 3600, 3601, 86_400})
    void everyAdvisedWindowIsAccepted(int seconds) {
        String condition = " WHERE ts > THIS_SECOND() - " + seconds + " * INTERVAL '1' SECOND";
        String advice = String.valueOf(
                catchThrowable(() -> Agreement.plan(VIEWS + "m" + condition)).getMessage());
        List<String> windows = Pattern.compile("(HOP|LAGGED)\\(.*?SECOND\\)")
                .matcher(advice)
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(windows).hasSize(seconds > 3600 ? 1 : 2);
        for (String window : windows) {
            String kept = advice.contains("In place of the condition") ? "" : condition;
            assertThat(Agreement.plan(VIEWS + window.replace("TABLE t", "TABLE m") + kept)
                            .stages())
                    .isNotEmpty();
        }
    }

    @Test
    void aLongConditionCanChooseAmongEachSecondsTotals() {
        assertThat(Agreement.plan("""
                        CREATE QUERY q AS WITH t AS (SELECT THIS_SECOND() AS ts, site, COUNT(*) AS c FROM m GROUP BY site)
                        SELECT SUM(c) FROM HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3600' SECOND)
                        WHERE ts >= FLOOR(THIS_SECOND() TO HOUR)""").stages()).isNotEmpty();
    }

    @Test
    void theAdvisedFormGivesTheStandardAnswer() throws SQLException {
        try (var data = new TestData(3)) {
            int rows = Agreement.check(
                    data,
                    """
                    CREATE QUERY q AS SELECT m.ts, r.ts AS earlier
                    FROM m JOIN HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND) r
                    ON m.n = r.n AND m.ts BETWEEN r.ts AND r.ts + INTERVAL '3' SECOND""",
                    window -> "SELECT m.ts, r.ts FROM m JOIN r ON m.n = r.n AND m.ts BETWEEN r.ts AND r.ts + 3000"
                            + " WHERE m.ts // 1000 = " + window + " ORDER BY ALL");
            assertThat(rows).isPositive();
        }
    }
}
