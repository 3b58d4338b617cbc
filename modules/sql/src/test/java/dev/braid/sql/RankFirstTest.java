package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rankings fetch their other columns for the winners alone, and that DuckDB agrees either way. */
class RankFirstTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | n, COUNT(*) - COUNT(x) AS s, MAX(d), COUNT(DISTINCT region) | GROUP BY n HAVING s > 0 ORDER BY s DESC, n LIMIT 3
            true  | tag, n, COUNT(*) - COUNT(d) AS s, SUM(x) | GROUP BY tag, n HAVING s > 0 AND n <> 1 ORDER BY s DESC, n DESC, tag LIMIT 2 OFFSET 1
            true  | n, COUNT(*) - COUNT(x) AS s, SUM(x) | GROUP BY n HAVING s > 0 AND s < 3 ORDER BY s DESC, n LIMIT 2
            true  | n, COUNT(*) - COUNT(x) AS s, SUM(x) | GROUP BY n HAVING s > 0 ORDER BY s, n LIMIT 2
            true  | tag, n, COUNT(*) FILTER (WHERE d IS NULL) AS s, SUM(x) | GROUP BY tag, n HAVING s >= 1 AND s < 4 ORDER BY s, n DESC, tag LIMIT 4 OFFSET 2
            true  | tag, COUNT(*) - COUNT(n) AS s, COUNT(*) | WHERE ok GROUP BY tag HAVING s > 0 AND (tag <> 'a' OR s > 1) ORDER BY s DESC, tag NULLS FIRST LIMIT 2
            true  | n, SUM(d) AS s, MEDIAN(x), COUNT(DISTINCT tag) | GROUP BY n HAVING COUNT(*) > 1 ORDER BY s DESC NULLS LAST, n LIMIT 3
            true  | n, COUNT(DISTINCT tag) | GROUP BY n ORDER BY n LIMIT 3
            false | n, COUNT(*) - COUNT(x) AS s, MAX(d) | GROUP BY n HAVING s >= 0 ORDER BY s, n LIMIT 3
            false | n, COUNT(*) - COUNT(x) AS s, MAX(d) | GROUP BY n HAVING s > 0 AND COUNT(*) > 2 ORDER BY s DESC, n LIMIT 3
            false | n, COUNT(*) - COUNT(x) AS s, MAX(d) AS top | GROUP BY n HAVING s > 0 ORDER BY s DESC, top, n LIMIT 3
            false | n, COUNT(DISTINCT tag) AS s, MAX(d) | GROUP BY n ORDER BY s DESC, n LIMIT 3
            false | site, COUNT(*) - COUNT(x) AS s, MEDIAN(x) | GROUP BY site HAVING s > 0 ORDER BY s DESC, site LIMIT 3
            """)
    void ranking(boolean rewritten, String columns, String rest) throws SQLException {
        String query = "CREATE QUERY q AS SELECT " + columns + " FROM m " + rest;
        assertThat(PlanText.describe(Agreement.plan(query)).contains("semi join"))
                .isEqualTo(rewritten);
        String onePass = query.replace(" q AS ", " q WITH (rank_first = 'off') AS ");
        assertThat(PlanText.describe(Agreement.plan(onePass))).doesNotContain("semi join");
        for (int seed = 0; seed < 3; seed++)
            try (var data = new TestData(seed)) {
                String duck = "SELECT %s FROM (SELECT * FROM m WHERE ts // 1000 = %%d) %s".formatted(columns, rest);
                assertThat(Agreement.check(data, query, duck::formatted)).isPositive();
                if (!rewritten) continue;
                Agreement.check(data, onePass, duck::formatted);
                Agreement.check(data, onePass.replace("'off'", "'always'"), duck::formatted);
                // Some regions, slices and windows then send all their groups, and others their winners alone.
                for (int few : List.of(1, 3, 6))
                    Agreement.check(data, withFewGroups(Agreement.plan(query), few), query, duck::formatted);
            }
    }

    private static QueryPlan withFewGroups(QueryPlan plan, int few) {
        List<Stage> stages = plan.stages().stream()
                .map(it -> new Stage(
                        it.scope(),
                        it.stream(),
                        it.reach(),
                        it.inputs(),
                        it.historyWindows(),
                        it.splittable(),
                        new String(it.program(), StandardCharsets.UTF_8)
                                .replace(":12000", ":" + few)
                                .getBytes(StandardCharsets.UTF_8)))
                .toList();
        return new QueryPlan(plan.encodingVersion(), plan.output(), stages);
    }
}
