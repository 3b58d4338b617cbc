package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The Atlantic is cut under 576 streams, which together need more than any three relays can carry. */
class HerdTest {
    private static final int FRAME_BYTES = Integer.getInteger("frameBytes", 30_000);

    private final Globe globe = new Globe(BadNetworkTest.SEED, 20, 3);
    private final Traffic traffic = new Traffic(globe);

    private List<String> nodes(String region) {
        return globe.world.machines().stream()
                .filter(globe.in(region))
                .map(Machine::name)
                .toList();
    }

    @Test
    void streamsSpreadAndNoRelaysOwnFramesTurnLate() {
        cutUnderAHerd(false);
    }

    /** Small frames would draw their flows to the few quickest relays. */
    @Test
    void flowsWithSmallFramesDoNotCrowdTheQuickestRelays() {
        cutUnderAHerd(true);

        assertThat(globe.count("refused_bytes")).isZero();
    }

    private void cutUnderAHerd(boolean withSmallFrames) {
        var herd = new ArrayList<Traffic.Reader>();
        List<String> senders = nodes(AMERICA);
        for (String receiver : nodes(EUROPE))
            for (int i = 0; i < 48; i++)
                herd.add(traffic.stream(FRAME_BYTES, receiver, senders.get(i % 12), senders.get((i + 5) % 12)));
        if (withSmallFrames)
            for (String receiver : nodes(EUROPE)) for (String sender : senders) traffic.stream(400, receiver, sender);
        var own = new ArrayList<Traffic.Reader>();
        List<String> others = Stream.of(Globe.ASIA, Globe.SOUTH, Globe.OCEANIA)
                .flatMap(region -> nodes(region).stream())
                .toList();
        for (String relay : others) {
            own.add(traffic.stream(900, "ams-1", relay));
            var port = new CappedLink(50, Duration.ofMillis(250));
            globe.network.change(globe.in(relay), _ -> true, path -> path.bottleneck = port);
        }
        globe.run(12.3);
        long ownBefore = Traffic.percentile(Traffic.delays(own, 5), 100);
        long from = traffic.window();
        globe.cut(AMERICA, EUROPE);
        globe.run(12.6);
        long[] loads = others.stream()
                .mapToLong(relay -> globe.bytes(relay, EUROPE) / 12_000)
                .sorted()
                .toArray();
        long[] delays = Traffic.delays(herd, from);
        long ownAfter = Traffic.percentile(Traffic.delays(own, from), 100);
        System.out.printf(
                "herd p50 %d p99 %d worst %d | relays' own %d, before %d | relay kB/s median %d most %d | refused kB %d | Mbit %d%n",
                Traffic.percentile(delays, 50),
                Traffic.percentile(delays, 99),
                Traffic.percentile(delays, 100),
                ownAfter,
                ownBefore,
                loads[loads.length / 2],
                loads[loads.length - 1],
                globe.count("refused_bytes") / 1000,
                globe.bytesBetweenRegions() / 125_000);
        assertThat(Traffic.percentile(delays, 100)).isLessThan(1500);
        assertThat(ownAfter).isLessThan(ownBefore + 100);
    }

    @Test
    void aFullRelayRefusesAndItsFlowsFindOthers() {
        var readers = new ArrayList<Traffic.Reader>();
        for (String receiver : nodes(EUROPE)) readers.add(traffic.stream(700_000, receiver, "nyc-1"));
        for (String node : nodes(Globe.SOUTH)) globe.machine(node).load = 1;
        globe.run(5.3);
        for (String region : List.of(EUROPE, Globe.OCEANIA)) globe.cut(AMERICA, region);
        globe.run(15);
        long from = traffic.window();
        long before = globe.bytes(Globe.SOUTH, EUROPE);
        globe.run(10.6);
        assertThat(globe.count("refused_bytes")).isPositive();
        assertThat((globe.bytes(Globe.SOUTH, EUROPE) - before) / 10).isLessThan(12 * 450_000);
        assertThat(Traffic.percentile(Traffic.delays(readers, from), 100)).isLessThan(1500);
    }
}
