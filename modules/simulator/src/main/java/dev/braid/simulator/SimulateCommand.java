package dev.braid.simulator;

import dev.braid.operators.plan.Planner;
import dev.braid.platform.Tool;
import dev.braid.simulator.cluster.Census;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code braid simulate}. */
@Command(
        name = "simulate",
        description = "Runs whole clusters through faults in a virtual world, and checks every promise.",
        showDefaultValues = true,
        sortOptions = false)
public final class SimulateCommand implements Tool {
    @Option(names = "--seed", description = "The first seed.")
    long firstSeed = 1;

    @Option(names = "--seeds", description = "How many seeds to run.")
    int seeds = 1;

    @Option(names = "--sites", description = "How many sites; 0 draws from 2 to 5. From 100 on, a site has four nodes.")
    int sites;

    @Option(names = "--cores", description = "Cores of each machine, for shards; 0 gives every fourth seed four.")
    int cores;

    @Option(names = "--storms", description = "How many spells of faults; 0 for a healthy run.")
    int storms = 2;

    @Option(names = "--storm-seconds", description = "How long each lasts.")
    int stormSeconds = 15;

    @Option(names = "--stacked", description = "Also draw queries that read other queries' results.")
    boolean stacked;

    @Option(names = "--threads", description = "How many seeds to run at once.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Log each fault and what the nodes say, with the virtual time.")
    boolean traced;

    @Option(names = "--census", description = "List how often each fault and operation happened, and took effect.")
    boolean listsCensus;

    @Option(names = "--minutes", description = "Start no more seeds after this long; 0 for no limit.")
    double minutes;

    @Option(names = "--until-failure", description = "Start no more seeds once one has failed.")
    boolean untilFailure;

    private final LongAdder passed = new LongAdder();
    private final Map<String, Long> failures = new ConcurrentHashMap<>();
    private final Census census = new Census();
    private final LongAdder windows = new LongAdder();

    @Override
    public Integer call() throws IOException {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", traced ? "info" : "off");
        System.setProperty("org.slf4j.simpleLogger.log.dev.braid", traced ? "debug" : "off");
        System.setProperty("org.slf4j.simpleLogger.showThreadName", "true");
        System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
        String sql = Files.readString(Path.of(System.getProperty("braid.home"), "examples", "lanternet.sql"));
        var settings = new Simulation.Settings(sql, sites, storms, Duration.ofSeconds(stormSeconds), traced, cores);
        var planner = new RememberingPlanner();
        var nextSeed = new AtomicLong(firstSeed);
        long startNanos = System.nanoTime();
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (int thread = 0; thread < threads; thread++)
                pool.execute(() -> {
                    while (minutes == 0 || System.nanoTime() - startNanos < minutes * 60e9) {
                        long seed = nextSeed.getAndIncrement();
                        if (seed >= firstSeed + seeds || (untilFailure && !failures.isEmpty())) return;
                        run(seed, settings, planner);
                    }
                });
        }
        if (listsCensus) System.out.print(census);
        long failed = failures.values().stream().mapToLong(Long::longValue).sum();
        System.out.printf(
                "%d faults, %d operations and %d delivered windows in the seeds that passed%n",
                census.total(Census.FAULT), census.total(Census.CONFIRMED), windows.sum());
        if (failed > 0) System.out.println("by kind: " + new TreeMap<>(failures));
        System.out.printf("seeds: %d passed, %d failed%n", passed.sum(), failed);
        return failed == 0 ? 0 : 1;
    }

    private void run(long seed, Simulation.Settings settings, Planner planner) {
        try {
            Simulation.Outcome outcome =
                    new Simulation(seed, stacked ? settings.withAStack(seed) : settings, planner).run();
            long[] delays = outcome.delaysMillis();
            passed.increment();
            census.addAll(outcome.census());
            windows.add(delays.length);
            if (seeds == 1)
                System.out.printf(
                        "%d events, %d batches, %d bytes between sites; delay p50 %d ms, p99 %d ms, worst %d ms%n",
                        outcome.events(),
                        outcome.batches(),
                        outcome.bytesBetweenSites(),
                        delays[delays.length / 2],
                        delays[delays.length * 99 / 100],
                        delays[delays.length - 1]);
        } catch (RuntimeException | Error failure) {
            failures.merge(failure instanceof Violation violation ? violation.kind() : "crash", 1L, Long::sum);
            report(seed, failure);
        }
    }

    private synchronized void report(long seed, Throwable failure) {
        System.out.println(
                "seed " + seed + " FAILED: " + (failure instanceof Violation ? failure.getMessage() : failure));
        Stream.of(failure.getStackTrace()).limit(traced ? 40 : 6).forEach(frame -> System.out.println("  at " + frame));
        System.out.printf(
                "  replay: bin/braid simulate --seed %d --sites %d --cores %d --storms %d --storm-seconds %d%s --trace%n",
                seed, sites, cores, storms, stormSeconds, stacked ? " --stacked" : "");
    }
}
