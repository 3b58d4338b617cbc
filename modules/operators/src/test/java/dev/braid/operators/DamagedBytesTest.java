package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.PlanRun.Twist;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Mutates real frames and snapshots. They may be refused or taken as other rows, and nothing else may happen. */
class DamagedBytesTest {
    private static final int MUTATIONS = 40;

    @Property(seed = "1", tries = 120, shrinking = ShrinkingMode.OFF)
    void damageIsRefusedCleanly(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        QueryPlan plan = RandomPlans.draw(random, true);
        CompiledQuery query = random.nextInt(4) == 0 ? Engine.compileUnreplicated(plan) : Engine.compile(plan);
        var run = new PlanRun(plan, query, TestRows.input(random, 3, 30), Twist.NONE, 1, seed);
        int refused = 0;
        for (int i = 0; i < MUTATIONS; i++) {
            int stage = random.nextInt(2, plan.stages().size());
            Stage.Edge edge = plan.stages().get(stage).inputs().getFirst();
            byte[] frame = run.frames.get(edge.from()).get(random.nextInt(3)).getFirst();
            StageRunner healthy = query.stageRunner(stage, 0);
            healthy.accept(0, frame);
            healthy.advance();
            byte[] snapshot = healthy.freeze().encode(0, 1);
            refused += refusals(() -> runOn(healthy, mutate(frame, random)));
            refused += refusals(() -> runOn(query.restore(stage, List.of(mutate(snapshot, random))), frame));
            refused += refusals(() -> query.slice(edge.from(), mutate(frame, random), 3));
            refused += refusals(() -> query.resultRows(mutate(run.finalFrame(2), random)));
        }
        assertThat(refused).isPositive();
    }

    private static void runOn(StageRunner runner, byte[] frame) {
        runner.accept(0, frame);
        for (int window = 0; window < 5; window++) runner.advance();
    }

    static int refusals(Runnable work) {
        try {
            work.run();
            return 0;
        } catch (MalformedException | QueryLimitException _) {
            return 1;
        }
    }

    static byte[] mutate(byte[] bytes, SplittableRandom random) {
        byte[] damaged = Arrays.copyOf(bytes, random.nextInt(8) > 0 ? bytes.length : random.nextInt(bytes.length + 20));
        for (int n = random.nextInt(1, 4); n > 0 && damaged.length > 0; n--) {
            int at = random.nextInt(damaged.length);
            damaged[at] =
                    (byte) (random.nextBoolean() ? damaged[at] ^ (1 << random.nextInt(8)) : random.nextInt(-2, 3));
        }
        return damaged;
    }
}
