package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Compactor;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.operators.plan.UserFunction;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables, and what queries make of them, follow their changes and are divided by address. */
public class TableQueriesTest {
    private static final String TABLE = "LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix, tag))";
    private static final String DUCK_TABLE = """
            (SELECT * FROM r WHERE ts // 1000 < @
             QUALIFY row_number() OVER (PARTITION BY prefix, tag ORDER BY ts DESC, n, source, site, region) = 1)""";
    private static final String DUCK_M = "(SELECT * FROM m WHERE ts // 1000 = @)";

    /** Each gives a {@code prefix} and an {@code n}. */
    private static final List<String> VIEWS = List.of(
            "SELECT prefix, n FROM T",
            "SELECT prefix, n FROM T WHERE n > 0",
            "SELECT prefix, n % 3 AS n FROM T WHERE tag <> 'a'",
            "SELECT prefix, MAX(n) AS n FROM T WHERE n > -2 GROUP BY prefix",
            "SELECT prefix, n FROM T GROUP BY prefix, n HAVING COUNT(*) = 1",
            "SELECT prefix, MIN(n) + SUM(c) AS n FROM (SELECT prefix, n, COUNT(*) AS c FROM T GROUP BY prefix, n) GROUP BY prefix",
            "SELECT MAX(prefix) AS prefix, n FROM (SELECT prefix, COUNT(DISTINCT n) AS n FROM T GROUP BY prefix) GROUP BY n",
            "SELECT MIN(prefix) AS prefix, COUNT(*) % 5 AS n FROM T WHERE n = 3",
            "SELECT prefix, n FROM (SELECT prefix, n, RANK() OVER (PARTITION BY prefix ORDER BY n) AS place FROM T) WHERE place <= 2");

    /** It runs in another process, so it counts its calls as the bytes of a file. */
    @UserFunction
    public static long counted(long n) throws IOException {
        try (var calls =
                new FileOutputStream(callsOf(ProcessHandle.current().parent().orElseThrow()), true)) {
            calls.write(0);
        }
        return n;
    }

    private static File callsOf(ProcessHandle tests) {
        return new File(System.getProperty("java.io.tmpdir"), "counted-" + tests.pid());
    }

    private static long takeCalls() {
        File calls = callsOf(ProcessHandle.current());
        long count = calls.length();
        calls.delete();
        return count;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyWayOfReadingThemEqualsDuckDb(long seed) throws SQLException {
        try (var data = new TestData(seed)) {
            for (String view : VIEWS) {
                agree(data, view, "SELECT * FROM v", "SELECT * FROM v");
                agree(
                        data,
                        view,
                        "SELECT m.target, v.prefix FROM m JOIN v ON m.n = v.n",
                        "SELECT m.target, v.prefix FROM M m JOIN v ON m.n = v.n");
                agree(
                        data,
                        view,
                        "SELECT m.tag, COUNT(*), SUM(v.n) FROM m LEFT JOIN v ON v.prefix CONTAINS m.target GROUP BY m.tag",
                        "SELECT m.tag, COUNT(*), SUM(v.n) FROM M m LEFT JOIN v ON starts_with(m.target, v.prefix) GROUP BY 1");
                agree(data, view, """
                        SELECT p.net, v.prefix, v.n
                        FROM (SELECT CASE WHEN ok THEN PREFIX(target, 8, 16) ELSE PREFIX(target, 24, 48) END AS net FROM m) p
                        JOIN v ON LONGEST_MATCH(v.prefix, p.net)""", """
                        SELECT p.net, v.prefix, v.n
                        FROM (SELECT CASE WHEN ok THEN cut(target, 8, 16) ELSE cut(target, 24, 48) END AS net FROM M) p
                        JOIN v ON v.prefix = (SELECT MAX(prefix) FROM v WHERE starts_with(p.net, prefix))""");
            }
        }
    }

    @Test
    void aSlideThatIsDividedWithATableCountsShortPrefixesOnce() throws SQLException {
        try (var data = new TestData(3)) {
            agree(
                    data,
                    "SELECT prefix, n FROM T UNION ALL SELECT prefix, n FROM LAGGED(TABLE r, DESCRIPTOR(ts), INTERVAL '3' SECOND)",
                    "SELECT prefix, n FROM T UNION ALL SELECT prefix, n FROM r WHERE ts // 1000 BETWEEN @ - 3 AND @ - 1",
                    "SELECT m.target, v.prefix, v.n FROM m JOIN v ON v.prefix CONTAINS m.target",
                    "SELECT m.target, v.prefix, v.n FROM M m JOIN v ON starts_with(m.target, v.prefix)");
        }
    }

    @Test
    void onlyTheGroupsThatChangedAreComputedAgain() {
        var routes = new Routes("SUM(counted(n))");
        StageRunner runner = routes.runner();
        takeCalls();
        routes.run(runner, routes.changes(runner.window(), 5000, 4));
        assertThat(takeCalls()).isEqualTo(20_000);
        routes.run(runner, routes.changes(runner.window(), 0, 0));
        assertThat(takeCalls()).isZero();
        routes.run(runner, routes.changes(runner.window(), 10, 1));
        assertThat(takeCalls()).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"T t JOIN S s", "S s JOIN T t", "T t JOIN names s", "names s JOIN T t"})
    void ofTwoTablesTheOneThatIsLikelyLargerIsLookedUp(String join) {
        QueryPlan plan = Agreement.plan(
                "CREATE TABLE names (site VARCHAR, PRIMARY KEY (site)); CREATE QUERY q AS SELECT COUNT(*) FROM "
                        + join.replace("S s", "LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(site)) s")
                                .replace("T t", TABLE + " t")
                        + " ON t.tag = s.site");
        StageTable large = StageTable.all(plan).stream()
                .filter(table ->
                        "r".equals(StageTable.sources(plan, table.stage(), table.operator()).getFirst().stream()))
                .findFirst()
                .orElseThrow();
        List<Operator> operators =
                Program.decode(plan.stages().get(large.stage()).program()).operators();

        assertThat(operators)
                .anyMatch(operator -> operator instanceof Operator.Join pairs
                        && operators.get(pairs.right()).reads().equals(List.of(large.operator())));
    }

    @Test
    void fourSlicesEachHoldAboutAQuarterOfATable() {
        var routes = new Routes("MAX(n)");
        assertThat(routes.edges).allMatch(Stage.Edge::sliced);
        byte[] changes = routes.changes(TestData.FIRST, 100_000, 2);
        StageRunner whole = routes.runner();
        routes.run(whole, changes);
        assertThat(whole.stateBytes()).as("bytes for 200,000 routes").isLessThan(200_000 * 90);
        for (byte[] share : routes.query.slice(routes.table.siteStage(), changes, 4)) {
            StageRunner slice = routes.runner();
            routes.run(slice, share);
            assertThat(slice.stateBytes()).isLessThan(whole.stateBytes() * 3 / 10);
        }
    }

    @Test
    void aShareOfAKeyedTableDropsADeletionOnceNothingCanContestIt() {
        List<Planner.Declaration> script = new SqlPlanner()
                .plan(
                        List.of(),
                        "CREATE TABLE t (k BIGINT, PRIMARY KEY (k)); INSERT INTO t VALUES (1), (2); DELETE FROM t WHERE k = 1");
        TableDefinition table = ((Planner.DeclaredTable) script.getFirst()).table();
        var edit = new TableEdit(table, TestData.FIRST, Long.MAX_VALUE);
        for (Planner.Declaration change : script.subList(1, 3)) edit.apply(((Planner.DeclaredChange) change).change());
        Compactor share = Engine.compile(table.plan())
                .compactor(TableBranch.of(table.plan()).getFirst());
        edit.frames().forEach(share::add);
        byte[] whole = share.frames(1).getFirst();
        share.forgetBefore(TestData.FIRST + TableDefinition.MOST_DELAY_WINDOWS);
        assertThat(share.frames(1).getFirst()).isEqualTo(whole);
        share.forgetBefore(TestData.FIRST + 2 * TableDefinition.MOST_DELAY_WINDOWS);
        assertThat(share.frames(1).getFirst()).isNotEqualTo(whole);
        var later = new TableEdit(table, TestData.FIRST + 2000, Long.MAX_VALUE);
        later.addPart(share.frames(1).getFirst());
        assertThat(later.rows().size()).isOne();
    }

    private static void agree(TestData data, String view, String braid, String duck) throws SQLException {
        agree(data, view, view, braid, duck);
    }

    private static void agree(TestData data, String view, String duckView, String braid, String duck)
            throws SQLException {
        String script = "CREATE QUERY q AS WITH v AS (" + view.replaceAll("\\bT\\b", TABLE) + ") " + braid;
        String oracle = "WITH v AS (" + duckView.replaceAll("\\bT\\b", DUCK_TABLE) + ") "
                + duck.replaceAll("\\bM\\b", DUCK_M) + " ORDER BY ALL";
        Agreement.check(data, script, window -> oracle.replace("@", "CAST(" + window + " AS BIGINT)"));
    }

    /** The stage that looks measurements up in an aggregate of a table. */
    private static final class Routes {
        private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT");

        final CompiledQuery query;
        final TableBranch table;
        final List<Stage.Edge> edges;

        Routes(String aggregate) {
            this(Agreement.plan("""
                    CREATE FUNCTION counted AS 'dev.braid.sql.TableQueriesTest.counted' LANGUAGE JAVA;
                    CREATE QUERY q AS WITH v AS (SELECT prefix, %s AS n FROM %s GROUP BY prefix)
                    SELECT v.n, COUNT(*) FROM m JOIN v ON LONGEST_MATCH(v.prefix, m.target) GROUP BY v.n
                    """.formatted(aggregate, TABLE)));
        }

        Routes(QueryPlan plan) {
            query = Engine.compile(plan);
            table = TableBranch.of(plan).getFirst();
            edges = plan.stages().get(table.stage()).inputs();
        }

        StageRunner runner() {
            return query.stageRunner(table.stage(), TestData.FIRST);
        }

        byte[] changes(long window, int prefixes, int peers) {
            return changes(window, prefixes, peers, 1000);
        }

        byte[] changes(long window, int prefixes, int peers, int values) {
            var rows = new Rows(SCHEMA);
            for (long prefix = 0; prefix < prefixes; prefix++)
                for (int peer = 0; peer < peers; peer++) {
                    rows.longs(0).add(window * 1000);
                    rows.nets(1).add(new Net(prefix * 97 << 40, 0, 24));
                    rows.texts(2).add("peer " + peer);
                    rows.longs(3).add(prefix % values);
                }
            var batch = Batch.of("collector", window * 1000, window * 1000 + 1000, false, rows);
            return query.siteRunner(table.siteStage(), "europe", "ams").run(window, List.of(batch));
        }

        void run(StageRunner runner, byte[] changes) {
            runner.accept(table.edge(), changes);
            runner.advance();
        }
    }
}
