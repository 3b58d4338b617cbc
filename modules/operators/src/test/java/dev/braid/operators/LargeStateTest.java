package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.PlanBuilder.Rel;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Limits;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What only shows with many keys or many windows. */
class LargeStateTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", Type.TIMESTAMP, false),
            new Field("key", Type.BIGINT, false),
            new Field("value", Type.BIGINT, false));

    private final PlanBuilder builder = new PlanBuilder();
    private final Rel scan = builder.scan(SCHEMA);

    @Test
    void slidingStateStaysSmallAndRightWhileKeysAndValuesTurnOver() {
        List<AggregateCall> calls = List.of(
                AggregateCall.of(Kind.MIN, Type.BIGINT, scan.ref(2)),
                new AggregateCall(Kind.COUNT, List.of(scan.ref(2)), true, null, null, Type.BIGINT));
        builder.endStage(builder.aggregate(scan, List.of(scan.ref(1)), calls), 0, List.of());
        CompiledQuery query = end(builder.finish(builder.slide(builder.input(0, false, 0), 2, 0)));
        StageRunner runner = query.stageRunner(1, 0);
        for (int window = 0; window < 120; window++) {
            // Keys turn over in the first half, and only values in the second.
            long firstKey = 1000L * Math.min(window, 60);
            runner.accept(0, siteFrame(query, window, firstKey, 3000));
            List<List<Object>> rows = TestRows.boxed(query.resultRows(runner.finish()));
            runner.advance();
            if (window < 3) continue;
            assertThat(rows).hasSize((int) (3000 + firstKey - 1000L * Math.min(window - 2, 60)));
            assertThat(rows).contains(List.of(firstKey, window - 2L, 3L));
            assertThat(runner.stateBytes()).isLessThan(5 << 20);
        }
    }

    @Test
    void oneGroupSumsExactlyPastTheRangeOfALong() {
        Expr big = Expr.call(Op.MULTIPLY, Type.BIGINT, scan.ref(1), Expr.of(1L << 50));
        Expr even =
                Expr.call(Op.EQUAL, Type.BOOLEAN, Expr.call(Op.MOD, Type.BIGINT, scan.ref(1), Expr.of(2)), Expr.of(0));
        AggregateCall sum = AggregateCall.of(Kind.SUM, Type.BIGINT, big);
        AggregateCall mean = AggregateCall.of(Kind.AVG, Type.BIGINT, big);
        builder.endStage(builder.aggregate(scan, List.of(), List.of(sum, sum.where(even), mean)), 0, List.of());
        CompiledQuery query = end(builder.finish(builder.input(0, false, 0)));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, -8000, 16_002));
        assertThat(TestRows.boxed(query.resultRows(runner.finish())))
                .containsExactly(List.of(8001L << 50, 0L, 1L << 49));
    }

    @Test
    void aTableGivesOnlyTheKeysThatAreNotDeleted() {
        deleteMostKeys();
    }

    @Test
    @ExpectedToFail(
            because = "A late row must lose to a newer deletion, so every deleted key is kept",
            with = "less than: 1048576L")
    void deletedKeysLeaveALatestTable() {
        assertThat(deleteMostKeys().stateBytes()).isLessThan(1 << 20);
    }

    private StageRunner deleteMostKeys() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1), scan.ref(2))), 0, List.of());
        Rel input = builder.input(0, false, 0);
        Expr deleted = Expr.call(
                Op.GREATER, Type.BOOLEAN, Expr.call(Op.MOD, Type.BIGINT, input.ref(0), Expr.of(5000)), Expr.of(0));
        CompiledQuery query = end(
                builder.add(new Operator.Latest(input.index(), List.of(0), List.of(), deleted), input.types(), null));
        StageRunner runner = query.stageRunner(1, 0);
        for (int window = 0; window < 40; window++) {
            runner.accept(0, siteFrame(query, window, 5000L * window, 5000));
            assertThat(TestRows.boxed(query.resultRows(runner.finish())))
                    .isEqualTo(LongStream.rangeClosed(0, window)
                            .mapToObj(w -> List.of(5000 * w, w))
                            .toList());
            runner.advance();
        }
        return runner;
    }

    @Test
    void textsAndIndexKeysThatATableNoLongerHasAreLetGo() {
        Expr text = Expr.call(
                Op.CAST,
                Type.VARCHAR,
                Expr.call(
                        Op.ADD,
                        Type.BIGINT,
                        scan.ref(1),
                        Expr.call(Op.MULTIPLY, Type.BIGINT, scan.ref(2), Expr.of(10_000))));
        builder.endStage(builder.project(scan, List.of(scan.ref(1), scan.ref(2), text)), 0, List.of());
        Rel input = builder.input(0, false, 0);
        var newestFirst = List.of(new SortKey(1, true, false));
        Rel table = builder.add(new Operator.Latest(input.index(), List.of(0), newestFirst, null), input.types(), null);
        CompiledQuery query = end(builder.finish(builder.aggregate(
                table,
                List.of(table.ref(2)),
                List.of(AggregateCall.of(AggregateCall.Kind.MAX, Type.BIGINT, table.ref(0))))));
        StageRunner runner = query.stageRunner(1, 0);
        for (int window = 0; window < 60; window++) {
            runner.accept(0, siteFrame(query, window, 0, 3000));
            long first = 10_000L * window;
            assertThat(Set.copyOf(TestRows.boxed(query.resultRows(runner.finish()))))
                    .isEqualTo(LongStream.range(0, 3000)
                            .mapToObj(key -> List.of(Long.toString(first + key), key))
                            .collect(Collectors.toSet()));
            runner.advance();
            assertThat(runner.stateBytes()).isLessThan(10 << 20);
        }
    }

    @Test
    void aGaugeNotesTheLimitThatWorkComesNearest() {
        var gauge = new Limits.Gauge();
        gauge.run(() -> {
            Limits.checkJoin(30_000_000);
            Limits.checkFrame(12 << 20);
            Limits.checkHistory(1 << 20);
            return gauge;
        });
        assertThat(gauge.take()).isEqualTo(new Limits.Strain("what one stage sends in a window", 75));
        assertThat(gauge.take()).isEqualTo(Limits.Strain.NONE);
    }

    @Test
    void aCheckpointsIncrementHasOnlyTheKeysThatChanged() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1), scan.ref(2))), 0, List.of());
        Rel input = builder.input(0, false, 0);
        CompiledQuery query =
                end(builder.add(new Operator.Latest(input.index(), List.of(0), List.of(), null), input.types(), null));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, 9000));
        runner.advance();
        FrozenState whole = runner.checkpoint(false);
        runner.accept(0, siteFrame(query, 1, 8990, 20));
        runner.advance();
        byte[] increment = runner.checkpoint(true).encode(0, 1);

        // The first is encoded only after the runner has gone on.
        byte[] base = whole.encode(0, 1);
        assertThat(increment.length).isLessThan(base.length / 10);
        assertThat(query.resultRows(query.restore(1, List.of(base)).finish()).size())
                .isEqualTo(9000);
        byte[] both = new WireWriter().raw(base).raw(increment).toBytes();
        assertThat(query.restore(1, List.of(both)).finish()).isEqualTo(runner.finish());
    }

    @Test
    void severalThreadsEncodeOneFrozenStateWhileItsRunnerGoesOn() {
        builder.endStage(
                builder.aggregate(
                        scan,
                        List.of(scan.ref(1)),
                        List.of(AggregateCall.of(AggregateCall.Kind.SUM, Type.BIGINT, scan.ref(2)))),
                0,
                List.of());
        CompiledQuery query = end(builder.finish(builder.slide(builder.input(0, false, 0), 9, 0)));
        StageRunner runner = query.stageRunner(1, 0);
        IntConsumer run = window -> {
            runner.accept(0, siteFrame(query, window, 500L * window, 4000));
            runner.advance();
        };
        IntStream.range(0, 10).forEach(run);
        FrozenState state = runner.freeze();
        byte[] alone = state.encode(0, 1);
        List<CompletableFuture<byte[]>> encodings = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> state.encode(0, 1), task -> new Thread(task).start()))
                .limit(6)
                .toList();
        IntStream.range(10, 30).forEach(run);
        for (CompletableFuture<byte[]> encoding : encodings)
            assertThat(encoding.join()).isEqualTo(alone);
    }

    @Test
    void tooManyGroupsStopTheQueryAndLeaveTheSiteRunnerUsable() {
        List<Expr> wideKey = Collections.nCopies(100, scan.ref(1));
        builder.endStage(builder.aggregate(scan, wideKey, List.of()), 0, List.of());
        CompiledQuery query = end(builder.finish(builder.input(0, false, 0)));
        SiteRunner site = query.siteRunner(0, "europe", "ams");
        assertThatThrownBy(() -> site.run(0, batches(0, 0, 200_000)))
                .isInstanceOf(QueryLimitException.class)
                .hasMessageContaining("128 MiB");
        assertThat(site.run(1, batches(1, 0, 10))).isEqualTo(siteFrame(query, 1, 0, 10));
    }

    @Test
    void aMeterStopsARunnerInTheMiddleOfAWindow() {
        builder.endStage(builder.aggregate(scan, List.of(scan.ref(1)), List.of()), 0, List.of());
        CompiledQuery query = end(builder.finish(builder.slide(builder.input(0, false, 0), 600, 0)));
        int limit = 2 << 20;
        LongConsumer meter = bytes -> {
            assertThat(bytes).isLessThan(2 * limit);
            if (bytes > limit) throw new QueryLimitException("full");
        };
        SiteRunner site = query.siteRunner(0, "europe", "ams");
        site.meter(meter);
        for (int attempt = 0; attempt < 2; attempt++)
            assertThatThrownBy(() -> site.run(0, batches(0, 0, 500_000))).hasMessage("full");
        StageRunner gathering = query.stageRunner(1, 0);
        gathering.meter(meter);
        byte[] frame = siteFrame(query, 0, 0, 500_000);
        assertThatThrownBy(() -> gathering.accept(0, frame)).hasMessage("full");
    }

    @Test
    void aMeterSeesComputedTextsBeforeAChunkOfThemIsDoneAndUntilTheyAreGone() {
        builder.endStage(
                builder.project(scan, List.of(Expr.call(Op.CHAR_LENGTH, Type.BIGINT, longText()))), 0, List.of());
        SiteRunner site = end(builder.input(0, false, 0)).siteRunner(0, "r", "s");
        var seen = new ArrayList<Long>();
        site.meter(seen::add);
        site.run(0, batches(0, 0, 1000));
        assertThat(seen).anyMatch(bytes -> bytes > 4 << 20 && bytes < 16 << 20).anyMatch(bytes -> bytes > 60_000_000);
        site.run(1, batches(1, 0, 1));
        assertThat(seen.getLast()).isLessThan(1 << 20);
    }

    /** The meter is also what lets other work have the core, and ends the work of a dropped query. */
    @Test
    void aMeterHearsFromWithinOneCostlyLike() {
        Expr pattern = new Expr.Literal("%" + "a_".repeat(200) + "b%", Type.VARCHAR);
        builder.endStage(builder.filter(scan, Expr.call(Op.LIKE, Type.BOOLEAN, longText(), pattern)), 0, List.of());
        SiteRunner site = end(builder.input(0, false, 0)).siteRunner(0, "r", "s");
        var seen = new ArrayList<Long>();
        site.meter(seen::add);
        site.run(0, batches(0, 0, 1));
        assertThat(seen).hasSizeGreaterThan(15);
    }

    private Expr longText() {
        return Expr.call(Op.CONCAT, Type.VARCHAR, new Expr.Literal("a".repeat(60_000), Type.VARCHAR), scan.ref(1));
    }

    @Test
    void aMeterSeesHistoryGrow() {
        builder.endStage(builder.aggregate(scan, List.of(scan.ref(1)), List.of()), 0, List.of());
        CompiledQuery query = end(builder.finish(builder.slide(builder.input(0, false, 0), 600, 0)));
        StageRunner runner = query.stageRunner(1, 0);
        var metered = new AtomicLong();
        runner.meter(metered::set);
        for (int window = 0; window < 200; window++) {
            runner.accept(0, siteFrame(query, window, 0, 5000));
            runner.advance();
        }
        assertThat(runner.stateBytes()).isGreaterThan(1 << 20);
        assertThat(metered.get()).isBetween(runner.stateBytes(), 2 * runner.stateBytes());
    }

    @Test
    void aLargeResultGivesItsFirstRowsAndCountsTheRest() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1))), 0, List.of());
        QueryPlan plan = builder.endPlan(builder.input(0, false, 0), 0, List.of(new SortKey(0, true, false)));
        CompiledQuery query = Engine.compile(plan);
        StageRunner runner = query.stageRunner(1, 0);
        for (int keys : new int[] {5_000, 5_001, 300_000, 7}) {
            int window = (int) runner.window();
            for (int site = 0; site < 2; site++) {
                byte[] frame = siteFrame(query, window, (long) site * keys, keys);
                assertThat(query.resultRows(frame).size()).isLessThanOrEqualTo(10_000);
                runner.accept(0, frame);
            }
            assertThat(TestRows.boxed(query.resultRows(runner.finish())))
                    .isEqualTo(LongStream.range(0, Math.min(10_000, 2 * keys))
                            .mapToObj(rank -> List.of(2L * keys - 1 - rank))
                            .toList());
            assertThat(query.moreRows(runner.finish())).isEqualTo(Math.max(0, 2 * keys - 10_000));
            runner.advance();
        }
        assertThat(resultSize(Engine.compileUnreplicated(plan), 10_001)).isEqualTo(10_001);
    }

    @Test
    void aResultOfLongTextsIsCutByItsBytes() {
        Expr text = new Expr.Literal("\1".repeat(60_000), Type.VARCHAR);
        builder.endStage(builder.project(scan, List.of(scan.ref(1), text)), 0, List.of());
        CompiledQuery query = end(builder.input(0, false, 0));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, 200));
        assertThat(query.resultRows(runner.finish()).size()).isEqualTo(70);
        Result result = Result.of(query, runner.finish());
        assertThat(result.rowsJson().length).isLessThan(16 << 20);
        assertThat(result.moreRows()).isEqualTo(200 - 35);
    }

    @Test
    void aResultOfManyProducersLongTextsHoldsLittleMoreThanItGives() {
        Expr text = new Expr.Literal("x".repeat(60_000), Type.VARCHAR);
        builder.endStage(builder.project(scan, List.of(scan.ref(1), text)), 0, List.of());
        CompiledQuery query =
                Engine.compile(builder.endPlan(builder.input(0, false, 0), 0, List.of(new SortKey(0, true, false))));
        StageRunner runner = query.stageRunner(1, 0);
        var most = new AtomicLong();
        runner.meter(bytes -> most.accumulateAndGet(bytes, Math::max));
        for (int producer = 0; producer < 60; producer++)
            runner.accept(0, siteFrame(query, 0, 1000L * (producer * 7 % 60), 200));
        byte[] frame = runner.finish();
        assertThat(TestRows.boxed(query.resultRows(frame)))
                .extracting(List::getFirst)
                .isEqualTo(LongStream.range(0, 70)
                        .map(rank -> 59_199 - rank)
                        .boxed()
                        .toList());
        assertThat(query.moreRows(frame)).isEqualTo(60 * 200 - 70);
        assertThat(most.get()).isLessThan(64 << 20);
    }

    @Test
    void aSnapshotIsWrittenWithoutCopiesOfItselfOrOfItsTable() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1), scan.ref(2))), 0, List.of());
        Rel input = builder.input(0, false, 0);
        CompiledQuery query =
                end(builder.add(new Operator.Latest(input.index(), List.of(0), List.of(), null), input.types(), null));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, 300_000));
        runner.advance();
        FrozenState state = runner.freeze();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        byte[] snapshot = state.encode(0, 1);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(allocated).isLessThan(runner.stateBytes());
        assertThat(query.restore(1, List.of(snapshot)).finish()).isEqualTo(runner.finish());
    }

    @Test
    void rowsPastTheLimitOnJsonAreNotWritten() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1))), 0, List.of());
        QueryPlan plan = builder.endPlan(builder.input(0, false, 0), 0, List.of());
        Schema named = Schema.of(new Field("n".repeat(40_000), Type.BIGINT, true));
        CompiledQuery query = Engine.compile(new QueryPlan(plan.encodingVersion(), named, plan.stages()));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, 10_000));
        byte[] frame = runner.finish();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Result result = Result.of(query, frame);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(64 << 20);
        assertThat(result.moreRows()).isEqualTo(10_000 - 312);
        Rows first = query.resultRows(frame);
        first.truncate(312);
        assertThat(Arrays.equals(result.rowsJson(), JsonRows.array(first))).isTrue();
    }

    @Test
    void aRunawayJoinStopsTheQuery() {
        builder.endStage(builder.project(scan, List.of(scan.ref(1))), 0, List.of());
        Rel input = builder.input(0, false, 0);
        CompiledQuery query = end(builder.join(Operator.JoinKind.SEMI, input, input, new Match(List.of(), null, null)));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, 100_000));
        assertThatThrownBy(runner::finish)
                .isInstanceOf(QueryLimitException.class)
                .hasMessageContaining("join");
    }

    @Test
    void partialRowsByPrefixTakeUnderFiveBytes() {
        var plan = new PlanBuilder();
        Schema schema =
                Schema.of(SCHEMA.field(0), new Field("target", Type.INET, false), new Field("rtt", Type.BIGINT, true));
        Rel pings = plan.scan(schema);
        Expr prefix = Expr.call(Op.PREFIX, Type.CIDR, pings.ref(1), Expr.of(24), Expr.of(48));
        List<AggregateCall> calls = List.of(
                AggregateCall.of(Kind.COUNT, Type.BIGINT),
                AggregateCall.of(Kind.COUNT, Type.BIGINT, pings.ref(2)),
                AggregateCall.of(Kind.MAX, Type.BIGINT, pings.ref(2)));
        plan.endStage(plan.aggregate(pings, List.of(pings.ref(5), prefix), calls), 0, List.of());
        QueryPlan planned = plan.endPlan(plan.finish(plan.input(0, false, 0)), 0, List.of());
        CompiledQuery query = Engine.compile(planned);
        var random = new SplittableRandom(1);
        var rows = new Rows(schema);
        for (int i = 0; i < 80_000; i++) {
            long block = new SplittableRandom((long) Math.pow(120_000, random.nextDouble())).nextLong();
            rows.longs(0).add(0);
            rows.nets(1).add(block & Net.mask(32), 0, 32);
            TestRows.add(rows.column(2), random.nextInt(100) == 0 ? null : (Object) random.nextLong(5_000, 250_000));
        }
        byte[] frame = query.siteRunner(0, "europe", "ams").run(0, List.of(Batch.of("probe", 0, 1000, false, rows)));
        StageRunner last = Engine.compileUnreplicated(planned).stageRunner(1, 0);
        last.accept(0, frame);
        assertThat(frame.length).isLessThan(5 * query.resultRows(last.finish()).size());
    }

    private static int resultSize(CompiledQuery query, int keys) {
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(0, siteFrame(query, 0, 0, keys));
        return query.resultRows(runner.finish()).size();
    }

    private CompiledQuery end(Rel output) {
        return Engine.compile(builder.endPlan(output, 0, List.of()));
    }

    private static byte[] siteFrame(CompiledQuery query, int window, long firstKey, int keys) {
        return query.siteRunner(0, "europe", "ams").run(window, batches(window, firstKey, keys));
    }

    /** A row for each key, whose value is the window. */
    private static List<Batch> batches(int window, long firstKey, int keys) {
        var rows = new Rows(SCHEMA);
        for (int i = 0; i < keys; i++) {
            rows.longs(0).add(Windows.startMillis(window));
            rows.longs(1).add(firstKey + i);
            rows.longs(2).add(window);
        }
        return List.of(Batch.of("probe", Windows.startMillis(window), Windows.endMillis(window), false, rows));
    }
}
