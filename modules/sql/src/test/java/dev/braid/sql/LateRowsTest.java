package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late row reaches a table when it arrives, unless its key has a newer one. */
class LateRowsTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT");
    private static final long YEAR = 365 * 24 * 3600;
    private static final String COUNTS =
            "SELECT THIS_SECOND() AS ts, n, CAST(COUNT(*) AS VARCHAR) AS tag FROM r GROUP BY n";

    private final List<ReferenceRun> runs = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts, n, tag FROM r",
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY ts DESC) < 2",
                "SELECT ts, n, tag FROM (SELECT ts, n, tag, RANK() OVER (PARTITION BY n ORDER BY ts DESC) AS place FROM r) WHERE 2 > place AND n > 0",
                "SELECT ts, n, tag FROM r UNION ALL SELECT THIS_SECOND(), n, 'flapping' FROM r GROUP BY n HAVING COUNT(*) > 9",
                "SELECT ts, n, tag, LAG(tag) OVER (PARTITION BY n ORDER BY ts RANGE INTERVAL '9' SECOND PRECEDING) AS was FROM r",
                "SELECT r.ts, r.n, r.tag, m.ok FROM r ASOF LEFT JOIN m ON r.n = m.n AND r.ts >= m.ts",
                "SELECT MAX(ts) AS ts, n, ARG_MAX(tag, ts) AS tag FROM r GROUP BY n",
                "SELECT MAX(ts) AS ts, n, ARG_MAX(tag, ts) AS tag, COUNT(*) AS changes FROM r GROUP BY n",
                "SELECT THIS_SECOND() AS ts, n, ARG_MAX(tag, ts) AS tag FROM r GROUP BY n",
                "SELECT THIS_SECOND() AS ts, region, n, MAX(tag) AS tag, SUM(n) AS total FROM r GROUP BY region, n",
                "SELECT THIS_SECOND() AS ts, n, MAX(tag) AS tag FROM (SELECT n, site, MIN(tag) AS tag FROM r GROUP BY n, site) GROUP BY n",
                "SELECT r.ts, r.n, r.tag, m.ok FROM r LEFT JOIN m ON m.n = r.n",
                "SELECT r.ts, r.n, r.tag, m.ok FROM m RIGHT JOIN r ON m.n = r.n",
                "SELECT r.ts, r.n, r.tag, o.tag AS other FROM r LEFT JOIN r o ON o.n = r.n",
                "SELECT ts, n, tag, (SELECT COUNT(*) FROM LAGGED(TABLE r, DESCRIPTOR(ts), INTERVAL '5' SECOND) b WHERE b.n = r.n) AS flaps FROM r"
            })
    void aWithdrawalReachesTheTableHoweverLateUnlessTheRouteHasChangedSince(String view) {
        start(view, "WHERE tag = 'up'");
        next(onTime(0, 1, "up"), onTime(0, 2, "up"));
        next();
        next(onTime(2, 2, "up"), onTime(2, 3, "down"));
        assertThat(next(
                        late("ams", 1, 1, "down"),
                        late("syd", 1, 2, "down"),
                        late("ams", -YEAR, 3, "up"),
                        late("ams", -YEAR, 4, "up")))
                .isEqualTo("[[1, up], [2, up]]");
        assertThat(next(late("syd", 1 - YEAR, 4, "down"))).isEqualTo("[[2, up], [4, up]]");
        assertThat(next()).isEqualTo("[[2, up]]");
    }

    @Test
    void lateRowsAreCountedBySecondAndNeverChangeASecondsCount() {
        start(COUNTS, "");
        next(onTime(0, 1, ""), onTime(0, 1, ""));
        next();
        next(late("ams", 0, 1, ""), late("ams", 0, 2, ""), late("ams", 1, 2, ""), late("syd", 1, 2, ""));
        assertThat(next(late("ams", 1, 2, ""))).isEqualTo("[[1, 2], [2, 2]]");
        assertThat(next()).isEqualTo("[[1, 2], [2, 2]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT MAX(ts) AS ts, n, 'any' AS kind, COUNT(*) AS c FROM r GROUP BY n                       | any 3
            SELECT MIN(ts) AS ts, n, ARG_MAX(tag, ts) AS kind, COUNT(*) AS c FROM r GROUP BY n            | up 3
            SELECT MAX(ts) AS ts, n, ARG_MAX(tag, ts) AS kind, COUNT(*) AS c FROM r GROUP BY n            | down 3
            SELECT MAX(ts) AS ts, n, UPPER(ARG_MAX(tag, ts)) AS kind, 2 * SUM(n) AS c FROM r GROUP BY n   | DOWN 6
            SELECT MAX(ts) AS ts, n, MAX(tag) AS kind, COUNT(*) AS c FROM r GROUP BY n                    | up 3
            SELECT MAX(ts) AS ts, n, tag AS kind, COUNT(*) AS c FROM r GROUP BY n, tag                    | up 2
            SELECT MAX(ts) AS ts, n, region AS kind, COUNT(*) AS c FROM r GROUP BY n, region              | europe 3
            SELECT MAX(ts) AS ts, n, 'any' AS kind, ARG_MAX(c, ts) AS c FROM (SELECT MAX(ts) AS ts, n, COUNT(*) AS c FROM r GROUP BY n, site) GROUP BY n | any 3
            """)
    void norDoesOneThatIsTheNewestOfItsSecond(String view, String expected) {
        start(view, "kind || ' ' || CAST(c AS VARCHAR)", "");
        next(onTime(0.1, 1, "down"), onTime(0.2, 1, "up"), onTime(0.3, 1, "up"));
        next(late("ams", 0.9, 1, "down"));
        assertThat(next(late("ams", 0.5, 1, "up"))).isEqualTo("[[1, " + expected + "]]");
        assertThat(next()).isEqualTo("[[1, " + expected + "]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COUNTS + " HAVING COUNT(*) < 2",
                "SELECT ts, n, tag FROM r WHERE NOT EXISTS (SELECT * FROM r o WHERE o.n = r.n AND o.tag = 'up')"
            })
    void aLateRowAloneDoesNotPassATestThatItsWholeSecondFailed(String view) {
        start(view, "");
        next(onTime(0, 1, "up"), onTime(0, 1, "up"));
        next(late("ams", 0, 1, "down"));
        assertThat(next()).isEqualTo("[]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY ts) = 1",
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY tag DESC) = 1",
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY ts DESC) = 2",
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (ORDER BY ts DESC) = 1",
                "SELECT ts, 1 AS n, tag FROM (SELECT ts, tag FROM r ORDER BY ts DESC LIMIT 1 OFFSET 1)",
                "SELECT THIS_SECOND() AS ts, 1 AS n, MAX(tag) AS tag FROM r",
                "SELECT THIS_SECOND() AS ts, n, tag FROM LAGGED(TABLE r, DESCRIPTOR(ts), INTERVAL '1' SECOND)",
                "SELECT THIS_SECOND() AS ts, n, tag FROM SESSION(TABLE r, DESCRIPTOR(ts), DESCRIPTOR(n), INTERVAL '1' SECOND, INTERVAL '2' SECOND)",
                "SELECT r.ts, r.n, r.tag FROM r JOIN r o ON o.n = r.n",
                "SELECT o.ts, o.n, o.tag FROM r JOIN r o ON o.n = r.n"
            })
    void lateRowsPassNothingThatDependsOnTheirSecondsOtherRows(String view) {
        start(view, "");
        next(onTime(0.1, 1, "a"), onTime(0.2, 1, "z"), onTime(0.9, 2, "z"));
        next();
        String before = next();

        next(late("ams", 0.5, 1, "late"), late("ams", 0.6, 1, "later"), late("ams", 0.7, 3, "late"));

        for (int window = 0; window < 4; window++) assertThat(next()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r JOIN %s t", "%s t JOIN r"})
    void aLateRowIsJoinedWithATableOnEitherSide(String join) {
        String table = "LATEST((SELECT ts, n FROM r WHERE tag = 'known'), DESCRIPTOR(ts), DESCRIPTOR(n))";
        start("SELECT r.ts, r.n, r.tag FROM " + join.formatted(table) + " ON t.n = r.n", "");
        next(onTime(0, 1, "known"));
        next();

        next(late("ams", 1, 1, "late"), late("ams", 1, 2, "late"));

        assertThat(next()).isEqualTo("[[1, late]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COALESCE(a.n, b.n) AS n, %s      |                             | [[1, ab], [2, a-], [3, -b]]
            COALESCE(b.n, a.n) AS n, MAX(%s) | GROUP BY COALESCE(b.n, a.n) | [[1, ab], [2, a-], [3, -b]]
            COALESCE(a.n, b.n) AS n, %s      | WHERE b.n IS NULL           | []
            """)
    void aLateRowPassesAFullJoinUnlessThatDependsOnItsPartner(String columns, String rest, String expected) {
        start(
                "SELECT THIS_SECOND() AS ts, " + columns.formatted("COALESCE(a.tag, '-') || COALESCE(b.tag, '-')")
                        + " AS tag FROM (SELECT n, tag FROM r WHERE tag = 'a') a FULL JOIN (SELECT n, tag FROM r WHERE tag = 'b') b ON a.n = b.n "
                        + (rest == null ? "" : rest),
                "");
        next(onTime(0, 2, "a"), onTime(0, 2, "b"));
        next(onTime(1, 1, "a"), onTime(1, 1, "b"));

        next(late("ams", 1.5, 1, "a"), late("ams", 1, 2, "a"), late("syd", 1, 3, "b"));

        assertThat(next()).isEqualTo(expected);
    }

    @Test
    void aLateRowPassesASubqueryOnATable() {
        start("""
                SELECT ts, n, tag FROM r WHERE tag > (
                  SELECT MAX(l.tag) FROM LATEST((SELECT ts, n, tag FROM r WHERE tag = 'limit'), DESCRIPTOR(ts), DESCRIPTOR(n)) l WHERE l.n = r.n)""", "");
        next(onTime(0, 1, "limit"), onTime(0, 2, "limit"), onTime(0, 3, "limit"));
        next(onTime(1.1, 3, "old"));
        next();

        next(late("ams", 1, 1, "over"), late("ams", 1, 2, "below"), late("ams", 1.5, 3, "new"));

        assertThat(next()).isEqualTo("[[1, over], [3, new]]");
    }

    /** The manual's rule, written with none of the planner's or the engine's code. */
    @ParameterizedTest
    @CsvSource({"MAX(ts), false", "THIS_SECOND(), false", "MAX(ts), true"})
    void drawnBacklogsLeaveWhatTheManualSays(String time, boolean hasVerdict) {
        record Group(long second, long millis, String tag, int count) {
            Group and(Group other) {
                Group newer = other.millis > millis ? other : this;
                return new Group(second, newer.millis, newer.tag, count + other.count);
            }
        }
        start(
                "SELECT " + time + " AS ts, n, ARG_MAX(tag, r.ts) AS kind, COUNT(*) AS c FROM r GROUP BY n"
                        + (hasVerdict ? " HAVING COUNT(*) <> 2" : ""),
                "kind || ' ' || CAST(c AS VARCHAR)",
                "");
        var random = new Random(1);
        var table = new TreeMap<Long, Group>();
        var times = new HashSet<Long>();
        for (int now = 0; now < 400; now++) {
            var inputs = new ArrayList<ReferenceRun.Input>();
            var groups = new TreeMap<Long, Map<Long, Group>>();
            for (int rows = random.nextInt(8); rows > 0; rows--) {
                long second = now - (random.nextInt(3) == 0 ? 0 : random.nextLong(1, 4));
                long millis = 1000 * second + random.nextInt(1000);
                long key = now / 10 + random.nextLong(3);
                if (!times.add(millis)) continue;
                String tag = "t" + millis;
                double at = (double) millis / 1000;
                inputs.add(
                        second == now
                                ? onTime(at, key, tag)
                                : late(random.nextBoolean() ? "ams" : "syd", at, key, tag));
                groups.computeIfAbsent(second, _ -> new TreeMap<>())
                        .merge(key, new Group(second, millis, tag, 1), Group::and);
            }

            assertThat(next(inputs.toArray(ReferenceRun.Input[]::new)))
                    .as("second %d", now)
                    .isEqualTo(table.entrySet().stream()
                            .map(row -> List.of(row.getKey(), row.getValue().tag + " " + row.getValue().count))
                            .toList()
                            .toString());

            long present = now;
            groups.forEach((second, ofKeys) -> ofKeys.forEach((key, group) -> {
                if (hasVerdict && (second < present || group.count == 2)) return;
                Group held = table.get(key);
                if (held == null || held.second < second) table.put(key, group);
                else if (held.second == second && held.millis < group.millis && time.equals("MAX(ts)"))
                    table.put(key, new Group(second, group.millis, group.tag, held.count));
            }));
        }
    }

    @ParameterizedTest
    @CsvSource({">=, same", ">, null"})
    void anAsOfJoinGivesALateRowItsNearestPartnerOrNone(String op, String ofSameTime) {
        start("""
                SELECT p.ts, p.n, c.tag FROM (SELECT ts, n FROM r WHERE tag = 'ping') p
                ASOF LEFT JOIN (SELECT ts, n, tag FROM r WHERE tag <> 'ping') c ON p.n = c.n AND p.ts %s c.ts""".formatted(op), "");
        next(onTime(0, 1, "before"), onTime(0, 2, "before"), onTime(0, 5, "before"));
        next(onTime(1.5, 3, "same"), onTime(1.3, 4, "nearer"), onTime(1.3, 6, "nearer"));
        next(onTime(2, 2, "after"), onTime(2, 6, "after"));
        next();
        var backlog = new ArrayList<ReferenceRun.Input>();
        for (int key = 1; key <= 6; key++) backlog.add(late("ams", 1.5, key, "ping"));
        for (int key = 4; key <= 6; key++) backlog.add(late("ams", 1.1, key, "late"));

        next(backlog.toArray(ReferenceRun.Input[]::new));

        assertThat(next())
                .isEqualTo("[[1, before], [2, null], [3, " + ofSameTime + "], [4, nearer], [5, late], [6, null]]");
    }

    @Test
    void lateSumsMayAllBeOfNewKeysThatAreTexts() {
        start("SELECT MAX(ts) AS ts, tag AS n, CAST(COUNT(*) AS VARCHAR) AS tag FROM r GROUP BY r.tag", "");
        next(onTime(0, 1, "a"));
        next();
        next(late("ams", 0.5, 1, "b"), late("ams", 0.6, 1, "c"));
        assertThat(next()).isEqualTo("[[a, 1], [b, 1], [c, 1]]");
    }

    private void start(String view, String filter) {
        start(view, "tag", filter);
    }

    private void start(String view, String shown, String filter) {
        QueryPlan plan = Agreement.declare(
                        TestData.STREAMS,
                        "CREATE QUERY q AS WITH v AS (" + view + ") SELECT n, " + shown
                                + " FROM LATEST(TABLE v, DESCRIPTOR(ts), DESCRIPTOR(n)) " + filter)
                .plan();
        runs.add(new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST));
        runs.add(new ReferenceRun(plan, Engine.compile(plan), TestData.REGIONS, TestData.FIRST, 3));
        for (StageTable table : StageTable.all(plan))
            runs.getLast().startTable(table.stage(), table.operator(), TestData.FIRST, List.of(), _ -> List.of());
    }

    private String next(ReferenceRun.Input... inputs) {
        List<List<Object>> rows = TestData.values(runs.getFirst().next(List.of(inputs)));
        assertThat(TestData.values(runs.getLast().next(List.of(inputs).reversed())))
                .isEqualTo(rows);
        return rows.toString();
    }

    private static ReferenceRun.Input onTime(double second, long key, String tag) {
        return new ReferenceRun.Input("ams", "europe", "r", List.of(batch(second, key, tag)));
    }

    private static ReferenceRun.Input late(String site, double second, long key, String tag) {
        var rows = new LateRows(batch(second, key, tag), List.of(TestData.FIRST + (long) Math.floor(second)));
        return new ReferenceRun.Input(site, site.equals("ams") ? "europe" : "oceania", "r", List.of(), List.of(rows));
    }

    private static Batch batch(double second, long key, String tag) {
        long millis = TestData.FIRST * 1000 + Math.round(second * 1000);
        var rows = new Rows(SCHEMA);
        rows.longs(0).add(millis);
        rows.column(1).addNull();
        rows.texts(2).add(tag);
        rows.longs(3).add(key);
        return Batch.of("collector", millis, millis + 1, false, rows);
    }
}
