package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;

import dev.braid.world.CappedLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Runs the overlay on the class path between uneven machines, and through the cuts and caps that have made frames late. Prints each
 * figure's median and worst over the seeds. Arguments: a pattern of cases, and how many seeds, from -Dseed on.
 */
public final class Trials {
    public static void main(String[] arguments) {
        var cases = new LinkedHashMap<String, LongFunction<long[]>>();
        // ms beyond the distance: large p50, p90, p99, small p99. Then the ways that are taken for narrow.
        cases.put("u-deep", seed -> uneven(seed, 1000, _ -> {}));
        cases.put("u-lossy", seed -> uneven(seed, 120, _ -> {}));
        cases.put("u-overload", seed -> uneven(seed, 400, machines -> {
            machines.overload = 12;
            machines.globe.run(10);
            machines.overload = 1;
            machines.globe.run(10);
        }));
        cases.put("u-receiver", seed -> uneven(seed, 1000, machines -> hold(machines, "chi-3")));
        cases.put("u-sender", seed -> uneven(seed, 1000, machines -> hold(machines, "ams-1")));
        // The worst small frame, the worst large one, and how many were late.
        cases.put("n-full-cut", Trials::fullCut);
        cases.put("n-tight-cut", Trials::tightCut);
        cases.put("n-relays-die", Trials::relaysDie);
        cases.put("n-all-narrow", Trials::allNarrow);
        cases.put("n-flaps", seed -> flaps(seed, 100));
        cases.put("n-flaps-60", seed -> flaps(seed, 60));
        cases.put("n-flaps-150", seed -> flaps(seed, 150));
        cases.put("n-two-relays", Trials::twoRelays);
        // The rise in the others' p99, small and large, and the seconds until the laggard is level.
        cases.put("c-own-link", Trials::catchUpOverOwnLink);
        cases.put("c-cable", Trials::catchUpOverCable);
        cases.put("caps-alone", seed -> underCaps(seed, false));
        long first = Long.getLong("seed", 1);
        cases.forEach((name, run) -> {
            if (!Pattern.compile(arguments[0]).matcher(name).find()) return;
            List<long[]> runs = LongStream.range(first, first + Integer.parseInt(arguments[1])).parallel().mapToObj(run).toList();
            if (Boolean.getBoolean("each")) runs.forEach(each -> System.out.println(Arrays.toString(each)));
            var line = new StringBuilder("%-13s".formatted(name));
            for (int i = 0; i < runs.getFirst().length; i++) {
                int column = i;
                long[] sorted = runs.stream().mapToLong(each -> each[column]).sorted().toArray();
                line.append("%12s".formatted(sorted[sorted.length / 2] + "/" + sorted[sorted.length - 1]));
            }
            if (name.startsWith("n-"))
                line.append("   late: %d frames in %d seeds".formatted(runs.stream().mapToLong(each -> each[2]).sum(), runs.stream().filter(each -> each[2] > 0).count()));
            System.out.println(line);
        });
    }

    private static void hold(UnevenMachines machines, String node) {
        machines.globe.machine(node).uplink = new CappedLink(node.equals("ams-1") ? 2 : 4, Duration.ofMillis(250));
        machines.globe.machine(node).downlink = new CappedLink(4, Duration.ofMillis(250));
        machines.large.removeIf(reader -> reader.node.equals(node));
        machines.globe.run(5);
    }

    private static long[] uneven(long seed, int queueMillis, java.util.function.Consumer<UnevenMachines> before) {
        var machines = new UnevenMachines(seed, 120_000, queueMillis);
        machines.globe.run(12);
        before.accept(machines);
        long from = machines.traffic.window();
        machines.globe.run(20.9);
        long[] large = beyond(machines.large, from), small = beyond(machines.small, from);
        return new long[] {
            Traffic.percentile(large, 50), Traffic.percentile(large, 90), Traffic.percentile(large, 99), Traffic.percentile(small, 99), machines.narrowWays()
        };
    }

    /** A receiver is 30 s behind, and its own link has half as much again as it needs. It gets 120 s, where 60 are the least. */
    private static long[] catchUpOverOwnLink(long seed) {
        var machines = new UnevenMachines(seed, 40_000, 1000);
        Globe globe = machines.globe;
        var behind = machines.large.stream().filter(reader -> reader.node.equals("nyc-3")).toList();
        machines.large.removeAll(behind);
        globe.run(10);
        long from = machines.traffic.window(), bytes = globe.network.bytes(path -> path.to.name().equals("nyc-3"));
        globe.run(10);
        double megabits = (globe.network.bytes(path -> path.to.name().equals("nyc-3")) - bytes) * 8e-7;
        behind.forEach(reader -> reader.end = reader.next);
        globe.run(34.9);
        long small = Traffic.percentile(beyond(machines.small, from), 99), large = Traffic.percentile(beyond(machines.large, from), 99);
        globe.machine("nyc-3").downlink = new CappedLink(1.5 * megabits, Duration.ofMillis(250));
        long start = machines.traffic.window();
        behind.forEach(reader -> reader.end = Long.MAX_VALUE);
        long level = 0;
        for (int step = 0; step < 1200 && level < machines.traffic.window() - 2; step++) {
            long slowest = level = behind.stream().mapToLong(reader -> reader.next).min().orElseThrow();
            // A stage goes at the pace of its slowest input.
            globe.on("nyc-3", _ -> behind.forEach(reader -> {
                reader.end = slowest + 5;
                reader.subscription.neededFrom(Long.MAX_VALUE);
                reader.subscription.allowBefore(reader.end);
            }));
            globe.run(0.1);
        }
        return new long[] {
            Traffic.percentile(beyond(machines.small, start), 99) - small, Traffic.percentile(beyond(machines.large, start), 99) - large,
            machines.traffic.window() - start, machines.traffic.window() - level
        };
    }

    private static long[] catchUpOverCable(long seed) {
        long[] without = underCaps(seed, false), with = underCaps(seed, true);
        return new long[] {with[0] - without[0], with[1] - without[1], with[2], with[3], without[0], without[1]};
    }

    private static long[] underCaps(long seed, boolean withLaggard) {
        var machines = new BusyMachines(new Globe(seed, 20, 6), 60_000, 60);
        Globe globe = machines.globe;
        capAll(globe, 1.5);
        globe.run(20);
        long from = machines.traffic.window();
        Traffic.Reader laggard = machines.traffic.streamFrom(withLaggard ? from - 30 : from, 60_000, "fra-2", "nyc-1", "sfo-2");
        laggard.ahead = 64;
        laggard.end = from;
        globe.on(laggard.node, _ -> laggard.subscription.neededFrom(Long.MAX_VALUE));
        int seconds = 0;
        for (int second = 0; second < 75; second++) {
            globe.run(1);
            if (laggard.next < from) seconds++;
        }
        machines.small.removeIf(reader -> !reader.crosses(AMERICA, EUROPE));
        machines.large.removeIf(reader -> !reader.crosses(AMERICA, EUROPE));
        return new long[] {
            Traffic.percentile(Traffic.delays(machines.small, from), 99), Traffic.percentile(Traffic.delays(machines.large, from), 99), seconds, globe.mostRouteChanges()
        };
    }

    private static long[] beyond(List<Traffic.Reader> readers, long from) {
        return readers.stream().flatMapToLong(reader -> reader.delays(from).map(millis -> millis - reader.distanceMillis)).sorted().toArray();
    }

    private static long[] worst(List<Traffic.Reader> small, List<Traffic.Reader> large, long from) {
        long[] smalls = Traffic.delays(small, from), larges = Traffic.delays(large, from);
        if (Boolean.getBoolean("late"))
            for (Traffic.Reader reader : large)
                if (reader.worst(from) >= 1700)
                    System.out.println(Arrays.toString(reader.senders) + " to " + reader.node + " from " + from + ": " + Arrays.toString(reader.delays(from).toArray()));
        long late = LongStream.concat(Arrays.stream(smalls), Arrays.stream(larges)).filter(delay -> delay >= 2000).count();
        return new long[] {Traffic.percentile(smalls, 100), Traffic.percentile(larges, 100), late};
    }

    private static long[] fullCut(long seed) {
        var globe = new Globe(seed, 20, 3);
        var job = new Lanternet(globe, true);
        var random = new SplittableRandom(30 * 7919);
        for (int bound = 3; bound <= 5; bound++) random.nextInt(bound);
        globe.run(2);
        var before = new HashMap<String, Long>();
        Job.forEachLink((a, b) -> before.put(a + b, globe.bytes(a, b)));
        globe.run(10);
        Job.forEachLink((a, b) -> {
            double megabits = (globe.bytes(a, b) - before.get(a + b)) * 8e-7 * 1.25 * Math.pow(4, random.nextDouble());
            int queueMillis = random.nextInt(40, 400);
            if (!random.nextBoolean()) return;
            globe.cap(a, b, Math.max(0.2, megabits), queueMillis);
            if (Boolean.getBoolean("late")) System.out.printf("%s %s %.0f kB/s %d ms%n", a, b, megabits * 125, queueMillis);
        });
        globe.after(12.175473525006838, () -> globe.cut(AMERICA, Globe.OCEANIA));
        long from = job.traffic.window();
        globe.run(25);
        return worst(job.anomalies, job.large, from);
    }

    private static long[] relaysDie(long seed) {
        var machines = new BusyMachines(new Globe(seed, 20, 6), 60_000, 60);
        Globe globe = machines.globe;
        for (Traffic.Reader reader : List.copyOf(machines.large))
            if (reader.crosses(AMERICA, EUROPE) || reader.crosses(EUROPE, AMERICA))
                machines.large.add(machines.traffic.stream(120_000, reader.node, reader.senders));
        capAll(globe, 3);
        globe.run(10.3);
        long from = machines.traffic.window();
        globe.cut(AMERICA, EUROPE);
        globe.run(1.5);
        var relays = new ArrayList<String>();
        for (Traffic.Reader reader : machines.large)
            if (reader.crosses(AMERICA, EUROPE) || reader.crosses(EUROPE, AMERICA))
                globe.flow(reader.firstSender, reader.node).paths().stream().limit(1).forEach(path -> path.forEach(relay -> relays.add(relay.name())));
        relays.stream().distinct().filter(relay -> relay.matches(".*-[4-6]")).forEach(relay -> globe.machine(relay).kill());
        globe.run(20);
        return worst(machines.small, machines.large, from);
    }

    private static void capAll(Globe globe, double timesUsual) {
        var megabits = new HashMap<String, Double>();
        globe.run(5);
        Job.forEachLink((a, b) -> megabits.put(a + b, (double) globe.bytes(a, b)));
        globe.run(5);
        Job.forEachLink((a, b) -> megabits.compute(a + b, (_, before) -> (globe.bytes(a, b) - before) * 8e-6 / 5));
        Job.forEachLink((a, b) -> globe.cap(a, b, timesUsual * Math.max(megabits.get(a + b), megabits.get(b + a)), 250));
    }

    private static long[] tightCut(long seed) {
        var globe = new Globe(seed, 20, 3);
        var job = new Lanternet(globe, true);
        globe.run(seed % 7);
        job.capDetours(1.25, 0.5, 0.2);
        long from = job.traffic.window();
        globe.after(5, () -> globe.cut(AMERICA, EUROPE));
        globe.run(20);
        return worst(job.anomalies, job.large, from);
    }

    private static long[] allNarrow(long seed) {
        var globe = new Globe(seed, 20, 3);
        var job = new Lanternet(globe);
        job.capAll(1.3);
        long from = job.traffic.window();
        globe.run(15);
        return worst(job.anomalies, job.large, from);
    }

    private static long[] flaps(long seed, long jitterMillis) {
        var globe = new Globe(seed, 3, 3);
        var traffic = new Traffic(globe);
        List<Traffic.Reader> small = new ArrayList<>(), large = new ArrayList<>();
        for (int n = 1; n <= 3; n++)
            for (int bytes : new int[] {500, 20_000}) {
                (bytes == 500 ? small : large).add(traffic.stream(bytes, "ams-" + n, "nyc-" + n, "nyc-" + (n % 3 + 1)));
                (bytes == 500 ? small : large).add(traffic.stream(bytes, "nyc-" + n, "ams-" + n, "ams-" + (n % 3 + 1)));
                traffic.stream(bytes, "tyo-" + n, "ams-" + n, "nyc-" + n);
            }
        globe.changeWide(path -> path.jitterNanos = jitterMillis * 1_000_000);
        globe.run(20);
        long from = traffic.window();
        for (var random = new SplittableRandom(seed); globe.millis() < 40_000; ) {
            Runnable heal = globe.cut(AMERICA, EUROPE);
            globe.run(random.nextDouble(0.2, 1));
            heal.run();
            globe.run(random.nextDouble(0.2, 1));
        }
        globe.run(10);
        return worst(small, large, from);
    }

    private static long[] twoRelays(long seed) {
        var globe = new Globe(seed, 3, 3);
        var traffic = new Traffic(globe);
        List<Traffic.Reader> reader = List.of(traffic.stream(500, "ams-1", "nyc-1", "nyc-2"));
        globe.run(10.5);
        for (String place : List.of(EUROPE, "tyo-2", "tyo-3")) globe.cut(AMERICA, place);
        for (String place : List.of("tyo-1", "tyo-2")) globe.cut(EUROPE, place);
        long from = traffic.window();
        globe.run(30);
        return worst(reader, reader, from);
    }
}
