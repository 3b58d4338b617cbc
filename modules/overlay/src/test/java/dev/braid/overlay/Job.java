package dev.braid.overlay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The wide-area traffic of a cluster with 15 sites. Each region has two replicas at different sites. Each pair sends a
 * small frame and a large one to every replica in two other regions, all at the end of every second.
 */
final class Job {
    static final int SMALL_BYTES = 900;
    static final int LARGE_BYTES = 60_000;
    private static final List<List<String>> SITES = List.of(
            List.of("nyc", "sfo", "chi"),
            List.of("ams", "lon", "fra"),
            List.of("tyo", "sin", "bom"),
            List.of("sao", "bue", "scl"),
            List.of("syd", "akl", "mel"));

    final Globe globe;
    final Traffic traffic;
    final List<Traffic.Reader> small = new ArrayList<>(), large = new ArrayList<>();
    private long from;
    private long bytesBefore;
    private final Map<String, Long> usualBytesPerSecond = new HashMap<>();

    Job(long seed) {
        this(new Globe(seed, 15, 3), 2);
    }

    Job(Globe globe, int replicas) {
        this(globe, replicas, 0);
    }

    Job(Globe globe, int replicas, int staggerMillis) {
        this.globe = globe;
        traffic = new Traffic(globe);
        traffic.staggerMillis = staggerMillis;
        for (int source = 0; source < SITES.size(); source++)
            for (int target = 0; target < 3; target++) {
                if (source == target) continue;
                for (String receiver : replicas(target, 1, replicas))
                    small.add(traffic.stream(SMALL_BYTES, receiver, replicas(source, 2, replicas)));
                if (target < 2)
                    for (String receiver : replicas(target, 3, replicas))
                        large.add(traffic.stream(LARGE_BYTES, receiver, replicas(source, 2, replicas)));
            }
        globe.run(10.3);
        forEachLink((a, b) -> usualBytesPerSecond.put(a + b, -globe.bytes(a, b)));
        globe.run(10);
        forEachLink((a, b) -> usualBytesPerSecond.compute(a + b, (_, before) -> (before + globe.bytes(a, b)) / 10));
        begin();
    }

    static String[] replicas(int region, int node, int count) {
        return SITES.get(region).stream()
                .limit(count)
                .map(site -> site + "-" + node)
                .toArray(String[]::new);
    }

    static void forEachLink(BiConsumer<String, String> action) {
        for (String a : Globe.REGIONS) for (String b : Globe.REGIONS) if (!a.equals(b)) action.accept(a, b);
    }

    double usualMegabits(String from, String to) {
        return usualBytesPerSecond.get(from + to) * 8e-6;
    }

    /** Starts the period that the figures cover. */
    void begin() {
        from = traffic.window();
        bytesBefore = globe.bytesBetweenRegions();
    }

    long smallMillis(double percentile) {
        return Traffic.percentile(Traffic.delays(small, from), percentile);
    }

    long largeMillis(double percentile) {
        return Traffic.percentile(Traffic.delays(large, from), percentile);
    }

    double megabits() {
        return (globe.bytesBetweenRegions() - bytesBefore) * 8e-6 / (traffic.window() - from);
    }

    long mostRouteChanges() {
        return globe.mostRouteChanges();
    }

    /** Prints the figures, for whoever compares designs. */
    void report(String name) {
        System.out.printf(
                Locale.ROOT,
                "%-22s small p50 %4d p99 %5d worst %5d | large p50 %4d p99 %5d worst %5d | %5.1f Mbit/s | changes %d%n",
                name,
                smallMillis(50),
                smallMillis(99),
                smallMillis(100),
                largeMillis(50),
                largeMillis(99),
                largeMillis(100),
                megabits(),
                mostRouteChanges());
    }
}
