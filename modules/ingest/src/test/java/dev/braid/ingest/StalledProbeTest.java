package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A probe that sends once a second stands still for a moment, at a site whose nodes never go without requests. */
class StalledProbeTest {
    @Test
    void itIsOnTimeWithinHalfAGrace() {
        assertThat(lateWindowsAfterAStallOf(200, 1)).isEmpty();
    }

    @Test
    void aLongerStallNeedsALongerLease() {
        assertThat(lateWindowsAfterAStallOf(500, 1)).isNotEmpty();
        assertThat(lateWindowsAfterAStallOf(500, 500)).isEmpty();
        assertThat(lateWindowsAfterAStallOf(5000, 0)).isEmpty();
    }

    private static List<Long> lateWindowsAfterAStallOf(long millis, int declaredMillis) {
        TestSite site = new TestSite(1).start();
        site.declaredMillis = declaredMillis;
        site.declaredSpanMillis = 1000;
        for (Probe probe : site.addProbes(18, false)) {
            probe.returnsHome = true;
            probe.phaseMillis = 13L * site.probes.indexOf(probe);
        }
        long from = site.run(12_000).runToPhase(700).world.millis();
        for (int second = 0; second < 5; second++, from += 1000)
            site.run(from + 1000 - site.world.millis()).save(0, TestSite.batch("a", from, from + 1000, false, 3));
        long until = from + 1000 + millis;
        return SavingTest.late(
                site.run(until - site.world.millis()).save(0, TestSite.batch("a", from, until, false, 3)));
    }
}
