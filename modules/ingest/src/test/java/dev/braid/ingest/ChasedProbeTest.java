package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever node a probe turns to is cut off from its senders just then. The probe waits 3 s at each. See journal/saturated-closing.md. */
class ChasedProbeTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 8})
    void itIsOnTimeIfItReachesANodeWithinFailoverGrace(int othersAtEachNode) {
        for (long phase = 0; phase < 1000; phase += 250)
            assertThat(chase(siteWith(othersAtEachNode).runToPhase(phase + 240), 3)
                            .lateWindows())
                    .isEmpty();
    }

    /** The nodes get the same requests as when it has died, and the other probes have each tried another node for a while. */
    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void beyondThatItCostsWhatADeadProbeDoesAndItsRowsArriveLate(int cuts) {
        TestSite site = siteWith(3).runToPhase(990);
        long window = site.window();
        Probe chased = chase(site, cuts);

        assertThat(site.worstDelayMillis(window)).isBetween(10_000L, 10_250L);
        assertThat(chased.lateWindows().tailSet(window + 3L * cuts + 1)).isEmpty();
        chased.atFault = true;
        Promises.check(site);
    }

    @Test
    @ExpectedToFail(
            because = "The nodes get the same requests as if it had died beside one failed node",
            with = "its late windows")
    void itIsOnTimeThroughAnyNumberOfSmallCuts() {
        assertThat(chase(siteWith(3).runToPhase(990), 4).lateWindows())
                .as("its late windows")
                .isEmpty();
    }

    private static TestSite siteWith(int probesAtEachNode) {
        TestSite site = new TestSite(1).start();
        site.requestsVanish = true;
        site.addProbes(3 * probesAtEachNode, false).forEach(probe -> probe.returnsHome = true);
        site.addProbe(0, true);
        return site.run(13_000);
    }

    private static Probe chase(TestSite site, int cuts) {
        for (int cut = 0; cut < cuts; cut++) {
            site.cutFromClients(cut % 3);
            site.run(3000).heal();
        }
        Probe chased = site.run(5000).probes.getLast();
        assertThat(chased.sent).anyMatch(sent -> sent.receiptMillis - sent.batch.until() >= 3000L * cuts);
        return chased;
    }
}
