package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.UserFunction;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The features that the generated queries don't reach, against DuckDB. There, {@code @} is the window. */
public class HandwrittenQueriesTest {
    private static TestData data;

    @UserFunction
    public static String grade(long n, String tag) {
        if (n == 0) throw new IllegalArgumentException("no grade");
        return tag + (n > 3 ? "+" : "-");
    }

    @UserFunction
    public static long half(long n) {
        if (n % 2 != 0) throw new AssertionError(n);
        return n / 2;
    }

    @BeforeAll
    static void makeData() throws SQLException {
        data = new TestData(7);
        data.execute("CREATE MACRO ms(a, b) AS TABLE SELECT * FROM m WHERE ts // 1000 BETWEEN a AND b");
        data.execute("CREATE MACRO rs(a, b) AS TABLE SELECT * FROM r WHERE ts // 1000 BETWEEN a AND b");
    }

    @AfterAll
    static void close() throws SQLException {
        data.close();
    }

    private static void agree(String braid, String duck) throws SQLException {
        String script = braid.startsWith("CREATE") ? braid : "CREATE QUERY q AS " + braid;
        String ordered =
                duck.matches("(?s).*ORDER BY [^()]*") || duck.contains(" LIMIT 4") ? duck : duck + " ORDER BY ALL";
        assertThat(Agreement.check(data, script, window -> ordered.replace("@", "CAST(" + window + " AS BIGINT)")))
                .isPositive();
    }

    private static void agree(String both) throws SQLException {
        agree(both, both.replace("FROM m", "FROM ms(@, @)").replace("FROM r", "FROM rs(@, @)"));
    }

    @Test
    void aNameWithinAnOrderingExpressionIsTheInputs() throws SQLException {
        agree("SELECT -n AS n FROM m ORDER BY n + 0, 1");
        agree("SELECT -n AS n, COUNT(*) AS c FROM m GROUP BY -n ORDER BY -n DESC");
        agree(
                "SELECT tag, SUM(n) AS n FROM m GROUP BY tag ORDER BY -n, tag",
                "SELECT tag, SUM(n) FROM ms(@, @) GROUP BY tag ORDER BY 2 DESC, tag");
        agree(
                "SELECT tag, SUM(n) AS s FROM m GROUP BY tag ORDER BY s - MAX(n), tag",
                "SELECT tag, s FROM (SELECT tag, SUM(n) AS s, MAX(n) AS most FROM ms(@, @) GROUP BY tag) ORDER BY s - most, tag");
    }

    @Test
    void aLimitKeepsTheOrderOfWhatItReads() throws SQLException {
        String ordered = "SELECT tag, n FROM m ORDER BY d DESC, n DESC, tag";
        String first = "SELECT tag, n FROM ms(@, @) ORDER BY d DESC, n DESC, tag LIMIT 4";
        agree("SELECT * FROM (" + ordered + ") w LIMIT 4", first);
        agree("(" + ordered + " LIMIT 9) LIMIT 4", first);
        agree("WITH w(a, b) AS (" + ordered + ") SELECT a, b FROM w LIMIT 4", first);
        agree("CREATE VIEW v AS " + ordered + " LIMIT 9; CREATE QUERY q AS SELECT * FROM v LIMIT 4", first);
        agree(
                "SELECT n + 1 AS n FROM (" + ordered + ") WHERE n IN (SELECT n FROM r) LIMIT 4 OFFSET 1",
                "SELECT n + 1 FROM ms(@, @) WHERE n IN (SELECT n FROM rs(@, @)) ORDER BY d DESC, n DESC, tag LIMIT 4 OFFSET 1");
        agree("SELECT DISTINCT n FROM (" + ordered + ") LIMIT 4", "SELECT DISTINCT n FROM ms(@, @) ORDER BY 1 LIMIT 4");
        agree(
                "SELECT n FROM (" + ordered + ") GROUP BY n LIMIT 4",
                "SELECT DISTINCT n FROM ms(@, @) ORDER BY 1 LIMIT 4");
    }

    @Test
    void aLimitBreaksTiesAsWhatItReadsDoes() throws SQLException {
        String tied = "(SELECT tag, n FROM m ORDER BY n IS NULL)";
        String first = " FROM ms(@, @) ORDER BY n IS NULL, tag, n LIMIT 4";
        agree("SELECT n, tag FROM " + tied + " LIMIT 4", "SELECT n, tag" + first);
        agree("SELECT n FROM " + tied + " LIMIT 4", "SELECT n" + first);
        agree("SELECT * FROM (SELECT n FROM " + tied + " LIMIT 9) LIMIT 4", "SELECT n" + first);
    }

    @Test
    void aQueryInParenthesesCanBeOrderedAgain() throws SQLException {
        agree("(SELECT tag, n FROM m ORDER BY n DESC, tag LIMIT 5) ORDER BY tag, n LIMIT 2");
        agree("(SELECT tag, n FROM m ORDER BY n DESC, tag LIMIT 5) ORDER BY 1 DESC, 2");
    }

    @Test
    void caseDoesNotMatterInTheNamesOfWith() throws SQLException {
        agree("WITH Slow AS (SELECT n FROM m) SELECT slow.n FROM slow");
        agree("WITH R AS (SELECT d, n FROM m) SELECT * FROM r", "SELECT d, n FROM ms(@, @)");
        agree(
                "WITH T AS (SELECT ts, n FROM m) SELECT n FROM LAGGED(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)",
                "SELECT n FROM ms(@ - 1, @ - 1)");
    }

    @Test
    void formsThatLookLikeMisreadingsAreAccepted() throws SQLException {
        agree(
                "CREATE STREAM s (ts TIMESTAMP // Nothing to divide\n); CREATE QUERY q AS // A comment\nSELECT n * 1e-1, // another\n n * 1.5E2 AS b, 2.e1 AS c FROM m AS anti JOIN (VALUES (1)) v(k) ON k = n",
                "SELECT n * 1e-1, n * 1.5E2, 2e1 FROM ms(@, @) WHERE n = 1");
    }

    @Test
    void aFunctionThatThrowsAnErrorGivesNull() throws SQLException {
        agree(
                "CREATE FUNCTION half AS 'dev.braid.sql.HandwrittenQueriesTest.half'; CREATE QUERY q AS SELECT half(n) FROM m",
                "SELECT CASE WHEN n % 2 = 0 THEN n // 2 END FROM ms(@, @)");
    }

    @Test
    void longestMatchInTheRoutingTableAsItStood() throws SQLException {
        agree("""
                WITH routes AS (SELECT * FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE n > 0)
                SELECT m.target, routes.prefix, routes.n + 1, COALESCE(routes.tag, 'none') AS tag
                FROM m LEFT JOIN routes ON LONGEST_MATCH(routes.prefix, m.target) AND routes.n <> m.n
                WHERE routes.n IS DISTINCT FROM 2""", """
                WITH routes AS (SELECT * FROM (SELECT * FROM rs(0, @ - 1) QUALIFY row_number() OVER
                    (PARTITION BY prefix ORDER BY ts DESC, tag, n, source, site, region) = 1) WHERE n > 0)
                SELECT m.target, best.prefix, best.n + 1, COALESCE(best.tag, 'none') FROM ms(@, @) m LEFT JOIN LATERAL
                  (SELECT * FROM routes WHERE starts_with(m.target, prefix) AND routes.n <> m.n
                   ORDER BY length(prefix) DESC LIMIT 1) best ON true
                WHERE best.n IS DISTINCT FROM 2 ORDER BY ALL""");
    }

    @Test
    void longestMatchInAFixedTable() throws SQLException {
        agree("""
                CREATE TABLE owners (prefix CIDR NOT NULL, name VARCHAR, weight DECIMAL(4, 2))
                AS VALUES ('10.0.0.0/8', 'wide', -1), ('10.1.0.0/16', NULL, 2.5);
                CREATE QUERY q AS SELECT name, SUM(weight) FROM m JOIN owners ON LONGEST_MATCH(prefix, target) GROUP BY name
                """, """
                SELECT CASE WHEN target LIKE '40000101000000001%' THEN NULL ELSE 'wide' END,
                       SUM(CASE WHEN target LIKE '40000101000000001%' THEN 2.5 ELSE -1 END)
                FROM ms(@, @) WHERE target LIKE '4%' GROUP BY 1""");
    }

    @Test
    void joiningOnWindowBoundsReachesEarlierWindowsAsInFlink() throws SQLException {
        agree("""
                WITH a AS (SELECT window_start, window_end, tag, COUNT(*) AS c
                           FROM TABLE(TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                           GROUP BY window_start, window_end, tag),
                     b AS (SELECT window_start, window_end, tag, SUM(n) AS s
                           FROM TABLE(HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECONDS))
                           GROUP BY window_start, window_end, tag)
                SELECT a.tag, a.c, b.s, b.window_start
                FROM a LEFT JOIN b ON a.tag = b.tag AND b.window_end = a.window_start - INTERVAL '1' SECOND""", """
                SELECT a.tag, a.c, b.s, b.start FROM (SELECT tag, COUNT(*) c FROM ms(@, @) GROUP BY tag) a
                LEFT JOIN (SELECT tag, SUM(n) s, (@ - 4) * 1000 AS start FROM ms(@ - 4, @ - 2) GROUP BY tag) b
                ON a.tag = b.tag""");
    }

    @Test
    void hopsWithAnOffsetAndNamedArguments() throws SQLException {
        agree("""
                SELECT window_end, COUNT(*), MAX(x) FROM TABLE(HOP(DATA => TABLE m, TIMECOL => DESCRIPTOR(ts),
                  SIZE => INTERVAL '4' SECOND, SLIDE => INTERVAL '3' SECOND, "OFFSET" => INTERVAL '1' SECOND))
                GROUP BY window_start, window_end""", """
                SELECT (@ + 1) * 1000 AS e, COUNT(*), MAX(x) FROM ms(@ - 3, @) WHERE (@ - 3) % 3 = 1 GROUP BY e""");
    }

    @Test
    void windowsOverEachSecondsAggregates() throws SQLException {
        agree("""
                WITH counts AS (SELECT THIS_SECOND() AS ts, region, COUNT(*) AS c FROM m GROUP BY region)
                SELECT region, MEDIAN(c), MIN(ts) FROM LAGGED(TABLE counts, DESCRIPTOR(ts), INTERVAL '4' SECOND)
                GROUP BY region""", """
                SELECT region, median(c), MIN(w) * 1000
                FROM (SELECT ts // 1000 AS w, region, COUNT(*) c FROM ms(@ - 4, @ - 1) GROUP BY ALL) GROUP BY region""");
    }

    @Test
    void aliasesOrdinalsAndHiddenSortKeys() throws SQLException {
        agree("SELECT tag AS t, COUNT(*) AS c FROM m GROUP BY t HAVING c > 1 ORDER BY SUM(n) DESC, c + 1, 1 LIMIT 4");
        agree("SELECT n + 1 AS n, COUNT(*) FROM m GROUP BY n + 1");
        agree("SELECT n * n AS n, BOOL_AND(ok), BOOL_OR(ok) FROM m GROUP BY 1 ORDER BY n DESC");
        agree("SELECT n * n AS n, COUNT(*) FROM m GROUP BY n HAVING n < 3");
        agree("SELECT tag, MAX(n) AS n FROM m GROUP BY tag QUALIFY RANK() OVER (ORDER BY MAX(n)) < 3 AND TRUE");
        agree(
                "SELECT tag, -n AS n, RANK() OVER (ORDER BY n) AS place FROM m QUALIFY RANK() OVER (ORDER BY n) < 4 AND place > 1");
        agree("SELECT tag, COUNT(*) AS c FROM m GROUP BY tag HAVING c > 1 AND SUM(n) > 5");
        agree("SELECT DISTINCT region, ok FROM m ORDER BY ok DESC NULLS FIRST, region");
        agree("SELECT n, tag FROM m UNION ALL SELECT n, tag FROM r ORDER BY n DESC, tag LIMIT 5");
        agree("SELECT CASE tag WHEN 'a' THEN 1 WHEN 'B' THEN 2.5 ELSE d END FROM m");
    }

    @Test
    void subqueriesAsValues() throws SQLException {
        agree("SELECT region, COUNT(*) * 1e2 / (SELECT COUNT(*) FROM m) FROM m GROUP BY region"
                + " HAVING COUNT(*) > (SELECT COUNT(*) FROM r)");
        agree("SELECT n FROM m WHERE n > (SELECT n FROM r ORDER BY ts, n LIMIT 1) ORDER BY n");
        agree("SELECT a.n, EXISTS (SELECT * FROM r b WHERE b.n = a.n) FROM m a");
        agree("SELECT n FROM m WHERE n NOT IN (SELECT n FROM r WHERE region = 'asia')");
    }

    @Test
    void usingAndCommaJoins() throws SQLException {
        agree(
                "SELECT * FROM (SELECT tag, region, n FROM m) a LEFT JOIN (SELECT region, tag, n AS k FROM r) b USING (tag, region)");
        agree("SELECT a.n, b.tag FROM (SELECT * FROM m) a, (SELECT * FROM r) b WHERE a.n = b.n + 1 AND a.ok");
        agree("SELECT k, COUNT(*) FROM m, (VALUES (1), (4)) AS limits(k) WHERE n > k GROUP BY k");
    }

    @Test
    void functionsOfNumbersTextsAndTimes() throws SQLException {
        agree(
                "SELECT n, d, x, d / 3, d % 2, d * d, SIGN(d), CEIL(d), ROUND(x, 1), SQRT(ABS(x)), POWER(x, 2), EXP(x) FROM m");
        agree("SELECT tag, POSITION('b' IN tag), LOWER(tag), TRIM(LEADING 'ab' FROM tag), tag LIKE '_!_' ESCAPE '!',"
                + " STARTS_WITH(tag, 'a'), SUBSTR(tag, 2), CAST(d AS VARCHAR) FROM m");
        agree(
                "SELECT FLOOR(ts TO MINUTE), EXTRACT(SECOND FROM ts), EXTRACT(HOUR FROM ts), ts + INTERVAL '1' DAY FROM m"
                        + " WHERE ts > '2027-01-15 08:00:01.5' AND ts <= TIMESTAMP '2027-01-15 08:00:07'",
                "SELECT ts // 60000 * 60000, second(epoch_ms(ts)), hour(epoch_ms(ts)), ts + 86400000 FROM ms(@, @)"
                        + " WHERE ts > 1800000001500 AND ts <= 1800000007000");
    }

    /** Calcite would fold these tests away, since by its rules none of the values can be null. */
    @Test
    void whatCannotBeComputedIsNull() throws SQLException {
        agree("""
                SELECT COUNT(*), COUNT(EPOCH_MS(ts) / 0), COUNT(EPOCH_MS(ts) * 9223372036854775807), COUNT(CAST(site AS BIGINT)),
                       COUNT(CAST(site AS INET)), COUNT(LN(0)), COUNT(*) FILTER (WHERE 1 / 0 IS NULL)
                FROM m""", "SELECT COUNT(*), 0, 0, 0, 0, 0, COUNT(*) FROM ms(@, @)");
    }

    @Test
    void aNumberTooLargeForTheCommonTypeIsNotSkippedAsANull() throws SQLException {
        agree(
                "SELECT n, COALESCE(n * 1000000000000, 0.00000001), GREATEST(n * 1000000000000, 0.00000001) FROM m",
                "SELECT n, v, GREATEST(v, 0.00000001) + v * 0 FROM (SELECT n, CASE WHEN n IS NULL THEN 0.00000001"
                        + " WHEN n = 0 THEN 0 END AS v FROM ms(@, @))");
        agree("SELECT COALESCE(n, d, 0.5), GREATEST(n, d, NULL), LEAST(n, 2.5) FROM m");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.n, b.d FROM m a JOIN (SELECT d FROM m) b ON a.n = b.d",
                "SELECT a.n, b.x FROM m a LEFT JOIN (SELECT x FROM m) b ON b.x = a.n",
                "SELECT a.d, b.x FROM m a FULL JOIN (SELECT x FROM m) b ON a.d = b.x",
                "SELECT a.d, b.n FROM m a JOIN (SELECT n FROM m) b ON a.d IS NOT DISTINCT FROM b.n",
                "SELECT a.d FROM m a JOIN (SELECT ROUND(d, 1) AS e FROM m) b ON a.d = b.e",
                "SELECT k FROM (SELECT n AS k FROM m) a JOIN (SELECT d AS k FROM m) b USING (k)",
                "SELECT k FROM (SELECT x AS k FROM m) a LEFT JOIN (SELECT n AS k FROM m) b USING (k)",
                "SELECT k FROM (SELECT n AS k FROM m) a RIGHT JOIN (SELECT x AS k FROM m) b USING (k)",
                "SELECT n FROM m WHERE n IN (SELECT x FROM m)",
                "SELECT d FROM m WHERE d NOT IN (SELECT n FROM m WHERE n > 0)",
                "SELECT a.x FROM m a WHERE EXISTS (SELECT * FROM r b WHERE b.n = a.x)",
                "SELECT a.d, (SELECT SUM(b.n) FROM r b WHERE b.n = a.d) FROM m a",
                "SELECT n FROM m UNION SELECT d FROM m UNION ALL SELECT x FROM m",
                "SELECT n IN (1, 2.0, 3e0), x IN (1, 2.5), d IN (n, x), n BETWEEN d AND x, NULLIF(n, d), NULLIF(d, x) FROM m",
                "SELECT CASE n WHEN 1.0 THEN d WHEN x THEN 2 ELSE x END, COALESCE(n, d, x), LEAST(n, d, x) FROM m",
                "SELECT n + d - x, n * d * x, n % 1.5, d % 2e0, POWER(ABS(n) + 1, d), ATAN2(n, d + 9) FROM m",
                "SELECT n, k FROM m JOIN (VALUES (1), (2.0), (-3e0)) AS v(k) ON n = k",
                "SELECT n, k FROM m JOIN (VALUES (1), (2.5), (-1)) AS v(k) ON k = n"
            })
    void numbersOfDifferentTypesMix(String query) throws SQLException {
        agree(query);
    }

    @Test
    void aKeyTooLargeForTheCommonTypeMatchesNothing() throws SQLException {
        agree(
                "SELECT COUNT(*) FROM m a JOIN (SELECT d FROM m) b ON a.n * 1000000000000000000 IS NOT DISTINCT FROM b.d");
    }

    @Test
    void bareNullsAndRemaindersOfDoubles() throws SQLException {
        agree("SELECT n, NULL AS tag FROM m UNION ALL SELECT NULL, tag FROM r");
        agree("SELECT n, NULLIF(n, NULL), n NOT IN (1, NULL) FROM m");
        agree("SELECT x % 2, MOD(x, 0.5), n % 3, COUNT(NULL) FROM m GROUP BY x % 2, MOD(x, 0.5), n % 3");
    }

    @Test
    void usersFunctions() throws SQLException {
        agree(
                """
                CREATE FUNCTION grade AS 'dev.braid.sql.HandwrittenQueriesTest.grade' LANGUAGE JAVA;
                CREATE QUERY q AS SELECT GRADE(n, tag) AS g, COUNT(*) FROM m GROUP BY g
                """,
                "SELECT tag || CASE WHEN n > 3 THEN '+' WHEN n <> 0 THEN '-' END, COUNT(*) FROM ms(@, @) GROUP BY 1");
    }
}
