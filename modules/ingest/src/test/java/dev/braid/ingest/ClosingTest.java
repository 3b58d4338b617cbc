package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aHealthySiteSealsWithinAFewSyncs() {
        site.addProbes(30, false);
        assertThat(site.run(10_000).worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(8);
        Promises.check(site);
    }

    @Test
    void hedgingProbesCostAboutOneHedgeWhicheverNodeDiesOrFreezes() {
        for (int run = 0; run < 24; run++) {
            var other = new TestSite(run).start();
            other.addProbes(12, false);
            other.run(3000).runToPhase(new long[] {0, 1, 400, 900}[run / 6]);
            if (run % 2 == 0) other.machine(run % 3).kill();
            else other.machine(run % 3).pause();
            assertThat(other.run(6000).worstDelayMillis(TestSite.FIRST_WINDOW))
                    .as("run " + run)
                    .isLessThan(100);
            other.machine(run % 3).start().resume();
            assertThat(other.run(6000).worstDelayMillis(TestSite.FIRST_WINDOW))
                    .as("run " + run)
                    .isLessThan(100);
            Promises.check(other);
        }
    }

    @Test
    void aSourceThatDiesIsGivenUpOnAfterTheGraceAndOnlyOnce() {
        site.addProbes(9, false).forEach(Probe::sendHeadsUps);
        long window = site.run(3000).runToPhase(300).window();
        site.probes.getFirst().die();
        assertThat(site.run(5000).worstDelayMillis(window)).isBetween(500L, 520L);
        assertThat(site.worstDelayMillis(window + 1)).isLessThan(8);
        assertThat(site.windows().get(window).missing()).isOne();
        assertThat(site.windows().get(window + 1).missing()).isZero();
        Promises.check(site);
    }

    @Test
    void aSourceThatComesBackIsAwaitedAgain() {
        Probe probe = site.addProbes(9, false).getFirst().sendHeadsUps();
        long window = site.run(3000).runToPhase(300).window();
        probe.fallSilent(3000);
        site.run(5000).runToPhase(600);
        probe.fallSilent(800);
        site.run(3000);
        assertThat(probe.lateWindows()).containsExactly(window, window + 1, window + 2);
        Promises.check(site);
    }

    @Test
    void aNaiveSourceOfAFrozenNodeIsWaitedFor() {
        site.addProbes(9, false);
        site.addProbes(3, true);
        site.run(3000).machine(1).pause();
        assertThat(site.run(9000).worstDelayMillis(TestSite.FIRST_WINDOW)).isBetween(2000L, 3200L);
        site.machine(1).resume();
        Promises.check(site);
    }

    @Test
    void aSourceThatVanishesWithItsNodeGetsTheFailoverGrace() {
        Probe probe = site.addProbes(9, false).getFirst();
        site.run(3000).machine(0).kill();
        probe.die();
        assertThat(site.run(15_000).worstDelayMillis(TestSite.FIRST_WINDOW)).isBetween(9500L, 11_000L);
        Promises.check(site);
    }

    @Test
    void halfOfTheSourcesAreWaitedForThroughALongOutage() {
        List<Probe> silent = site.addProbes(10, false).subList(0, 5);
        site.run(3000);
        silent.forEach(probe -> probe.fallSilent(120_000));
        assertThat(site.run(60_000).warnings(0)).contains("ingest-waiting-for-sources");
        site.run(65_000);
        silent.forEach(probe -> assertThat(probe.lateWindows()).isEmpty());
        Promises.check(site);
    }

    @Test
    void theOutageGraceEndsAfterFiveMinutes() {
        site.addProbes(2, false);
        site.run(3000).probes.forEach(Probe::die);
        assertThat(site.run(310_000).worstDelayMillis(TestSite.FIRST_WINDOW)).isBetween(300_000L, 302_000L);
    }

    @Test
    void onceMostAreBackTheOthersGetTheFailoverGrace() {
        site.addProbes(10, false);
        site.run(3000).probes.forEach(probe -> probe.fallSilent(20_000));
        site.probes.getFirst().die();
        assertThat(site.run(40_000).worstDelayMillis(TestSite.FIRST_WINDOW)).isBetween(29_000L, 31_000L);
        Promises.check(site);
    }

    @Test
    void sourcesThatJustCoveredAWindowCountTowardsAnOutage() {
        site.addProbes(10, false);
        site.run(3000).runToPhase(900).probes.subList(0, 3).forEach(probe -> probe.fallSilent(8000));
        site.runToPhase(100).probes.subList(3, 10).forEach(probe -> probe.fallSilent(8000));
        site.run(12_000).probes.forEach(probe -> assertThat(probe.lateWindows()).isEmpty());
    }

    @Test
    void anOperatorCanReleaseASite() {
        site.addProbes(4, false);
        site.run(3000).probes.subList(0, 3).forEach(Probe::die);
        site.run(20_000);
        assertThat(site.<Integer>await(reply -> site.machine(2).run(() -> reply.accept(site.release(2)))))
                .isEqualTo(3);
        assertThat(site.run(1000).windows().lastKey()).isEqualTo(site.window() - 1);
        Promises.check(site);
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 1500})
    void aReleaseSparesSourcesThatAreSendingTheirBacklog(long pauseMillis) {
        long until = site.run(3000).world.millis();
        for (int source = 0; source < 4; source++)
            site.save(0, TestSite.batch("p" + source, until - 250, until, false, 1));
        site.run(30_000);
        for (int round = 0; round < 20; round++, until += 250) {
            for (int source = 0; source < 4; source++)
                assertThat(SavingTest.late(site.save(0, TestSite.batch("p" + source, until, until + 250, false, 1))))
                        .isEmpty();
            site.run(pauseMillis);
            if (round == 3) assertThat(release()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleaseEndsTheWaitForSilentSourcesWhateverTheySentLast(boolean lastBeyondAGap) {
        long until = site.run(3000).world.millis();
        for (int source = 0; source < 4; source++)
            site.save(0, TestSite.batch("p" + source, until - (lastBeyondAGap ? 250 : 240_000), until, false, 1));
        site.run(20_000);
        if (lastBeyondAGap) site.save(0, TestSite.batch("p0", until + 4750, until + 5000, true, 1));
        assertThat(site.run(20_000).windows().lastKey()).isLessThan(site.window() - 15);
        assertThat(release()).isEqualTo(4);
        assertThat(site.run(1000).windows().lastKey()).isEqualTo(site.window() - 1);
    }

    private int release() {
        return site.await(reply -> site.machine(2).run(() -> reply.accept(site.release(2))));
    }

    @Test
    void aSourceWithASlowClockHoldsOneWindowForLessThanTwoGraces() {
        site.addProbes(9, false);
        Probe slow = site.run(15_000).addProbe(0, false);
        slow.clockMillis = -2700;
        slow.atFault = true;
        site.addProbe(1, false).clockMillis = 1900;
        long window = site.window();
        assertThat(site.run(10_000).worstDelayMillis(window)).isLessThan(1000);
        assertThat(site.worstDelayMillis(window + 1)).isLessThan(8);
        Promises.check(site);
    }

    @Test
    void oneWrongClockChangesNothing() {
        site.addProbes(9, false);
        for (int node = 0; node < 3; node++)
            for (long error : new long[] {3_600_000, -3_600_000}) {
                site.run(5000).machine(node).stepClock(error);
                assertThat(site.run(3000).warnings(node)).contains("ingest-clock-wrong");
                site.machine(node).mendClock();
            }
        assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW)).isLessThan(8);
        assertThat(site.windows().lastKey()).isLessThan(site.window());
        Promises.check(site);
    }

    @Test
    void messagesThatQueueForLongDoNotDragTheSitesClockBack() {
        site.addProbes(3, false);
        for (int step = 0; step < 600; step++) site.run(100).wires.delayNanos += 25_000_000;
        long now = site.world.millis();
        for (int node = 0; node < 3; node++) {
            assertThat(site.warnings(node)).doesNotContain("ingest-clock-wrong");
            assertThat(site.save(node, TestSite.batch("a", now, now + 9000, false, 1)))
                    .isNotInstanceOf(SaveOutcome.OutOfTime.class);
        }
    }

    @Test
    void theSitesClockStandsStillWhileTwoClocksThatSteppedBackCatchUp() {
        site.addProbes(3, false);
        long before = site.run(3000).world.millis();
        for (int node = 0; node < 2; node++) site.machine(node).stepClock(-5000);
        Batch early = TestSite.batch("a", before + 60_000, before + 61_000, false, 1);
        site.run(2000);
        for (int node = 0; node < 3; node++)
            assertThat(((SaveOutcome.OutOfTime) site.save(node, early)).serverTimeMillis())
                    .isBetween(before - 100, before + 1100);
    }

    @Test
    void aSiteWithoutSourcesSealsThousandsOfWindowsAtOnce() {
        var idle = new TestSite(2).unsharded();
        idle.firstWindow -= 10_000;
        assertThat(idle.start().run(1000).windows()).hasSize(10_001);
        assertThat(idle.run(5000).worstDelayMillis(TestSite.FIRST_WINDOW + 1)).isLessThan(8);
    }

    @Test
    void anIdleTrioSendsLittle() {
        long before = site.run(3000).wires.messages;
        assertThat(site.run(10_000).wires.messages - before).isLessThanOrEqualTo(10L * 14 * site.shards);
    }

    @Test
    void threeMembersWithTheSameBatchesSealAfterOneSyncOfTheirOwn() {
        site.addProbes(30, false);
        site.run(15_000).world.machines().forEach(machine -> machine.disk().syncNanos = 10_000_000);
        long window = site.window();
        // The last batches may have to wait for a sync that is under way.
        assertThat(site.run(30_000).worstDelayMillis(window)).isLessThan(23);
        Promises.check(site);
    }

    @Test
    void aSlowFirstMemberHoldsUpNoSeal() {
        for (int i = 0; i < 10; i++) site.addProbe(1 + i % 2, false);
        long window = site.run(3000).window();
        for (int second = 0; second < 20; second++) {
            site.runToPhase(990).machine(0).pause();
            site.run(40).machine(0).resume();
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(8);
        Promises.check(site);
    }
}
