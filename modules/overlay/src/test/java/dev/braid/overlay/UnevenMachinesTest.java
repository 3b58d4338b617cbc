package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is wrong with one machine, or was a while ago, must not be taken for a narrow cable. */
class UnevenMachinesTest {
    private final UnevenMachines machines = new UnevenMachines(BadNetworkTest.SEED, 120_000, 1000);
    private final Globe globe = machines.globe;

    @Test
    @ExpectedToFail(because = "A sender has one rate for the whole region", with = "less than")
    void aReceiverOnANarrowLinkSlowsNoOtherFlows() {
        globe.run(8);
        hold(globe.machine("chi-3"), 4);
        machines.large.removeIf(reader -> reader.node.equals("chi-3"));
        globe.run(5);
        long from = machines.traffic.window();
        globe.run(14);
        assertThat(Traffic.percentile(Traffic.beyondTheDistance(machines.large, from), 90))
                .isLessThan(150);
    }

    @Test
    @ExpectedToFail(
            because = "Senders whose packets are all dropped there take that for a cut, and keep its link full",
            with = "expected: 40")
    void andGetsAllItsControlMessages() {
        Globe globe = new UnevenMachines(2, 120_000, 1000).globe;
        globe.run(8);
        hold(globe.machine("chi-3"), 4);
        globe.run(5);
        var heard = new ArrayList<byte[]>();
        globe.on("chi-3", overlay -> overlay.listen(Messenger.Channel.REPLICA, (_, message) -> heard.add(message)));
        for (int round = 0; round < 10; round++) {
            for (String node : List.of("lon-1", "tyo-2", "sao-4", "nyc-1"))
                globe.on(
                        node,
                        overlay -> overlay.send(
                                new NodeId("chi-3"), Messenger.Channel.REPLICA, Priority.CONTROL, new byte[300]));
            globe.run(1.1);
        }
        globe.run(8);
        assertThat(heard.size()).isEqualTo(40);
    }

    @Test
    @ExpectedToFail(because = "Its digests are on time, so it keeps its halves", with = "less than")
    void aSenderOnANarrowLinkLeavesItsHalvesToItsTwins() {
        globe.run(8);
        long from = machines.traffic.window();
        hold(globe.machine("ams-1"), 2);
        globe.run(12);
        assertThat(Traffic.percentile(Traffic.beyondTheDistance(machines.large, from), 100))
                .isLessThan(2000);
    }

    @Test
    @ExpectedToFail(because = "Any jam, or word of one, counts for five minutes", with = "less than")
    void fewWaysAreTakenForNarrowSoonAfterAnOverload() {
        globe.run(5);
        machines.overload = 12;
        globe.run(10);
        machines.overload = 1;
        globe.run(25);
        assertThat(machines.narrowWays()).isLessThan(40);
    }

    private static void hold(Machine machine, double megabits) {
        machine.uplink = new CappedLink(megabits, Duration.ofMillis(250));
        machine.downlink = new CappedLink(megabits, Duration.ofMillis(250));
    }
}
