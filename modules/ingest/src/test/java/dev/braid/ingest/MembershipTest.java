package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Trio;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @Test
    void aMemberIsReplacedWhileEachNodeHearsOfItAtItsOwnTime() {
        for (int seed = 0; seed < 60; seed++) {
            var site = new TestSite(seed, 4).start();
            var random = site.world.forkRandom();
            int old = seed % 3;
            site.addProbes(8, false);
            if (random.nextBoolean()) site.run(5000).machine(old).kill();
            site.run(random.nextLong(5000));
            site.trios.set(0, site.trio(TestSite.SITE, old == 0 ? 3 : 0, old == 1 ? 3 : 1, old == 2 ? 3 : 2));
            site.version++;
            for (int node = 0; node < 4; node++) {
                int index = node;
                site.world.after(
                        Duration.ofMillis(random.nextLong(3000)),
                        () -> site.machine(index).run(() -> site.tell(index)));
            }
            assertThat(site.run(8000).ingest(3).trios().getFirst().whole()).isTrue();
            assertThat(site.worstDelayMillis(TestSite.FIRST_WINDOW))
                    .as("seed " + seed)
                    .isLessThan(1000);
            site.machine((old + 1) % 3).kill();
            site.machine((old + 1) % 3).disk().wipe();
            site.run(5000).machine((old + 1) % 3).start();
            Promises.check(site);
        }
    }

    /** A frozen disk stops its loop. The probes still list it, and it neither takes nor refuses their batches. */
    @Test
    void aReplacedMemberThatStandsStillMakesNoProbeLate() {
        for (int seed = 0; seed < 20; seed++) {
            var site = new TestSite(seed, 4).start();
            var random = site.world.forkRandom();
            site.addProbe(2, false).declare(500);
            site.addProbe(2, false).sendHeadsUps(500);
            site.addProbe(2, true);
            for (int other = 0; other < 6; other++) site.addProbe(other % 2, false);
            site.world.after(Duration.ofMillis(3000 + random.nextLong(4000)), site.machine(2)::pause);
            site.run(5000).trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
            site.publish();
            site.run(3500 + random.nextLong(5000)).machine(2).resume();
            Promises.check(site);
        }
    }

    @Test
    void replacingADeadMemberEndsARestartsWait() {
        var site = new TestSite(1, 4).start();
        site.addProbes(8, false);
        site.run(3000).machine(2).kill();
        site.run(3000).machine(0).losePower();
        site.machine(0).start();
        assertThat(site.run(5000).ingest(0).ready()).isFalse();
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
        site.publish();
        assertThat(site.run(1000).ingest(0).ready()).isTrue();
        Promises.check(site);
    }

    @Test
    void anyNodeOfASiteWithSeveralTriosSavesAndExportsEverything() {
        var site = new TestSite(1, 7);
        site.trios = new ArrayList<>(
                List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5), site.trio("ams+3", 5, 6, 0)));
        site.start().addProbes(21, false);
        site.addProbes(7, true);
        site.run(5000).machine(5).kill();
        site.run(5000).machine(5).start();
        site.run(5000).machine(1).pause();
        site.run(5000).machine(1).resume();
        for (var windows : site.sealed.values())
            assertThat(windows.get(TestSite.FIRST_WINDOW + 3).batches()).isNotEmpty();
        Promises.check(site);
    }

    @Test
    void aStrayResendDoesNotHideWhichForwarderASourceReliesOn() {
        for (int home = 0; home < 6; home++)
            for (int stray = 0; stray < 6; stray++) {
                var site = new TestSite(home, 6);
                site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
                Probe probe = site.start().addProbe(home, true);
                site.addProbes(18, false);
                site.run(8000).runToPhase(600).save(stray, probe.sent.get(3).batch);
                site.isolate(home);
                site.run(4000).heal();
                assertThat(site.run(2000).probes.getFirst().lateWindows())
                        .as("%d, then %d", home, stray)
                        .isEmpty();
            }
    }

    @Test
    void aSourceThatTakesTheNodesOfTwoTriosInTurnIsNotLateWhenOneFreezes() {
        for (int frozen = 0; frozen < 6; frozen++)
            for (long batchMillis : new long[] {500, 1000}) {
                var site = new TestSite(frozen, 6);
                site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
                Probe probe = site.start().addProbe(0, true);
                probe.takesTurns = true;
                probe.batchMillis = batchMillis;
                site.addProbes(18, false);
                site.run(15_100).machine(frozen).pause();
                site.run(6000).machine(frozen).resume();
                assertThat(site.run(5000).probes.getFirst().lateWindows())
                        .as("node %d, batches of %d ms", frozen, batchMillis)
                        .isEmpty();
            }
    }

    @Test
    void aForwardedSourceThatMovesToAFrozenMemberOfItsOwnTrioIsNotLate() {
        for (int member = 0; member < 3; member++) {
            var site = new TestSite(member, 6);
            site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
            Probe probe = site.start().addProbe(outsider(site), true);
            site.addProbes(18, false);
            int frozen = 3 - outsider(site) + member;
            site.run(15_000).machine(frozen).pause();
            site.run(4000).runToPhase(900);
            probe.node = frozen;
            site.run(5000).machine(frozen).resume();
            assertThat(site.run(3000).probes.getFirst().lateWindows())
                    .as("node %d", frozen)
                    .isEmpty();
        }
    }

    @Test
    void norIsOneThatDeclaresItsTimeAndMovesToAFrozenNodeOfAnotherTrio() {
        var site = new TestSite(1, 6);
        site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
        int frozen = outsider(site.start());
        Probe probe = site.addProbe(3 - frozen, true).declare(3000);
        site.addProbes(18, false);
        site.run(15_000).machine(frozen).pause();
        site.run(4000).runToPhase(900);
        probe.node = frozen;
        site.run(1500).machine(frozen).resume();
        site.run(5000);
        assertThat(probe.lateWindows()).isEmpty();
    }

    @Test
    void aForwardedSourceThatDiesAsAnyNodeFailsCostsItsDeclaredTime() {
        for (int failed = 0; failed < 6; failed++) {
            TestSite site = withForwardedSource(failed);
            long window = site.runToPhase(600).window();
            site.machine(failed).kill();
            site.probes.getFirst().die();
            assertThat(delayOfFirstSource(site.run(12_000), window))
                    .as("node %d", failed)
                    .isLessThan(1300);
        }
    }

    /** Both of its offers may then be lost, and it tries a third node only after its timeout. */
    @Test
    void aForwardedSourceGetsTheFailoverGraceIfTwoNodesFail() {
        for (int second = 1; second < 6; second++) {
            TestSite site = withForwardedSource(second);
            site.runToPhase(600).machine(outsider(site)).pause();
            site.machine((outsider(site) + second) % 6).pause();
            site.probes.getFirst().fallSilent(4000);
            assertThat(site.run(8000).probes.getFirst().lateWindows())
                    .as("node %d", second)
                    .isEmpty();
        }
    }

    private static TestSite withForwardedSource(long seed) {
        var site = new TestSite(seed, 6);
        site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
        site.start().addProbe(outsider(site), false).declare(500).returnsHome = true;
        site.addProbes(18, false);
        return site.run(15_000);
    }

    private static int outsider(TestSite site) {
        return site.trioOf("probe-0").name().equals("ams") ? 3 : 0;
    }

    private static long delayOfFirstSource(TestSite site, long window) {
        String trio = site.trioOf("probe-0").name();
        return site.sealed.get(trio).get(window).atMillis() - Windows.endMillis(window);
    }

    /** Its first node is frozen. The second is slow to read, and the trio has never heard of it. */
    @Test
    void aDeclaringSourceThatMovesFromOneForwarderToABusyOneIsNotLate() {
        var site = new TestSite(1, 6);
        site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
        int home = outsider(site);
        site.start().addProbe(home, true).failoverMillis = 3000;
        site.addProbes(18, false);
        site.run(15_000).runToPhase(900).machine(home).pause();
        site.parseMillis[home + 1] = 1500;
        site.run(7000).parseMillis[home + 1] = 0;
        site.machine(home).resume();
        assertThat(site.run(5000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aSourceThatASlowWayFromItsForwarderHoldsBackIsWaitedFor() {
        for (int home = 0; home < 6; home++)
            for (long delayMillis : new long[] {245, 400, 900}) {
                var site = new TestSite(home, 6);
                site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
                Probe probe = site.start().addProbe(home, true);
                if (site.trioOf(probe.name).members().contains(site.ids.get(home))) continue;
                site.addProbes(18, false);
                site.run(3000).wires.extraNanos.put(site.ids.get(home), delayMillis * 1_000_000);
                site.run(30_000).wires.extraNanos.clear();
                assertThat(site.run(5000).probes.getFirst().lateWindows())
                        .as("%d ms from %d", delayMillis, home)
                        .isEmpty();
            }
    }

    @Test
    void aSourceWhoseBatchIsStuckAtAForwarderThatStillAnswersIsWaitedFor() {
        var site = new TestSite(1, 6);
        site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
        int home = site.trioOf("probe-0").name().equals("ams") ? 3 : 0;
        site.start().addProbe(home, true).rows = 1000;
        site.addProbes(18, false);
        site.run(15_000).runToPhase(100).wires.largestBytes.put(site.ids.get(home), 600);
        site.run(8000).wires.largestBytes.clear();
        assertThat(site.run(3000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aForwardedBatchThatReachesACutOffMemberLateDoesNotProlongTheWaitForADeadSource() {
        for (int node = 0; node < 6; node++) {
            var site = new TestSite(node, 6);
            site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
            Trio trio = site.trioOf("probe-0");
            if (!trio.members().contains(site.ids.get(node))) continue;
            site.start().addProbe((node + 3) % 6, true);
            site.addProbes(18, false);
            long window = site.run(3000).runToPhase(700).window();
            site.isolate(node);
            site.machine(node).disk().syncNanos = 100_000_000;
            site.run(100).probes.getFirst().die();
            site.run(700).heal();
            site.run(1000).machine(node).disk().syncNanos = 1_000_000;
            assertThat(site.run(12_000).sealed.get(trio.name()).get(window).atMillis() - Windows.endMillis(window))
                    .as("node %d", node)
                    .isLessThan(10_030);
        }
    }

    /** The batch is too far ahead for the member that is asked second, and no longer for the first when that one wakes. */
    @Test
    void aForwardedBatchIsRefusedForGoodOnlyIfNoMemberCanStillSaveIt() {
        int refused = 0;
        for (int paused = 0; paused < 3; paused++) {
            var site = new TestSite(1, 6);
            site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
            int first = site.trioOf("a").name().equals("ams") ? 0 : 3;
            long ahead = site.start().run(3000).world.millis() + 11_000;
            site.machine(first + paused).pause();
            SaveOutcome outcome = site.save(3 - first, TestSite.batch("a", ahead, ahead + 100, true, 1));
            site.run(2000).machine(first + paused).resume();
            var exported = site.run(15_000).export(first, Windows.of(ahead), Windows.of(ahead));
            if (!(outcome instanceof SaveOutcome.OutOfTime)) continue;
            assertThat(exported).isEmpty();
            refused++;
        }
        assertThat(refused).isEqualTo(2);
    }

    @Test
    void aSiteThatHasYetToOpenSaysSoAtOnce() {
        var unopened = new TestSite(1);
        unopened.opened = false;
        long now = unopened.start().world.millis();
        assertThat(unopened.open(0, unopened.window(), unopened.window())).isInstanceOf(ExportOutcome.NotYet.class);
        assertThat(unopened.save(0, TestSite.batch("a", now - 100, now, true, 1)))
                .isInstanceOf(SaveOutcome.Unavailable.class);
        assertThat(unopened.world.millis() - now).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasLeftATrioDeletesItsLogOnceThatHasExpired(boolean restarts) {
        var site = new TestSite(1, 4);
        site.keepWindows = 100;
        site.start().addProbes(3, false);
        long left = site.run(10_000).window();
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 3));
        site.publish();
        site.run(1000);
        if (restarts) {
            site.machine(2).losePower();
            site.machine(2).start();
        }
        assertThat(site.run(90_000).machine(2).disk().copy().keySet()).anyMatch(name -> name.startsWith("ingest/"));
        site.run(109_000);
        assertThat(site.ingest(0).sealedLog(TestSite.SITE).oldestKept()).isGreaterThan(left);
        assertThat(site.machine(2).disk().copy().keySet()).containsExactly("witnessed");
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 2));
        site.publish();
        assertThat(site.run(200_000).warnings(2)).isEmpty();
    }

    @Test
    void aSourceThatStillUsesARetiredTriosNodeIsNotLateWhenThatFreezes() {
        var site = new TestSite(1, 6);
        site.buckets = site.buckets();
        site.trios.add(new Trio(
                "ams+2", TestSite.SITE, site.ids.subList(0, 3), site.ids.subList(3, 6), true, List.of(), List.of()));
        Probe probe = site.start().addProbe(3, true);
        for (int i = 0; i < 18; i++) site.addProbe(i % 3, false);
        site.run(15_000).machine(3).pause();
        site.run(6000).machine(3).resume();
        site.addProbes(18, false).forEach(Probe::sendHeadsUps);
        site.run(15_000);
        assertThat(probe.lateWindows()).isEmpty();

        long window = site.window();
        site.probes.getLast().die();
        assertThat(site.run(12_000).worstDelayMillis(window))
                .as("nodes with no seat vouch too")
                .isLessThan(1000);
    }
}
