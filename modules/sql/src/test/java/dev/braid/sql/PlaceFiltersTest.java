package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A query reads no site that its filters rule out, and gives DuckDB's rows all the same. */
class PlaceFiltersTest {
    private static final String VIEWS = """
            WITH a AS (SELECT region, tag, COUNT(*) AS n FROM m WHERE TRUE @ GROUP BY region, tag),
            b AS (SELECT region, tag, MAX(n) AS n FROM m WHERE ok @ GROUP BY region, tag),
            c AS (SELECT region, tag, MIN(n) AS n FROM m WHERE n > 0 @ GROUP BY region, tag)
            """;
    private static final String CHAIN = "SELECT a.n AS x, b.n AS y, c.n AS z FROM a"
            + " %s JOIN b ON b.region = a.region AND b.tag = a.tag"
            + " %s JOIN c ON c.region = b.region AND c.tag = a.tag WHERE %s";
    private static final List<String> ORDER = List.of("x", "y", "z");

    @Test
    void aFilterOnOneRegionHoldsAlongAChainOfJoins() throws SQLException {
        try (var data = new TestData(1)) {
            for (String select : List.of(
                    CHAIN.formatted("", "", "a.region = 'europe'"),
                    CHAIN.formatted("", "", "b.region = 'europe'"),
                    CHAIN.formatted("", "", "c.region IN ('europe', 'mars')"),
                    CHAIN.formatted("", "LEFT", "a.region = 'europe'"),
                    CHAIN.formatted("LEFT", "", "b.region = 'europe'"),
                    CHAIN.formatted("LEFT", "LEFT", "a.region = 'europe'"),
                    CHAIN.formatted("LEFT", "LEFT", "c.region <> 'oceania'"),
                    CHAIN.formatted("", "", "a.region IS DISTINCT FROM 'oceania'"),
                    "SELECT a.n AS x, b.n AS y, c.n AS z FROM a JOIN b USING (region, tag) JOIN c USING (region, tag)"
                            + " WHERE b.region = 'europe'",
                    "SELECT a.n AS x, e.n AS y, 1 AS z FROM a JOIN (SELECT * FROM b WHERE region = 'europe') e"
                            + " ON e.region = a.region AND e.tag = a.tag"))
                assertThat(readsOceania(checked(data, select))).as(select).isFalse();
        }
    }

    @Test
    void rowsWithoutAMatchAreKept() throws SQLException {
        try (var data = new TestData(1)) {
            for (String select : List.of(
                    CHAIN.formatted("LEFT", "LEFT", "b.region IS DISTINCT FROM 'oceania'"),
                    CHAIN.formatted("LEFT", "LEFT", "b.region = 'europe' OR b.region IS NULL"),
                    CHAIN.formatted("FULL", "LEFT", "a.region IS DISTINCT FROM 'oceania'"),
                    "SELECT a.n AS x, e.n AS y, 1 AS z FROM a LEFT JOIN (SELECT * FROM b WHERE region = 'europe') e"
                            + " ON e.region = a.region AND e.tag = a.tag"))
                assertThat(readsOceania(checked(data, select))).as(select).isTrue();
        }
    }

    @Test
    void everyChainOfTwoJoinsGivesTheSameRowsAsDuckDb() throws SQLException {
        List<String> kinds = List.of("", "LEFT", "FULL");
        try (var data = new TestData(2)) {
            for (String first : kinds)
                for (String second : kinds)
                    for (String table : List.of("a", "b", "c"))
                        for (String test : List.of("= 'europe'", "IS DISTINCT FROM 'asia'"))
                            checked(data, CHAIN.formatted(first, second, table + ".region " + test));
        }
    }

    private static String script(String select) {
        return "CREATE QUERY q AS " + VIEWS.replace("@", "") + ordered(select);
    }

    private static String ordered(String select) {
        return select + ORDER.stream().collect(Collectors.joining(" NULLS LAST, ", " ORDER BY ", " NULLS LAST"));
    }

    private static QueryPlan checked(TestData data, String select) throws SQLException {
        QueryPlan plan = Agreement.plan(script(select));
        int compared = Agreement.check(
                data, plan, select, window -> VIEWS.replace("@", "AND ts // 1000 = " + window) + ordered(select));
        assertThat(compared).as(select).isPositive();
        return plan;
    }

    private static boolean readsOceania(QueryPlan plan) {
        return plan.stages().stream()
                .anyMatch(stage ->
                        stage.scope() == Stage.Scope.SITE && stage.reach().includes("oceania", "syd"));
    }
}
