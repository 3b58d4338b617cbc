package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.Shard;
import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trio keeps its promises as one, however many shards it has. */
class ShardsTest {
    private static final String FIRST = TestSite.SITE, SECOND = "ams/2";

    private final TestSite site = new TestSite(1);

    @Test
    void theDeathOfAShardsOnlySourceIsNoOutage() {
        startWithTwoShards();
        addProbes(FIRST, 6, false);
        Probe only = addProbes(SECOND, 1, false).getFirst().sendHeadsUps();
        long first = site.run(15_000).window();
        only.die();
        site.run(5000);

        assertThat(site.worstDelayMillis(first)).isLessThan(750);
        assertThat(site.windows().values().stream()
                        .mapToInt(TestSite.Sealed::missing)
                        .sum())
                .isOne();
    }

    @Test
    void theDeathsOfHalfOfOneShardsSourcesAreNoQueue() {
        startWithTwoShards();
        addProbes(FIRST, 12, false);
        List<Probe> dying = addProbes(SECOND, 9, false).subList(0, 5);
        dying.forEach(Probe::sendHeadsUps);
        long first = site.run(15_000).window();
        dying.forEach(Probe::die);
        site.run(15_000);

        assertThat(site.worstDelayMillis(first)).isLessThan(750);
    }

    @Test
    void anOutageIsWaitedOutInAShardThatItHardlyTouches() {
        startWithTwoShards();
        var cutOff = new ArrayList<>(addProbes(FIRST, 9, false));
        cutOff.add(addProbes(SECOND, 7, false).getFirst());
        site.run(15_000);
        cutOff.forEach(probe -> probe.fallSilent(20_000));
        site.run(30_000);

        assertThat(cutOff).allSatisfy(probe -> assertThat(probe.lateWindows()).isEmpty());
        Promises.check(site);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 2500, 8000})
    void sourcesThatKeepToOneNodeAreWaitedForWhileItsShardStandsStill(int millis) {
        startWithTwoShards();
        addProbes(FIRST, 30, true);
        addProbes(SECOND, 30, true);
        site.run(15_000).runToPhase(990);
        Runnable resume = site.machine(0).furtherLoops().getFirst().pause();
        site.run(millis);
        assertThat(site.ingest(0).ready()).isEqualTo(!site.warnings(0).contains("ingest-disk-stuck"));
        if (millis > 4000) assertThat(site.ingest(0).ready()).isFalse();
        resume.run();
        site.run(10_000);

        assertThat(site.probes)
                .allSatisfy(probe -> assertThat(probe.lateWindows()).isEmpty());
        Promises.check(site);
    }

    @Test
    void theWaitsForTwoDeadSourcesDoNotAddUpAcrossAMove() {
        List<Probe> probes = site.start().addProbes(9, false);
        var mover = new Mover(site, 2);
        site.publish();
        site.run(3000);
        long moveMillis = mover.planAll(FIRST);
        site.publish();
        site.run(moveMillis - 6000 - site.world.millis()).machine(2).kill();
        site.run(3000);
        probes.get(0).die();
        site.run(3100);
        probes.get(1).die();
        site.run(25_000);

        assertThat(site.worstDelayMillis(Windows.of(moveMillis))).isLessThan(12_000);
        Promises.check(site);
    }

    @Test
    void aNewcomerThatMovesIsNotTakenToSendOnceASecondForLong() {
        site.start().addProbes(9, false);
        var mover = new Mover(site, 2);
        site.publish();
        site.run(3000);
        long moveMillis = mover.planAll(FIRST);
        site.publish();
        Probe newcomer = site.run(moveMillis - 1000 - site.world.millis())
                .addProbe(0, false)
                .sendHeadsUps();
        long window = site.run(5000).runToPhase(900).window();
        newcomer.die();

        assertThat(site.run(5000).worstDelayMillis(window)).isLessThan(750);
    }

    @Test
    void sourcesThatFinishAtAShardThatHasGoneOnMakeNoOutageOfTwoDeaths() {
        startWithTwoShards();
        List<Probe> dying = addProbes(FIRST, 4, false).subList(0, 2);
        List<Probe> leaving = addProbes(SECOND, 3, false);
        long window = site.run(15_000).window();
        site.machine(2).kill();
        dying.forEach(Probe::die);
        site.run(4000);
        leaving.forEach(Probe::leave);

        assertThat(site.run(20_000).worstDelayMillis(window)).isLessThan(10_250);
    }

    @Test
    void aNodeThatRefusesOneShardsSourceVouchesForNoOtherShards() {
        startWithTwoShards();
        Probe unaccepted = addProbes(FIRST, 6, false).getFirst();
        Probe refused = addProbes(SECOND, 6, false).getFirst();
        site.run(15_000);
        unaccepted.fallSilent(3000);
        for (int turn = 0; turn < 6; turn++) {
            site.machine(0).run(() -> site.ingest(0).turnedAway(TestSite.STREAM, refused.name));
            site.run(500);
        }
        site.run(5000);

        assertThat(unaccepted.lateWindows()).isEmpty();
        Promises.check(site);
    }

    @Test
    void aNewShardThatLacksAMemberHoldsNothingUp() {
        site.unsharded();
        site.start().addProbes(6, false);
        site.run(15_000).machine(2).kill();
        long first = site.run(2000).window();
        site.buckets = Buckets.dealtTo(List.of(FIRST)).withShards(FIRST, 2, first);
        site.publish();
        site.run(15_000);

        assertThat(site.worstDelayMillis(first)).isLessThan(500);
        assertThat(site.ingest(0).ready()).isTrue();
        assertThat(site.ingest(0).trios().getFirst().ableShards()).isOne();
        site.machine(2).start();
        assertThat(site.run(15_000).ingest(0).trios().getFirst().ableShards()).isEqualTo(2);
    }

    @Test
    void aMemberThatHasForgottenAShardServesNoWindowWithoutIt() {
        site.unsharded();
        site.start().addProbes(6, false);
        var oldDisk = site.run(3000).machine(0).disk().copy();
        var mover = new Mover(site, 2);
        site.publish();
        site.run(3000);
        long move = Windows.of(mover.planAll(FIRST));
        site.publish();
        site.run(25_000);
        mover.record();
        site.publish();

        Buckets moved = site.run(1000).buckets;
        assertThat(moved.ownedBy(FIRST)).isEmpty();
        site.buckets = null;
        site.machine(0).kill();
        site.machine(0).disk().restore(oldDisk);
        site.machine(0).start();
        assertThat(site.run(10_000).ingest(0).sealedLog(FIRST).sealedBefore()).isLessThanOrEqualTo(move);
        assertThat(site.open(0, move, move + 1)).isInstanceOf(ExportOutcome.NotYet.class);

        site.buckets = moved;
        site.publish();
        Promises.check(site.run(5000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCatalogThatIsOlderThanTheLogHidesNoShard(boolean hasTheShard) {
        site.unsharded();
        site.start().addProbes(6, false);
        var mover = new Mover(site, 2);
        Buckets older = hasTheShard ? site.buckets : null;
        site.publish();
        site.run(3000);
        long move = Windows.of(mover.planAll(FIRST));
        site.publish();
        site.run(25_000);
        mover.record();

        Buckets moved = site.buckets;
        site.buckets = older;
        site.world.machines().forEach(Machine::kill);
        site.machine(0).start();
        site.run(3000);
        site.buckets = moved;
        site.publish();

        // The site compares every window that a member serves with the first that was.
        assertThat(site.run(1000).ingest(0).sealedLog(FIRST).sealedBefore()).isGreaterThan(move + 3);
    }

    @Test
    void nothingIsConfirmedOrSealedWhileOneShardsLogsAreLost() {
        startWithTwoShards();
        addProbes(SECOND, 3, false);
        site.run(15_000);
        for (Machine machine : site.world.machines()) {
            machine.kill();
            var files = machine.disk().copy();
            assertThat(files.keySet().removeIf(name -> name.startsWith("ingest/trio-ams/2/")))
                    .isTrue();
            machine.disk().restore(files);
        }
        site.world.machines().forEach(Machine::start);
        long now = site.run(8000).world.millis();

        assertThat(site.warnings(0)).contains("ingest-history-lost");
        assertThat(site.ingest(0).sealedLog(FIRST).sealedBefore()).isEqualTo(site.firstWindow);
        assertThat(site.save(0, TestSite.batch(namesAt(FIRST).findFirst().orElseThrow(), now, now + 1, true, 1)))
                .isInstanceOf(SaveOutcome.Unavailable.class);
    }

    @Test
    void everyShardKeepsWhatAReaderNeedsAndThenLetsItGo() {
        site.keepWindows = 60;
        startWithTwoShards();
        addProbes(SECOND, 3, false);
        SealedLog log = site.ingest(0).sealedLog(FIRST);
        long[] needed = {site.window() + 5};
        log.retain(wish -> Math.min(wish, needed[0]));
        site.run(100_000);

        SealedLog.SealedWindow read = site.await(reply -> log.read(needed[0], TestSite.STREAM, reply, () -> {}));
        assertThat(read.batches()).hasSize(12);
        needed[0] = Long.MAX_VALUE;
        String oldest =
                site.machine(0).disk().copy().tailMap("ingest/trio-ams/2/").firstKey();
        assertThat(site.run(400_000).machine(0).disk().copy()).doesNotContainKey(oldest);
    }

    @Test
    void aMemberThatRestartsWithRoomForOneShardIsSentNoMoreLateRowsThanOneTakes() {
        site.follows = false;
        Arrays.fill(site.heapBytes, 2 * Shard.HEAP_BYTES);
        startWithTwoShards();
        assertThat(lateMebibytesTakenInOneWindow("a")).isGreaterThan(60);
        site.heapBytes[2] = Shard.HEAP_BYTES;
        site.machine(2).kill();
        site.machine(2).start();
        assertThat(lateMebibytesTakenInOneWindow("b")).isBetween(32L, 36L);
    }

    private long lateMebibytesTakenInOneWindow(String source) {
        long from = site.run(20_000).runToPhase(10).world.millis() - 15_000, bytes = 0;
        for (int i = 0; i < 80; i++) {
            Batch batch = TestSite.batch(source + i, from, from + 1000, true, 500_000);
            if (site.save(0, batch) instanceof SaveOutcome.Saved) bytes += batch.bytes().length;
        }
        return bytes >> 20;
    }

    @Test
    void eightShardsLeaveAsMuchOfAFullDiskAsOne() {
        site.shards = 8;
        site.machine(0).disk().capacityBytes = 64_000_000;
        site.start().addProbes(16, false).forEach(probe -> probe.rows = 4000);
        assertThat(site.run(70_000).warnings(0)).containsExactly("ingest-disk-filling");
        site.world.runUntil(() -> site.machine(0).disk().usedBytes() > 56_000_000, Duration.ofSeconds(600));
        assertThat(site.run(60_000).warnings(0)).contains("ingest-disk-full");
        assertThat(site.machine(0).disk().usedBytes()).isBetween(56_000_000L, 62_400_000L);
    }

    private void startWithTwoShards() {
        site.shards = 2;
        site.start();
    }

    private Stream<String> namesAt(String shard) {
        Buckets buckets = site.buckets();
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "probe-" + number)
                .filter(name -> buckets.finalOwner(buckets.bucketOf(name)).equals(shard));
    }

    private List<Probe> addProbes(String shard, int count, boolean naive) {
        var added = new ArrayList<Probe>();
        namesAt(shard).limit(count).forEach(name -> added.add(new Probe(site, name, added.size() % 3, naive)));
        site.probes.addAll(added);
        return added;
    }

    @Test
    void aSourceThatJoinsAcrossAMoveAndDiesIsMissedOnce() {
        var mover = new Mover(site.unsharded(), 2);
        site.start().run(3000);
        long at = mover.planAll(FIRST);
        site.publish();
        site.run(at + 300 - site.world.millis()).save(0, TestSite.batch("a", at - 1000, at - 250, false, 0));
        site.run(7000).release(0);
        assertThat(site.run(2000).windows().get(Windows.of(at)).missing()).isOne();
        assertThat(site.delayed.get(FIRST).get(Windows.of(at)).missing()).isOne();
    }
}
