package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.wire.Windows;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What pledges cost a node that passes windows on. What they prove is in the simulator's {@code SuspensionTest}. */
class PledgeTest {
    private static final Partition ASIA = new Partition(1, 1, "asia", 0, 1);
    private static final NodeId NODE = new NodeId("asia1-1");
    private static final List<NodeId> MATES = List.of(new NodeId("asia1-2"), new NodeId("asia1-3"));

    private Rig rig = Rig.formed(1, Maps.topology(10, 3, 4));

    private long window() {
        return Windows.of(rig.world.millis()) - 1;
    }

    private boolean passesAtOnce(long window) {
        return rig.peers.get(NODE.name()).ceilings.opens(ASIA, window, () -> {});
    }

    private boolean passesWithin(double seconds) {
        var sender = new Runnable() {
            final long window = window();
            boolean passed;

            @Override
            public void run() {
                passed = rig.peers.get(NODE.name()).ceilings.opens(ASIA, window, this);
            }
        };
        rig.machine(NODE).run(sender);
        rig.run(seconds);
        return sender.passed;
    }

    @Test
    void onlyTheFirstWindowAndTheOneAfterAStallWaitAndOneMateIsEnough() {
        for (int round = 0; round < 2; round++) {
            assertThat(passesAtOnce(window())).isFalse();
            assertThat(passesWithin(0.01)).isTrue();
            for (int second = 0; second < 60; second++) {
                rig.run(1);
                assertThat(passesAtOnce(window())).isTrue();
                if (second == 30) rig.machine(MATES.getFirst()).kill();
            }
            rig.run(7);
        }
    }

    @Test
    void aNodeWithNoMateWaitsForOneOrForItsSitesSuspension() {
        MATES.forEach(mate -> rig.machine(mate).kill());
        assertThat(passesWithin(10)).isFalse();
        rig.machine(MATES.getFirst()).start();
        assertThat(passesWithin(2)).isTrue();
        rig.machine(MATES.getFirst()).kill();
        rig.run(10);
        rig.ok("POST", "sites/asia1/suspend?force=true", "");
        rig.run(15);
        Query without = rig.query("anomalies");
        assertThat(without.leftOutSites()).containsExactly("asia1");
        Partition last = without.finalPartition()
                .inVariant(Zones.variant(rig.catalog().topology(), without, without.finalStage(), ""));
        assertThat(rig.peers.get(NODE.name()).ceilings.opens(last, window(), () -> {}))
                .isTrue();
    }

    @Test
    void aNodeThatHasMissedAHoldGetsNoLeaveToPassIt() {
        rig.isolate("oceania1");
        rig.run(10);
        rig.deafToCatalogs.add(NODE);
        rig.requestAt(new NodeId("europe2-1"), "DELETE", "queries/anomalies", "");
        assertThat(rig.query("anomalies").holdWindow()).isNotEqualTo(Query.OPEN);
        assertThat(passesWithin(3)).isFalse();
        rig.deafToCatalogs.clear();
        assertThat(passesWithin(3)).isFalse();
    }

    @Test
    void aClusterOfTwoSitesNeedsNoPledges() {
        rig = Rig.formed(1, Maps.topology(2, 3, 2));
        var europe = new Partition(1, 1, "europe", 0, 1);
        assertThat(rig.peers.get("europe1-1").ceilings.opens(europe, window(), () -> {}))
                .isTrue();
    }
}
