package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger.Channel;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that get little CPU look like failing paths. Answering that with more traffic would starve them further. */
class StarvedNodesTest {
    private final Job job = new Job(BadNetworkTest.SEED);
    private final Globe globe = job.globe;
    private final SplittableRandom random = globe.world.forkRandom();

    @Test
    void briefStalls() {
        starve(0.15);
        assertThat(job.largeMillis(100)).isLessThan(800);
    }

    /** Stalls look like a queue, but must not excuse the silence of a cut. */
    @Test
    void aCutIsNoticedAmidStalls() {
        for (Machine machine : globe.world.machines()) stutter(machine, 0.3);
        globe.run(20);
        job.begin();
        globe.cut(Globe.AMERICA, Globe.EUROPE);
        globe.run(10);
        job.report("a cut amid stalls");
        assertThat(job.smallMillis(100)).isLessThan(1500);
        assertThat(job.largeMillis(100)).isLessThan(2500);
    }

    @Test
    void longStalls() {
        starve(1.5);
        assertThat(job.largeMillis(100)).isLessThan(10_000);
    }

    /** As when all share one machine that is full, and so does their network. They used to send three times the packets. */
    @ParameterizedTest
    @ValueSource(doubles = {0.6, 2})
    void fullMachinesSendNoMorePackets(double longestSeconds) {
        var globe = new Globe(BadNetworkTest.SEED, 20, 3);
        new Lanternet(globe, true);
        long calm = packets(globe);
        globe.network.change(path -> path.jitterNanos = (long) (1e9 * longestSeconds));
        for (Machine machine : globe.world.machines()) {
            machine.load = 1;
            stutter(globe, machine, longestSeconds, 0.04);
        }
        for (int span = 0; span < 3; span++) assertThat(packets(globe)).isLessThan(calm * 5 / 4);
    }

    private static long packets(Globe globe) {
        long before =
                globe.network.paths().stream().mapToLong(path -> path.packets).sum();
        globe.run(10);
        return globe.network.paths().stream().mapToLong(path -> path.packets).sum() - before;
    }

    @Test
    void aSnapshotDoesNotMistakeStallsForAQueue() {
        for (String node : List.of("ams-1", "lon-1", "nyc-1")) stutter(globe.machine(node), 0.1);
        for (String from : List.of("lon-1", "nyc-1")) {
            var done = new ArrayList<byte[]>();
            long start = globe.millis();
            globe.on("ams-1", overlay -> overlay.listen(Channel.REPLICA, (_, message) -> done.add(message)));
            globe.on(
                    from,
                    overlay ->
                            overlay.send(new NodeId("ams-1"), Channel.REPLICA, Priority.CATCH_UP, new byte[2_000_000]));
            globe.world.runUntil(() -> !done.isEmpty(), Duration.ofSeconds(60));
            System.out.printf("2 MB (16 Mbit) from %s in %d ms%n", from, globe.millis() - start);

            assertThat(globe.millis() - start).isLessThan(from.equals("lon-1") ? 2000 : 15_000);
        }
    }

    private void starve(double longestSeconds) {
        for (Machine machine : globe.world.machines()) copyBatches(machine);
        long[] calm = traffic(5);
        job.begin();
        for (Machine machine : globe.world.machines()) stutter(machine, longestSeconds);
        long[] starved = traffic(30);
        job.report("stalls to " + longestSeconds + " s");
        System.out.printf(
                "kB/s between regions and in all: calm %s, starved %s%n",
                Arrays.toString(calm), Arrays.toString(starved));
        assertThat(starved[0]).isLessThan(calm[0] * 3 / 2);
        assertThat(starved[1]).isLessThan(calm[1] * 5 / 4);
    }

    private long[] traffic(int seconds) {
        long wide = globe.bytesBetweenRegions(), all = globe.network.bytes(_ -> true);
        globe.run(seconds);
        return new long[] {
            (globe.bytesBetweenRegions() - wide) / seconds / 1000,
            (globe.network.bytes(_ -> true) - all) / seconds / 1000
        };
    }

    private void copyBatches(Machine machine) {
        globe.after(random.nextDouble(0.1), () -> copyBatches(machine));
        for (Node peer : globe.site(machine).nodes())
            globe.on(machine.name(), overlay -> overlay.send(peer.id(), Channel.INGEST, Priority.LIVE, new byte[2500]));
    }

    private void stutter(Machine machine, double longestSeconds) {
        stutter(globe, machine, longestSeconds, longestSeconds / 3);
    }

    private void stutter(Globe globe, Machine machine, double longestSeconds, double longestRunSeconds) {
        double stall = random.nextDouble(longestSeconds);
        machine.pause();
        globe.after(stall, machine::resume);
        globe.after(
                stall + random.nextDouble(longestRunSeconds),
                () -> stutter(globe, machine, longestSeconds, longestRunSeconds));
    }
}
