package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a reader means the same on its input's present columns as on k and n. */
class SameMeaningTest {
    private static final List<String> EARLIER = List.of(
            "CREATE STREAM s (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT)",
            "CREATE FUNCTION grade AS 'dev.braid.sql.HandwrittenQueriesTest.grade'");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | k v n | SELECT COUNT(*) AS c FROM %s
            true  | k v n | SELECT k, n FROM %s WHERE n > 1 ORDER BY n DESC LIMIT 3
            true  | n v k | SELECT k, SUM(n) AS c FROM %s GROUP BY k
            true  | k v n | SELECT n FROM (SELECT * FROM %s)
            true  | k n v | SELECT s.v, l.n FROM s JOIN %s l ON l.k = s.k
            true  | k n v | SELECT s.k, COUNT(l.n) AS c FROM s LEFT JOIN %s l ON l.k = s.k GROUP BY s.k
            true  | k n v | SELECT v FROM s WHERE k IN (SELECT k FROM %s)
            true  | k n v | SELECT v FROM s WHERE EXISTS (SELECT * FROM %s l WHERE l.k = s.k AND s.v > 100)
            false | k n v | SELECT v FROM s WHERE EXISTS (SELECT * FROM %s l WHERE l.k = s.k AND v > 100)
            true  | k v n | SELECT s.v, n FROM s ASOF JOIN q ON s.k = q.k AND s.ts >= q.window_time
            true  | k n v | SELECT SUM(n) AS c FROM s ASOF LEFT JOIN q ON s.k = q.k AND s.ts >= q.window_time
            true  | k n v | SELECT w.k, SUM(l.n) AS c FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) w JOIN %s l ON l.k = w.k GROUP BY w.k
            true  | k n v | SELECT k, (SELECT MAX(n) FROM %s l WHERE l.k = s.k AND l.n < s.v) AS m FROM s
            true  | k n v | SELECT k, CASE WHEN n IN (1, 2) THEN grade(n, 'a') END AS m FROM %s WHERE CAST(n AS VARCHAR) LIKE '1%%'
            false | k n v | SELECT COUNT(*) AS c FROM (SELECT DISTINCT q.* FROM s ASOF JOIN q ON s.k = q.k AND s.ts >= q.window_time)
            true  | k n v | SELECT MAX(n) v FROM %s
            false | k n v | SELECT k FROM s WHERE v IN (SELECT v FROM %s)
            false | k n v | SELECT * FROM %s
            false | k n v | SELECT COUNT(*) AS c FROM (SELECT DISTINCT * FROM %s)
            false | n k   | SELECT a FROM (SELECT * FROM %s) AS t(a, b, c)
            false | k n window_time | SELECT COUNT(window_time) AS c FROM q
            """)
    void onlyWhatATextUsesCounts(boolean isSame, String present, String select) {
        String query =
                "CREATE QUERY r AS " + select.formatted("LATEST(TABLE q, DESCRIPTOR(window_time), DESCRIPTOR(k))");
        assertThat(new SqlPlanner().reading(input(present)).meansTheSame(EARLIER, query, input("k n")))
                .isEqualTo(isSame);
    }

    private static Map<String, Planner.Results> input(String columns) {
        List<Field> fields = Stream.of(columns.split(" "))
                .map(name -> new Field(name, Type.BIGINT, true))
                .toList();
        return Map.of("q", new Planner.Results(new Schema(fields), 0));
    }
}
