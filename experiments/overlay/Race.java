package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Runs whichever overlay is on the class path through narrow, lossy and cut networks, several seeds each. It uses only
 * the overlay's public interface, so the same file measures every candidate. Arguments: a pattern of cases, and seeds.
 */
public final class Race {
    private static final String[] COLUMNS = {"small p99", "worst", "large p99", "worst", "late ‰", "bytes %", "other"};

    public static void main(String[] arguments) {
        var cases = new LinkedHashMap<String, LongFunction<long[]>>();
        cases.put("all-narrow", seed -> lanternet(seed, 45, (globe, job) -> job.capAll(1.3)));
        cases.put("tight-cut", seed -> lanternet(seed, 27, (globe, job) -> {
            job.capDetours(1.25, 0.5, 0.2);
            globe.after(5, () -> globe.cut(AMERICA, EUROPE));
        }));
        cases.put("one-full", seed -> lanternet(seed, 60, (globe, job) -> globe.cap(EUROPE, AMERICA, 0.15, 250)));
        cases.put("laggard", Race::laggard);
        cases.put("relays-70", seed -> relays(seed, 0.7));
        cases.put("relays-90", seed -> relays(seed, 0.9));
        cases.put("random", Race::random);
        int seeds = Integer.parseInt(arguments[1]);
        System.out.printf("%-11s", "median/max");
        for (String column : COLUMNS) System.out.printf("%13s", column);
        System.out.println();
        for (Map.Entry<String, LongFunction<long[]>> entry : cases.entrySet()) {
            if (!Pattern.compile(arguments[0]).matcher(entry.getKey()).find()) continue;
            long first = Long.getLong("seed", 1), count = entry.getKey().equals("random") ? 4L * seeds : seeds;
            List<long[]> runs =
                    LongStream.range(first, first + count).parallel().mapToObj(entry.getValue()).toList();
            if (Boolean.getBoolean("each")) runs.forEach(run -> System.out.println(Arrays.toString(run)));
            System.out.printf("%-11s", entry.getKey());
            for (int i = 0; i < COLUMNS.length; i++) {
                int column = i;
                long[] sorted = runs.stream().mapToLong(run -> run[column]).sorted().toArray();
                System.out.printf("%13s", sorted[sorted.length / 2] + "/" + sorted[sorted.length - 1]);
            }
            System.out.printf("   mean late ‰ %.1f%n", runs.stream().mapToLong(run -> run[4]).average().orElseThrow());
        }
    }

    private interface Fault {
        void strike(Globe globe, Lanternet job);
    }

    /** "Other" is the most route changes of one flow. */
    private static long[] lanternet(long seed, int seconds, Fault fault) {
        var globe = new Globe(seed, 20, 3);
        var job = new Lanternet(globe, true);
        globe.run(seed % 7);
        fault.strike(globe, job);
        long from = job.traffic.window(), before = globe.bytesBetweenRegions();
        globe.run(seconds);
        double bytes = (globe.bytesBetweenRegions() - before) * 8e-6 / seconds / job.usualMegabits();
        return figures(job.anomalies, job.large, from, bytes, changes(globe));
    }

    /** Half of the cables get a cap of 1.25 to 5 times their traffic. Loss, jitter, long paths and a cut are drawn too. */
    private static long[] random(long seed) {
        var random = new SplittableRandom(seed * 7919);
        return lanternet(seed, 40, (globe, job) -> {
            double loss = random.nextInt(3) == 0 ? random.nextDouble(0.03) : 0;
            long jitter = random.nextInt(4) == 0 ? random.nextLong(40_000_000) : 1_000_000;
            if (random.nextInt(5) == 0) globe.delays(20, 300);
            globe.changeWide(path -> {
                path.loss = loss;
                path.jitterNanos = jitter;
            });
            var usual = new LinkedHashMap<String, Long>();
            Job.forEachLink((a, b) -> usual.put(a + b, globe.bytes(a, b)));
            globe.run(10);
            Job.forEachLink((a, b) -> {
                double megabits = (globe.bytes(a, b) - usual.get(a + b)) * 8e-7 * 1.25 * Math.pow(4, random.nextDouble());
                int queueMillis = random.nextInt(40, 400);
                if (random.nextBoolean()) globe.cap(a, b, Math.max(0.2, megabits), queueMillis);
            });
            int one = random.nextInt(5), other = (one + random.nextInt(1, 5)) % 5;
            if (random.nextBoolean())
                globe.after(random.nextDouble(5, 20), () ->
                        globe.after(15, globe.cut(Globe.REGIONS.get(one), Globe.REGIONS.get(other))));
        });
    }

    /** A usual receiver is 30 windows behind under a cap of 1.3. Delays are rises, and "other" is the seconds it takes. */
    private static long[] laggard(long seed) {
        var job = new Job(new Globe(seed, 15, 3), 2, seed % 2 == 0 ? 0 : 80);
        Globe globe = job.globe;
        globe.cap(AMERICA, EUROPE, 1.3 * job.usualMegabits(AMERICA, EUROPE), 250);
        globe.run(15);
        var small = job.small.stream().filter(reader -> reader.crosses(AMERICA, EUROPE)).toList();
        var large = new ArrayList<>(job.large.stream().filter(reader -> reader.crosses(AMERICA, EUROPE)).toList());
        Traffic.Reader laggard = large.removeFirst();
        long from = job.traffic.window();
        globe.run(30);
        long[] before = figures(small, large, from, 0, 0);
        laggard.end = laggard.next;
        globe.run(35);
        laggard.end = Long.MAX_VALUE;
        globe.on(laggard.node, _ -> {
            laggard.subscription.neededFrom(Long.MAX_VALUE);
            insist(laggard.subscription);
            laggard.subscription.allowBefore(laggard.next + laggard.ahead);
        });
        from = job.traffic.window();
        globe.world.runUntil(() -> laggard.next >= job.traffic.window() - 2, java.time.Duration.ofSeconds(300));
        long[] after = figures(small, large, from, 0, job.traffic.window() - from);
        for (int i = 0; i < 4; i++) after[i] -= before[i];
        return after;
    }

    /** Only the older overlay has this call, and needs it. */
    private static void insist(FrameStreams.Subscription subscription) {
        try {
            FrameStreams.Subscription.class.getMethod("insist", boolean.class).invoke(subscription, true);
        } catch (ReflectiveOperationException _) {
            // Not needed.
        }
    }

    /** Two regions are cut apart, and three relays of 4 MB/s, two of them in one region, are the only way round. */
    private static long[] relays(long seed, double load) {
        var globe = new Globe(seed, 10, 1);
        globe.machine("sin-1").kill();
        for (String south : List.of("sao-1", "bue-1")) globe.machine(south).kill();
        var traffic = new Traffic(globe);
        traffic.staggerMillis = 200;
        var small = new ArrayList<Traffic.Reader>();
        var large = new ArrayList<Traffic.Reader>();
        for (String receiver : List.of("nyc-1", "sfo-1")) {
            small.add(traffic.stream(400, receiver, "ams-1", "lon-1"));
            for (int i = 0; i < 6; i++) large.add(traffic.stream((int) (load * 940_000), receiver, "ams-1", "lon-1"));
        }
        globe.run(25.3);
        long from = traffic.window(), before = globe.bytes(EUROPE, Globe.ASIA) + globe.bytes(EUROPE, Globe.OCEANIA);
        globe.cut(EUROPE, AMERICA);
        globe.run(25);
        double bytes = (globe.bytes(EUROPE, Globe.ASIA) + globe.bytes(EUROPE, Globe.OCEANIA) - before) / 25 / (load * 12e6);
        return figures(small, large, from, bytes, changes(globe));
    }

    private static long changes(Globe globe) {
        return globe.world.machines().stream()
                .filter(machine -> machine.isUp())
                .flatMap(machine -> globe.overlay(machine.name()).flows().stream())
                .mapToLong(Routes.Flow::changes)
                .max()
                .orElseThrow();
    }

    private static long[] figures(List<Traffic.Reader> small, List<Traffic.Reader> large, long from, double bytes, long other) {
        long[] smalls = Traffic.delays(small, from), larges = Traffic.delays(large, from);
        long late = Arrays.stream(smalls).filter(delay -> delay > 900).count() * 500 / smalls.length
                + Arrays.stream(larges).filter(delay -> delay > 1700).count() * 500 / larges.length;
        return new long[] {
            Traffic.percentile(smalls, 99), Traffic.percentile(smalls, 100),
            Traffic.percentile(larges, 99), Traffic.percentile(larges, 100), late, Math.round(100 * bytes), other
        };
    }
}
