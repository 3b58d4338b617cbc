package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.Planner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final List<String> KNOWN_LIMITS = List.of("late-after-brief-cut", "suspended-console-overran");
    private static final Planner PLANNER = new RememberingPlanner();

    private static Simulation.Outcome run(long seed, int storms) {
        try {
            String sql = Files.readString(Path.of(System.getProperty("braid.root"), "examples", "lanternet.sql"));
            return new Simulation(seed, new Simulation.Settings(sql, 0, storms, Duration.ofSeconds(15), false), PLANNER)
                    .run();
        } catch (IOException | RuntimeException failure) {
            throw new AssertionError(
                    "replay: bin/braid simulate --seed " + seed + " --storms " + storms + " --trace", failure);
        }
    }

    /** Ten seeds a processor. Only the two limits that the docs state may show, and only rarely. */
    @Test
    void thePromisesHoldThroughStormsOfFaults() {
        int seeds = 10 * Runtime.getRuntime().availableProcessors();
        var faults = new LongAdder();
        var atKnownLimits = new LongAdder();
        LongStream.rangeClosed(1, seeds).parallel().forEach(seed -> {
            try {
                faults.add(run(seed, 2).census().total(Census.FAULT));
            } catch (AssertionError failure) {
                if (!(failure.getCause() instanceof Violation violation) || !KNOWN_LIMITS.contains(violation.kind()))
                    throw failure;
                atKnownLimits.increment();
            }
        });
        assertThat(faults.sum()).isGreaterThan(10L * seeds);
        assertThat(atKnownLimits.sum()).isLessThanOrEqualTo(1 + seeds / 20);
    }

    @Test
    void aSeedGivesTheSameRunTwice() {
        assertThat(run(7, 1)).usingRecursiveComparison().isEqualTo(run(7, 1));
    }
}
