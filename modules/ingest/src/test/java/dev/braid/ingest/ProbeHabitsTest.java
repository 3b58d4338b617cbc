package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * A probe that sends at least once a second, tries another node within 5 s and keeps up is never late through one fault,
 * however it picks its nodes. Choose seeds as for {@link RandomFaultsTest}.
 */
class ProbeHabitsTest {
    static final int WAYS = 5;

    private static final long[] BATCH_MILLIS = {100, 250, 300, 500, 1000, 1000};

    @TestFactory
    Stream<DynamicTest> noProbeIsLateThroughOneFault() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 200))
                .mapToObj(seed -> DynamicTest.dynamicTest("habits, seed " + seed, () -> run(seed)));
    }

    @TestFactory
    Stream<DynamicTest> norBesideSlowClocksOrOnANarrowUplink() {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 30))
                .mapToObj(seed -> DynamicTest.dynamicTest(
                        "odd habits, seed " + seed, () -> run(seed, ProbeHabitsTest::addOddProbes)));
    }

    @Test
    void aProbeThatSendsOnceASecondIsOnTimeAtEveryPhaseAndCostsLittleIfItDies() {
        for (long phase = 50; phase < 1000; phase += 100) {
            TestSite site = new TestSite(phase).start().run(1000);
            site.addProbes(9, false);
            Probe probe = site.addProbe(0, false).sendHeadsUps();
            probe.batchMillis = 1000;
            probe.phaseMillis = phase;
            assertThat(site.run(8000).probes.getLast().lateWindows()).isEmpty();
            probe.die();
            assertThat(site.run(4000).worstDelayMillis(TestSite.FIRST_WINDOW))
                    .isBetween(Math.max(500, phase + 250), phase + 720);
            Promises.check(site);
        }
    }

    @Test
    void itsHeadsUpIsInTimeThoughItsClockIsSlowByHalfAGrace() {
        for (long slowMillis = 50; slowMillis <= 250; slowMillis += 50)
            for (long phase = 50; phase < 1000; phase += 300) {
                TestSite site = new TestSite(phase).start().run(1000);
                site.addProbes(9, false);
                Probe probe = site.addProbe(0, false).sendHeadsUps(500);
                probe.batchMillis = 1000;
                probe.phaseMillis = phase;
                probe.clockMillis = -slowMillis;
                site.run(12_000).machine(0).pause();
                assertThat(site.run(3000).probes.getLast().lateWindows())
                        .as("%d ms slow, at %d", slowMillis, phase)
                        .isEmpty();
            }
    }

    @Test
    void aNodesOnlyFrequentSenderIsWaitedForThroughACutOfAnyLength() {
        for (long length = 150; length < 1200; length += 35)
            for (long phase = 50; phase < 1000; phase += 100) {
                TestSite site = new TestSite(length).start().run(1000);
                for (int i = 0; i < 6; i++) site.addProbe(1 + i % 2, false);
                site.addProbe(0, true).queueMillis = 3;
                Probe seldom = site.addProbe(0, false);
                seldom.batchMillis = 1000;
                seldom.phaseMillis = phase;
                seldom.returnsHome = true;
                site.run(4000).runToPhase(2).cutFromClients(0);
                site.run(length).heal();
                assertThat(site.run(4000).probes)
                        .as("a cut of %d ms, beside a probe at %d", length, phase)
                        .allMatch(probe -> probe.lateWindows().isEmpty());
            }
    }

    @Test
    void aProbeThatGoesBackToAConnectionWhichIsStillBackingOffAfterACutIsWaitedFor() {
        for (int failoverMillis : new int[] {0, 1000})
            for (long sinceMillis = 500; sinceMillis < 6000; sinceMillis += 1100) {
                TestSite site = new TestSite(sinceMillis).start();
                site.addProbes(9, false).forEach(probe -> probe.returnsHome = true);
                Probe kept = site.addProbe(1, false);
                kept.failoverMillis = failoverMillis;
                site.run(13_000).cutFromClients(0);
                site.run(7000).heal();
                site.run(sinceMillis).runToPhase(900);
                kept.fallSilent(1000);
                assertThat(site.run(4000).probes.getLast().lateWindows())
                        .as("declaring %d, %d ms after the cut", failoverMillis, sinceMillis)
                        .isEmpty();
            }
    }

    @Test
    void aProbeThatIsCutOffFromOneNodeAfterAnotherHasItsWholeFailoverGrace() {
        for (long phase = 0; phase < 1000; phase += 130) {
            TestSite site = new TestSite(phase).start();
            site.addProbes(9, false).forEach(probe -> probe.returnsHome = true);
            Probe chased = site.addProbe(0, true);
            site.run(13_000).runToPhase(phase).cutFromClients(0);
            site.run(2900).cutFromClients(1);
            site.run(2900).heal();
            site.cutFromClients(1);
            site.cutFromClients(2);
            site.run(15_000).heal();
            assertThat(chased.sent).anyMatch(sent -> sent.receiptMillis - sent.batch.until() >= 9000);
            assertThat(chased.lateWindows()).isEmpty();
        }
    }

    @Test
    void besideADeadNodeAnOddProbeHoldsWindowsOnlyUntilItsHabitShows() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false);
        site.run(3000).machine(0).kill();
        site.addProbe(1, false).clockMillis = -4000;
        site.addProbe(1, false).batchMillis = 6000;
        long window = site.run(60_000).window();
        assertThat(site.run(40_000).worstDelayMillis(window)).isLessThan(520);
    }

    @Test
    void aForwardedProbeThatDiesBesideAFrozenMemberCostsItsLease() {
        for (int frozen = 1; frozen < 6; frozen += 2) {
            var site = new TestSite(frozen, 6);
            site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
            site.start();
            for (int i = 0; i < 24; i++) site.addProbe(0, false).takesTurns = i % 6 == 0;
            site.run(13_000).machine(frozen).pause();
            long window = site.run(15_000).window();
            Probe forwarded = site.probes.stream()
                    .filter(probe ->
                            !probe.takesTurns && site.trioOf(probe.name).name().equals("ams+2"))
                    .findFirst()
                    .orElseThrow();
            forwarded.vanish();
            assertThat(site.run(20_000).sealed.get("ams+2").get(window).atMillis() - Windows.endMillis(window))
                    .isBetween(10_000L, 10_100L);
        }
    }

    @Test
    void aProbeThatStartsInAnOutageMayLoseItsFailoverTimeBeforeItHasCaughtUp() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false);
        site.run(3000).world.machines().forEach(Machine::kill);
        Probe newcomer = site.run(1000).addProbe(0, true);
        newcomer.queueMillis = 50;
        site.run(6000).world.machines().forEach(Machine::start);
        site.world.runUntil(() -> newcomer.sent.get(1).receipt != null, Duration.ofSeconds(10));
        site.run(300).cutFromClients(newcomer.node);
        site.run(15_000).heal();
        assertThat(newcomer.lateWindows()).isEmpty();
    }

    @Test
    void aStreamDeclaresAFailoverTimeForSourcesThatDoNot() {
        var site = new TestSite(1);
        site.streams = List.of(site.streams.getFirst().withFailover(500));
        site.start().addProbes(12, false);
        long window = site.run(13_000).runToPhase(300).window();
        site.machine(0).kill();
        site.probes.getFirst().die();
        assertThat(site.run(6000).worstDelayMillis(window)).isBetween(1000L, 1030L);
        assertThat(site.warnings(1)).doesNotContain("ingest-failover-undeclared");
    }

    @Test
    void aSourceThatHoldsAWindowByDeclaringNothingIsNamedForTenMinutes() {
        TestSite site = new TestSite(1).start();
        site.addProbes(9, false);
        Probe plain = site.addProbe(0, true);
        site.run(3000).machine(0).pause();
        site.run(5000).machine(0).resume();
        assertThat(warnings(site.run(60_000), "ingest-failover-undeclared"))
                .singleElement()
                .asString()
                .contains("[" + plain.name + "]", "Braid-Failover-Ms");
        assertThat(site.run(550_000).warnings(1)).isEmpty();
    }

    @Test
    void sourcesThatAreLateByHabitAreNamedWithTheirCure() {
        TestSite site = new TestSite(1).start();
        site.addProbes(12, false);
        site.addProbe(0, false).batchMillis = 5000;
        site.addProbe(1, false).clockMillis = -3000;
        Probe unsteady = site.run(60_000).addProbe(2, false).sendHeadsUps();
        site.probes.getFirst().fallSilent(20_000);
        for (int turn = 0; turn < 8; turn++) site.run(5000).probes.getLast().fallSilent(2000);
        assertThat(warnings(site, "ingest-sources-late"))
                .satisfiesExactlyInAnyOrder(
                        seldom -> assertThat(seldom).contains("[probe-12]", "at least once a second"),
                        behind -> assertThat(behind).contains("[probe-13]", "by 3 s", "clocks"),
                        other -> assertThat(other).contains("[" + unsteady.name + "]", "network"));
    }

    private static List<String> warnings(TestSite site, String code) {
        return site.ingest(1).warnings().stream()
                .filter(warning -> warning.code().equals(code))
                .map(Warning::toString)
                .toList();
    }

    static void run(long seed) {
        run(seed, (_, _) -> {});
    }

    /** Of these, only one whose clock is off by over half a grace may be late. */
    private static void addOddProbes(TestSite site, SplittableRandom random) {
        for (Probe probe : site.probes) if (random.nextInt(4) == 0) probe.clockMillis = random.nextLong(-250, 250);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            Probe narrow = site.addProbe(random.nextInt(3), false);
            narrow.batchMillis = BATCH_MILLIS[random.nextInt(1, 4)];
            narrow.lanes = 1;
            narrow.queueMillis = random.nextLong(narrow.batchMillis / 3, narrow.batchMillis * 2 / 3);
            narrow.hedgeMillis = random.nextLong(50, 2900);
            switch (random.nextInt(3)) {
                case 0 -> narrow.declare((int) narrow.hedgeMillis);
                case 1 -> narrow.sendHeadsUps((int) narrow.hedgeMillis);
                default -> {}
            }
        }
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            Probe slow = site.addProbe(random.nextInt(3), false);
            pickHabits(slow, random);
            slow.clockMillis = -random.nextLong(250, random.nextBoolean() ? 2500 : 20_000);
            slow.atFault = true;
        }
    }

    private static void run(long seed, BiConsumer<TestSite, SplittableRandom> addOthers) {
        var site = new TestSite(seed).start();
        SplittableRandom random = site.world.forkRandom();
        boolean inStep = random.nextBoolean();
        for (int left = random.nextInt(3, random.nextBoolean() ? 10 : 40); left > 0; left--) {
            boolean naive = random.nextInt(4) == 0;
            Probe probe = site.addProbe(random.nextInt(3), naive);
            probe.batchMillis = BATCH_MILLIS[random.nextInt(BATCH_MILLIS.length)];
            probe.phaseMillis = inStep ? 0 : random.nextLong(probe.batchMillis);
            // One that waits 3 s at a time can't keep up if it keeps going back to a failed node.
            if (!naive) pickHabits(probe, random);
        }
        addOthers.accept(site, random);
        int member = random.nextInt(3), way = random.nextInt(WAYS);
        long length = random.nextLong(random.nextBoolean() ? 1500 : 25_000);
        site.run(3000 + random.nextLong(12_000));
        fail(site, member, way);
        long window = site.window();
        site.run(length).heal();
        site.machine(member).start().resume();
        site.run(6000);
        for (Probe probe : site.probes)
            if (!probe.atFault)
                assertThat(probe.lateWindows())
                        .as(
                                "%s of %d, batches of %d ms, clock %d, failover %d: way %d at member %d for %d ms, in window %d",
                                probe.name,
                                site.probes.size(),
                                probe.batchMillis,
                                probe.clockMillis,
                                probe.failoverMillis,
                                way,
                                member,
                                length,
                                window)
                        .isEmpty();
        Promises.check(site);
    }

    static void fail(TestSite site, int member, int way) {
        switch (way) {
            case 0 -> site.machine(member).kill();
            case 1 -> site.machine(member).pause();
            case 2 -> site.isolate(member);
            case 3 -> site.cutFromClients(member);
            default -> {
                site.isolate(member);
                site.cutFromClients(member);
            }
        }
    }

    static void pickHabits(Probe probe, SplittableRandom random) {
        switch (random.nextInt(4)) {
            case 0 -> probe.returnsHome = true;
            case 1 -> probe.takesTurns = true;
            case 2 -> probe.wanders = true;
            default -> {}
        }
        probe.lanes = random.nextBoolean() ? 1 : 4;
        // It keeps up even if every batch goes to a failed node first.
        long mostMillis = Math.min(probe.lanes * probe.batchMillis * 4 / 5, 3 * Windows.LENGTH_MILLIS - 100);
        probe.hedgeMillis = random.nextLong(50, mostMillis);
        if (!random.nextBoolean()) return;
        if (probe.hedgeMillis % 2 == 0) probe.declare((int) probe.hedgeMillis);
        else probe.sendHeadsUps((int) probe.hedgeMillis);
    }
}
