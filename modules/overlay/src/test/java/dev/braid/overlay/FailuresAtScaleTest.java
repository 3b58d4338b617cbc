package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.testing.ExpectedToFail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The three failures that only show at scale, among 120 small machines that stall. */
class FailuresAtScaleTest {
    private static final int FRAME_BYTES = 60_000;

    private final BusyMachines machines = new BusyMachines(new Globe(BadNetworkTest.SEED, 20, 6), FRAME_BYTES, 60);
    private final Globe globe = machines.globe;
    private final Traffic traffic = machines.traffic;

    @Test
    void anOceanIsCutAndItsDetoursHaveThreeTimesTheirUsualRoom() {
        cutAndKillRelays();
    }

    @Test
    @ExpectedToFail(
            because = "What a dead relay has lost is sent again over detours that are nearly full",
            with = "less than")
    void alsoIfThatOceanCarriesThreeTimesWhatTheOthersDo() {
        for (Traffic.Reader reader : List.copyOf(machines.large))
            if (reader.crosses(AMERICA, EUROPE) || reader.crosses(EUROPE, AMERICA))
                machines.large.add(traffic.stream(2 * FRAME_BYTES, reader.node, reader.senders));
        cutAndKillRelays();
    }

    /** A second and a half after the cut, half of the flows lose their first relay. */
    private void cutAndKillRelays() {
        capAll(3);
        globe.run(10.3);

        long from = traffic.window();
        globe.cut(AMERICA, EUROPE);
        globe.run(1.5);
        List<String> relays = firstRelaysOverTheAtlantic();
        relays.forEach(relay -> globe.machine(relay).kill());
        globe.run(20);

        long small = worst(machines.small, from), large = worst(machines.large, from);
        System.out.printf("cut, and %d relays die: worst small %d, large %d%n", relays.size(), small, large);
        assertThat(relays).isNotEmpty();
        assertThat(globe.count("refused_bytes")).isZero();
        assertThat(small).isLessThan(500);
        assertThat(large).isLessThan(1500);
        assertThat(globe.mostRouteChanges()).isLessThanOrEqualTo(4);
    }

    @Test
    void theStateForDuplicatesStaysFlatWhileOneOfEachTwinIsThirtySecondsBehind() {
        globe.run(15.9);
        double digests = globe.gauge("braid_overlay_remembered_digests");
        long from = traffic.window();
        for (Traffic.Reader reader : machines.large) traffic.stuck.add(reader.firstSender);
        for (int second = 0; second < 35; second++) {
            if (second == 30) traffic.stuck.clear();
            globe.run(1);
            assertThat(globe.gauge("braid_overlay_remembered_digests")).isLessThan(1.05 * digests);
        }
        assertThat(worst(machines.large, from)).isLessThan(1000);
    }

    /** Every ocean has half as much again as it needs, so no detour has room either. Both runs have the same stalls. */
    @Test
    void aReplicaCatchesUpOverANarrowLink() {
        long[] without = new FailuresAtScaleTest().p99sUnderCaps(false), with = p99sUnderCaps(true);
        System.out.printf("catch-up: small p99 %d to %d, large %d to %d%n", without[0], with[0], without[1], with[1]);
        assertThat(with[0] - without[0]).isLessThanOrEqualTo(50);
        assertThat(with[1] - without[1]).isLessThanOrEqualTo(50);
        assertThat(globe.mostRouteChanges()).isLessThanOrEqualTo(4);
    }

    /** Those of small and of large frames. */
    private long[] p99sUnderCaps(boolean withLaggard) {
        capAll(1.5);
        globe.run(20);
        long from = traffic.window();
        Traffic.Reader laggard =
                traffic.streamFrom(withLaggard ? from - 30 : from, FRAME_BYTES, "fra-2", "nyc-1", "sfo-2");
        laggard.ahead = 64;
        laggard.end = from;
        globe.on(laggard.node, _ -> laggard.subscription.neededFrom(Long.MAX_VALUE));
        globe.run(75);
        assertThat(laggard.next).isGreaterThanOrEqualTo(from);
        return new long[] {p99OverTheAtlantic(machines.small, from), p99OverTheAtlantic(machines.large, from)};
    }

    /** A cable is as wide in both directions. */
    private void capAll(double timesUsual) {
        var megabits = new HashMap<String, Double>();
        globe.run(5);
        Job.forEachLink((a, b) -> megabits.put(a + b, (double) globe.bytes(a, b)));
        globe.run(5);
        Job.forEachLink((a, b) -> megabits.compute(a + b, (_, before) -> (globe.bytes(a, b) - before) * 8e-6 / 5));
        Job.forEachLink((a, b) ->
                globe.cap(a, b, timesUsual * Math.max(megabits.get(a + b), megabits.get(b + a)), 250));
    }

    /** But for those that hold a replica, whose death would be another fault. */
    private List<String> firstRelaysOverTheAtlantic() {
        var relays = new ArrayList<String>();
        for (Traffic.Reader reader : machines.large)
            if (reader.crosses(AMERICA, EUROPE) || reader.crosses(EUROPE, AMERICA))
                for (List<NodeId> path : globe.flow(reader.firstSender, reader.node).paths().stream()
                        .limit(1)
                        .toList()) path.forEach(relay -> relays.add(relay.name()));
        return relays.stream()
                .distinct()
                .filter(relay -> relay.matches(".*-[4-6]"))
                .toList();
    }

    private static long worst(List<Traffic.Reader> readers, long from) {
        return Traffic.percentile(Traffic.delays(readers, from), 100);
    }

    private static long p99OverTheAtlantic(List<Traffic.Reader> readers, long from) {
        return Traffic.percentile(
                Traffic.delays(
                        readers.stream()
                                .filter(reader -> reader.crosses(AMERICA, EUROPE))
                                .toList(),
                        from),
                99);
    }
}
