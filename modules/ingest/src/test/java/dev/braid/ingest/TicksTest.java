package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import org.junit.jupiter.api.Test;

/** What a receipt and a window cost in syncs, in virtual time. */
class TicksTest {
    private static final long SYNC_MILLIS = 30;

    private final TestSite site = new TestSite(1).start().run(15_000);

    @Test
    void aReceiptTakesOneRoundOfSyncs() {
        site.world.machines().forEach(machine -> machine.disk().syncNanos = SYNC_MILLIS * 1_000_000);
        for (int batch = 0; batch < 20; batch++)
            assertThat(receiptMillis(batch)).isBetween(SYNC_MILLIS / 2, SYNC_MILLIS + 3);
    }

    @Test
    void aMemberWithASlowDiskDelaysNoReceiptByItsSync() {
        site.machine(2).disk().syncNanos = 400_000_000;
        for (int batch = 0; batch < 20; batch++)
            assertThat(receiptMillis(batch)).isLessThan(20);
    }

    @Test
    void oneSyncServesTheThreeBlocksOfATick() {
        site.addProbes(300, false);
        long before = site.run(3000).machine(0).disk().syncs;
        assertThat(site.run(10_000).machine(0).disk().syncs - before).isLessThan(10 * 75);
    }

    /** Four bursts a second, and a seal. */
    @Test
    void probesThatSendNearlyTogetherShareTwoSyncs() {
        var site = new TestSite(1).unsharded().start().run(15_000);
        for (int probe = 0; probe < 48; probe++) site.addProbe(probe % 3, false).clockMillis = probe - 24;
        long before = site.run(3000).machine(0).disk().syncs;
        assertThat(site.run(10_000).machine(0).disk().syncs - before).isLessThanOrEqualTo(10 * 10);
    }

    @Test
    void aHedgeOfASavedBatchIsAnsweredWithNoWordToThePeers() {
        Probe probe = site.addProbe(0, false);
        Batch saved =
                site.run(3000).runToPhase(700).probes.getFirst().sent.reversed().get(1).batch;
        probe.fallSilent(100);
        site.isolate(1);
        assertThat(SavingTest.late(site.save(1, saved))).isEmpty();
    }

    /** It hears each seal before it has closed the window, and so has nothing to say. */
    @Test
    void anIdleMemberWithASlowDiskKeepsItsSessions() {
        site.machine(2).disk().syncNanos = 100_000_000;
        for (int step = 0; step < 2000; step++)
            for (int node = 0; node < 3; node++)
                assertThat(site.run(5).ingest(node).trios().getFirst().notStoring())
                        .isEmpty();
    }

    @Test
    void anIdleWindowTakesOneSync() {
        long before = site.machine(0).disk().syncs;
        assertThat(site.run(60_000).machine(0).disk().syncs - before).isLessThan(65L * site.shards);
    }

    private long receiptMillis(int number) {
        long sent = site.runToPhase(500).world.millis();
        long[] answered = {0};
        site.send(number % 2, TestSite.STREAM, TestSite.batch("a" + number, sent, sent + 1, true, 1), outcome -> {
            assertThat(SavingTest.late(outcome)).isEmpty();
            answered[0] = site.world.millis();
        });
        site.run(450);
        return Math.abs(answered[0] - sent);
    }
}
