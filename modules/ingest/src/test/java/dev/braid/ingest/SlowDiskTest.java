package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member's syncs take from 0.75 to 1.5 s. */
class SlowDiskTest {
    private static final long SYNC_NANOS = 1_500_000_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void probesThatLeaveOnlyAFailingNodeMakeNoWindowLate(long seed) {
        TestSite site = new TestSite(seed).start();
        site.addProbes(9, false);
        site.addProbes(6, true);
        long first = site.run(12_000 + 170 * seed).window();
        site.machine(0).disk().syncNanos = SYNC_NANOS;
        assertThat(site.run(30_000).worstDelayMillis(first)).isLessThan(1500);
        site.machine(0).disk().syncNanos = 1_000_000;
        Promises.check(site.run(5000));
    }

    /** The first member's ballot is the usual one. */
    @Test
    void itsBallotHoldsNoSealUp() {
        TestSite site = new TestSite(1).start();
        for (int probe = 0; probe < 12; probe++) site.addProbe(1 + probe % 2, false);
        site.run(15_000).machine(0).disk().syncNanos = SYNC_NANOS;
        long first = site.run(3000).window();
        assertThat(site.run(30_000).worstDelayMillis(first)).isLessThan(30);
    }

    @Test
    void aSourceWithNoOtherNodeGetsItsReceiptWhenItAsksAgain() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false);
        long now = site.run(3000).runToPhase(0).world.millis();
        assertThat(site.save(0, TestSite.batch("a", now - 250, now, false, 0))).isInstanceOf(SaveOutcome.Saved.class);
        site.machine(0).disk().syncNanos = 1_200_000_000;
        int refusals = 0;
        for (long until = now + 250; until < now + 5000; until += 250) {
            var batch = TestSite.batch("a", until - 250, until, false, 1);
            if (site.run(Math.max(0, until - site.world.millis())).save(0, batch) instanceof SaveOutcome.Saved)
                continue;
            refusals++;
            assertThat(site.save(0, batch)).isInstanceOf(SaveOutcome.Saved.class);
        }
        assertThat(refusals).isPositive();
    }
}
