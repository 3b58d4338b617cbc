package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.replica.Replicas;
import dev.braid.world.Machine;
import dev.braid.world.VirtualPath;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region of 17 trios loses some. {@link Rig} holds each window against the sites of its epoch, look-back included. */
class KeptInputsTest {
    private static final int HISTORY = 30, LARGE = 6000, SMALL = 300;
    private static final String REPLICA = "a1-1";
    private static final Partition REGION = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);

    private Rig rig = new Rig(3, 15);

    /** Small frames come through combiners, so the lost site's group is fetched again. */
    @ParameterizedTest
    @ValueSource(ints = {LARGE, SMALL})
    void theHistoryIsNotFetchedAgain(int frameBytes) {
        long withoutKeeping = bytesForThreeLosses(frameBytes, 0);
        rig = new Rig(3, 15);
        assertThat(bytesForThreeLosses(frameBytes, 2000)).isLessThan(withoutKeeping / 2);
    }

    private long bytesForThreeLosses(int frameBytes, long leaveOutAfterMillis) {
        start(frameBytes, leaveOutAfterMillis);
        long before = bytesToReplica();
        for (String site : List.of("aC", "aK", "aA")) {
            rig.isolate(site);
            rig.run(2);
            leaveOut(site);
            rig.run(3);
            rig.assertCurrent();
        }
        return bytesToReplica() - before;
    }

    @Test
    void windowsThatASecondLostSiteHadGivenNeedNoSecondDecision() {
        start(LARGE, 2000);
        rig.isolate("aC");
        long held = rig.now();
        rig.run(2);
        rig.isolate("aD");
        leaveOut("aC");
        rig.run(2);
        assertThat(rig.consoles).allMatch(console -> console.next == held + 2);
        assertThat(leaveOut("aD")).isEqualTo(held + 2);
        rig.run(2);
        rig.assertCurrent();
    }

    /** The placer takes it to have no window of an epoch that began with its quarantine. */
    @Test
    void aNodeInQuarantineFinishesNoWindowFromTheFramesThatItHad() {
        start(LARGE, 2000);
        rig.isolate("aC");
        long held = rig.now();
        rig.run(3);
        rig.recount(1, Rig.FIRST, _ -> true, (timeline, change) -> {
            rig.quarantines.add(new Quarantine(change.version(), Query.OPEN, List.of(new NodeId(REPLICA))));
            return timeline.without("aC", List.of("aC"), change);
        });
        rig.run(5);
        assertThat(newestReport("a2-1").nextWindow()).isGreaterThan(held + 5);
        assertThat(newestReport(REPLICA).digests()).isEmpty();
        assertThat(keptBytes()).isZero();
    }

    @Test
    void theFramesOfATrioThatHasBegunAgainAreDropped() {
        start(LARGE, 2000);
        long all = keptBytes();
        rig.refounded.addAll(
                rig.topology.trios().stream().map(trio -> trio.name()).toList());
        rig.publish();
        rig.run(1);
        assertThat(keptBytes()).isLessThan(all / 10);
    }

    @Test
    void theyTakeOnlyRoomThatIsSpare() {
        start(LARGE, 2000);
        long atFirst = keptBytes();
        rig.run(20);
        assertThat(keptBytes()).isBetween(atFirst * 19 / 20, atFirst * 21 / 20);
        Heap heap = rig.on(REPLICA).heap();
        Heap.Room taken = heap.room(HeapUse.UNCOUNTED);
        taken.set(heap.bytes() / 2);
        rig.run(0.001);
        assertThat(keptBytes()).isLessThan(100_000);
        taken.set(0);
        rig.run(10);
        rig.isolate("aC");
        rig.run(2);
        leaveOut("aC");
        rig.run(3);
        rig.assertCurrent();
    }

    @Test
    void aQueryThatWaitsForEverKeepsNone() {
        start(LARGE, 0);
        assertThat(keptBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {LARGE, SMALL})
    void theHistoryIsBuiltBeforeTheDecision(int frameBytes) {
        start(frameBytes, 2000);
        long starts = freshStarts();
        rig.isolate("aC");
        rig.run(1.5);
        assertThat(freshStarts()).isEqualTo(starts + 1);
        assertThat(reports(REPLICA)).hasSize(1);
        leaveOut("aC");
        rig.run(2);
        rig.assertCurrent();
        assertThat(freshStarts()).isEqualTo(starts + 1);
    }

    @Test
    void aSiteThatKeepsComingBackCostsOneHistory() {
        start(LARGE, 2000);
        long starts = freshStarts();
        for (int flap = 0; flap < 4; flap++) {
            Runnable heal = rig.isolate("aC");
            rig.run(1.5);
            heal.run();
            rig.run(2.5);
        }
        rig.assertCurrent();
        assertThat(freshStarts()).isEqualTo(starts + 1);
    }

    @Test
    void triosThatAreLateButAnswerCostNone() {
        start(LARGE, 2000);
        long starts = freshStarts();
        rig.sealsHeldAt = rig.now();
        rig.run(2.5);
        assertThat(freshStarts()).isEqualTo(starts);
    }

    private void start(int frameBytes, long leaveOutAfterMillis) {
        rig.knobs.values().forEach(knobs -> knobs.frameBytes = frameBytes);
        var options = new QueryOptions(QueryOptions.RegionalFeeds.OFF, leaveOutAfterMillis, 0);
        rig.create("q", ToyQuery.plan(HISTORY, 0).with(options), Rig.FIRST);
        rig.world.machines().forEach(Machine::start);
        rig.run(50.5);
    }

    private long leaveOut(String site) {
        return rig.recount(
                1, Rig.FIRST, _ -> true, (timeline, change) -> timeline.without(site, List.of(site), change));
    }

    private long keptBytes() {
        return rig.on(REPLICA).heap().heldBytes(HeapUse.KEPT_INPUTS);
    }

    private long freshStarts() {
        return rig.knobs.get(REPLICA).freshStarts;
    }

    private List<Replicas.Report> reports(String node) {
        return rig.on(node).replicas().reports().stream()
                .filter(report -> report.partition().placed().equals(REGION))
                .toList();
    }

    private Replicas.Report newestReport(String node) {
        return reports(node).stream()
                .filter(report -> report.partition().variant() != 0)
                .findFirst()
                .orElseThrow();
    }

    private long bytesToReplica() {
        long bytes = 0;
        for (VirtualPath path : rig.world.network().paths()) if (path.to.name().equals(REPLICA)) bytes += path.bytes;
        return bytes;
    }
}
