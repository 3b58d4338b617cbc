package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.operators.PlanRun.Twist;
import dev.braid.operators.plan.QueryPlan;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random plans over random rows. A failure reports its seed. */
class RandomPlanTest {
    @Property(seed = "1", tries = 400, shrinking = ShrinkingMode.OFF)
    void smallWindowsAreRightAndTheSameEverywhere(@ForAll long seed) {
        check(seed, 8, 8, true);
    }

    @Property(seed = "1", tries = 6, shrinking = ShrinkingMode.OFF)
    void windowsOfManyChunksAreRightAndTheSameEverywhere(@ForAll long seed) {
        check(seed, 4, 2000, false);
    }

    @Example
    void aStandardDeviationJustAboveATieRoundsUp() {
        check(32, 4, 2000, false);
    }

    static void check(long seed, int windows, int mostRows, boolean withJoins) {
        var random = new SplittableRandom(seed);
        QueryPlan plan = RandomPlans.draw(random, withJoins);
        List<Map<String, List<Batch>>> input = TestRows.input(random, windows, mostRows);
        var reference = new Reference(plan, input);
        var plain = new PlanRun(plan, Engine.compile(plan), input, Twist.NONE, 1, seed);
        var unreplicated = new PlanRun(plan, Engine.compileUnreplicated(plan), input, Twist.SHUFFLED, 2, seed);
        var sliced = new PlanRun(plan, Engine.compile(plan), input, Twist.NONE, random.nextInt(2, 8), seed);
        for (int window = 0; window < windows; window++) {
            assertThat(plain.result(window)).as("window %d", window).isEqualTo(reference.result(window));
            assertThat(unreplicated.result(window)).isEqualTo(plain.result(window));
            assertThat(sliced.finalFrame(window)).isEqualTo(plain.finalFrame(window));
        }
        for (Twist twist : List.of(
                Twist.SHUFFLED, Twist.DIVIDED, Twist.REWOUND, Twist.RESTORED, Twist.REPLAYED, Twist.CHECKPOINTED))
            assertThat(hex(new PlanRun(plan, Engine.compile(plan), input, twist, 1, seed)))
                    .as("%s", twist)
                    .isEqualTo(hex(plain));
    }

    private static List<String> hex(PlanRun run) {
        return run.frames.stream()
                .flatMap(List::stream)
                .flatMap(List::stream)
                .map(HexFormat.of()::formatHex)
                .toList();
    }
}
