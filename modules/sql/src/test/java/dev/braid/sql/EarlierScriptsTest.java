package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What 0.3 answered as its manual said must keep its answer, or be refused. */
class EarlierScriptsTest {
    private static final List<String> STREAM = List.of("CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT, v BIGINT)");

    private final SqlPlanner planner = new SqlPlanner();

    @Test
    void aStoredSortExpressionThatWouldChangeItsMeaningIsRefused() {
        String query = "CREATE QUERY q AS SELECT k, v - 100 AS v FROM m ORDER BY %s DESC LIMIT 1";
        assertThatThrownBy(() -> planner.planStored(STREAM, query.formatted("ABS(v)")))
                .hasMessageContaining("meant the selected column");
        for (String plain : List.of("v", "ABS(m.v)", "ABS(k)"))
            assertThat(planner.planStored(STREAM, query.formatted(plain))).hasSize(1);
    }

    @Test
    void aStoredLimitKeepsItsPlanAndSoTakesTheLeastRows() {
        String query = "CREATE QUERY q AS SELECT * FROM (SELECT k, v FROM m %s) LIMIT 2";
        assertThat(planOf(planner.planStored(STREAM, query.formatted("ORDER BY v DESC"))))
                .usingRecursiveComparison()
                .isEqualTo(planOf(planner.plan(STREAM, query.formatted(""))));
    }

    private static QueryPlan planOf(List<Planner.Declaration> declared) {
        return ((Planner.DeclaredQuery) declared.getFirst()).plan();
    }

    @Test
    void aQueryWithATableCountsOnceTowardsTheLimitOnPlans() {
        String rows = IntStream.range(0, 900)
                .mapToObj(i -> "(" + i + ", '" + ("n" + i).repeat(250).substring(0, 500) + "')")
                .collect(Collectors.joining(","));
        String table = "CREATE TABLE names (k BIGINT, name VARCHAR) AS VALUES " + rows + ";";
        String queries = IntStream.range(0, 12)
                .mapToObj(
                        i -> "CREATE QUERY q" + i
                                + " AS SELECT name, v FROM LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(k)) t JOIN names n ON n.k = t.k WHERE t.k <> 7;")
                .collect(Collectors.joining());
        assertThat(planner.plan(STREAM, table + queries)).hasSize(13);
    }
}
