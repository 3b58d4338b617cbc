package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.VirtualDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aLongHistorySurvivesEachDiskBeingLostInTurn() {
        site.addProbes(30, false);
        site.run(400_000);
        for (int node = 0; node < 3; node++) {
            int index = node;
            site.machine(node).kill();
            site.machine(node).disk().wipe();
            site.run(1000).machine(node).start();
            assertThat(site.run(20).ingest(node).ready()).isTrue();
            assertThat(site.warnings(node)).contains("ingest-history-incomplete");
            assertThat(site.world.runUntil(
                            () -> site.ingest(index).trios().getFirst().whole(), Duration.ofSeconds(20)))
                    .isTrue();
        }
        assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(100);
        Promises.check(site);
    }

    @Test
    void aTrioIsStartingUntilTwoMembersCanSave() {
        site.addProbes(6, false);
        site.run(3000);
        for (int node = 0; node < 3; node++) site.machine(node).kill();
        for (int node = 1; node < 3; node++) site.machine(node).disk().syncNanos = 500_000_000;
        for (int node = 0; node < 3; node++) site.machine(node).start();
        assertThat(site.world.runUntil(() -> site.ingest(0).ready(), Duration.ofSeconds(5)))
                .isTrue();
        assertThat(site.ingest(1).ready() || site.ingest(2).ready()).isFalse();
        assertThat(site.ingest(0).isStartingTogether()).isTrue();
        assertThat(site.run(5000).ingest(0).isStartingTogether()).isFalse();
    }

    @Test
    void aRestartWaitsForBothPeersUntilAnOperatorOverridesIt() {
        site.addProbes(6, false);
        site.run(3000).machine(2).kill();
        site.run(3000).machine(0).losePower();
        site.run(1000).machine(0).start();
        assertThat(site.run(20_000).ingest(0).ready()).isFalse();
        assertThat(site.warnings(0)).containsExactly("ingest-merging");
        assertThat(site.stopWaiting(1)).isEmpty();
        assertThat(site.stopWaiting(0)).containsExactly(site.ids.get(2));
        assertThat(site.run(500).ingest(0).ready()).isTrue();
        site.run(3000).machine(2).start();
        Promises.check(site);
    }

    @Test
    void theOverrideIsAdvisedOnlyAfterALongWaitForAnAbsentMember() {
        for (int step = 0; step < 300; step++)
            assertThat(site.run(10).ingest(0).warnings().toString()).doesNotContain("override");
        site.machine(2).kill();
        site.run(3000).machine(0).losePower();
        site.run(1000).machine(0).start();
        assertThat(site.run(20_000).ingest(0).warnings().toString())
                .contains("ingest-merging")
                .doesNotContain("override");
        assertThat(site.run(110_000).ingest(0).warnings().toString()).contains("override");
    }

    @Test
    void aStartThatWaitsForItsOwnDiskNamesNoPeer() {
        site.run(3000).machine(0).kill();
        site.machine(0).disk().syncNanos = 2_000_000_000;
        site.machine(0).start();
        for (int step = 0; step < 100 && !site.run(100).ingest(0).ready(); step++) {
            assertThat(site.ingest(0).warnings().toString()).doesNotContain("[]");
            assertThat(site.open(0, site.firstWindow, site.firstWindow).toString())
                    .doesNotContain("[]");
        }
    }

    @Test
    void aBatchLeftWithOneCopyIsCopiedAgain() {
        site.addProbes(6, false);
        site.run(3000).isolate(2);
        site.run(60_000).machine(0).kill();
        site.machine(0).disk().wipe();
        site.heal();
        site.run(10_000).machine(1).kill();
        site.machine(1).disk().wipe();
        site.machine(0).start();
        site.machine(1).start();
        site.goOnFromOneDisk(0);
        Promises.check(site);
    }

    @Test
    void damageIsFoundAndRepairedBeforeAnyoneAsks() {
        site.keepWindows = 2000;
        site.publish();
        site.addProbes(10, false);
        site.run(300_000);
        for (int flip = 0; flip < 600; flip++) site.machine(0).disk().flipBit("ingest/");
        site.run(600_000);
        for (Machine machine : site.world.machines()) machine.kill();
        site.machine(1).disk().wipe();
        site.machine(2).disk().wipe();
        site.world.machines().forEach(Machine::start);
        site.goOnFromOneDisk(1);
        Promises.check(site);
    }

    @Test
    void anExportThatMeetsADamagedIndexFailsOrIsWhole() {
        site.keepWindows = 2000;
        site.publish();
        site.addProbes(10, false);
        site.run(300_000);
        long last = site.window() - 10;
        int saved = site.export(1, site.firstWindow, last).size();
        for (int flip = 0; flip < 600; flip++) site.machine(0).disk().flipBit("ingest/");
        OptionalInt exported = OptionalInt.empty();
        for (int tries = 0; exported.isEmpty() && tries < 100; tries++)
            exported = site.run(200).tryExport(0, site.firstWindow, last);
        assertThat(exported).hasValue(saved);
    }

    @Test
    void oldWindowsAreDroppedButNotWhileAQueryNeedsThem() {
        site.keepWindows = 100;
        site.safeBeforeWindow = TestSite.FIRST_WINDOW + 10;
        site.publish();
        site.addProbes(10, false);
        assertThat(site.run(900_000).ingest(0).sealedLog(TestSite.SITE).oldestKept())
                .isEqualTo(TestSite.FIRST_WINDOW + 10);
        long held = site.machine(0).disk().usedBytes();
        site.safeBeforeWindow = Long.MAX_VALUE;
        site.publish();
        assertThat(site.run(2000).machine(0).disk().usedBytes()).isLessThan(held * 6 / 10);
        assertThat(site.open(0, TestSite.FIRST_WINDOW + 10, site.window())).isInstanceOf(ExportOutcome.Gone.class);
        assertThat(site.save(0, site.probes.getFirst().sent.get(100).batch)).isInstanceOf(SaveOutcome.OutOfTime.class);
        site.keepWindows = 10_000;
        site.machine(0).kill();
        site.machine(0).start();
        assertThat(site.run(2000).ingest(0).sealedLog(TestSite.SITE).oldestKept())
                .isGreaterThan(site.window() - 110);
        site.keepWindows = 100;
        Promises.check(site);
    }

    @Test
    void aLogKeepsWithinItsSizeLimitAndWarnsAhead() {
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 20_000_000;
        site.retentionBytes = OptionalLong.of(14_000_000);
        site.world.machines().forEach(Machine::kill);
        site.start().addProbes(6, false).forEach(probe -> probe.rows = 500);
        assertThat(site.run(100_000).warnings(0)).containsExactly("ingest-retention-short");
        assertThat(site.run(1_500_000).warnings(0)).containsExactly("ingest-retention-short");
        assertThat(site.machine(0).disk().usedBytes()).isBetween(11_000_000L, 15_000_000L);
        assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(200);
        long oldest = site.ingest(0).sealedLog(TestSite.SITE).oldestKept();
        assertThat(site.ingest(0).trios().getFirst().fitsFromWindow()).isGreaterThanOrEqualTo(oldest);

        site.safeBeforeWindow = oldest;
        site.publish();
        assertThat(site.run(220_000).ingest(0).sealedLog(TestSite.SITE).oldestKept())
                .isEqualTo(oldest);
        assertThat(site.warnings(0)).contains("ingest-disk-filling").doesNotContain("ingest-disk-full");
    }

    @Test
    void aDiskThatSomethingElseHasFilledIsReportedAhead() {
        site.addProbes(6, false).forEach(probe -> probe.rows = 500);
        assertThat(site.run(100_000).warnings(0)).isEmpty();
        site.machine(0).disk().capacityBytes = 200_000_000;
        assertThat(site.warnings(0)).containsExactly("ingest-disk-filling");
    }

    @Test
    void oneFullDiskCostsNoWindowAndRecoversUnaided() {
        site.addProbes(12, false).forEach(probe -> probe.rows = 500);
        for (int node = 0; node < 3; node++) {
            VirtualDisk disk = site.run(3000).machine(node).disk();
            disk.capacityBytes = disk.usedBytes();
            assertThat(site.run(200_000).warnings(node)).contains("ingest-disk-full");
            disk.capacityBytes = 1L << 40;
            assertThat(site.run(20_000).warnings(node)).isEmpty();
        }
        assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(200);
        Promises.check(site);
    }

    /** Both copies came in time, but one was on a disk that was away while the window was sealed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aCopyOnADiskThatWasAwayMakesNoSealedWindowOnTime(int taker) {
        long from = site.run(3000).runToPhase(0).world.millis() + 9000;
        Batch batch = TestSite.batch("a", from, from + 100, true, 1);
        site.isolate(0);
        site.send(0, TestSite.STREAM, batch, _ -> {});
        site.run(100).machine(0).kill();
        var abandoned = site.machine(0).disk().copy();
        site.machine(0).disk().wipe();
        site.run(4000).heal();
        site.machine(0).start();
        site.run(2000).isolate(2);
        site.send(2, TestSite.STREAM, batch, _ -> {});
        // These make the seal too large to reach the third member.
        for (int other = 0; other < 200; other++)
            site.send(1, TestSite.STREAM, TestSite.batch("other-" + other, from, from + 100, true, 1), _ -> {});
        site.world.runUntil(() -> site.windows().containsKey(Windows.of(from)), Duration.ofSeconds(6));
        assertThat(site.windows().get(Windows.of(from)).batches()).hasSize(200);
        site.machine(0).kill();
        site.machine(0).disk().restore(abandoned);
        site.run(3500).heal();
        site.wires.cut(site.ids.get(1), site.ids.get(2));
        site.wires.cut(site.ids.get(2), site.ids.get(1));
        site.machine(0).start();
        assertThat(site.world.runUntil(() -> site.ingest(0).ready(), Duration.ofSeconds(3)))
                .isTrue();
        site.wires.largestBytes.put(site.ids.get(0), 2000);
        var outcomes = new ArrayList<>(List.of(site.run(1).save(taker, batch)));
        site.wires.largestBytes.clear();
        site.heal();
        outcomes.add(site.run(8000).save(taker, batch));
        outcomes.removeIf(SaveOutcome.Unavailable.class::isInstance);
        assertThat(outcomes)
                .isNotEmpty()
                .allSatisfy(outcome -> assertThat(SavingTest.late(outcome)).containsExactly(Windows.of(from)));
    }

    @Test
    void aFullMemberExportsNoRangeThatItsPeersHaveDropped() {
        site.retentionBytes = OptionalLong.of(1 << 20);
        site.world.machines().forEach(Machine::kill);
        site.start().addProbes(3, false).forEach(probe -> probe.rows = 1000);
        VirtualDisk disk = site.run(3000).machine(0).disk();
        disk.capacityBytes = disk.usedBytes();
        assertThat(site.run(40_000).warnings(0)).contains("ingest-disk-full");
        long missed = site.window() + 16;
        assertThat(site.run(500_000).open(1, missed, missed)).isInstanceOf(ExportOutcome.Gone.class);
        assertThat(site.open(0, missed, missed)).isInstanceOf(ExportOutcome.Gone.class);
    }

    @Test
    void threeFullDisksRecoverAsWindowsExpire() {
        site.keepWindows = 400;
        site.publish();
        site.addProbes(6, false).forEach(probe -> probe.rows = 200);
        site.run(600_000);
        for (Machine machine : site.world.machines())
            machine.disk().capacityBytes = machine.disk().usedBytes();
        assertThat(site.run(100_000).warnings(0)).contains("ingest-disk-full");
        long stuckAt = site.windows().lastKey();
        site.machine(1).losePower();
        site.machine(1).start();
        assertThat(site.run(200_000).windows().lastKey()).isGreaterThan(stuckAt + 50);
        for (Machine machine : site.world.machines()) machine.disk().capacityBytes = 1L << 40;
        site.run(30_000);
        Promises.check(site);
    }

    @Test
    void truncatedMessagesAreSurvived() {
        site.addProbes(6, false).forEach(probe -> probe.atFault = true);
        site.wires.garbleShare = 0.01;
        site.run(60_000).wires.garbleShare = Double.MIN_VALUE;
        Promises.check(site);
    }

    @Test
    void aStarvedTrioSendsLessThanTwiceAsMuch() {
        site.addProbes(30, true).forEach(probe -> probe.rows = 200);
        long healthyBytes = site.run(60_000).wires.bytes;
        assertThat(starveForAMinute(site, 1).wires.bytes - healthyBytes).isLessThan(2 * healthyBytes);
        Promises.check(site);
    }

    @Test
    void aStarvedTrioAddsNothingToItsSourcesRepeats() {
        var ratios = new DoubleSummaryStatistics();
        // One pattern of stalls alone varies by 3% either way.
        for (int seed = 1; seed <= 6; seed++) {
            var other = new TestSite(seed).start();
            other.addProbes(30, false).forEach(probe -> probe.rows = 200);
            long healthyBytes = other.run(60_000).wires.bytes;
            long healthyHandovers = other.handovers.size();
            double bytes = starveForAMinute(other, seed).wires.bytes - healthyBytes;
            ratios.accept(bytes / (other.handovers.size() - healthyHandovers) * healthyHandovers / healthyBytes);
            Promises.check(other);
        }
        // Each member that is handed a batch copies it to both peers. Another 2% is for new sessions and second
        // receipts.
        assertThat(ratios.getAverage()).isLessThan(1.02);
    }

    private static TestSite starveForAMinute(TestSite site, long seed) {
        var random = new SplittableRandom(seed);
        for (Machine machine : site.world.machines())
            for (long at = 0; at < 55_000; at += 50) {
                site.world.after(Duration.ofMillis(at), machine::pause);
                at += random.nextLong(2000);
                site.world.after(Duration.ofMillis(at), machine::resume);
            }
        return site.run(60_000);
    }
}
