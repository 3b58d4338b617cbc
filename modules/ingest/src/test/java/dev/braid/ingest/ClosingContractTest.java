package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wait depends only on what a source and its stream have declared, and on what the source has covered. */
class ClosingContractTest {
    private static final String LOGS = "logs";

    private final TestSite site = new TestSite(1);

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 800})
    void aSourceThatRestartsAfterACrashIsAwaitedFromItsNewRun(int phase) {
        site.start().addProbes(4, false);
        PacedSource before = source("a").every(1000).startAt(phase);
        site.run(5000);
        before.crash();
        site.run(2000);
        PacedSource after = source("a").every(1000).startAt(phase);
        site.run(15_000);
        assertThat(after.lateWindows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void soIsOneThatWasGivenUpOnAndWhoseFirstBatchMeetsAFrozenMember(int frozen) {
        site.start().addProbes(6, false);
        PacedSource before = source("a").startAt(0);
        site.run(5000);
        before.crash();
        site.run(15_000).machine(frozen).pause();
        PacedSource after =
                new PacedSource(site, TestSite.STREAM, "a", frozen).every(1000).startAt(100);
        site.world.runUntil(
                () -> !after.sent.isEmpty() && after.sent.getFirst().receipt != null, Duration.ofSeconds(5));
        after.stall(2000);
        site.run(15_000);
        assertThat(after.lateWindows()).isEmpty();
    }

    @Test
    void theWaitForItsGapDoesNotCutItsNewRunShort() {
        site.start().addProbes(6, false);
        PacedSource before = source("a").declaring(100, 1000).every(1000).startAt(100);
        site.run(12_000).runToPhase(200);
        before.crash();
        PacedSource after = source("a").declaring(100, 1000).every(1000).startAt(990);
        site.run(8000);
        assertThat(after.sent).allMatch(sent -> sent.receipt.lateWindows().isEmpty());
    }

    @Test
    void aSourceMaySlowToOnceASecondUnlessItHasDeclaredLess() {
        site.start().addProbes(4, false);
        PacedSource source = source("a").declaring(200, 1000).every(250).startAt(950);
        site.run(25_000).runToPhase(900);
        source.every(950);
        site.run(10_000);
        assertThat(source.lateWindows()).isEmpty();
    }

    /** Until that batch comes, the nodes have seen the same in both histories. So no shorter lease keeps the promise. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeathHoldsAWindowOnlyAsLongAsASoundSourceMayTake(boolean dies) {
        site.start();
        sources(8, TestSite.STREAM);
        PacedSource source = source("a").declaring(500, 1000).every(250).startAt(245);
        long window = site.run(25_000).runToPhase(900).window();
        source.every(1000 + 245);
        site.run(100);
        if (dies) source.crash();
        source.every(1000).slowBy(245).cutFromItsNode();
        TestSite.Sealed sealed = site.run(10_000).windows().get(window);
        assertThat(source.lateWindows()).isEmpty();
        assertThat(sealed.missing()).isEqualTo(dies ? 1 : 0);
        assertThat(sealed.atMillis() - Windows.endMillis(window)).isBetween(1740L, 1790L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 500})
    void aSlowDiskMakesNoSourceLateThatWaitsForEachReceipt(int failoverMillis) {
        site.start();
        List<PacedSource> sources = sources(12, TestSite.STREAM);
        for (PacedSource source : sources)
            source.declaring(failoverMillis, 1000).waitingForReceipts();
        site.run(15_000).machine(0).disk().syncNanos = 800_000_000;
        site.run(70_000);
        assertThat(sources).allMatch(source -> source.lateWindows().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 12})
    void aLongGraceOfAnotherStreamHidesNoOutage(int shippers) {
        withLogs(30_000).start();
        List<PacedSource> others = sources(shippers, LOGS);
        List<PacedSource> probes = sources(8, TestSite.STREAM);
        site.run(20_000);
        for (PacedSource probe : probes) probe.stall(15_000);
        if (shippers > 1) for (PacedSource other : others) other.stall(15_000);
        site.run(25_000);
        assertThat(probes).allMatch(probe -> probe.lateWindows().isEmpty());
    }

    @Test
    void aSourceWithAShortSpanIsWaitedForInAnOutageOfThoseThatDeclareNone() {
        site.start();
        List<PacedSource> others = sources(8, TestSite.STREAM);
        others.forEach(other -> other.every(1000));
        PacedSource quick = source("quick").declaring(1, 250).every(250).startAt(0);
        site.run(20_000).runToPhase(990);
        others.forEach(other -> other.stall(3000));
        quick.stall(3000);
        site.run(8000);
        assertThat(quick.lateWindows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {540, 760})
    void andInABriefCutThatLeavesThemWithinTheirSecond(int cutMillis) {
        site.start();
        List<PacedSource> others = IntStream.range(0, 4)
                .mapToObj(n -> source("s" + n).declaring(500, 1000).startAt(0))
                .toList();
        PacedSource quick = source("quick").declaring(1, 250).startAt(5);
        site.run(20_000).runToPhase(2);
        others.forEach(other -> other.stall(cutMillis));
        quick.stall(cutMillis < 700 ? cutMillis : 3000);
        site.run(8000);
        assertThat(quick.lateWindows()).isEmpty();
    }

    @Test
    void soIsOneThatUsesALongGraceInAnOutageOfItsLike() {
        withLogs(8000).start();
        List<PacedSource> others = sources(8, LOGS);
        PacedSource seldom = new PacedSource(site, LOGS, "seldom", 0)
                .declaring(100, 1000)
                .every(5000)
                .startAt(500);
        site.run(18_000);
        others.forEach(other -> other.stall(12_000));
        seldom.stall(12_000);
        site.run(20_000);
        assertThat(seldom.lateWindows()).isEmpty();
    }

    @Test
    void sourcesThatUseALongGraceAreNoOutage() {
        withLogs(8000).start();
        PacedSource dying = sources(4, TestSite.STREAM).getFirst();
        sources(8, LOGS).forEach(shipper -> shipper.every(5000));
        long window = site.run(20_000).window();
        dying.crash();
        assertThat(site.run(30_000).worstDelayMillis(window)).isLessThan(7000);
    }

    @Test
    void aSourcesAllowanceGrowsWithItsLease() {
        site.streams = List.of(new StreamDefinition(TestSite.STREAM, TestSite.SCHEMA, 500, 120_000, 300_000, 0));
        Probe cutOff = site.start().addProbes(5, false).getFirst();
        cutOff.lanes = 1;
        cutOff.queueMillis = 20;
        site.run(15_000).probes.getFirst().fallSilent(40_000);
        assertThat(site.run(60_000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aSourceThatSendsOnceAMinuteHoldsWindowsOnlyAtFirst() {
        site.start().addProbes(4, false);
        source("a").every(60_000).startAt(0);
        long window = site.run(270_000).window();
        assertThat(site.run(180_000).worstDelayMillis(window)).isLessThan(1300);
    }

    @Test
    void neitherCarriersNorShortJobsEndAnOutage() {
        List<Probe> probes = site.start().addProbes(7, false).subList(0, 6);
        site.run(15_000);
        probes.forEach(probe -> probe.fallSilent(35_000));
        for (int cut = 0; cut < 70; cut++) {
            long now = site.run(500).world.millis();
            site.send(0, TestSite.STREAM, carried(cut, Windows.of(now) - 7), _ -> {});
            site.send(1, TestSite.STREAM, TestSite.batch("job-" + cut, now - 100, now, true, 1), _ -> {});
        }
        site.run(10_000);
        assertThat(probes).allMatch(probe -> probe.lateWindows().isEmpty());
    }

    @Test
    void carriersTakeNoPlaceAmongTheSources() {
        site.unsharded().follows = false;
        site.start().run(10_000);
        for (int cut = 0; cut < 101_000; cut++) {
            long start = Windows.startMillis(site.window());
            site.send(cut % 3, TestSite.STREAM, TestSite.batch(carrier(cut), start, start + 1, true, 0), _ -> {});
            if (cut % 1000 == 0) site.run(500);
        }
        long now = site.run(1000).world.millis();
        assertThat(site.save(0, TestSite.batch("new", now - 1, now, false, 0))).isInstanceOf(SaveOutcome.Saved.class);
    }

    @Test
    void aNewRunThatIsGivenUpOnInTheWindowOfItsLastBatchIsMissing() {
        site.start().addProbes(4, false);
        site.declaredMillis = 500;
        long start = Windows.startMillis(site.run(12_000).runToPhase(100).window());
        site.save(0, TestSite.batch("a", start - 100, start + 100, true, 1));
        site.run(200).save(0, TestSite.batch("a", start + 299, start + 300, false, 0));
        assertThat(site.run(12_000).windows().get(Windows.of(start)).missing()).isOne();
        SealedLog.SealedWindow read = site.await(reply -> site.ingest(0)
                .sealedLog(TestSite.SITE)
                .readWithArrivals(Windows.of(start), TestSite.STREAM, reply, () -> {}));
        assertThat(read.absences().gaps()).containsExactly(new Absences.Stretch("a", start + 300, start + 1000));
    }

    @Test
    void aSourceWhoseEmptyBatchesArriveInTimeIsNotMissingFromAWindowThatWaits() {
        site.start().addProbes(4, false);
        Probe quiet = site.addProbe(0, false).declare(500);
        quiet.rows = 0;
        long window = site.run(12_000).runToPhase(300).window();
        quiet.fallSilent(3000);
        site.run(12_000);
        assertThat(site.windows().get(window).missing()).isOne();
        assertThat(site.delayed.get(TestSite.SITE).get(window).missing()).isZero();
        Promises.check(site);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatWasGivenUpOnInItsFirstWindowUnlessItOwesTheStart(boolean beganEarlier) {
        site.start().addProbes(4, false);
        site.declaredMillis = 500;
        long start = Windows.startMillis(site.run(12_000).runToPhase(0).window()), window = Windows.of(start);
        if (beganEarlier) site.save(0, TestSite.batch("a", start - 1, start, false, 0));
        site.run(300).save(0, TestSite.batch("a", start + 299, start + 300, false, 0));
        site.run(3000).save(0, TestSite.batch("a", start + 300, start + 1300, false, 4));
        site.run(12_000).machine(0).kill();
        site.machine(0).start();
        assertThat(site.run(5000).windows().get(window).missing()).isOne();
        assertThat(site.delayed.get(TestSite.SITE).get(window).missing()).isEqualTo(beganEarlier ? 1 : 0);
        SealedLog.SealedWindow read = site.await(reply ->
                site.ingest(0).sealedLog(TestSite.SITE).readWithArrivals(window, TestSite.STREAM, reply, () -> {}));
        assertThat(read.absences().gaps().getFirst().from()).isEqualTo(beganEarlier ? start : start + 300);
    }

    @Test
    void aSourceThatOwesABatchOfItsLastRunIsMissingThoughItsNewRunCoversTheRest() {
        site.start().addProbes(4, false);
        site.declaredMillis = 500;
        long start = Windows.startMillis(site.run(12_000).runToPhase(0).window());
        site.save(0, TestSite.batch("a", start - 1, start, false, 0));
        site.run(200).save(0, TestSite.batch("a", start + 100, start + 200, true, 1));
        site.run(800).save(0, TestSite.batch("a", start + 300, start + 1000, false, 1));
        assertThat(site.run(12_000).windows().get(Windows.of(start)).missing()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void sourcesThatDieAsTheOthersEndAreNoOutage(int dying) {
        site.start();
        List<PacedSource> sources = IntStream.range(0, 6)
                .mapToObj(n -> source("s" + n).declaring(500, 1000).every(1000).startAt(n < dying ? 200 : 500))
                .toList();
        long window = site.run(15_000).runToPhase(300).window();
        sources.subList(0, dying).forEach(PacedSource::crash);
        sources.subList(dying, 6).forEach(PacedSource::end);
        assertThat(site.run(8000).worstDelayMillis(window)).isLessThan(2000);
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 2000})
    void theWaitForASitesOnlySourceIsNotReportedAsALease(int batchMillis) {
        site.start();
        PacedSource only = source("a").every(batchMillis).startAt(0);
        site.run(20_000);
        only.crash();
        site.run(3000);
        for (int look = 0; look < 100; look++)
            assertThat(site.run(170).membersAwaitingALease()).isZero();
    }

    @Test
    void norIsThatOfATrioWhichHasStopped() {
        site.start().addProbes(6, false).forEach(Probe::sendHeadsUps);
        site.run(15_000).machine(0).pause();
        site.run(4000).runToPhase(900).probes.getFirst().fallSilent(400);
        site.runToPhase(200).machine(1).kill();
        site.machine(1).start();
        site.run(3000);
        for (int look = 0; look < 100; look++)
            assertThat(site.run(170).ingest(2).trios().getFirst().awaitsALease())
                    .isFalse();
    }

    @Test
    void theWaitForOneSourceOfManyIs() {
        site.start().addProbes(6, false);
        site.run(15_000).probes.getFirst().die();
        site.run(2000);
        for (int look = 0; look < 50; look++)
            assertThat(site.run(170).membersAwaitingALease()).isEqualTo(3);
    }

    private TestSite withLogs(long graceMillis) {
        site.streams = List.of(
                site.streams.getFirst(), new StreamDefinition(LOGS, TestSite.SCHEMA, graceMillis, 10_000, 300_000, 0));
        return site;
    }

    private PacedSource source(String name) {
        return new PacedSource(site, TestSite.STREAM, name, 0);
    }

    /** They declare 500 ms and no span, and send four times a second. */
    private List<PacedSource> sources(int count, String stream) {
        return IntStream.range(0, count)
                .mapToObj(n -> new PacedSource(site, stream, stream + n, n % 3)
                        .declaring(500, 1000)
                        .every(250)
                        .startAt(site.world.millis() % 1000 + 10 + 90L * n))
                .toList();
    }

    private static String carrier(int number) {
        return "late-rows-" + new UUID(0, number);
    }

    private static Batch carried(int number, long window) {
        return TestSite.batch(carrier(number), Windows.startMillis(window), Windows.startMillis(window) + 500, true, 1);
    }
}
