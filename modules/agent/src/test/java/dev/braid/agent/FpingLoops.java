package dev.braid.agent;

import dev.braid.frame.NetText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A model of one or two shell loops of {@code fping -q} and {@code fping -Q}, each with targets of its own, on one pipe. */
final class FpingLoops {
    private static final int LOST = -1;

    private record Host(String address, double loss, int spreadMillis) {}

    private record Ping(int knownAtMillis, int rttMillis) {}

    private record Burst(int millis, String text) {}

    private final Random random;
    private final List<Burst> bursts = new ArrayList<>();
    private final List<String> outcomes = new ArrayList<>();
    private int timeoutMillis;
    private int mostPings = Integer.MAX_VALUE;

    FpingLoops(Random random) {
        this.random = random;
        for (int loop = random.nextInt(2); loop < 2; loop++) {
            List<Host> hosts = hosts(loop);
            Host twice = hosts.get(random.nextInt(hosts.size()));
            // FpingTest expects a lossy first target that is listed twice to fail.
            boolean isKnownIssue = twice.equals(hosts.getFirst()) && twice.loss() > 0 && twice.loss() < 1;
            if (random.nextInt(8) == 0 && !isKnownIssue) hosts.add(twice);
            int pingMillis = oneOf(200, 500, 1000);
            int reportMillis = oneOf(1000, 2000, 5000);
            int now = random.nextInt(3000);
            for (int run = random.nextInt(4); run < 4; run++)
                now = run(hosts, now, pingMillis, random.nextInt(3) == 0 ? 1_000_000 : reportMillis)
                        + random.nextInt(1500);
        }
    }

    /** One whole run, whose timeout may span many pings and reports. */
    FpingLoops(Random random, int timeoutMillis) {
        this.random = random;
        this.timeoutMillis = timeoutMillis;
        mostPings = oneOf(4, 10, 30, Integer.MAX_VALUE);
        run(hosts(0), random.nextInt(3000), oneOf(100, 200, 500, 1000), oneOf(1000, 2000, 3000, 5000));
    }

    private List<Host> hosts(int loop) {
        var hosts = new ArrayList<Host>();
        for (int host = random.nextInt(3); host < 3; host++)
            hosts.add(new Host("10.0." + loop + "." + host, oneOf(0.0, 0.0, 0.3, 1.0), oneOf(0, 3, 40, 40)));
        return hosts;
    }

    String output() {
        return bursts.stream()
                .sorted(Comparator.comparingInt(Burst::millis))
                .map(Burst::text)
                .collect(Collectors.joining());
    }

    List<String> outcomes() {
        return outcomes.stream().sorted().toList();
    }

    /** Returns when its count or SIGINT has ended it. */
    private int run(List<Host> hosts, int start, int pingMillis, int reportMillis) {
        int end = start + 500 + random.nextInt(oneOf(3000, 30_000));
        var pings = new ArrayList<List<Ping>>();
        for (Host host : hosts) {
            var own = new ArrayList<Ping>();
            for (int sent = start + 1 + 10 * pings.size(); sent < end && own.size() < mostPings; sent += pingMillis) {
                int rtt = random.nextDouble() < host.loss() ? LOST : 120 + random.nextInt(1 + host.spreadMillis());
                own.add(new Ping(sent + (rtt == LOST ? Math.max(pingMillis, timeoutMillis) : rtt), rtt));
                if (own.getLast().knownAtMillis() < end)
                    outcomes.add(NetText.address(host.address()) + (rtt == LOST ? " null" : " answered"));
            }
            pings.add(own);
        }
        if (pings.getLast().size() == mostPings)
            end = Math.min(
                    end,
                    1
                            + pings.stream()
                                    .flatMap(List::stream)
                                    .mapToInt(Ping::knownAtMillis)
                                    .max()
                                    .orElseThrow());
        for (int now = start + reportMillis; now < end; now += reportMillis)
            bursts.add(new Burst(
                    now,
                    "[10:%02d:%02d]\n".formatted(now / 60_000, now / 1000 % 60)
                            + lines(hosts, pings, now - reportMillis, now)));
        bursts.add(new Burst(end, lines(hosts, pings, start, end)));
        return end;
    }

    private static String lines(List<Host> hosts, List<List<Ping>> pings, int from, int until) {
        var text = new StringBuilder();
        for (int i = 0; i < hosts.size(); i++) {
            List<Ping> known = pings.get(i).stream()
                    .filter(ping -> ping.knownAtMillis() >= from && ping.knownAtMillis() < until)
                    .toList();
            IntSummaryStatistics times = known.stream()
                    .mapToInt(Ping::rttMillis)
                    .filter(rtt -> rtt != LOST)
                    .summaryStatistics();
            text.append("%s : xmt/rcv/%%loss = %d/%d/0%%"
                    .formatted(hosts.get(i).address(), known.size(), times.getCount()));
            if (times.getCount() > 0)
                text.append(", min/avg/max = %d/%d/%d"
                        .formatted(times.getMin(), Math.round(times.getAverage()), times.getMax()));
            text.append('\n');
        }
        return text.toString();
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
