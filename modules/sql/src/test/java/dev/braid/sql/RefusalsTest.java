package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.operators.plan.SqlException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalsTest {
    /** A caret stands before the place that the message must name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ^SELECT n FROM m | needs a name
            CREATE ^INDEX i | expected STREAM
            CREATE QUERY ^"a/b" AS SELECT n FROM m | a name is
            CREATE STREAM s ^(n BIGINT) | needs the column ts
            CREATE STREAM s (ts TIMESTAMP, ^region VARCHAR) | already has
            CREATE STREAM s (ts TIMESTAMP, n INT, ^N INT) | already a column
            CREATE STREAM s (ts TIMESTAMP, n ^BLOB) | unknown type
            CREATE STREAM s (ts TIMESTAMP, n ^DECIMAL(30, 2)) | at most 18
            CREATE STREAM s (ts TIMESTAMP) WITH (^grease = '1 s') | unknown option
            CREATE STREAM s (ts TIMESTAMP) WITH (grace = ^'500') | such as '500 ms'
            CREATE STREAM ^m (ts TIMESTAMP) | exists
            CREATE VIEW ^M AS SELECT n FROM r | is taken
            CREATE VIEW v AS SELECT n FROM m ^CREATE VIEW w AS SELECT n FROM m | semicolon
            CREATE VIEW v AS SELECT n FROM m; CREATE VIEW ^v AS SELECT d FROM m | OR REPLACE
            CREATE VIEW v AS SELECT ^'open FROM m | never closed
            CREATE VIEW v AS SELECT^\u00A0n FROM m | U+00A0
            CREATE VIEW ^v AS SELECT n FROM m WHERE tag = 'Z\uFFFDrich' | as UTF-8
            CREATE QUERY q AS ^SELEC n FROM m | expected a SELECT
            CREATE QUERY q AS SELECT n FROM m WHERE tag = ^‘a’ | curly quote
            CREATE QUERY q AS SELECT n AS ^“a” FROM m | curly quote
            CREATE QUERY q AS SELECT n ^– 1 FROM m | this character can't stand
            CREATE QUERY q AS SELECT n ^# 1 FROM m | this character can't stand
            ^/* off /* yearly */ CREATE VIEW v AS SELECT n FROM m; --*/ | has another /*
            CREATE TABLE t (k BIGINT PRIMARY KEY); DELETE FROM t WHERE k < ^10 // 2 | can't follow
            CREATE QUERY q AS ^SELECT n AS U&"\\D800" FROM m | surrogate
            CREATE VIEW v AS ^DELETE FROM m | expected a SELECT
            CREATE TABLE t (n BIGINT NOT NULL) AS VALUES (1), ^(NULL) | NOT NULL
            CREATE TABLE t (n BIGINT) AS VALUES (^1.5) | expected BIGINT
            CREATE TABLE t (d DECIMAL(18, 10) NOT NULL) AS VALUES (^123456789012.5) | doesn't fit
            CREATE QUERY q AS SELECT n FROM m, (VALUES (0.0000000001), (^123456789012)) v(k) | doesn't fit
            CREATE FUNCTION ^f AS 'java.lang.System.nanoTime' | @UserFunction
            CREATE FUNCTION ^f AS 'no.Such.method' | @UserFunction
            CREATE FUNCTION ^upper AS 'dev.braid.sql.HandwrittenQueriesTest.grade' | built-in
            CREATE QUERY q AS ^SELECT 1 | must read a stream
            CREATE QUERY q AS ^SELECT n, d AS N FROM m | two columns
            CREATE QUERY q AS SELECT n AS ^window FROM m | reserved word
            CREATE QUERY q AS SELECT ^nothing FROM m | not found
            CREATE QUERY q AS SELECT n, ^d FROM m GROUP BY n | not being grouped
            CREATE QUERY q AS SELECT ^RAND() FROM m | replicas would disagree
            CREATE QUERY q AS SELECT ^CURRENT_TIMESTAMP FROM m | replicas would disagree
            CREATE QUERY q AS SELECT ^ANY_VALUE(n) FROM m | replicas would disagree
            CREATE QUERY q AS SELECT ^guess(n) FROM m | no function GUESS
            CREATE QUERY q AS SELECT ^target + 1 FROM m | expected a number
            CREATE QUERY q AS SELECT ^SUM(target) FROM m | expected a number
            CREATE QUERY q AS SELECT n FROM m WHERE ^target = '1.2.3' | is no INET
            CREATE QUERY q AS SELECT n FROM m WHERE ^target = tag | don't go together
            CREATE QUERY q AS SELECT n FROM m GROUP BY ^ROLLUP(n) | not supported
            CREATE QUERY q AS SELECT SUM(n) OVER ^(PARTITION BY tag ORDER BY ts) FROM m | HOP or LAGGED
            CREATE QUERY q AS SELECT LAG(n) OVER ^(PARTITION BY tag ORDER BY ts) FROM m | RANGE INTERVAL
            CREATE QUERY q AS SELECT LAG(COUNT(*)) OVER ^(ORDER BY DATE_TRUNC('second', ts)) FROM m GROUP BY DATE_TRUNC('second', ts) | RANGE INTERVAL
            CREATE QUERY q AS SELECT LAG(COUNT(*)) OVER ^(ORDER BY MIN(ts)) FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY window_end | RANGE INTERVAL
            CREATE QUERY q AS SELECT LAG(COUNT(*)) OVER ^(ORDER BY window_start) FROM SESSION(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_start | RANGE INTERVAL
            CREATE QUERY q AS SELECT LAG(n) OVER ^(ORDER BY ts DESC RANGE INTERVAL '5' SECOND PRECEDING) FROM m | ascending
            CREATE QUERY q AS SELECT n FROM ^SESSION(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(tag), INTERVAL '5' SECOND) | greatest length
            CREATE QUERY q AS SELECT m.n FROM m ASOF JOIN ^r ON m.tag = r.tag AND m.ts <= r.ts | as of a row's own time
            CREATE QUERY q AS SELECT m.n FROM m ASOF JOIN ^r ON m.tag = r.tag | a.ts >= b.ts
            CREATE QUERY q AS SELECT m.n FROM m ASOF JOIN r ^MATCH_CONDITION m.ts >= r.ts ON m.tag = r.tag | in ON
            CREATE QUERY q AS SELECT REGEXP_MATCHES(tag, ^'(a') FROM m | missing closing )
            CREATE QUERY q AS SELECT REGEXP_EXTRACT(tag, '(a)', ^2) FROM m | no group 2
            CREATE QUERY q AS SELECT ^DATE_TRUNC('eon', ts) FROM m | the units are
            CREATE QUERY q AS ^SELECT n FROM m WHERE ts >= DATE_TRUNC('month', THIS_SECOND()) | reaches
            CREATE QUERY q AS ^SELECT n FROM m WHERE ts >= DATE_TRUNC('week', THIS_SECOND()) | reaches
            CREATE QUERY q AS ^SELECT n FROM m WHERE THIS_SECOND() - ts < INTERVAL '5' MINUTE | reaches 300 s back
            CREATE QUERY q AS ^SELECT n FROM m WHERE TIMESTAMPDIFF(MINUTE, ts, THIS_SECOND()) < 5 | reaches
            CREATE QUERY q AS SELECT n FROM m ORDER BY ^-1 | from 1 to 1
            CREATE QUERY q AS SELECT n FROM m ORDER BY tag, ^2 NULLS FIRST | from 1 to 1
            CREATE QUERY q AS SELECT ^CAST(ts AS VARCHAR FORMAT 'YYYY') FROM m | no FORMAT
            CREATE QUERY q AS SELECT (SELECT ^SUM(m.n) FROM (VALUES (1)) v(k)) FROM m | only the outer row
            CREATE QUERY q AS SELECT a.n FROM m a LEFT JOIN m b USING (n) RIGHT JOIN r USING (^n) | needs ON
            CREATE QUERY q AS SELECT m.d FROM m RIGHT JOIN (m b RIGHT JOIN r USING (n)) USING (^n) | needs ON
            CREATE QUERY q AS SELECT r.tag FROM (SELECT MAX(n) AS n FROM m) t, m JOIN r USING (^n) | several tables
            CREATE QUERY q AS SELECT r.tag FROM m a JOIN m b ON a.d = b.d JOIN r USING (^n) | several tables
            CREATE QUERY q AS SELECT n / 2 AS n FROM m JOIN r USING (n) GROUP BY m.n, r.n HAVING ^n > 1 | both a selected name
            CREATE QUERY q AS SELECT d AS n FROM m JOIN r USING (n) QUALIFY RANK() OVER (ORDER BY ^n) = 1 | both a selected name
            CREATE QUERY q AS SELECT r.n FROM m LEFT JOIN r USING (n) QUALIFY RANK() OVER (ORDER BY ^n) = 1 | both a selected name
            CREATE QUERY q AS SELECT SUM(m.n) AS n FROM m JOIN r ON m.tag = r.tag GROUP BY d ORDER BY MAX(^n) | several tables
            CREATE QUERY q AS SELECT DISTINCT tag FROM m ORDER BY ^(SELECT COUNT(*) FROM r WHERE r.n = m.n) | with DISTINCT
            CREATE QUERY q AS SELECT n FROM m WHERE d = ^n // 2 | divide with /
            CREATE QUERY q AS SELECT d FROM m ^ANTI JOIN r USING (n) | NOT EXISTS
            CREATE QUERY q AS SELECT d FROM m ^SEMI JOIN r USING (n) | EXISTS
            CREATE QUERY q AS SELECT ^1_000 FROM m | no number
            CREATE QUERY q AS SELECT ^0x1F FROM m | no number
            CREATE QUERY q AS SELECT ^5. / 2 FROM m | 5.0
            CREATE QUERY q AS SELECT n FROM m LIMIT ^1000000 | from 0 to 10000
            CREATE QUERY q AS SELECT n FROM m WHERE n = ^(SELECT n FROM r) | needs an aggregate
            CREATE QUERY q AS SELECT m.n FROM m, ^r | every row with every other
            CREATE QUERY q AS SELECT m.n FROM m JOIN ^r ON m.n < r.n | every row with every other
            CREATE QUERY q AS SELECT m.n FROM m JOIN ^r ON m.region = r.region | only a few values
            CREATE QUERY q AS SELECT m.n FROM m JOIN r ON ^LONGEST_MATCH(target, prefix) | write LONGEST_MATCH
            CREATE QUERY q AS SELECT n FROM HOP(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, ^INTERVAL '32' DAY) | to 31 days
            CREATE QUERY q AS SELECT n FROM TUMBLE(TABLE m, DESCRIPTOR(ts), ^INTERVAL '0.5' SECOND) | whole seconds
            CREATE QUERY q AS SELECT n FROM ^TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '0.5' SECOND) | whole seconds
            CREATE QUERY q AS SELECT n FROM ^LAGGED(TABLE m, DESCRIPTOR(ts), INTERVAL '5' MINUTE) | keeps every row
            CREATE QUERY q AS SELECT n FROM LAGGED(TABLE m, ^DESCRIPTOR(n), INTERVAL '5' SECOND) | own ts
            CREATE QUERY q AS SELECT COUNT(*) FROM ^TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '5' SECOND) | GROUP BY window_start
            """)
    void namesThePlaceAndTheReason(String script, String reason) {
        assertThatThrownBy(() -> Agreement.plan("-- A comment;\r\n\t" + script.replace("^", "")))
                .isInstanceOf(SqlException.class)
                .hasMessageStartingWith("line 2, column " + (script.indexOf('^') + 2) + ": ")
                .hasMessageContaining(reason);
    }

    @Test
    void windowBoundsThatNeverMeetAreNoSilentEmptyResult() {
        String window =
                "(SELECT window_start, window_end, n FROM TUMBLE(TABLE m, DESCRIPTOR(ts), INTERVAL '1' SECOND))";
        assertRefused(
                "CREATE QUERY q AS SELECT a.n FROM " + window + " a, " + window
                        + " b WHERE a.n = b.n AND a.window_start = b.window_end",
                "never equal");
    }

    @Test
    void viewsThatDoubleAtEachStepAreRefused() {
        assertRefused(doubling("SELECT n FROM v%1$d UNION ALL SELECT n FROM v%1$d"), "steps");
        assertRefused(doubling("SELECT n + n AS n FROM v%1$d"), "terms");
        assertRefused(doubling("SELECT a.n FROM v%1$d a JOIN v%1$d b ON a.n = b.n"), "steps");
    }

    @Test
    void deepExpressionsAreRefused() {
        assertRefused("CREATE QUERY q AS SELECT " + "(".repeat(99) + "n" + ")".repeat(99) + " FROM m", "nest");
        assertRefused("CREATE QUERY q AS SELECT n" + " + n".repeat(2000) + " FROM m", "deep");
        assertRefused("CREATE QUERY q AS SELECT n" + " + n".repeat(9000) + " FROM m", "words and signs");
    }

    private static String doubling(String select) {
        return IntStream.range(0, 60)
                .mapToObj(i -> "CREATE VIEW v" + (i + 1) + " AS " + select.formatted(i))
                .collect(Collectors.joining(";", "CREATE VIEW v0 AS SELECT n FROM m;", ""));
    }

    private static void assertRefused(String script, String reason) {
        assertThatThrownBy(() -> Agreement.plan(script))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining(reason);
    }
}
