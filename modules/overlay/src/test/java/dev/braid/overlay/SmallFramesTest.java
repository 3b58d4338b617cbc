package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What faults add to each small frame's own healthy delay, when frames are ready at different moments. */
class SmallFramesTest {
    private final Globe globe = new Globe(BadNetworkTest.SEED, 20, 3);
    private final Job job = new Job(globe, 2, 100);
    private final Map<Traffic.Reader, Long> healthyMillis = new HashMap<>();

    SmallFramesTest() {
        for (Traffic.Reader reader : job.small) healthyMillis.put(reader, reader.worst(10));
    }

    private long addedMillis(String name, boolean overAtlantic, long from) {
        long[] added = job.small.stream()
                .filter(reader -> overAtlantic == (reader.crosses(AMERICA, EUROPE) || reader.crosses(EUROPE, AMERICA)))
                .flatMapToLong(reader -> reader.delays(from).map(delay -> delay - healthyMillis.get(reader)))
                .sorted()
                .toArray();
        System.out.printf(
                "%s, %s: added p50 %d p99 %d worst %d | large p99 %d | %.1f Mbit/s%n",
                name,
                overAtlantic ? "Atlantic" : "elsewhere",
                Traffic.percentile(added, 50),
                Traffic.percentile(added, 99),
                Traffic.percentile(added, 100),
                job.largeMillis(99),
                job.megabits());
        return Traffic.percentile(added, 99);
    }

    /** The shortest way round, by Bogota, is 57 to 64 ms longer than the direct one. */
    @Test
    void aCutCostsOnlyTheShortestDetour() {
        long from = job.traffic.window();
        globe.after(20, globe.cut(AMERICA, EUROPE));
        globe.run(30);
        assertThat(addedMillis("cut", true, from)).isLessThan(70);
    }

    @Test
    void theyPassANarrowCableBeforeTheBulk() {
        Job.forEachLink((a, b) -> globe.cap(a, b, Math.max(2, 4 * job.usualMegabits(a, b)), 250));
        globe.run(6);
        job.begin();
        long from = job.traffic.window();
        globe.run(30);
        assertThat(addedMillis("caps", false, from)).isLessThan(20);
    }

    @Test
    void theyPassTheBulkOnCappedDetoursToo() {
        double displaced = job.usualMegabits(AMERICA, EUROPE);
        Job.forEachLink((a, b) -> globe.cap(a, b, 2.5 * job.usualMegabits(a, b) + displaced, 250));
        globe.run(9);
        job.begin();
        long from = job.traffic.window();
        globe.after(20, globe.cut(AMERICA, EUROPE));
        globe.run(30);
        long overAtlantic = addedMillis("capped detours", true, from);
        assertThat(addedMillis("capped detours", false, from)).isLessThan(30);
        assertThat(overAtlantic).isLessThan(100);
    }

    @Test
    void aLostPacketDoesNotLeaveAFrameToTheFartherSender() {
        globe.changeWide(path -> path.loss = 0.02);
        globe.change(AMERICA, EUROPE, path -> path.loss = 0.05);
        globe.run(30);
        job.begin();
        long from = job.traffic.window();
        globe.run(60);
        long overAtlantic = addedMillis("loss", true, from);
        assertThat(addedMillis("loss", false, from)).isLessThan(3);
        assertThat(overAtlantic).isLessThan(3);
    }
}
