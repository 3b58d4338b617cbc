import dev.braid.simulator.Simulation;
import dev.braid.simulator.cluster.RememberingPlanner;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Plants each bug in turn in one running JVM, since warming a JVM up costs as much as a hundred seeds. The arguments are
 * directories of patched classes.
 */
public final class FindAll {
    /** A bug that shows in 1 seed of 500 is missed with a chance of 2 in a billion. The search ends at the first catch. */
    private static final long LAST_SEED = 10_000;

    /** If above 0, so many seeds run for each bug, to measure how often it shows. */
    private static final long COUNTED_SEEDS = Long.getLong("seeds", 0);

    private static Instrumentation instrumentation;

    private final RememberingPlanner planner = new RememberingPlanner();
    private final String sql = Files.readString(Path.of("examples/lanternet.sql"));

    private volatile Simulation.Settings settings;

    /** Whether the bug that is being sought needs queries that read others. */
    private volatile boolean stacked;

    FindAll() throws Exception {}

    public static void premain(String options, Instrumentation given) {
        instrumentation = given;
    }

    void main(String[] directories) throws Exception {
        for (String directory : directories) if (!find(Path.of(directory))) System.exit(1);
    }

    private boolean find(Path bug) throws Exception {
        stacked = bug.getFileName().toString().startsWith("reader-");
        // With fewer, leaving a site out takes a new version.
        int sites = bug.getFileName().toString().startsWith("epoch-") ? 5 : 2;
        settings = new Simulation.Settings(sql, sites, 1, Duration.ofSeconds(15), false);
        var next = new AtomicLong(1);
        while (next.get() <= (COUNTED_SEEDS > 0 ? COUNTED_SEEDS : LAST_SEED)) {
            redefine(bug, true);
            SortedMap<Long, String> failures = search(next);
            redefine(bug, false);
            for (var failure : failures.entrySet()) {
                if (failureOf(failure.getKey()) != null) continue;
                System.out.printf(
                        "%s: %d of %d seeds failed. Seed %d: %.100s%n",
                        bug.getFileName(), failures.size(), next.get() - 1, failure.getKey(), failure.getValue());
                return true;
            }
        }
        System.out.println(bug.getFileName() + " was not found: no seed fails with it and passes without it");
        return false;
    }

    private SortedMap<Long, String> search(AtomicLong next) {
        var failures = new ConcurrentSkipListMap<Long, String>();
        int threads = Runtime.getRuntime().availableProcessors();
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (int thread = 0; thread < threads; thread++)
                pool.execute(() -> {
                    while (COUNTED_SEEDS > 0 ? next.get() <= COUNTED_SEEDS : failures.isEmpty() && next.get() <= LAST_SEED) {
                        long seed = next.getAndIncrement();
                        if (failureOf(seed) instanceof String failure) failures.put(seed, failure);
                    }
                });
        }
        return failures;
    }

    /** Null if the seed passes. */
    private String failureOf(long seed) {
        try {
            new Simulation(seed, stacked ? settings.withAStack(seed) : settings, planner).run();
            return null;
        } catch (RuntimeException | AssertionError failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    private static void redefine(Path bug, boolean patched) throws Exception {
        List<ClassDefinition> definitions = new ArrayList<>();
        try (var files = Files.walk(bug)) {
            for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
                String name = bug.relativize(file).toString();
                try (var bytes = patched ? Files.newInputStream(file) : ClassLoader.getSystemResourceAsStream(name)) {
                    definitions.add(new ClassDefinition(
                            Class.forName(name.replace(".class", "").replace('/', '.')), bytes.readAllBytes()));
                }
            }
        }
        instrumentation.redefineClasses(definitions.toArray(ClassDefinition[]::new));
    }
}
