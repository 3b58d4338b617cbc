package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.Planner;
import dev.braid.simulator.cluster.Census;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.world.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEEDS = Math.clamp(10L * Runtime.getRuntime().availableProcessors(), 30, 320);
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

    @Test
    void thePromisesHoldThroughStormsOfFaults() {
        var census = new Census();
        LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .forEach(seed -> census.addAll(run(seed, 2).census()));
        assertThat(census.happened())
                .containsAll(List.of(Effect.values()).stream()
                        .map(effect -> "effect: " + effect)
                        .toList())
                .contains(
                        "victim: the placer",
                        "victim: a catalog member",
                        "catalog: query created",
                        "catalog: query replaced",
                        "catalog: query dropped",
                        "catalog: query leaves a suspended site out",
                        "catalog: query counts a resumed site",
                        "catalog: replica moved",
                        "catalog: node added",
                        "catalog: trio member replaced",
                        "catalog: node removed",
                        "catalog: site added",
                        "confirmed: restore",
                        "remedied: hot stage",
                        "remedied: limping machine",
                        "effect: every node restarted with no late window",
                        "confirmed: restart in turn",
                        "effect: sources released",
                        "metric: braid_site_windows_shared_total",
                        "guess: site hit",
                        "guess: site miss",
                        "guess: site dropped",
                        "guess: later hit",
                        "guess: later miss",
                        "metric: braid_replica_starts_total snapshot");
    }

    @Test
    void aSeedGivesTheSameRunTwice() {
        assertThat(run(7, 1)).usingRecursiveComparison().isEqualTo(run(7, 1));
    }
}
