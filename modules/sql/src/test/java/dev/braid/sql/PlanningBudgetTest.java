package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every script is planned or refused. The timeout only ends a test that would otherwise run for years. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlanningBudgetTest {
    private static final String QUERY = "CREATE QUERY q AS ";

    /** A kind of script, the greatest size that must plan, and a size that must be refused. */
    private record Shape(String name, int fits, int tooLarge, IntFunction<String> script) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape("subqueries", 30, 200, PlanningBudgetTest::subqueries),
            new Shape("joins", 12, 150, PlanningBudgetTest::joins),
            new Shape("cases", 2, 12, PlanningBudgetTest::cases),
            new Shape("levels", 199, 200, PlanningBudgetTest::levels),
            new Shape("terms", 11, 12, n -> views(n, "SELECT n FROM m", "SELECT n + n AS n FROM v%d")),
            new Shape("constants", 5, 6, n -> constants(n, 1)),
            new Shape("plans", 12, 14, n -> constants(5, n)),
            new Shape(
                    "steps", 5, 9, n -> views(n, "SELECT n FROM m", "SELECT n FROM v%d UNION ALL SELECT n FROM v%<d")),
            new Shape("wide unions", 0, 6, PlanningBudgetTest::wideUnions),
            new Shape("stars", 0, 40, PlanningBudgetTest::stars),
            new Shape("aliases", 2, 900, PlanningBudgetTest::aliases),
            new Shape("parentheses", 32, 33, n -> QUERY + "SELECT " + "(".repeat(n) + "n" + ")".repeat(n) + " FROM m"),
            new Shape(
                    "nested selects",
                    31,
                    33,
                    n -> QUERY + "SELECT n FROM (".repeat(n) + "SELECT n FROM m" + ")".repeat(n)),
            new Shape(
                    "nested values",
                    10,
                    33,
                    n -> QUERY + "SELECT MAX(n) FROM m WHERE n < (".repeat(n) + "1" + ")".repeat(n)),
            new Shape("columns", 128, 129, n -> QUERY + "SELECT n" + each(n - 1, ", n + %d AS c%<d") + " FROM m"),
            new Shape("statements", 199, 200, n -> views(n - 1, "SELECT n FROM m", "SELECT n FROM m WHERE n > %d")));

    @Test
    void scriptsAtAndAroundTheLimitsRunOrAreRefused() throws SQLException {
        var random = new SplittableRandom(Long.getLong("braid.seed", 24));
        try (var data = new TestData(1)) {
            for (Shape shape : SHAPES) {
                run(Agreement.plan(shape.script().apply(shape.fits())), data);
                assertThatThrownBy(() -> Agreement.plan(shape.script().apply(shape.tooLarge())), shape.name())
                        .isInstanceOf(SqlException.class)
                        .hasMessageMatching("line [1-9].*(over|at most|too much work|too deeply).*");
                int size = random.nextInt(shape.fits(), shape.tooLarge() + 1);
                try {
                    run(Agreement.plan(shape.script().apply(size)), data);
                } catch (SqlException refusal) {
                    assertThat(refusal).as("%s of %d", shape.name(), size).hasMessageNotContaining("can't be planned");
                }
            }
        }
    }

    @Test
    void tenScalarSubqueriesGiveTheStandardAnswer() throws SQLException {
        String select = "SELECT n, tag" + each(10, ", (SELECT MAX(n + %d) FROM m) AS c%<d") + " FROM m";
        try (var data = new TestData(2)) {
            assertThat(Agreement.check(
                            data,
                            QUERY + select,
                            window ->
                                    select.replace("FROM m", "FROM m WHERE ts // 1000 = " + window) + " ORDER BY ALL"))
                    .isPositive();
        }
    }

    @Test
    void theLargestTableStillFits() {
        String table =
                "CREATE TABLE t (k BIGINT, v VARCHAR) AS VALUES (-1, '')" + each(16_000, ", (%d, 'customer %<d')");
        assertThat(Agreement.plan(table + ";" + QUERY + "SELECT v FROM m JOIN t ON k = n")
                        .stages())
                .isNotEmpty();
    }

    @Test
    void aStoredViewPastALimitDoesNotUncoverItsOlderText() {
        List<String> stored = List.of(
                TestData.STREAMS,
                "CREATE VIEW v AS SELECT n FROM m",
                cases(12).replace(QUERY, "CREATE OR REPLACE VIEW v AS "),
                "CREATE VIEW w AS SELECT * FROM v");
        var planner = new SqlPlanner();
        assertThatThrownBy(() -> planner.plan(stored, QUERY + "SELECT * FROM w"))
                .isInstanceOf(SqlException.class)
                .hasMessageContainingAll("the stored v can't be used", "terms");
        assertThat(planner.plan(stored, "CREATE OR REPLACE VIEW v AS SELECT d FROM m;" + QUERY + "SELECT d FROM v"))
                .last()
                .isInstanceOf(Planner.DeclaredQuery.class);
    }

    @Test
    void aStoredPlanThatIsTooDeepHasNoTablesAndDoesNotRun() throws SQLException {
        assertThat(TableBranch.of(deepened(290))).hasSize(1);
        for (int levels : List.of(310, 400, 480)) {
            QueryPlan stored = deepened(levels);
            assertThat(TableBranch.of(stored)).isEmpty();
            assertThat(StageTable.all(stored)).isEmpty();
            try (var data = new TestData(1)) {
                assertThatThrownBy(() -> run(stored, data)).hasMessageContaining("over 300 levels");
            }
        }
    }

    /** As a planner with no limit on depth wrote it. */
    private static QueryPlan deepened(int levels) {
        QueryPlan plan = Agreement.plan(levels(1));
        var stages = new ArrayList<Stage>();
        for (Stage stage : plan.stages()) {
            Program program = Program.decode(stage.program());
            List<Operator> operators = Lists.map(
                    program.operators(),
                    operator -> operator instanceof Operator.Project project
                            ? new Operator.Project(
                                    project.input(), Lists.map(project.columns(), column -> deepened(column, levels)))
                            : operator);
            stages.add(new Stage(
                    stage.scope(),
                    stage.stream(),
                    stage.reach(),
                    stage.inputs(),
                    stage.historyWindows(),
                    stage.splittable(),
                    new Program(operators, program.sliceKeys(), program.order()).encode()));
        }
        return new QueryPlan(plan.encodingVersion(), plan.output(), stages);
    }

    private static Expr deepened(Expr expr, int levels) {
        return levels == 0 || !Exprs.is(expr, Op.ADD)
                ? expr
                : deepened(Expr.call(Op.ADD, expr.type(), expr, Expr.of(1)), levels - 1);
    }

    private static void run(QueryPlan plan, TestData data) {
        new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST).next(data.inputs(TestData.FIRST));
    }

    private static String each(int count, String pattern) {
        return IntStream.range(0, count).mapToObj(pattern::formatted).collect(Collectors.joining());
    }

    private static String chain(int count, String first, String next) {
        return IntStream.range(0, count)
                .mapToObj(i -> "CREATE VIEW v" + (i + 1) + " AS " + next.formatted(i) + ";\n")
                .collect(Collectors.joining("", "CREATE VIEW v0 AS " + first + ";\n", ""));
    }

    private static String views(int count, String first, String next) {
        return chain(count, first, next) + QUERY + "SELECT * FROM v" + count;
    }

    private static String subqueries(int count) {
        return QUERY + "SELECT p.*" + each(count, ", (SELECT MAX(n + %d) FROM m) AS c%<d")
                + " FROM m p ORDER BY n LIMIT 20";
    }

    private static String joins(int count) {
        return "CREATE VIEW g AS SELECT THIS_SECOND() AS ts, tag, n, ok, COUNT(*) AS c FROM m GROUP BY tag, n, ok;"
                + QUERY + "SELECT a.*" + each(Math.min(count, 100), ", b%d.c AS c%<d") + " FROM g a"
                + each(
                        count,
                        " LEFT JOIN g b%d ON b%<d.tag = a.tag AND b%<d.n = a.n AND b%<d.ts = a.ts - INTERVAL '1%<d' SECOND");
    }

    private static String cases(int depth) {
        return QUERY + "SELECT " + "CASE ".repeat(depth) + "n"
                + (each(10, " WHEN %d THEN %<d + 1") + " END").repeat(depth) + " AS n FROM m";
    }

    private static String levels(int operators) {
        int views = operators / 40;
        return chain(
                        views,
                        "SELECT ts, tag, n" + " + 1".repeat(operators % 40) + " AS n FROM m",
                        "SELECT ts, tag, n" + " + 1".repeat(40) + " AS n FROM v%d")
                + QUERY + "SELECT n FROM LATEST(TABLE v" + views + ", DESCRIPTOR(ts), DESCRIPTOR(tag))";
    }

    private static String constants(int doublings, int queries) {
        return chain(doublings, "SELECT tag || '" + "x".repeat(20_000) + "' AS k FROM m", "SELECT k || k AS k FROM v%d")
                + each(queries, "CREATE QUERY q%d AS SELECT k FROM v" + doublings + ";");
    }

    private static String wideUnions(int doublings) {
        return chain(10, "SELECT n FROM m", "SELECT n + n AS n FROM v%d").replaceAll("\\bv([0-9])", "w$1")
                + views(
                        doublings,
                        "SELECT n" + each(doublings == 0 ? 3 : 120, ", n + %d AS c%<d") + " FROM w10",
                        "SELECT * FROM v%d UNION ALL SELECT * FROM v%<d");
    }

    private static String stars(int doublings) {
        return QUERY + "WITH v0 AS (SELECT n FROM m)"
                + IntStream.range(0, doublings)
                        .mapToObj(i -> ", v%d AS (SELECT *, * FROM v%d)".formatted(i + 1, i))
                        .collect(Collectors.joining())
                + " SELECT COUNT(*) FROM v" + doublings;
    }

    private static String aliases(int count) {
        return QUERY + "SELECT GREATEST(SUM(n)" + ", 1".repeat(count) + ") AS a FROM m HAVING GREATEST(a"
                + ", a".repeat(count) + ") > 0";
    }
}
