package dev.braid.overlay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The wide-area traffic of Lanternet's queries at 15 sites, with the sizes that a trace of real processes showed. Small
 * frames for twelve final replicas are about half of it.
 */
final class Lanternet {
    private static final List<List<String>> TWINS = List.of(
            List.of("sfo", "chi"),
            List.of("lon", "fra"),
            List.of("bom", "sin"),
            List.of("bog", "scl"),
            List.of("akl", "per"));
    private static final List<String> FINALS =
            List.of("nyc", "sfo", "chi", "ams", "lon", "tyo", "sin", "sao", "scl", "syd", "akl");
    private static final String[] GLOBALS = {"syd-2", "sfo-2"};

    final Traffic traffic;
    final List<Traffic.Reader> anomalies = new ArrayList<>(), large = new ArrayList<>();
    private final Globe globe;
    private final Map<String, Double> usualMegabits = new HashMap<>();

    Lanternet(Globe globe) {
        this(globe, false);
    }

    /** @param feeds whether two sites also send routing changes, with their bursts, to every region stage */
    Lanternet(Globe globe, boolean feeds) {
        this.globe = globe;
        traffic = new Traffic(globe);
        traffic.staggerMillis = 80;
        for (String feed : feeds ? List.of("ams", "nyc") : List.<String>of())
            for (List<String> twins : TWINS)
                for (String stage : on(twins, 3))
                    traffic.swell(traffic.stream(660, stage, feed + "-3", feed + "-1"), 8200);
        for (List<String> twins : TWINS) {
            for (String site : FINALS) {
                anomalies.add(traffic.stream(380, site + "-3", on(twins, 3)));
                traffic.stream(40, site + "-1", on(twins, 1));
            }
            for (String global : GLOBALS) large.add(traffic.stream(25_000, global, on(twins, 2)));
        }
        for (String site : FINALS) traffic.stream(230, site + "-2", GLOBALS);
        globe.run(10.3);
        Job.forEachLink((a, b) -> usualMegabits.put(a + b, (double) globe.bytes(a, b)));
        globe.run(10);
        Job.forEachLink((a, b) -> usualMegabits.compute(a + b, (_, before) -> (globe.bytes(a, b) - before) * 8e-7));
    }

    private static String[] on(List<String> sites, int node) {
        return sites.stream().map(site -> site + "-" + node).toArray(String[]::new);
    }

    /** Caps every cable that leads round the Atlantic, with room for its own traffic and a part of the Atlantic's. */
    void capDetours(double timesUsual, double atlanticShare, double leastMegabits) {
        double atlantic = Math.max(
                usualMegabits.get(Globe.AMERICA + Globe.EUROPE), usualMegabits.get(Globe.EUROPE + Globe.AMERICA));
        List<String> shores = List.of(Globe.AMERICA, Globe.EUROPE);
        Job.forEachLink((a, b) -> {
            double megabits = timesUsual * usualMegabits.get(a + b) + atlanticShare * atlantic;
            if (shores.contains(a) != shores.contains(b)) globe.cap(a, b, Math.max(leastMegabits, megabits), 250);
        });
    }

    void capAll(double timesUsual) {
        Job.forEachLink((a, b) -> globe.cap(a, b, Math.max(0.2, timesUsual * usualMegabits.get(a + b)), 250));
    }

    double usualMegabits() {
        return usualMegabits.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
