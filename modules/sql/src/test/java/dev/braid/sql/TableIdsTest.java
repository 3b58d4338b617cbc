package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's id depends on its definition alone, and costs no more than its plan. */
class TableIdsTest {
    private static final String STREAMS = """
            CREATE STREAM m (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL);
            CREATE STREAM r (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
            CREATE STREAM o (ts TIMESTAMP NOT NULL, k BIGINT NOT NULL, v BIGINT);
            """;
    private static final String TABLE = "LATEST(TABLE kept, DESCRIPTOR(ts), DESCRIPTOR(k))";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts, k, v FROM r",
                "SELECT ts, k, v FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC) = 1",
                "SELECT ts, k, v FROM r QUALIFY RANK() OVER (PARTITION BY region ORDER BY v DESC) <= 3",
                "SELECT ts, k, DENSE_RANK() OVER (ORDER BY v) AS v FROM r QUALIFY DENSE_RANK() OVER (ORDER BY r.v) <= 3",
                "SELECT ts, k, v FROM r ORDER BY v LIMIT 5 OFFSET 2",
                "SELECT k, MAX(ts) AS ts, COUNT(DISTINCT v) AS v FROM r GROUP BY k ORDER BY COUNT(*) DESC, k LIMIT 5",
                "SELECT k, MAX(ts) AS ts, COUNT(*) - COUNT(v) AS v FROM r GROUP BY k HAVING COUNT(*) - COUNT(r.v) > 0 ORDER BY 3 DESC, k LIMIT 5",
                "SELECT THIS_SECOND() AS ts, k, SUM(v) AS v FROM HOP(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '9' SECOND) GROUP BY k",
                "SELECT DISTINCT ts, k, v FROM r",
                "SELECT ts, k, v FROM r UNION ALL SELECT ts, k, v FROM o",
                "SELECT ts, k, v FROM r UNION SELECT ts, k, v FROM o",
                "SELECT r.ts, r.k, o.v FROM r JOIN o ON r.k = o.k",
                "SELECT r.ts, r.k, l.v FROM r JOIN LATEST(TABLE o, DESCRIPTOR(ts), DESCRIPTOR(k)) l ON r.k = l.k",
                "SELECT ts, k, v FROM r WHERE k IN (SELECT k FROM o ORDER BY v LIMIT 3)"
            })
    void everyReaderOfALatestGetsTheSameId(String view) {
        Set<String> listed = idsOf(view, "SELECT * FROM " + TABLE);

        for (String reader : List.of(
                "SELECT COUNT(*) AS n FROM %s",
                "SELECT k FROM %s WHERE v > 3 AND k < 9 ORDER BY v LIMIT 2",
                "SELECT DISTINCT m.k, t.v FROM m LEFT JOIN %s t ON m.k = t.k",
                "SELECT m.k FROM %s t JOIN m ON m.k = t.k WHERE m.k = 5",
                "SELECT k FROM m WHERE k IN (SELECT k FROM %s)"))
            assertThat(idsOf(view, reader.formatted(TABLE)))
                    .as(reader)
                    .isNotEmpty()
                    .isEqualTo(listed);
    }

    @Test
    void otherRowsGetOtherIds() {
        String best = "SELECT ts, k, v FROM %s ORDER BY %s LIMIT %d";
        assertThat(Stream.of(
                                best.formatted("r", "v", 3),
                                best.formatted("o", "v", 3),
                                best.formatted("r", "v", 2),
                                best.formatted("(" + best.formatted("r", "k", 3) + ")", "v", 3),
                                best.formatted("(" + best.formatted("r", "v", 1) + ")", "v", 3),
                                best.formatted("(" + best.formatted("r", "v", 3) + ") WHERE k > 0", "v", 3),
                                best.formatted("r WHERE k > 0", "v", 3),
                                "SELECT DISTINCT ts, k, v FROM r",
                                "SELECT * FROM (SELECT DISTINCT ts, k, v FROM r) WHERE k IN (SELECT k FROM o)")
                        .map(view -> idsOf(view, "SELECT * FROM " + TABLE)))
                .doesNotHaveDuplicates();
    }

    @Test
    void formulasThatTripleWithEachGroupingAreNotWrittenOut() {
        var view = new StringBuilder("WITH v0 AS (SELECT ts, k, v FROM r)");
        for (int n = 0; n < 24; n++)
            view.append(", v%d AS (SELECT MAX(ts) AS ts, k / 2 AS k, SUM(v * v + v) AS v FROM v%d GROUP BY k / 2)"
                    .formatted(n + 1, n));
        QueryPlan plan = plan(view + " SELECT * FROM v24", "SELECT * FROM " + TABLE);

        StageTable table = StageTable.all(plan).getFirst();

        assertThat(table.keySources(plan)).containsExactly("r.k");
        assertThat(idsOf(view + " SELECT * FROM v23", "SELECT * FROM " + TABLE)).doesNotContain(table.id());
    }

    private static Set<String> idsOf(String view, String select) {
        return StageTable.all(plan(view, select)).stream().map(StageTable::id).collect(Collectors.toSet());
    }

    private static QueryPlan plan(String view, String select) {
        String script = STREAMS + "CREATE VIEW kept AS " + view + "; CREATE QUERY q AS " + select;
        return ((Planner.DeclaredQuery) new SqlPlanner().plan(List.of(), script).getLast()).plan();
    }
}
