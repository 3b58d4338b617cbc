package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Rows;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Checks that a query gives DuckDB's rows in every window, however it is sliced and whenever it is started. */
final class Agreement {
    private Agreement() {}

    static QueryPlan plan(String script) {
        return plan(TestData.STREAMS, script);
    }

    static QueryPlan plan(String streams, String script) {
        return declare(streams, script).plan();
    }

    static Planner.DeclaredQuery declare(String streams, String script) {
        return (Planner.DeclaredQuery)
                new SqlPlanner().plan(List.of(streams), script).getLast();
    }

    /** Returns the number of rows compared. */
    static int check(TestData data, String script, LongFunction<String> duckSql) throws SQLException {
        return check(data, plan(script), script, duckSql);
    }

    static int check(TestData data, QueryPlan plan, String script, LongFunction<String> duckSql) throws SQLException {
        var whole = new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST);
        var sliced = new ReferenceRun(plan, Engine.compile(plan), TestData.REGIONS, TestData.FIRST, 3);
        var late = new ReferenceRun(plan, Replaying.of(Engine.compile(plan)), TestData.REGIONS, TestData.FIRST + 2, 2);
        for (TableBranch table : TableBranch.of(plan))
            late.startTable(table.stage(), table.operator(), TestData.FIRST, List.of(), data::inputs);
        long lateIsRight = late.window() + history(plan, plan.stages().size() - 1);
        int compared = 0;
        for (long window = TestData.FIRST; window < TestData.FIRST + data.windows; window++) {
            List<List<Object>> rows = TestData.values(whole.next(data.inputs(window)));
            String oracle = duckSql.apply(window);
            List<List<Object>> expected = data.ask(oracle);
            if (!same(rows, expected))
                throw new AssertionError("in window %d\n%s\n%s\ngave     %s\nexpected %s\nby %s"
                        .formatted(window, script, PlanText.describe(plan), rows, expected, oracle));
            sliced.combineSites(window % 3 != 0);
            if (window % 2 == 1) sliced.reslice(1 + (int) (window * 3 % 5));
            assertThat(TestData.values(sliced.next(data.inputs(window))))
                    .as(() -> "sliced: " + script + "\n" + PlanText.describe(plan))
                    .isEqualTo(rows);
            if (window == late.window()) {
                Rows fromLate = late.next(data.inputs(window));
                if (window >= lateIsRight)
                    assertThat(TestData.values(fromLate))
                            .as("started late: " + script)
                            .isEqualTo(rows);
            }
            compared += rows.size();
        }
        return compared;
    }

    private static long history(QueryPlan plan, int index) {
        Stage stage = plan.stages().get(index);
        return stage.historyWindows()
                + stage.inputs().stream()
                        .mapToLong(edge -> edge.lagWindows() + history(plan, edge.from()))
                        .max()
                        .orElse(0);
    }

    static boolean same(Object ours, Object theirs) {
        if (ours instanceof List<?> a && theirs instanceof List<?> b)
            return a.size() == b.size() && IntStream.range(0, a.size()).allMatch(i -> same(a.get(i), b.get(i)));
        if (ours instanceof Double a && theirs instanceof Number b)
            return Math.abs(a - b.doubleValue()) <= 1e-9 * Math.max(1, Math.abs(a));
        if (ours instanceof Number a && theirs instanceof Number b)
            return new BigDecimal(a.toString()).compareTo(new BigDecimal(b.toString())) == 0;
        return Objects.equals(ours, theirs);
    }
}
