package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members of a trio come to await the same sources, so that a dead one is waited for once and missed once. */
class AwaitedSourcesTest {
    @Test
    void aPowerCutBetweenGivingUpAndSealingDoesNotMakeADeadSourceAwaitedAgain() {
        for (int millis = 498; millis < 520; millis++) {
            var site = new TestSite(millis).start();
            Probe probe = site.addProbes(6, false).getFirst();
            long window = site.run(3000).runToPhase(300).window();
            probe.die();
            site.runToPhase(0).run(millis).world.machines().forEach(Machine::losePower);
            site.run(300).world.machines().forEach(Machine::start);
            site.run(25_000);
            assertThat(missedFrom(site, window)).isEqualTo(1);
        }
    }

    @Test
    void batchesFetchedAfterACutDoNotMakeADeadSourceAwaitedAfterARestart() {
        for (int seconds = 5; seconds < 9; seconds++) {
            var site = new TestSite(seconds).start();
            site.addProbes(6, false);
            Probe probe = site.addProbe(1, false).declare(50);
            site.run(3000).runToPhase(300).isolate(0);
            site.run(2000);
            probe.die();
            site.run(1000L * seconds).heal();
            site.run(500).machine(0).kill();
            site.machine(0).start();
            long window = site.run(300).window();
            site.machine(2).kill();
            assertThat(site.run(13_000).worstDelayMillis(window)).isLessThan(500);
        }
    }

    @Test
    void aResendThroughAPeerDoesNotMakeAMemberThatLostItsDiskAwaitADeadSource() {
        for (int seconds = 2; seconds < 7; seconds++) {
            TestSite site = resendAsAMemberReturnsEmpty(seconds);
            long window = site.window();
            site.machine(1).kill();
            assertThat(site.run(13_000).worstDelayMillis(window)).isLessThan(500);
        }
    }

    /** So long after its death, the member has yet to fetch any seal that names the source. */
    @Test
    void aMemberThatAloneAwaitsASourceLearnsThatFromTheSeals() {
        TestSite site = resendAsAMemberReturnsEmpty(30).run(5000);
        long window = site.window();
        site.machine(1).kill();
        assertThat(site.run(13_000).worstDelayMillis(window)).isLessThan(500);
    }

    @Test
    void aNewcomerIsNotMissingFromAWindowThatHasAllOfItsBatchesThoughAMemberRestarts() {
        for (int millis = 0; millis < 300; millis += 10) {
            var site = new TestSite(millis).start();
            long window = site.run(3000).runToPhase(520).window();
            long start = Windows.startMillis(window);
            site.save(1, TestSite.batch("new", start + 400, start + 500, false, 0));
            site.machine(2).kill();
            site.runToPhase(990).isolate(0);
            site.send(1, TestSite.STREAM, TestSite.batch("new", start + 500, start + 1000, true, 3), _ -> {});
            site.run(150).machine(0).run(() -> site.release(0));
            site.machine(0).disk().syncNanos = 50_000_000;
            site.run(50).heal();
            site.run(millis).machine(1).kill();
            site.world.machines().forEach(Machine::start);
            TestSite.Sealed sealed = site.run(3000).windows().get(window);
            assertThat(sealed.batches().size() + sealed.missing()).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {342, 2337, 5996})
    void aMemberThatLearnsOfASourceLateStillFollowsTheSealThatGivesUpOnIt(long seed) {
        RandomFaultsTest.churn(seed);
    }

    @Test
    void aFirstBatchThatWasStoredLongBeforeARestartStillAnnouncesItsSourceWhenItIsSentAgain() {
        var site = new TestSite(1).start();
        site.addProbes(6, false);
        site.run(3000).isolate(2);
        Batch first = TestSite.batch("a", site.world.millis() - 250, site.world.millis(), false, 0);
        site.send(2, TestSite.STREAM, first, _ -> {});
        site.run(7000).heal();
        site.run(1000).world.machines().forEach(Machine::kill);
        site.world.machines().forEach(Machine::start);
        var receipt = (SaveOutcome.Saved) site.run(1000).save(0, first);
        Batch backlog = TestSite.batch("a", first.until(), site.run(3000).world.millis(), true, 9);
        assertThat(SavingTest.late(site.save(1, backlog)))
                .allMatch(window -> Windows.startMillis(window) < receipt.openFromMillis());
    }

    private static TestSite resendAsAMemberReturnsEmpty(int secondsAfterDeath) {
        var site = new TestSite(secondsAfterDeath).start();
        Probe probe = site.addProbes(6, false).getFirst().sendHeadsUps();
        site.run(20_000).runToPhase(300);
        probe.die();
        site.run(1000L * secondsAfterDeath).machine(0).kill();
        site.machine(0).disk().wipe();
        site.machine(0).start();
        site.world.runUntil(() -> site.ingest(0).trios().getFirst().ready(), Duration.ofSeconds(1));
        site.save(1, probe.sent.get(10).batch);
        return site.run(500);
    }

    private static int missedFrom(TestSite site, long window) {
        assertThat(site.windows().lastKey()).isGreaterThan(site.window() - 3);
        return site.windows().tailMap(window).values().stream()
                .mapToInt(TestSite.Sealed::missing)
                .sum();
    }
}
