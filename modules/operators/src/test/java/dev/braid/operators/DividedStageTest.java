package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.PlanBuilder.Rel;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Match;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.vector.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Members divide a site stage differently, and must still stop it at the same window. {@link RandomPlanTest} compares their frames. */
class DividedStageTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", Type.TIMESTAMP, false),
            new Field("key", Type.BIGINT, false),
            new Field("value", Type.DOUBLE, false));

    private final PlanBuilder builder = new PlanBuilder();
    private final Rel scan = builder.scan(SCHEMA);

    @Test
    void thePairsOfAJoinAddUp() {
        List<Type> types = List.of(Type.BIGINT);
        Rel ones = builder.add(
                new Operator.Values(types, Collections.nCopies(1000, List.of(new Expr.Literal("1", Type.BIGINT)))),
                types,
                null);
        Rel pairs = builder.join(Operator.JoinKind.INNER, scan, ones, new Match(List.of(), null, null));
        assertStrainedAlike(
                builder.aggregate(
                        pairs, List.of(), List.of(AggregateCall.of(AggregateCall.Kind.SUM, Type.BIGINT, pairs.ref(6)))),
                7000);
    }

    /** The projection gives the stage a table of its own. */
    @Test
    void sumsThatCancelOutWithinAShareStillTakeRoom() {
        Rel rows = builder.project(scan, List.of(scan.ref(0), scan.ref(1), scan.ref(2)));
        assertStrainedAlike(
                builder.aggregate(
                        rows,
                        List.of(rows.ref(1)),
                        List.of(AggregateCall.of(AggregateCall.Kind.SUM, Type.DOUBLE, rows.ref(2)))),
                500_000);
    }

    @Test
    void soDoTheyInASharedScan() {
        assertStrainedAlike(
                builder.aggregate(
                        scan,
                        List.of(scan.ref(1)),
                        List.of(AggregateCall.of(AggregateCall.Kind.SUM, Type.DOUBLE, scan.ref(2)))),
                1_200_000);
    }

    @Test
    void aStageIsStrainedByItsOwnGroupsWhicheverOthersShareItsScan() {
        List<Expr> key = List.of(scan.ref(1));
        List<AggregateCall> values = List.of(
                new AggregateCall(AggregateCall.Kind.COUNT, List.of(scan.ref(2)), true, null, null, Type.BIGINT));
        var runners = new ArrayList<SiteRunner>();
        for (long most : new long[] {600_000, 1, 2, 3, 4, 700_000}) {
            var plan = new PlanBuilder();
            Rel some = plan.filter(plan.scan(SCHEMA), Expr.call(Op.LESS, Type.BOOLEAN, scan.ref(1), Expr.of(most)));
            plan.endStage(plan.aggregate(some, key, values), 0, List.of());
            runners.add(Engine.compile(plan.endPlan(plan.finish(plan.input(0, false, 0)), 0, List.of()))
                    .siteRunner(0, "europe", "ams"));
        }
        List<Batch> batches = List.of(batch(0, 700_000));
        var gauge = new Limits.Gauge();
        gauge.run(() -> runners.getFirst().run(0, batches));
        Limits.Strain alone = gauge.take();
        assertThat(alone.percent()).isPositive();

        OpenWindow shared = Engine.sharedScans(runners).get();
        shared.scan(0, batches);
        gauge.run(() -> runners.getFirst().peek(shared, 0, List.of(KeyRange.ALL)));
        assertThat(gauge.take()).isEqualTo(alone);
        gauge.run(() -> runners.get(1).peek(shared, 0, List.of(KeyRange.ALL)));
        assertThat(gauge.take()).isEqualTo(Limits.Strain.NONE);
    }

    /** Each share has a scan, and no pause takes their room back for a protected query's other stages. */
    @Test
    void aScanGivesItsRoomUpAfterAnEmptyWindow() {
        Rel counts = builder.aggregate(
                scan, List.of(scan.ref(1)), List.of(AggregateCall.of(AggregateCall.Kind.COUNT, Type.BIGINT)));
        builder.endStage(counts, 0, List.of());
        CompiledQuery query = Engine.compile(builder.endPlan(builder.finish(builder.input(0, false, 0)), 0, List.of()));
        OpenWindow shared = Engine.sharedScans(List.of(query.siteRunner(0, "europe", "ams")))
                .get();
        var held = new AtomicLong();
        shared.meter(held::set);
        shared.scan(0, List.of(batch(0, 3000)));
        shared.clear();
        assertThat(held.get()).isGreaterThan(3000 * 16);
        shared.scan(1, List.of());
        shared.clear();
        assertThat(held.get()).isZero();
    }

    private void assertStrainedAlike(Rel output, int keysEach) {
        builder.endStage(output, 0, List.of());
        CompiledQuery query = Engine.compile(builder.endPlan(builder.finish(builder.input(0, false, 0)), 0, List.of()));
        List<Batch> batches = List.of(batch(0, keysEach), batch(keysEach, keysEach));
        SiteRunner first = query.siteRunner(0, "europe", "ams"), second = query.siteRunner(0, "europe", "ams");
        var gauge = new Limits.Gauge();
        byte[] whole = gauge.run(() -> first.run(0, batches));
        Limits.Strain strain = gauge.take();
        assertThat(strain.percent()).isPositive();

        assertThat(first.isDivisible()).isTrue();
        byte[] divided = gauge.run(() -> {
            first.scan(0, batches.subList(0, 1));
            second.scan(0, batches.subList(1, 2));
            first.absorb(second);
            return first.run(0, List.of());
        });
        assertThat(gauge.take()).isEqualTo(strain);
        assertThat(divided).isEqualTo(whole);
    }

    /** Each key has the values 1 and -1. */
    private static Batch batch(int firstKey, int keys) {
        var rows = new Rows(SCHEMA);
        for (int i = 0; i < 2 * keys; i++) {
            rows.longs(0).add(0);
            rows.longs(1).add(firstKey + i / 2L);
            rows.longs(2).add(Double.doubleToLongBits(i % 2 == 0 ? 1 : -1));
        }
        return Batch.of("probe", 0, 1000, false, rows);
    }
}
