package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.operators.plan.SqlException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Texts taken apart, and aggregates with OVER, against DuckDB. There, {@code @} is the window. */
class PathsTest {
    /** Has empty and repeated parts, and is null for some rows and empty for others. */
    private static final String PATH =
            "CASE WHEN n = 0 THEN '' ELSE tag || ' ' || CAST(n % 3 AS VARCHAR) || ' ' || tag END";

    private static final String HOPS = "CREATE VIEW hops AS SELECT m.*, h.* FROM m, UNNEST(STRING_TO_ARRAY(" + PATH
            + ", ' ')) WITH ORDINALITY AS h (part, place);";

    private static void agree(String braid, String duck) throws SQLException {
        int rows = 0;
        for (long seed = 1; seed <= 3; seed++)
            try (var data = new TestData(seed)) {
                data.execute("CREATE MACRO parts(t, s) AS CASE WHEN t = '' THEN [] ELSE string_split(t, s) END");
                data.execute("CREATE VIEW hops AS SELECT *, unnest(parts(" + PATH + ", ' ')) AS part,"
                        + " generate_subscripts(parts(" + PATH + ", ' '), 1) AS place FROM m");
                data.execute("CREATE MACRO ms(a, b) AS TABLE SELECT * FROM m WHERE ts // 1000 BETWEEN a AND b");
                data.execute("CREATE MACRO hs(a, b) AS TABLE SELECT * FROM hops WHERE ts // 1000 BETWEEN a AND b");
                rows += Agreement.check(
                        data,
                        HOPS + "CREATE QUERY q AS " + braid,
                        window -> "SELECT * FROM (" + duck.replace("@", "CAST(" + window + " AS BIGINT)")
                                + ") ORDER BY ALL");
            }
        assertThat(rows).isPositive();
    }

    private static void agree(String both) throws SQLException {
        agree(
                both,
                both.replace("FROM m", "FROM ms(@, @)")
                        .replace("FROM hops", "FROM hs(@, @)")
                        .replace("STRING_TO_ARRAY", "parts")
                        .replace("CARDINALITY", "len"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, part, place FROM hops",
                "SELECT COUNT(*) AS c FROM hops",
                "SELECT part, COUNT(*) AS c, SUM(n) AS n FROM hops WHERE place > 1 AND ok GROUP BY part",
                "SELECT region, place, COUNT(DISTINCT part) AS c FROM hops WHERE region <> 'asia' GROUP BY region, place",
                "SELECT part, c FROM (SELECT part, COUNT(*) AS c FROM hops GROUP BY part ORDER BY c DESC, part LIMIT 2)",
                "SELECT n, place FROM hops WHERE part IN (SELECT tag FROM m WHERE ok)",
                "SELECT tag, CARDINALITY(STRING_TO_ARRAY(tag, ' ')) AS c, STRING_TO_ARRAY(tag, ' ')[2] AS p FROM m",
                "SELECT tag, CARDINALITY(STRING_TO_ARRAY(tag || 'ababa', 'aba')) AS c, STRING_TO_ARRAY(tag || 'é', 'b')[ABS(n)] AS p FROM m",
                "SELECT tag, n, SUM(n) OVER () AS s, COUNT(*) OVER (PARTITION BY tag) AS c FROM m",
                "SELECT region, tag, COUNT(*) AS c, SUM(COUNT(*)) OVER (PARTITION BY region) AS s FROM m GROUP BY region, tag",
                "SELECT tag, MAX(CASE WHEN ok THEN n END) OVER (PARTITION BY tag, n % 2) AS m, AVG(x) OVER (PARTITION BY ok) AS a FROM m",
                "SELECT tag, SUM(COUNT(*) FILTER (WHERE ok)) OVER () AS s FROM m GROUP BY tag",
                "SELECT tag, COUNT(DISTINCT n) OVER (PARTITION BY tag) AS c, MEDIAN(x) OVER (PARTITION BY tag) AS m, BOOL_OR(ok) OVER (PARTITION BY n) AS b FROM m",
                "SELECT tag, n FROM m QUALIFY n > AVG(n) OVER (PARTITION BY tag)",
                "SELECT * FROM (SELECT tag, n, MIN(n) OVER (PARTITION BY tag) AS least FROM m) WHERE n > 2 AND tag <> 'a'",
                "SELECT tag, n, SUM(n) OVER (PARTITION BY tag ORDER BY n DESC) AS s, RANK() OVER (ORDER BY n) AS r FROM m",
                "SELECT tag, n, COUNT(*) OVER (PARTITION BY tag ORDER BY n RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS c FROM m",
                "SELECT tag, n, SUM(n) OVER (PARTITION BY tag ORDER BY n ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) AS s FROM m",
                "SELECT tag, n, SUM(n) OVER (PARTITION BY tag ORDER BY n ROWS 1 PRECEDING) AS s FROM m",
                "SELECT region, SUM(SUM(n)) OVER (ORDER BY region ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS s FROM m GROUP BY region",
                "SELECT part, place, SUM(COUNT(*)) OVER (PARTITION BY part ORDER BY place) AS s FROM hops GROUP BY part, place"
            })
    void withinASecond(String both) throws SQLException {
        agree(both);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            SELECT part, COUNT(*) AS c FROM HOP(TABLE hops, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_start, window_end, part # SELECT part, COUNT(*) FROM hs(@ - 2, @) GROUP BY part
            SELECT p, COUNT(*) AS c FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) w CROSS JOIN UNNEST(STRING_TO_ARRAY(w.tag, ' ')) AS t (p) GROUP BY p # SELECT p, COUNT(*) FROM ms(@ - 2, @), unnest(parts(tag, ' ')) t(p) GROUP BY p
            SELECT c, p FROM (SELECT tag, COUNT(*) AS c FROM m GROUP BY tag) g JOIN UNNEST(STRING_TO_ARRAY(g.tag, ' ')) AS t (p) ON p <> 'a' AND c > 1 # SELECT c, p FROM (SELECT tag, COUNT(*) AS c FROM ms(@, @) GROUP BY tag), unnest(parts(tag, ' ')) t(p) WHERE p <> 'a' AND c > 1
            SELECT a, b FROM m, UNNEST(STRING_TO_ARRAY(tag, ' ')) AS s (a), UNNEST(STRING_TO_ARRAY(a || '-x', '-')) AS t (b) # SELECT a, b FROM ms(@, @), unnest(parts(tag, ' ')) s(a), unnest(parts(a || '-x', '-')) t(b)
            SELECT part, ts FROM LATEST(TABLE hops, DESCRIPTOR(ts), DESCRIPTOR(part)) # SELECT part, MAX(ts) FROM hs(0, @ - 1) GROUP BY part
            SELECT p FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(tag)) l, UNNEST(STRING_TO_ARRAY(l.tag, ' ')) AS t (p) # SELECT p FROM (SELECT DISTINCT tag FROM ms(0, @ - 1)), unnest(parts(tag, ' ')) t(p)
            SELECT * FROM UNNEST(STRING_TO_ARRAY('1,,2,', ',')) WITH ORDINALITY AS t (p, i), (SELECT COUNT(*) AS c FROM m) # SELECT * FROM (VALUES ('1', 1), ('', 2), ('2', 3), ('', 4)), (SELECT COUNT(*) FROM ms(@, @))
            SELECT tag, SUM(COUNT(*)) OVER () AS s FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_start, window_end, tag # SELECT tag, SUM(COUNT(*)) OVER () FROM ms(@ - 2, @) GROUP BY tag
            SELECT tag, SUM(COUNT(*)) OVER (PARTITION BY window_end) AS s FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '2' SECOND) GROUP BY window_start, window_end, tag # SELECT tag, SUM(COUNT(*)) OVER () FROM ms(@ - 1, @) WHERE @ % 2 = 1 GROUP BY tag
            """)
    void overWindowsAndTables(String braid, String duck) throws SQLException {
        agree(braid, duck);
    }

    @ParameterizedTest
    @ValueSource(ints = {1023, 1024, 3000})
    void aTextMayHaveMorePartsThanAChunkHasRows(int parts) throws SQLException {
        String text = "tag || '" + ",x".repeat(parts - 1) + "'";
        agree(
                "SELECT n, COUNT(*) AS c, SUM(i) AS s, MIN(p) AS p FROM m, UNNEST(STRING_TO_ARRAY(" + text
                        + ", ',')) WITH ORDINALITY AS t (p, i) GROUP BY n",
                "SELECT n, COUNT(*) * %1$d, COUNT(*) * %1$d * (%1$d + 1) // 2, LEAST(MIN(tag), 'x') FROM ms(@, @) WHERE tag IS NOT NULL GROUP BY n"
                        .formatted(parts));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '"', textBlock = """
            SELECT STRING_TO_ARRAY(tag, ' ') AS a FROM m # can only go into UNNEST
            SELECT p FROM m, UNNEST(STRING_TO_ARRAY(tag, tag)) AS t (p) # 'separator'
            SELECT p FROM m, UNNEST(STRING_TO_ARRAY(tag, '')) AS t (p) # 'separator'
            SELECT p FROM m, UNNEST(ARRAY[tag, 'a']) AS t (p) # STRING_TO_ARRAY
            SELECT n FROM m, UNNEST(STRING_TO_ARRAY(tag, ' ')) # AS t (part)
            SELECT p FROM m LEFT JOIN UNNEST(STRING_TO_ARRAY(tag, ' ')) AS t (p) ON TRUE # CROSS JOIN
            SELECT SUM(n) OVER (PARTITION BY tag ORDER BY ts) AS s FROM m # HOP
            SELECT SUM(n) OVER (PARTITION BY tag ORDER BY n RANGE 2 PRECEDING) AS s FROM m # ROWS
            SELECT SUM(n) OVER (PARTITION BY tag ORDER BY n ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) AS s FROM m # EXCLUDE
            SELECT SUM(n) OVER (ORDER BY n) AS s FROM m # PARTITION BY a column
            SELECT SUM(n) FILTER (WHERE ok) OVER () AS s FROM m # CASE
            SELECT LEAD(n) OVER (ORDER BY n) AS s FROM m # LEAD
            """)
    void refusals(String select, String cause) {
        assertThatThrownBy(() -> Agreement.plan("CREATE QUERY q AS " + select))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining(cause);
    }
}
