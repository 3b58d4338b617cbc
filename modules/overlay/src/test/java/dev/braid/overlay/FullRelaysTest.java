package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Europe is cut off from America, and three relays of 4 MB/s, two of them in one region, are the only way round. */
class FullRelaysTest {
    private static final List<String> RECEIVERS = List.of("nyc-1", "sfo-1");

    private final Globe globe = new Globe(BadNetworkTest.SEED, 10, 1);
    private final Traffic traffic = new Traffic(globe);
    private final List<Traffic.Reader> small = new ArrayList<>(), large = new ArrayList<>();

    /** Returns the first window after the cut. */
    private long cutAt(double shareOfCapacity) {
        for (String node : List.of("sin-1", "sao-1", "bue-1"))
            globe.machine(node).kill();
        traffic.staggerMillis = 200;
        // Headers add about a sixteenth to a frame.
        int frameBytes = (int) (shareOfCapacity * 3 * Globe.RELAY_BYTES_PER_SECOND / 12 * 0.94);
        for (String receiver : RECEIVERS) {
            small.add(traffic.stream(400, receiver, "ams-1", "lon-1"));
            for (int i = 0; i < 6; i++) large.add(traffic.stream(frameBytes, receiver, "ams-1", "lon-1"));
        }
        globe.run(10.3);
        globe.cut(Globe.EUROPE, Globe.AMERICA);
        return traffic.window();
    }

    private static long worst(List<Traffic.Reader> readers, long from) {
        return Traffic.percentile(Traffic.delays(readers, from), 100);
    }

    @Test
    void refusedFlowsKeepTheirRelaysAndFindTheRest() {
        long from = cutAt(0.9);
        globe.run(15);
        assertThat(globe.count("refused_claims")).isPositive();
        assertThat(worst(small, from)).isLessThan(300);
        assertThat(worst(large, from)).isLessThan(1700);
        for (String receiver : RECEIVERS)
            assertThat(globe.flow("ams-1", receiver).changes()).isOne();
    }

    @Test
    void beyondTheirCapacityProtectedAndSmallFramesStayOnTime() {
        long from = cutAt(1.5);
        List<Traffic.Reader> shielded = List.of(large.getFirst(), large.getLast());
        for (Traffic.Reader reader : shielded) globe.on(reader.node, _ -> reader.subscription.protect(true));
        globe.run(8);
        long before = globe.count("relayed_bytes");
        globe.run(10);
        assertThat(worst(small, from)).isLessThan(300);
        assertThat(worst(shielded, from)).isLessThan(1700);
        assertThat(worst(large, from)).isGreaterThan(2000);
        assertThat((globe.count("relayed_bytes") - before) / 10)
                .isGreaterThan(3 * Globe.RELAY_BYTES_PER_SECOND * 85 / 100);
        for (String receiver : RECEIVERS)
            assertThat(globe.flow("ams-1", receiver).changes()).isOne();
    }
}
