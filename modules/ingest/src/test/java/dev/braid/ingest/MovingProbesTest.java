package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes that keep coming back to a failed node, as behind a balancer, and try another after a second. */
class MovingProbesTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void aProbeThatKeepsGoingBackToAFrozenNodeIsNeverLate(int nodes) {
        for (int frozen = 0; frozen < nodes; frozen++) {
            var site = new TestSite(frozen, nodes);
            if (nodes == 6)
                site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
            Probe probe = site.start().addProbe(frozen, false);
            probe.hedgeMillis = 1000;
            probe.batchMillis = 250;
            probe.takesTurns = true;
            site.addProbes(2 * nodes, false);
            site.run(13_000).machine(frozen).pause();
            site.run(15_000).machine(frozen).resume();
            assertThat(site.run(3000).probes.getFirst().lateWindows())
                    .as("node %d", frozen)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsOneThatStartsBesideANodeThatIsCutOffForSomeSeconds(boolean takesTurns) {
        TestSite site = new TestSite(1).start();
        site.addProbes(6, false);
        site.run(13_000).cutFromClients(0);
        Probe probe = site.addProbe(0, false);
        probe.hedgeMillis = 1000;
        probe.lanes = 8;
        probe.takesTurns = takesTurns;
        probe.returnsHome = true;
        site.run(8000).heal();
        assertThat(site.run(3000).probes.getLast().lateWindows()).isEmpty();
    }

    @Test
    void aProbeThatAnIsolatedMemberRefusedIsWaitedForOnceThatIsBack() {
        for (long lengthMillis = 1200; lengthMillis < 3000; lengthMillis += 90) {
            TestSite site = new TestSite(1).start();
            Probe probe = site.addProbe(0, false);
            probe.hedgeMillis = 1000;
            probe.lanes = 1;
            probe.takesTurns = true;
            // The member still hears every probe, so it sees no outage.
            site.addProbes(6, false).forEach(other -> other.takesTurns = true);
            site.run(13_000 + 7 * lengthMillis % 1000).isolate(1);
            site.run(lengthMillis).heal();
            assertThat(site.run(3000).probes.getFirst().lateWindows())
                    .as("%d ms", lengthMillis)
                    .isEmpty();
        }
    }

    @Test
    void aBatchThatWaitedAtAnIsolatedMemberGetsItsReceiptOnceThatIsBack() {
        for (long lengthMillis = 600; lengthMillis < 2000; lengthMillis += 70) {
            TestSite site = new TestSite(lengthMillis).start();
            site.addProbes(6, false);
            long now = site.run(3000).world.millis();
            site.isolate(1);
            site.world.after(Duration.ofMillis(lengthMillis), site::heal);
            assertThat(site.save(1, TestSite.batch("a", now, now + 1, true, 1)))
                    .as("%d ms", lengthMillis)
                    .isInstanceOf(SaveOutcome.Saved.class);
        }
    }

    @Test
    void aProbeThatLosesGroundByGoingBackToAFrozenNodeIsNeverLate() {
        TestSite site = new TestSite(1).start();
        Probe probe = site.addProbe(0, false).declare(500);
        probe.lanes = 1;
        probe.returnsHome = true;
        site.addProbes(6, false);
        site.run(13_000).machine(0).pause();
        site.run(9000).machine(0).resume();
        assertThat(site.run(3000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aProbeWhoseTurnsAtADeadNodeBecomeSlowIsNeverLate() {
        TestSite site = new TestSite(1).start();
        Probe probe = site.addProbe(0, false);
        probe.batchMillis = 1000;
        probe.takesTurns = true;
        site.addProbes(6, false);
        site.run(13_000).machine(2).kill();
        site.run(8000);
        probe.hedgeMillis = 1000;
        assertThat(site.run(9000).probes.getFirst().lateWindows()).isEmpty();
    }
}
