package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FencingTest {
    private final TestSite site = new TestSite(1, 4).start();
    private Map<String, byte[]> diskBeforeTheFence;

    @BeforeEach
    void loseAMember() {
        site.addProbes(8, false);
        diskBeforeTheFence = site.run(3000).machine(0).disk().copy();
        site.run(2000).machine(2).kill();
        site.run(13_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"own", "old", "empty"})
    void aMemberRestartsBesideADeadOneOnAnyDisk(String disk) {
        for (int node : new int[] {0, 1, 0}) {
            Machine machine = site.machine(node);
            machine.losePower();
            if (disk.equals("empty")) machine.disk().wipe();
            if (disk.equals("old") && node == 0) machine.disk().restore(diskBeforeTheFence);
            site.run(3000).machine(node).start();
            assertThat(site.run(300).ingest(node).ready()).isTrue();
            assertThat(site.run(5000).warnings(node)).containsExactly("ingest-member-down");
        }
        assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(4000);
        Promises.check(site);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aMemberThatRestartsWithAWrongClockLearnsTheSitesTime(long stepMillis) {
        site.machine(0).kill();
        site.machine(0).stepClock(stepMillis);
        site.machine(0).start();
        long window = site.run(1000).window();
        assertThat(site.run(10_000).worstDelayMillis(window)).isLessThan(1000);
        Promises.check(site);
    }

    @Test
    void bothFencersRestartTogetherWithOneDiskLost() {
        site.machine(0).losePower();
        site.machine(1).losePower();
        site.machine(1).disk().wipe();
        site.run(2000).machine(0).start();
        site.machine(1).start();
        Promises.check(site);
    }

    @Test
    void theFenceOutlivesTheSegmentThatHeldIt() {
        site.keepWindows = 60;
        site.publish();
        site.run(500_000).machine(0).losePower();
        site.machine(1).losePower();
        site.machine(0).start();
        site.machine(1).start();
        assertThat(site.run(1000).ingest(0).ready()).isTrue();
    }

    @Test
    void aMemberThatIsBackCountsAgainAndNoOldFenceExcusesIt() {
        Map<String, byte[]> fencedDisk = site.machine(0).disk().copy();
        site.machine(2).start();
        site.run(3000).isolate(1);
        long window = site.window();
        assertThat(site.run(3000).worstDelayMillis(window)).isLessThan(1000);
        site.machine(0).kill();
        site.machine(0).disk().restore(fencedDisk);
        site.machine(2).pause();
        site.heal();
        site.machine(0).start();
        assertThat(site.run(5000).ingest(0).ready()).isFalse();
        site.machine(2).resume();
        Promises.check(site);
    }

    @Test
    void aMemberRestartsOnADiskThatHoldsAnEarlierFenceWithTheDeadOne() {
        Map<String, byte[]> fencedDisk = site.machine(0).disk().copy();
        site.machine(2).start();
        site.run(5000).machine(1).kill();
        site.run(15_000).machine(0).kill();
        site.machine(0).disk().restore(fencedDisk);
        site.machine(0).start();
        assertThat(site.run(3000).ingest(0).ready()).isTrue();
        assertThat(site.run(5000).ingest(0).trios().getFirst().fenced()).containsExactly(site.ids.get(1));
        Promises.check(site);
    }

    @Test
    void aFencerThatHasUsedUpItsReserveStillLetsTheThirdBackIn() {
        site.follows = false;
        site.probes.forEach(Probe::leave);
        site.run(2000).machine(0).disk().capacityBytes = site.machine(0).disk().usedBytes();
        SealedLog log = site.ingest(1).sealedLog(TestSite.SITE);
        assertThat(site.world.runUntil(() -> log.sealedBefore() < site.window() - 60, Duration.ofHours(3)))
                .isTrue();
        site.machine(2).start();
        long now = site.run(30_000).world.millis();
        assertThat(site.save(1, TestSite.batch("new", now, now + 1, true, 1))).isInstanceOf(SaveOutcome.Saved.class);
    }

    @Test
    void theDeadMemberIsReplacedAfterARestart() {
        site.machine(0).losePower();
        site.machine(0).start();
        assertThat(site.run(3000).ingest(0).trios().getFirst().whole()).isTrue();
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
        site.publish();
        site.run(5000).machine(1).kill();
        Promises.check(site);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFencerThatDiesIsReplacedOrOverridden(boolean replaced) {
        site.machine(1).kill();
        site.machine(2).losePower();
        site.machine(2).start();
        assertThat(site.run(5000).warnings(0)).contains("ingest-fence-stuck");
        if (replaced) {
            site.trios.set(0, site.trio(TestSite.SITE, 0, 3, 2));
            site.publish();
        } else {
            assertThat(site.stopWaiting(0)).containsExactly(site.ids.get(1));
            assertThat(site.run(1000).stopWaiting(2)).containsExactly(site.ids.get(1));
        }
        Promises.check(site);
    }

    /** They have the catalogs of their disks, and reach nobody who has a later one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedFencerAndItsMateOnASnapshotFormNoSecondTrio(boolean wasOnlyCutOff) {
        site.follows = false;
        site.probes.forEach(Probe::leave);
        Map<String, byte[]> snapshot = site.run(2000).machine(0).disk().copy();
        if (wasOnlyCutOff) site.isolate(1);
        else site.machine(1).kill();
        site.machine(2).start();
        assertThat(site.world.runUntil(
                        () -> !site.ingest(0).seating().lostMates().isEmpty(), Duration.ofSeconds(40)))
                .isTrue();
        site.trios.set(0, site.trio(TestSite.SITE, 0, 3, 2));
        for (int node : new int[] {0, 2, 3}) site.machine(node).run(() -> site.tell(node));
        assertThat(saveAt(site.run(3000), 2)).isInstanceOf(SaveOutcome.Saved.class);

        site.machine(0).kill();
        site.machine(0).disk().restore(snapshot);
        site.heal();
        for (int node = 0; node < 4; node++) {
            site.wires.cut(site.ids.get(node / 2), site.ids.get(2 + node % 2));
            site.wires.cut(site.ids.get(2 + node % 2), site.ids.get(node / 2));
        }
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 2));
        site.confirmsCatalog = false;
        site.machine(0).start();
        site.machine(1).start();
        assertThat(saveAt(site.run(30_000), 1)).isInstanceOf(SaveOutcome.Unavailable.class);
    }

    @Test
    void fencersThatAreCutOffGoOnAfterABriefOutageAndAfterALongOneOnceTheCatalogIsHeard() {
        site.confirmsCatalog = false;
        for (long millis : new long[] {15_000, 40_000}) {
            site.machine(0).losePower();
            site.machine(1).losePower();
            site.run(millis).machine(0).start();
            site.machine(1).start();
            assertThat(site.run(10_000).ingest(0).ready()).isEqualTo(millis == 15_000);
        }
        site.confirmsCatalog = true;
        assertThat(site.run(2000).ingest(0).ready()).isTrue();
        Promises.check(site);
    }

    private static SaveOutcome saveAt(TestSite site, int node) {
        long now = site.world.millis();
        return site.save(node, TestSite.batch("at-" + node, now - 100, now, true, 1));
    }

    @Test
    @ExpectedToFail(
            because = "A fencer that lifted alone could lose its disk, and the other would still vouch",
            with = "the outcome.*Unavailable")
    void twoLiveMembersGoOnWithoutADeadFencer() {
        site.machine(1).kill();
        site.machine(2).start();
        long now = site.run(60_000).world.millis();
        SaveOutcome outcome = site.save(0, TestSite.batch("late", now - 100, now, true, 1));
        assertThat(outcome).as("the outcome").isInstanceOf(SaveOutcome.Saved.class);
    }

    /** Why the wait above can't be ended unasked. */
    @Test
    void liftingAFenceAloneCanLoseAnAcknowledgedBatch() {
        site.follows = false;
        // It would show the loss, and so stop the export.
        site.isolate(3);
        site.machine(0).kill();
        site.machine(2).losePower();
        site.machine(2).start();
        for (int node = 1; node < 3; node++)
            assertThat(site.run(5000).stopWaiting(node)).containsExactly(site.ids.get(0));
        long now = site.run(3000).world.millis();
        Batch batch = TestSite.batch("late", now - 100, now, true, 1);
        assertThat(site.save(1, batch)).isInstanceOf(SaveOutcome.Saved.class);
        site.machine(2).kill();
        site.machine(1).kill();
        site.machine(1).disk().wipe();
        site.machine(0).start();
        site.machine(1).start();
        assertThat(site.run(10_000).export(1, Windows.of(now) - 1, Windows.of(now)))
                .noneMatch(saved -> saved.batch().digest().equals(batch.digest()));
    }

    @Test
    void aMemberThatIsCutOffInItsTriosFirstMomentIsFencedOffAndStopsNoExport() {
        var young = new TestSite(1).unsharded();
        young.world.machines().forEach(Machine::start);
        young.world.runUntil(
                () -> IntStream.range(0, 3)
                        .allMatch(node ->
                                young.ingest(node) != null && young.ingest(node).ready()),
                Duration.ofSeconds(5));
        young.isolate(2);
        long now = young.run(2000).world.millis();
        young.save(0, TestSite.batch("a", now, now + 1, true, 1));
        assertThat(young.tryExport(1, young.firstWindow, young.window())).hasValue(1);
        assertThat(young.run(15_000).ingest(0).trios().getFirst().fenced()).containsExactly(young.ids.get(2));
    }
}
