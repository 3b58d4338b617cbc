package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a trio deletes, and what it refuses, when its disks fill or hang. */
class RoomTest {
    private static final long FIRST = TestSite.FIRST_WINDOW;

    private final TestSite site = new TestSite(1);

    @Test
    void aSmallDiskRefusesBatchesAndDeletesNone() {
        site.machine(0).disk().capacityBytes = 16_000_000;
        site.start().addProbes(3, false).forEach(probe -> probe.rows = 2000);
        assertThat(site.run(100_000).warnings(0)).containsExactly("ingest-disk-filling");
        site.world.runUntil(() -> site.warnings(0).contains("ingest-disk-full"), Duration.ofSeconds(700));
        assertThat(site.run(5000).machine(0).disk().usedBytes()).isBetween(14_000_000L, 15_600_000L);
        site.run(400_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.ingest(node).sealedLog(TestSite.SITE).oldestKept()).isEqualTo(FIRST);
            assertThat(site.ingest(node).trios().getFirst().fitsFromWindow()).isZero();
        }
        assertThat(site.warnings(0)).contains("ingest-disk-full");
        assertThat(site.worstDelayMillis(FIRST)).isLessThan(200);
        site.machine(0).disk().capacityBytes = 1L << 40;
        Promises.check(site.run(20_000));
    }

    @Test
    void disksThatABurstHasFilledTakeBatchesAgainWithNoneLate() {
        site.keepWindows = 60;
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 6_000_000;
        site.start().addProbes(3, false).forEach(probe -> probe.rows = 4000);
        site.run(5000).world.runUntil(() -> site.windows().lastKey() < site.window() - 10, Duration.ofSeconds(200));
        assertThat(site.warnings(0)).contains("ingest-disk-full");
        site.probes.forEach(probe -> probe.rows = 3);
        long held = site.windows().lastKey();
        assertThat(held).isLessThan(FIRST + 200);
        assertThat(site.world.runUntil(() -> site.windows().lastKey() > site.window() - 3, Duration.ofSeconds(400)))
                .as("the site is on time again")
                .isTrue();
        Promises.check(site.run(60_000));
    }

    @Test
    void aBurstTooShortToExpireEndsWithItsWindowsGivenUp() {
        site.unsharded();
        site.keepWindows = 60;
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 6_000_000;
        long from = site.start().run(2000).world.millis();
        while (site.save(0, TestSite.batch("burst", from, from + 50, false, 30_000)) instanceof SaveOutcome.Saved) {
            from += 50;
            site.run(45);
        }
        site.run(10_000);
        long held = site.windows().lastKey();
        assertThat(held).isLessThan(FIRST + 16);
        assertThat(site.run(600_000).windows().lastKey()).isEqualTo(held);
        long now = site.run(120_000).world.millis();
        assertThat(site.save(0, TestSite.batch("new", now, now + 1, true, 1))).isInstanceOf(SaveOutcome.Saved.class);
    }

    @ParameterizedTest
    @CsvSource({"0,false", "2,false", "0,true", "2,true"})
    void aReleaseSparesTheProbesThatTheSiteIsRefusing(int asked, boolean afterRoomIsBack) {
        site.start().addProbes(3, false);
        site.addProbes(3, true);
        site.probes.forEach(probe -> probe.rows = 2000);
        fillTwoDisks();
        for (int node = 0; node < 3; node++)
            assertThat(site.warnings(node)).doesNotContain("ingest-waiting-for-sources");
        if (afterRoomIsBack) makeRoom();
        assertThat(site.release(asked)).isZero();
        makeRoom();
        Promises.check(site.run(30_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLastResortGivesUpOnNoProbeThatIsStillAsking(boolean naive) {
        Probe probe = fillOneDiskOfTwo(naive);
        site.run(800_000).machine(2).start();
        makeRoom();
        site.run(30_000);
        assertThat(probe.lateWindows()).isEmpty();
        assertThat(site.windows().lastKey()).isGreaterThan(site.window() - 3);
    }

    @Test
    void theLastResortGivesUpOnAProbeThatHasStoppedAsking() {
        site.unsharded();
        Probe probe = fillOneDiskOfTwo(true);
        long filled = site.window();
        site.run(100_000);
        probe.vanish();
        assertThat(site.run(500_000).windows().lastKey()).isLessThan(filled + 16);
        assertThat(site.run(300_000).windows().lastKey()).isGreaterThan(filled + 60);
    }

    /** Nothing can expire, since a query holds it all. */
    private Probe fillOneDiskOfTwo(boolean naive) {
        site.keepWindows = 60;
        site.safeBeforeWindow = FIRST;
        Probe probe = site.start().addProbe(0, naive);
        probe.rows = 2000;
        site.run(3000).machine(2).kill();
        site.machine(0).disk().capacityBytes = site.machine(0).disk().usedBytes();
        site.world.runUntil(() -> site.warnings(0).contains("ingest-disk-full"), Duration.ofSeconds(200));
        return probe;
    }

    @Test
    void aBurstTooShortToExpireEndsWithNoLiveProbeLate() {
        fillAllDisksBesideLiveProbes();
    }

    @Test
    void soDoesOneInWhichOneMemberFindsItselfStuckFirst() {
        for (int node = 1; node < 3; node++) {
            site.world.after(Duration.ofSeconds(500 + 10L * node), site.machine(node)::pause);
            site.world.after(Duration.ofSeconds(505 + 10L * node), site.machine(node)::resume);
        }
        Probe dead = site.addProbe(0, true);
        // The window that lacks only this probe is still waiting when the disks fill.
        site.world.after(Duration.ofSeconds(8), dead::die);
        site.world.after(Duration.ofSeconds(7), () -> site.machine(0).run(site.ingest(0)::turnedAway));
        fillAllDisksBesideLiveProbes();
    }

    private void fillAllDisksBesideLiveProbes() {
        site.keepWindows = 60;
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 24_000_000;
        site.start().addProbes(3, true).forEach(probe -> probe.batchMillis = 1000);
        long from = site.run(2000).world.millis();
        while (site.save(0, TestSite.batch("burst", from, from + 50, false, 120_000)) instanceof SaveOutcome.Saved) {
            from += 50;
            site.run(45);
        }
        assertThat(site.run(10_000).windows().lastKey()).isLessThan(FIRST + 16);
        assertThat(site.run(750_000).windows().lastKey()).isGreaterThan(site.window() - 3);
        for (Probe probe : site.probes) assertThat(probe.lateWindows()).isEmpty();
        assertThat(site.warnings(0)).doesNotContain("ingest-disk-full");
    }

    private void fillTwoDisks() {
        site.run(3000);
        for (int node = 0; node < 2; node++)
            site.machine(node).disk().capacityBytes = site.machine(node).disk().usedBytes();
        assertThat(site.world.runUntil(() -> state(2).notStoring().size() == 2, Duration.ofSeconds(200)))
                .isTrue();
        site.run(15_000);
    }

    private void makeRoom() {
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 1L << 40;
        site.world.runUntil(() -> state(2).notStoring().isEmpty(), Duration.ofSeconds(10));
    }

    @Test
    void aLongBatchKeepsItsSealsWhileAQueryHoldsItsLastWindow() {
        site.keepWindows = 60;
        site.safeBeforeWindow = FIRST + 200;
        long now = site.start().run(210_000).world.millis();
        var receipt = (SaveOutcome.Saved) site.save(0, TestSite.batch("long", now - 9000, now, true, 1));
        var longer = (SaveOutcome.Saved) site.save(0, TestSite.batch("longer", now - 55_000, now, true, 1));
        assertThat(site.run(500_000).export(1, FIRST + 200, FIRST + 220))
                .extracting(ExportOutcome.SavedBatch::lateWindows)
                .containsExactlyInAnyOrder(receipt.lateWindows(), longer.lateWindows());
    }

    @Test
    void aRestartAfterALongerRetentionExportsNothingShort() {
        site.keepWindows = 60;
        site.safeBeforeWindow = FIRST + 200;
        long now = site.start().run(210_000).world.millis();
        site.save(0, TestSite.batch("gone", now - 50_000, now - 49_000, true, 1));
        site.save(0, TestSite.batch("long", now - 40_000, now, true, 1));
        site.run(500_000).keepWindows = 10_000;
        site.publish();
        site.world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        site.run(10_000);
        for (int node = 0; node < 3; node++) {
            assertThat(site.open(node, FIRST + 150, FIRST + 220)).isEqualTo(new ExportOutcome.Gone(FIRST + 200));
            assertThat(site.export(node, FIRST + 200, FIRST + 220)).hasSize(1);
        }
    }

    @Test
    void aNodesLogsShareItsSizeLimitByWhatTheyUse() {
        var two = new TestSite(1, 4);
        two.trios.add(two.trio("idle", 0, 1, 3));
        two.retentionBytes = OptionalLong.of(4_000_000);
        two.start();
        String source = "a";
        while (!two.trioOf(source).name().equals(TestSite.SITE)) source += "a";
        for (long bytes = 0; bytes < 3_000_000; ) bytes += save(two, source);
        assertThat(two.run(100_000).open(0, FIRST, FIRST)).isInstanceOf(ExportOutcome.Pages.class);
        for (long bytes = 0; bytes < 2_000_000; ) bytes += save(two, source);
        assertThat(two.run(400_000).open(0, FIRST, FIRST)).isInstanceOf(ExportOutcome.Gone.class);
    }

    @Test
    void aMemberWhoseDiskHangsStoresNothingAndSaysSo() {
        site.start().addProbes(6, false);
        site.run(3000).machine(0).disk().syncNanos = 60_000_000_000L;
        site.run(8000).machine(0).disk().syncNanos = 1_000_000;
        assertThat(site.warnings(0)).containsExactly("ingest-disk-stuck");
        assertThat(site.warnings(1)).containsExactly("ingest-member-down");
        long now = site.world.millis();
        assertThat(site.save(0, TestSite.batch("new", now, now + 1, true, 1)))
                .isEqualTo(new SaveOutcome.Unavailable("this node's disk does not answer"));
        assertThat(site.run(70_000).warnings(0)).isEmpty();
        assertThat(site.worstDelayMillis(FIRST)).isLessThan(1000);
        Promises.check(site);
    }

    @Test
    void allMembersNameAFullOneUntilItHasCopiedWhatItMissed() {
        site.start().addProbes(6, false).forEach(probe -> probe.rows = 500);
        site.run(3000).machine(0).disk().capacityBytes = site.machine(0).disk().usedBytes();
        site.run(100_000);
        for (int node = 0; node < 3; node++)
            assertThat(state(node).notStoring()).containsExactly(site.ids.getFirst());
        site.machine(0).disk().capacityBytes = 1L << 40;
        site.world.runUntil(() -> state(0).notStoring().isEmpty(), Duration.ofSeconds(10));
        assertThat(state(0).whole()).isFalse();
        assertThat(site.world.runUntil(() -> state(0).whole(), Duration.ofSeconds(10)))
                .isTrue();
        assertThat(site.machine(0).disk().usedBytes())
                .isGreaterThan(site.machine(1).disk().usedBytes() * 8 / 10);
    }

    private TrioState state(int node) {
        return site.ingest(node).trios().getFirst();
    }

    private static int save(TestSite site, String source) {
        long now = site.run(1000).world.millis();
        Batch batch = TestSite.batch(source, now, now + 1000, true, 40_000);
        assertThat(site.save(0, batch)).isInstanceOf(SaveOutcome.Saved.class);
        return batch.bytes().length;
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut off", "paused", "uninformed"})
    void aMemberThatMissesALongerRetentionMakesNobodyDropBatches(String fault) {
        site.keepWindows = 60;
        site.start().addProbes(3, false);
        site.run(80_000);
        if (fault.equals("cut off")) site.isolate(2);
        if (fault.equals("paused")) site.machine(2).pause();
        long oldest = site.run(1000).window() - 60;
        site.keepWindows = 86_400;
        site.version++;
        for (int node : new int[] {0, 1}) site.machine(node).run(() -> site.tell(node));
        site.run(30_000).heal();
        site.machine(2).resume();
        site.run(3000).publish();
        site.run(3000);
        for (int node = 0; node < 3; node++)
            assertThat(site.tryExport(node, oldest, oldest)).hasValue(12);
    }
}
