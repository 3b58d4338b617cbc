package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Engine;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** LATEST goes by a row's own time and its place in the input, whatever stamp its sender gave it, and whenever it arrives. */
class InputOrderTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP, prefix CIDR, tag VARCHAR, n BIGINT");
    private static final int WINDOWS = 8;
    private static final long START = Windows.startMillis(TestData.FIRST);

    /** @param place 0 for a row from a sender that gives no order */
    private record Change(long key, String tag, long stamp, long own, long place, long arrival) {}

    private final Random random = new Random(75);
    private final List<Change> changes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM r",
                "SELECT tag, n, ts FROM r WHERE tag <> ''",
                "SELECT ts, n, tag FROM r WHERE MOD(n, 2) = 0 UNION ALL SELECT ts, n, tag FROM r WHERE MOD(n, 2) = 1",
                "SELECT ts, n, tag, v.x FROM r JOIN (VALUES (0), (1)) v(x) ON v.x = MOD(n, 2)",
                "SELECT r.ts, r.n, r.tag, t.ok FROM r LEFT JOIN LATEST(TABLE m, DESCRIPTOR(ts), DESCRIPTOR(n)) t ON t.n = r.n",
                "SELECT r.ts, r.n, r.tag, m.ok FROM r LEFT JOIN m ON m.n = r.n",
                "SELECT r.ts, r.n, r.tag, m.ok FROM r ASOF LEFT JOIN m ON r.n = m.n AND r.ts >= m.ts",
                "SELECT ts, n, tag, LAG(tag) OVER (PARTITION BY n ORDER BY ts RANGE INTERVAL '9' SECOND PRECEDING) AS was FROM r"
            })
    void drawnRowsThroughAView(String view) {
        for (int place = 1; place <= 9000; place++) draw(random.nextInt(2500), random.nextInt(WINDOWS), place);
        check(view);
    }

    /** These choose by {@code ts} within a second, so a key has one row in each. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT MAX(ts) AS ts, n, ARG_MAX(tag, ts) AS tag FROM r GROUP BY n",
                "SELECT ts, n, tag FROM r QUALIFY ROW_NUMBER() OVER (PARTITION BY n ORDER BY ts DESC) = 1"
            })
    void aViewThatPicksEachSecondsNewestPassesItsOrderOn(String view) {
        for (int key = 0; key < 1500; key++)
            for (int window = 0; window < WINDOWS; window++)
                if (random.nextBoolean()) draw(key, window, 1 + random.nextInt(1000) * WINDOWS + window);
        check(view);
    }

    @Test
    void rowsThatDifferOnlyInTheirOrderGiveTheSameFramesHoweverTheyCome() {
        for (int place = 1; place <= 5000; place++)
            changes.add(new Change(random.nextInt(3), "same", START, START - random.nextInt(3), place, 0));
        for (String view : List.of(
                "SELECT ts, n, tag FROM r",
                "SELECT ts, n, tag FROM r ORDER BY ts DESC LIMIT 1",
                "SELECT MAX(ts) AS ts, n, MAX(tag) AS tag FROM r GROUP BY n")) {
            QueryPlan plan = planOf(view);
            var frames = new ArrayList<byte[]>();
            for (int run = 0; run < 5; run++) {
                Collections.shuffle(changes, random);
                var batch = List.of(batch(_ -> true));
                frames.add(Engine.compile(plan).siteRunner(0, "europe", "ams").run(TestData.FIRST, batch));
            }
            assertThat(frames).allSatisfy(frame -> assertThat(frame).isEqualTo(frames.getFirst()));
        }
    }

    @Test
    @ExpectedToFail(
            because = "ARG_MAX, LAG and rankings go by the stamp",
            with = "expected: .*later.* but was: .*moved")
    void aRowThatKeptItsTimeFollowsAMovedOneInArgMax() {
        changes.add(new Change(1, "moved", START + 900, START + 100, 1, 0));
        changes.add(new Change(1, "later", START + 200, START + 200, 2, 0));
        check("SELECT MAX(ts) AS ts, n, ARG_MAX(tag, ts) AS tag FROM r GROUP BY n");
    }

    @Test
    @ExpectedToFail(because = "Release 0.7 saved only a row's stamp", with = "expected: .*later.* but was: .*moved")
    void aRowFollowsOneThatRelease07Moved() {
        changes.add(new Change(1, "moved", START + 900, START + 100, 0, 0));
        changes.add(new Change(1, "later", START + 1500, START + 200, 1, 1));
        check("SELECT * FROM r");
    }

    /** Own times are whole seconds, so that many tie. */
    private void draw(long key, int window, long place) {
        long stamp = START + Windows.startMillis(window) + random.nextInt(1000);
        long arrival = random.nextInt(3) > 0 ? window : window + random.nextInt(WINDOWS + 1 - window);
        if (random.nextInt(10) > 0)
            changes.add(new Change(key, "t" + place, stamp, START + 1000L * random.nextInt(WINDOWS), place, arrival));
        else if (changes.stream().noneMatch(other -> other.key == key && other.stamp == stamp))
            changes.add(new Change(key, "t" + place, stamp, stamp, 0, arrival));
    }

    private static QueryPlan planOf(String view) {
        return Agreement.declare(
                        TestData.STREAMS,
                        "CREATE QUERY q AS WITH w AS (" + view
                                + ") SELECT n, tag FROM LATEST(TABLE w, DESCRIPTOR(ts), DESCRIPTOR(n)) ORDER BY n")
                .plan();
    }

    /** One run is plain, one hands its state to new slices in every window, and one starts from the trios' shares if it can. */
    private void check(String view) {
        QueryPlan plan = planOf(view);
        var plain = new ReferenceRun(plan, TestData.REGIONS, TestData.FIRST);
        var sliced = new ReferenceRun(plan, Engine.compile(plan), TestData.REGIONS, TestData.FIRST, 3);
        for (int window = 0; window < WINDOWS + 2; window++) {
            List<List<Object>> expected = expected(window);
            assertThat(TestData.values(plain.next(inputs(window)))).isEqualTo(expected);
            assertThat(TestData.values(sliced.next(inputs(window)))).isEqualTo(expected);
            sliced.reslice(1 + window % 4);
        }
        for (StageTable table : StageTable.all(plan))
            if (TableBranch.at(plan, table.stage(), table.operator()).isEmpty()) return;
        var later = ReferenceRun.asInCluster(plan, TestData.REGIONS, TestData.FIRST + WINDOWS + 1);
        for (StageTable table : StageTable.all(plan))
            later.startTable(
                    table.stage(), table.operator(), TestData.FIRST, List.of(), past -> inputs(past - TestData.FIRST));
        assertThat(TestData.values(later.next(List.of()))).isEqualTo(expected(WINDOWS + 1));
    }

    private List<List<Object>> expected(long window) {
        var newest = new TreeMap<Long, List<Object>>();
        changes.stream()
                .filter(change -> change.arrival < window)
                .sorted(Comparator.comparingLong(Change::own).thenComparingLong(Change::place))
                .forEach(change -> newest.put(change.key, List.of(change.key, change.tag)));
        return List.copyOf(newest.values());
    }

    private List<ReferenceRun.Input> inputs(long window) {
        Predicate<Change> arrives = change -> change.arrival == window;
        Predicate<Change> isOnTime = change -> Windows.of(change.stamp - START) == window;
        List<Long> missed = changes.stream()
                .filter(arrives.and(isOnTime.negate()))
                .map(change -> Windows.of(change.stamp))
                .distinct()
                .sorted()
                .toList();
        var late = new LateRows(batch(arrives.and(isOnTime.negate())), missed);
        return List.of(
                new ReferenceRun.Input("ams", "europe", "r", List.of(batch(arrives.and(isOnTime))), List.of(late)));
    }

    private Batch batch(Predicate<Change> chosen) {
        var rows = new Rows(SCHEMA);
        changes.stream().filter(chosen).forEach(change -> {
            rows.order().set(rows.size(), change.place == 0 ? 0 : change.own, change.place);
            rows.longs(0).add(change.stamp);
            rows.column(1).addNull();
            rows.texts(2).add(change.tag);
            rows.longs(3).add(change.key);
        });
        return Batch.of("agent", START, START + Windows.startMillis(WINDOWS), false, rows);
    }
}
