package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.ASIA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that are 30 s behind pull their backlog over a capped cable, beside live traffic. Nodes relay nothing, so there is no way round. */
class CatchUpTest {
    private record Outcome(long smallP99, long largeP99, long seconds) {}

    private static Outcome run(double timesUsual, int laggards, long seconds) {
        var job = new Job(new Globe(BadNetworkTest.SEED, 15, 3, 0), 2);
        Globe globe = job.globe;
        globe.cap(AMERICA, EUROPE, timesUsual * job.usualMegabits(AMERICA, EUROPE), 250);
        globe.run(15);
        job.begin();
        long from = job.traffic.window();
        var behind = new ArrayList<Traffic.Reader>();
        for (int i = 0; i < laggards; i++) {
            var reader =
                    job.traffic.streamFrom(from - 30, Job.LARGE_BYTES / laggards, "fra-" + (i + 1), "nyc-2", "sfo-2");
            reader.ahead = 64;
            reader.end = from;
            globe.on(reader.node, _ -> reader.subscription.neededFrom(Long.MAX_VALUE));
            behind.add(reader);
        }
        globe.world.runUntil(
                () -> laggards > 0 && behind.stream().allMatch(reader -> reader.next >= from),
                Duration.ofSeconds(seconds));
        long took = job.traffic.window() - from;
        assertThat(behind).allMatch(reader -> reader.next >= from);
        globe.run(2);
        // Only the streams that share the cable count.
        long[] p99 = new long[2];
        for (int kind = 0; kind < 2; kind++) {
            var sharing = (kind == 0 ? job.small : job.large)
                    .stream().filter(reader -> reader.crosses(AMERICA, EUROPE)).toList();
            p99[kind] = Traffic.percentile(Traffic.delays(sharing, from), 99);
        }
        System.out.printf(
                "cap %.1f x, %d behind: small p99 %d, large p99 %d, %d s (Mbit/s %.1f)%n",
                timesUsual, laggards, p99[0], p99[1], took, job.megabits());
        return new Outcome(p99[0], p99[1], took);
    }

    private static void compare(double timesUsual, int laggards, long withinSeconds) {
        Outcome with = run(timesUsual, laggards, withinSeconds);
        Outcome without = run(timesUsual, 0, with.seconds);
        assertThat(with.smallP99).isLessThanOrEqualTo(without.smallP99 + 25);
        assertThat(with.largeP99).isLessThanOrEqualTo(without.largeP99 + 25);
    }

    @Test
    void underATightCap() {
        compare(1.3, 1, 180);
    }

    @Test
    void severalAtOnceUnderATightCap() {
        compare(1.3, 3, 180);
    }

    /** One of the usual receivers needs more than the cable has to spare, just to keep up. */
    @Test
    void aUsualReceiverGainsWithoutCrowdingOthersOut() {
        var job = new Job(new Globe(BadNetworkTest.SEED, 15, 3, 0), 2);
        Globe globe = job.globe;
        globe.cap(AMERICA, EUROPE, 1.3 * job.usualMegabits(AMERICA, EUROPE), 250);
        globe.run(15);
        var small = job.small.stream()
                .filter(reader -> reader.crosses(AMERICA, EUROPE))
                .toList();
        var large = new ArrayList<>(job.large.stream()
                .filter(reader -> reader.crosses(AMERICA, EUROPE))
                .toList());
        Traffic.Reader laggard = large.removeFirst();
        long from = job.traffic.window();
        globe.run(30);
        long smallBefore = Traffic.percentile(Traffic.delays(small, from), 99);
        long largeBefore = Traffic.percentile(Traffic.delays(large, from), 99);

        laggard.end = laggard.next;
        globe.run(35);
        laggard.end = Long.MAX_VALUE;
        globe.on(laggard.node, _ -> {
            laggard.subscription.neededFrom(Long.MAX_VALUE);

            laggard.subscription.allowBefore(laggard.next + laggard.ahead);
        });
        from = job.traffic.window();
        globe.world.runUntil(() -> laggard.next >= job.traffic.window() - 2, Duration.ofSeconds(180));

        long smallAfter = Traffic.percentile(Traffic.delays(small, from), 99);
        long largeAfter = Traffic.percentile(Traffic.delays(large, from), 99);
        System.out.printf(
                "usual receiver: small p99 %d to %d, large %d to %d, %d s (Mbit/s %.1f)%n",
                smallBefore, smallAfter, largeBefore, largeAfter, job.traffic.window() - from, job.megabits());
        assertThat(laggard.next).isGreaterThanOrEqualTo(job.traffic.window() - 2);
        assertThat(smallAfter).isLessThanOrEqualTo(smallBefore + 25);
        assertThat(largeAfter).isLessThanOrEqualTo(largeBefore + 25);
    }

    @Test
    void aBacklogThatSomebodyWaitsForStillGoesAfterLiveFrames() {
        var globe = new Globe(BadNetworkTest.SEED, 15, 3, 0);
        var traffic = new Traffic(globe);
        traffic.followsClocks = true;
        for (String from : List.of(AMERICA, EUROPE, ASIA))
            for (String to : List.of(AMERICA, EUROPE, ASIA)) if (!from.equals(to)) globe.cap(from, to, 8, 250);
        Traffic.Reader live = traffic.stream(100_000, "fra-1", "nyc-2", "sfo-2");
        globe.run(15);
        long from = traffic.window();
        Traffic.Reader waiting = traffic.streamFrom(from - 120, 200_000, "fra-1", "nyc-2", "sfo-2");
        waiting.ahead = 64;
        waiting.end = from - 10;
        globe.run(60);
        assertThat(waiting.next).isEqualTo(waiting.end);
        assertThat(live.worst(from)).isLessThan(2000);
    }

    @Test
    void underALooseCap() {
        compare(4, 1, 30);
    }

    @Test
    void withBandwidthToSpare() {
        compare(100, 1, 8);
    }
}
