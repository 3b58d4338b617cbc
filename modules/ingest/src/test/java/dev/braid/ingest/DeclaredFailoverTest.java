package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A source that declares its failover time is never late, and costs its grace and that time if it dies with a member. */
class DeclaredFailoverTest {
    private static final int FAILOVER_MILLIS = 500;

    private static final List<Consumer<TestSite>> FAILURES = List.of(
            site -> site.machine(0).kill(),
            site -> site.machine(0).pause(),
            site -> {
                site.isolate(0);
                site.cutFromClients(0);
            },
            site -> {
                for (int refusal = 0; refusal < 30; refusal++)
                    site.world.after(
                            Duration.ofMillis(200L * refusal),
                            () -> site.machine(0).run(() -> site.ingest(0).turnedAway()));
            });

    @Test
    void aSourceThatDiesAsAMemberFailsCostsItsGraceAndItsFailoverTime() {
        for (int failure = 0; failure < FAILURES.size(); failure++)
            for (long phase = 10; phase < 1000; phase += 120) {
                TestSite site = declaring(phase, 30);
                long window = site.runToPhase(phase).window();
                FAILURES.get(failure).accept(site);
                site.probes.get((int) (phase / 120 % 3)).die();
                assertThat(site.run(6000).worstDelayMillis(window))
                        .as("failure %d at %d", failure, phase)
                        .isBetween(1000L, 1030L);
                site.heal();
                site.machine(0).start().resume();
                Promises.check(site.run(2000));
            }
    }

    @Test
    void aSourceThatTakesAllOfItsFailoverTimeIsNeverLate() {
        for (Consumer<TestSite> failure : FAILURES)
            for (int millis : new int[] {500, 2000, 2900}) {
                TestSite site = declaring(millis, 30);
                site.addProbe(0, false).declare(millis).returnsHome = millis == FAILOVER_MILLIS;
                failure.accept(site.run(2000).runToPhase(990));
                site.run(15_000).heal();
                site.machine(0).start().resume();
                Promises.check(site.run(2000));
            }
    }

    @Test
    void aSourceMayRelyOnALongerTimeFromItsFirstReceipt() {
        for (Consumer<TestSite> failure : FAILURES) {
            TestSite site = declaring(1, 30);
            Probe probe = site.addProbe(0, false).declare(FAILOVER_MILLIS);
            site.run(2000).runToPhase(700);
            probe.declare(2500);
            failure.accept(site.runToPhase(990));
            assertThat(site.run(8000).probes.getLast().lateWindows()).isEmpty();
        }
    }

    @Test
    void aShorterTimeBindsASourceOnlyAfterFiveSeconds() {
        for (int sinceMillis : new int[] {300, 6000}) {
            TestSite site = declaring(1, 30);
            Probe probe = site.addProbe(0, false).declare(2500);
            site.run(2000);
            probe.declare(FAILOVER_MILLIS);
            long window = site.run(sinceMillis).runToPhase(600).window();
            site.machine(0).kill();
            probe.die();
            assertThat(site.run(6000).worstDelayMillis(window) / 100).isEqualTo(sinceMillis < 5000 ? 30 : 10);
        }
    }

    @Test
    void theWaitsForDifferentSourcesDoNotAddUp() {
        TestSite site = declaring(1, 90);
        long window = site.window();
        site.machine(0).pause();
        for (int dead = 0; dead < 30; dead++) site.run(400).probes.get(dead).die();
        assertThat(site.run(3000).worstDelayMillis(window)).isBetween(1000L, 1030L);
    }

    @Test
    void aMemberThatWakesToOldRequestsDoesNotProlongTheWaitForADeadSource() {
        for (long wakeMillis = 600; wakeMillis < 900; wakeMillis += 100) {
            TestSite site = declaring(wakeMillis, 30);
            long window = site.runToPhase(450).window();
            site.machine(0).pause();
            site.run(70).probes.getFirst().die();
            site.machine(0).disk().syncNanos = 100_000_000;
            site.run(480 + wakeMillis).machine(0).resume();
            assertThat(site.run(4000).windows().get(window).atMillis() - Windows.endMillis(window))
                    .as("woken %d ms after the window's end", wakeMillis)
                    .isLessThan(1030);
        }
    }

    @Test
    void aRequestThatACutOffMemberAnswersLateDoesNotProlongTheWaitForADeadSource() {
        for (long healMillis = 100; healMillis < 900; healMillis += 100) {
            TestSite site = declaring(healMillis, 30);
            long window = site.runToPhase(400).window();
            site.isolate(0);
            site.run(400).probes.getFirst().die();
            site.run(200 + healMillis).heal();
            assertThat(site.run(4000).worstDelayMillis(window))
                    .as("healed %d ms after the window's end", healMillis)
                    .isLessThan(1030);
        }
    }

    @Test
    void aMemberThatStuttersCostsNoMoreThanOneThatIsDead() {
        TestSite site = declaring(1, 90);
        long window = site.window();
        for (int dead = 0; dead < 20; dead++) {
            site.machine(0).pause();
            site.run(400).machine(0).resume();
            site.run(300).probes.get(dead).die();
        }
        assertThat(site.run(3000).worstDelayMillis(window)).isBetween(500L, 1030L);
        Promises.check(site);
    }

    @Test
    void aSourceThatABusyMemberHoldsBackIsWaitedForByTheOthers() {
        TestSite site = declaring(1, 9);
        site.addProbe(0, true).failoverMillis = FAILOVER_MILLIS;
        site.run(2000).parseMillis[0] = 400;
        site.run(30_000).parseMillis[0] = 0;
        Promises.check(site.run(5000));
    }

    @Test
    void soIsOneWhoseReceiptsTakeLongerThanItsFailoverTimeAtEveryMember() {
        TestSite site = declaring(1, 9);
        site.probes.forEach(probe -> probe.batchMillis = 1000);
        site.world.machines().forEach(machine -> machine.disk().syncNanos = 150_000_000);
        long from = site.run(3000).runToPhase(0).world.millis();
        for (int sent = 0; sent < 60; sent++, from += 100) {
            Batch batch = TestSite.batch("a", from - 100, from, false, 1);
            int first = sent;
            SaveOutcome outcome = site.await(reply -> {
                site.send(first % 3, TestSite.STREAM, batch, 100, reply);
                site.run(100).send((first + 1) % 3, TestSite.STREAM, batch, 100, reply);
            });
            if (sent > 10)
                assertThat(SavingTest.late(outcome)).as("batch %d", sent).isEmpty();
        }
    }

    @Test
    void aRefusalProlongsOnlyTheWaitForTheSourceThatWasRefused() {
        TestSite site = declaring(1, 30);
        long window = site.window();
        site.probes.getFirst().die();
        site.machine(0).disk().capacityBytes = 0;
        site.addProbe(0, false).rows = 100_000;
        assertThat(site.run(6000).worstDelayMillis(window)).isLessThan(1030);
    }

    @Test
    void aSourceWhoseOffersWereAllLostInAnOutageIsWaitedForOnceTheOthersAreBack() {
        TestSite site = new TestSite(1).start();
        List<Probe> probes = site.addProbes(3, false);
        probes.forEach(probe -> probe.declare(100));
        site.run(3000).runToPhase(850).probes.forEach(probe -> probe.fallSilent(900));
        probes.getFirst().fallSilent(3500);
        assertThat(site.run(8000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aBriefCutOfASiteWithFewSourcesDoesNotCount() {
        TestSite site = new TestSite(1).start();
        site.addProbes(3, false).forEach(probe -> probe.declare(100));
        site.run(3000).runToPhase(900).probes.getFirst().fallSilent(705);
        site.runToPhase(100).probes.forEach(probe -> probe.fallSilent(probe.name.equals("probe-0") ? 505 : 350));
        assertThat(site.run(5000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aWaitNamesItsRule() {
        TestSite site = declaring(1, 9);
        Probe slowToFailOver = site.addProbe(0, false).declare(5000);
        Probe undeclared = site.addProbe(0, true);
        site.run(2000).runToPhase(100).machine(0).kill();
        slowToFailOver.die();
        assertThat(problems(site.run(4000))).contains(slowToFailOver.name, "its declared failover time");

        site.run(6000).machine(0).start();
        site.run(3000).runToPhase(100).machine(1).kill();
        undeclared.die();
        assertThat(problems(site.run(4000))).contains(undeclared.name, "failover_grace");
    }

    private static String problems(TestSite site) {
        return site.ingest(2).warnings().stream().map(Warning::problem).toList().toString();
    }

    private static TestSite declaring(long seed, int probes) {
        var site = new TestSite(seed).start();
        site.addProbes(probes, false).forEach(probe -> probe.failoverMillis = FAILOVER_MILLIS);
        return site.run(3000);
    }
}
