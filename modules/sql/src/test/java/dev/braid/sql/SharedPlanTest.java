package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.codec.Bundles;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.PlanText;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.share.Candidate;
import dev.braid.operators.share.SharedPlan;
import dev.braid.sql.algebra.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A fused plan must send each query's final stage the very bytes that its own stages would. */
class SharedPlanTest {
    /** For a longer search: {@code -Dbraid.sets=200 -Dbraid.seed=1000}. */
    private static final int SETS = Integer.getInteger("braid.sets", 18);

    private static final long FIRST_SEED = Long.getLong("braid.seed", 0);
    private static final List<List<Integer>> KEYS =
            List.of(List.of(1), List.of(5), List.of(4), List.of(5, 2), List.of(), List.of(4, 8));

    private static final String GROWN_STREAMS = """
            CREATE STREAM m (ts TIMESTAMP, target INET, n BIGINT, d DECIMAL(18, 2));
            ALTER STREAM m ADD COLUMN x DOUBLE;
            ALTER STREAM m ADD COLUMN tag VARCHAR;
            ALTER STREAM m ADD COLUMN ok BOOLEAN;
            CREATE STREAM r (ts TIMESTAMP, prefix CIDR, tag VARCHAR);
            ALTER STREAM r ADD COLUMN n BIGINT;
            """;

    private record Member(String sql, QueryPlan plan, long first) {
        Candidate candidate() {
            return new Candidate(plan, first);
        }
    }

    @Test
    void queriesWithTheSameGroupingAgreeWithDuckDbAndWithUnsharedRuns() throws SQLException {
        int shared = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SETS; seed++)
            try (var data = new TestData(seed)) {
                var members = new ArrayList<Member>();
                for (int i = 0; i < 6; i++) {
                    RandomQueries.Table query = new RandomQueries(100 * seed + i)
                            .sibling(KEYS.get((int) (seed % KEYS.size())), (int) (seed / KEYS.size() % 3));
                    if (add(query.braid(), members, 100 * seed + i) && i < 2)
                        Agreement.check(data, query.braid(), query.duck());
                }
                shared += checkFamilies(members, data);
            }
        assertThat(shared).isGreaterThan(4 * SETS);
    }

    @Test
    void anyQueriesAgreeWithUnsharedRuns() throws SQLException {
        var members = new ArrayList<Member>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 10L * SETS; seed++)
            add(new RandomQueries(seed).script().braid(), members, seed);
        try (var data = new TestData(FIRST_SEED)) {
            assertThat(checkFamilies(members, data)).isGreaterThan(SETS / 2);
        }
    }

    @Test
    void aGroupingAndItsBaselineAreKeptOnce() {
        String select = """
                CREATE QUERY q AS WITH kept AS (SELECT * FROM m WHERE ok AND %s)
                SELECT a.target, a.v - b.v AS rise FROM (SELECT target, %s AS v FROM kept GROUP BY target) a
                JOIN (SELECT target, %<s AS v FROM LAGGED(TABLE kept, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY target) b
                ON a.target = b.target ORDER BY rise LIMIT 3""";
        List<Candidate> members = Lists.map(
                List.of(select.formatted("n > 1", "SUM(n)"), select.formatted("n > 1", "MAX(d) FILTER (WHERE x < 2)")),
                sql -> new Candidate(Agreement.plan(sql), 0));
        List<Operator> operators = SharedPlan.of(members, Long.MAX_VALUE).stages().stream()
                .flatMap(stage -> Program.decode(stage.program()).operators().stream())
                .toList();
        for (Class<?> kind : List.of(Operator.Scan.class, Operator.Aggregate.class, Operator.Slide.class))
            assertThat(operators).filteredOn(kind::isInstance).hasSize(1);
    }

    @Test
    void queriesThatRankFirstShareToo() throws SQLException {
        var members = new ArrayList<Member>();
        for (String others : List.of("MAX(d)", "SUM(x), MIN(tag)", "MAX(d), COUNT(*)"))
            add(
                    "CREATE QUERY q AS SELECT target, COUNT(*) - COUNT(n) AS lost, COUNT(DISTINCT region), " + others
                            + " FROM m GROUP BY target HAVING lost > 0 ORDER BY lost DESC, target LIMIT 2",
                    members,
                    members.size());
        assertThat(members.getFirst().plan().stages()).hasSizeGreaterThan(4);
        try (var data = new TestData(1)) {
            assertThat(checkFamilies(members, data)).isEqualTo(3);
        }
    }

    @Test
    void queriesShareWhicheverAddedColumnsTheyRead() throws SQLException {
        var members = new ArrayList<Member>();
        for (String call : List.of("COUNT(*)", "MAX(tag)", "MAX(source)", "COUNT(*) FILTER (WHERE ok)", "SUM(x)")) {
            String sql = "CREATE QUERY q AS SELECT target, site, " + call
                    + " FROM m WHERE source <> 'p1' GROUP BY target, site";
            members.add(new Member(sql, Agreement.plan(GROWN_STREAMS, sql), TestData.FIRST));
        }
        try (var data = new TestData(1)) {
            check(members, data, 3);
        }
        assertThat(Program.decode(SharedPlan.of(Lists.map(members, Member::candidate), Long.MAX_VALUE)
                                .stages()
                                .getFirst()
                                .program())
                        .operators())
                .filteredOn(Operator.Scan.class::isInstance)
                .hasSize(1);
    }

    @Test
    void anyQueriesOverAddedColumnsAgreeWithUnsharedRuns() throws SQLException {
        var members = new ArrayList<Member>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 4L * SETS; seed++) {
            var random = new RandomQueries(seed);
            RandomQueries.Table query =
                    seed % 2 == 0 ? random.script() : random.sibling(KEYS.get((int) (seed / 2 % KEYS.size())), 0);
            add(GROWN_STREAMS, query.braid(), members, seed);
        }
        try (var data = new TestData(FIRST_SEED)) {
            assertThat(checkFamilies(members, data)).isGreaterThan(SETS / 2);
        }
    }

    @Test
    void tablesAndJavaFunctionsAreNotShared() {
        for (String sql : List.of(
                "CREATE QUERY q AS SELECT tag, COUNT(*) FROM LATEST(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(prefix)) GROUP BY tag",
                "CREATE FUNCTION grade AS 'dev.braid.sql.HandwrittenQueriesTest.grade';"
                        + "CREATE QUERY q AS SELECT tag, MAX(grade(n, tag)) FROM m GROUP BY tag"))
            assertThat(new Candidate(Agreement.plan(sql), 0).family()).isNull();
    }

    /** False if the planner refuses it. One query in three starts late. */
    private static boolean add(String sql, List<Member> members, long seed) {
        return add(TestData.STREAMS, sql, members, seed);
    }

    private static boolean add(String streams, String sql, List<Member> members, long seed) {
        try {
            long first = TestData.FIRST + Math.max(0, new SplittableRandom(seed).nextInt(-5, 4));
            return members.add(new Member(sql, Agreement.plan(streams, sql), first));
        } catch (SqlException _) {
            return false;
        }
    }

    /** Returns how many of the queries shared their stages. */
    private static int checkFamilies(List<Member> members, TestData data) {
        var families = new LinkedHashMap<String, List<Member>>();
        for (Member member : members)
            if (member.candidate().family() instanceof String family)
                families.computeIfAbsent(family, _ -> new ArrayList<>()).add(member);
        families.values().removeIf(family -> family.size() < 2);
        for (List<Member> family : families.values()) for (int slices : new int[] {1, 3}) check(family, data, slices);
        return families.values().stream().mapToInt(List::size).sum();
    }

    /** One member of a trio may divide a window as it computes it, and another from the frame that it retained. */
    private static void checkDivision(QueryPlan fused, TestData data) {
        CompiledQuery query = Engine.compile(fused);
        for (int stage = 0; stage < fused.stages().size(); stage++)
            for (ReferenceRun.Input input : data.inputs(TestData.FIRST)) {
                if (!input.stream().equals(fused.stages().get(stage).stream())) continue;
                SiteRunner runner = query.siteRunner(stage, input.region(), input.site());
                List<byte[]> parts = runner.encoders(TestData.FIRST, input.batches(), KeyRange.ALL.split(3)).stream()
                        .map(Supplier::get)
                        .toList();
                byte[] whole = runner.run(TestData.FIRST, input.batches());
                assertThat(parts).containsExactlyElementsOf(query.slice(stage, whole, 3));
                assertThat(query.slice(stage, parts.getFirst(), new KeyRange(0, 3).split(2)))
                        .containsExactlyElementsOf(query.slice(stage, whole, 6).subList(0, 2));
            }
    }

    private static void check(List<Member> family, TestData data, int slices) {
        QueryPlan fused = SharedPlan.of(Lists.map(family, Member::candidate), Long.MAX_VALUE);
        long first = family.stream().mapToLong(Member::first).min().orElseThrow();
        checkDivision(fused, data);
        var together = new ReferenceRun(fused, Replaying.of(Engine.compile(fused)), TestData.REGIONS, first, slices);
        List<ReferenceRun> alone = Lists.map(
                family,
                member -> new ReferenceRun(
                        member.plan(), Engine.compile(member.plan()), TestData.REGIONS, member.first(), slices));
        for (long window = first; window < TestData.FIRST + TestData.WINDOWS; window++) {
            if (window % 3 == 0) {
                int count = 1 + (int) (window % 4);
                together.reslice(count);
                for (ReferenceRun own : alone) own.reslice(count);
            }
            together.combineSites(window % 2 == 1);
            together.next(data.inputs(window));
            for (int i = 0; i < family.size(); i++) {
                if (alone.get(i).window() != window) continue;
                alone.get(i).next(data.inputs(window));
                int section = i;
                for (Stage.Edge edge : fused.stages().getLast().inputs())
                    assertThat(Lists.map(
                                    together.frames(edge.from()),
                                    frame -> Bundles.split(frame).get(section)))
                            .as(() -> family.get(section).sql() + "\n" + PlanText.describe(fused))
                            .containsExactlyElementsOf(alone.get(i).frames(edge.from()));
            }
        }
    }
}
