package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Type;
import dev.braid.operators.PlanBuilder.Rel;
import dev.braid.operators.PlanRun.Twist;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Frames of several blocks of small groups, whose states are foretold. */
class ManyGroupsTest {
    private static final List<List<Integer>> KEYS =
            List.of(List.of(2, 1), List.of(3, 8), List.of(5, 4), List.of(6, 5), List.of(7, 0, 8), List.of(10, 2));

    @Property(seed = "1", tries = 18, shrinking = ShrinkingMode.OFF)
    void theyAreRightHoweverTheyAreSlicedOrOrdered(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        QueryPlan plan = plan(KEYS.get(random.nextInt(KEYS.size())), scan -> drawnCalls(scan, random));
        List<Map<String, List<Batch>>> input = TestRows.input(random, 2, 1600);
        var reference = new Reference(plan, input);
        var plain = new PlanRun(plan, Engine.compile(plan), input, Twist.NONE, 1, seed);
        var sliced = new PlanRun(plan, Engine.compile(plan), input, Twist.SHUFFLED, random.nextInt(2, 4), seed);
        for (int window = 0; window < input.size(); window++) {
            assertThat(plain.result(window)).isEqualTo(reference.result(window));
            assertThat(sliced.finalFrame(window)).isEqualTo(plain.finalFrame(window));
            CompiledQuery query = Engine.compile(plan);
            byte[] merged = plain.frames.get(1).get(window).getFirst();
            assertThat(query.combine(0, plain.frames.getFirst().get(window))).isEqualTo(merged);

            List<KeyRange> ranges = List.of(KeyRange.ALL, new KeyRange(0, 2), new KeyRange(2, 3));
            StageRunner runner = query.stageRunner(1, window);
            runner.divide(ranges);
            for (byte[] frame : plain.frames.getFirst().get(window)) runner.accept(0, frame);
            runner.complete(0);
            runner.divide(List.of(new KeyRange(1, 2)));
            assertThat(ranges).map(runner.finishParts()::get).containsExactlyElementsOf(query.slice(1, merged, ranges));
        }
    }

    @Property(seed = "1", tries = 10, shrinking = ShrinkingMode.OFF)
    void damageIsRefusedCleanly(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        CompiledQuery query =
                Engine.compile(plan(KEYS.get(random.nextInt(KEYS.size())), scan -> drawnCalls(scan, random)));
        byte[] frame = query.siteRunner(0, "europe", "ams").run(0, drawn(random, 3000));
        int refused = 0;
        for (int i = 0; i < 150; i++)
            refused += DamagedBytesTest.refusals(() -> {
                StageRunner runner = query.stageRunner(1, 0);
                runner.accept(0, frame);
                runner.accept(0, DamagedBytesTest.mutate(frame, random));
                runner.finish();
            });
        assertThat(refused).isPositive();
    }

    @Example
    void blocksThatAreOutOfOrderAreRefused() {
        CompiledQuery query = Engine.compile(plan(List.of(2), scan -> List.of(count())));
        byte[] frame = query.siteRunner(0, "europe", "ams").run(0, pings(2048, 1));
        StageRunner runner = query.stageRunner(1, 0);
        runner.accept(
                0, new WireWriter().raw(frame).raw(frame, 2, frame.length - 2).toBytes());
        assertThatThrownBy(runner::finish)
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("order");
    }

    @Example
    void whatFollowsFromTheExtremesOfTwoRowsTakesNoRoom() {
        Function<List<Kind>, Integer> size = kinds -> Engine.compile(plan(
                        List.of(2),
                        scan -> PlanBuilder.concat(
                                List.of(count(), of(Kind.MIN, scan.ref(1)), of(Kind.MAX, scan.ref(1))),
                                kinds.stream()
                                        .map(kind -> of(kind, square(scan.ref(1))))
                                        .toList())))
                .siteRunner(0, "europe", "ams")
                .run(0, pings(4096, 2))
                .length;
        assertThat(size.apply(List.of(Kind.SUM, Kind.MIN, Kind.MAX))).isLessThan(size.apply(List.of()) + 200);
    }

    /** Twins compare the frames in their spools, so other bytes need another name in {@code StageReplica.directory}. */
    @Example
    void framesKeepTheirBytes() {
        var random = new SplittableRandom(1);
        var frames = new WireWriter();
        for (List<Integer> keys : KEYS)
            frames.bytes(Engine.compile(plan(keys, scan -> drawnCalls(scan, random)))
                    .siteRunner(0, "europe", "ams")
                    .run(0, drawn(random, 1500)));
        assertThat(Digest.of(frames.toBytes())).hasToString("f292c380148ab87fe7f49ec75d6992c4");
    }

    /** Sites, then two stages that merge, as regions and the world do. */
    private static QueryPlan plan(List<Integer> keys, Function<Rel, List<AggregateCall>> calls) {
        var plan = new PlanBuilder();
        Rel scan = plan.scan(TestRows.SCHEMA);
        Rel groups = plan.aggregate(scan, keys.stream().map(scan::ref).toList(), calls.apply(scan));
        int sites = plan.endStage(groups, 0, groups.columns());
        int regions = plan.endStage(plan.merge(plan.input(sites, true, 0), groups.columns()), 0, groups.columns());
        Rel rows = plan.finish(plan.merge(plan.input(regions, true, 0), groups.columns()));
        return plan.endPlan(plan.input(plan.endStage(rows, 0, List.of()), false, 0), 0, List.of());
    }

    private static List<AggregateCall> drawnCalls(Rel scan, SplittableRandom random) {
        Expr big = scan.ref(2);
        Expr isLarge = Expr.call(Op.GREATER, Type.BOOLEAN, big, Expr.of(100));
        var calls = new ArrayList<>(List.of(
                count(),
                count().where(isLarge),
                of(Kind.MAX, scan.ref(5)),
                of(Kind.MIN, scan.ref(7)),
                of(Kind.ARG_MAX, scan.ref(6), big),
                new AggregateCall(Kind.COUNT, List.of(scan.ref(11)), true, null, null, Type.BIGINT),
                new AggregateCall(Kind.COUNT, List.of(scan.ref(1)), true, null, null, Type.BIGINT)));
        for (Expr value : List.of(big, square(big), scan.ref(3), scan.ref(4)))
            for (Kind kind : List.of(Kind.SUM, Kind.MIN, Kind.MAX))
                calls.add(
                        switch (random.nextInt(5)) {
                            case 0 -> of(kind, value).where(isLarge);
                            case 1 -> of(kind, value).where(scan.ref(8));
                            default -> of(kind, value);
                        });
        Collections.shuffle(calls, random);
        return calls.subList(0, random.nextInt(1, 12));
    }

    private static AggregateCall count() {
        return AggregateCall.of(Kind.COUNT, Type.BIGINT);
    }

    private static AggregateCall of(Kind kind, Expr... args) {
        return AggregateCall.of(kind, args[0].type(), args);
    }

    private static Expr square(Expr value) {
        return Expr.call(Op.MULTIPLY, Type.BIGINT, value, value);
    }

    private static List<Batch> drawn(SplittableRandom random, int count) {
        var rows = new Rows(TestRows.SCHEMA);
        for (int row = 0; row < count; row++) {
            rows.longs(0).add(random.nextInt(1000));
            for (int c = 1; c < TestRows.SCHEMA.size(); c++)
                TestRows.add(
                        rows.column(c), TestRows.value(TestRows.SCHEMA.field(c).type(), random));
        }
        return List.of(Batch.of("probe", 0, 1000, false, rows));
    }

    /** So many rows for each value of the column "big", with random values in "small". */
    private static List<Batch> pings(int keys, int rowsEach) {
        var random = new SplittableRandom(1);
        var rows = new Rows(TestRows.SCHEMA);
        for (int row = 0; row < keys * rowsEach; row++) {
            rows.longs(0).add(0);
            rows.longs(1).add(random.nextInt(100_000));
            rows.longs(2).add(row % keys);
            for (int c = 3; c < TestRows.SCHEMA.size(); c++) rows.column(c).addNull();
        }
        return List.of(Batch.of("probe", 0, 1000, false, rows));
    }
}
