package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTest {
    private static final long STEP = 256 << 10, MIB = 1 << 20;
    private static final Set<HeapUse> CACHES =
            EnumSet.of(HeapUse.RETAINED_FRAMES, HeapUse.KEPT_INPUTS, HeapUse.CACHED_WINDOWS);

    private final World world = new World(1);
    private Heap heap;

    @ParameterizedTest
    @ValueSource(longs = {256, 384, 2048})
    void allBuffersFullAtOnceLeaveAFifthWhicheverFillsFirst(long mebibytes) {
        var random = new Random(1);
        for (int round = 0; round < 50; round++) {
            var uses = new ArrayList<>(EnumSet.allOf(HeapUse.class));
            Collections.shuffle(uses, random);
            Machine machine = world.add("a" + round, "a:" + round, platform -> {
                heap = platform.loop().heap();
                for (HeapUse use : uses) {
                    Heap.Room room = fill(use);
                    if (CACHES.contains(use))
                        heap.whenShort(platform.loop(), () -> {
                            while (room.isOver()) room.add(-STEP);
                        });
                    // As with many shards and peers.
                    else for (int more = 0; more < 15; more++) fill(use);
                }
            });
            machine.heapBytes = () -> mebibytes * MIB;
            machine.start();
            world.runFor(Duration.ofMillis(10));
            assertThat(Arrays.stream(HeapUse.values())
                            .mapToLong(heap::heldBytes)
                            .sum())
                    .isBetween(heap.bytes() * 3 / 4, heap.bytes() * 4 / 5);
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"UNCOUNTED", "INGEST_INDEX", "SNAPSHOTS"})
    void aBufferGetsItsMostWhileTheOthersAreEmpty(HeapUse use) {
        heap = new Heap(256 * MIB);
        assertThat(heap.room(use).limitBytes()).isEqualTo(heap.mostBytes(use));
    }

    @Test
    void readersThatTakeAllTheyCanLeaveRoomForBatchesAndQueries() {
        heap = new Heap(256 * MIB);
        for (HeapUse use :
                EnumSet.of(HeapUse.UNREAD_REQUESTS, HeapUse.UNREAD_REPLIES, HeapUse.EXPORTS, HeapUse.TABLE_READS))
            fill(use);
        assertThat(fill(HeapUse.BODIES).heldBytes()).isGreaterThan(16 * MIB);
        assertThat(fill(HeapUse.QUERIES).heldBytes()).isGreaterThan(heap.bytes() / 5);
    }

    @Test
    void roomThatIsGivenBackIsFreeAgain() {
        heap = new Heap(256 * MIB);
        Heap.Room exports = fill(HeapUse.EXPORTS), queries = heap.room(HeapUse.QUERIES);
        assertThat(queries.limitBytes()).isLessThan(128 * MIB);
        exports.set(0);
        assertThat(queries.limitBytes()).isEqualTo(128 * MIB);
    }

    @Test
    void aShareThatHasBeenLentIsNotGivenTwice() {
        heap = new Heap(384 * MIB);
        fill(HeapUse.QUERIES);
        assertThat(fill(HeapUse.LARGE_PARSES).heldBytes()).isGreaterThan(90 * MIB);
        assertThat(fill(HeapUse.BODIES).heldBytes()).isGreaterThan(16 * MIB);
        for (HeapUse use : EnumSet.complementOf(EnumSet.copyOf(CACHES))) fill(use);
        assertThat(heap.countedBytes() + heap.heldBytes(HeapUse.UNCOUNTED)).isLessThanOrEqualTo(heap.bytes() * 4 / 5);
    }

    @Test
    void aReaderThatBorrowsPausesNoQuery() {
        heap = new Heap(384 * MIB);
        Heap.Room queries = fill(HeapUse.QUERIES);
        assertThat(fill(HeapUse.TABLE_READS).heldBytes()).isGreaterThan(90 * MIB);
        assertThat(queries.isOver()).isFalse();
        assertThat(heap.isFull()).isFalse();
    }

    /** An export's line counts for a third of the heap at most, whatever it takes. */
    @Test
    void aLineThatIsLargerThanItsShareFitsOnlyOnAnIdleNode() {
        heap = new Heap(256 * MIB);
        assertThat(heap.couldHold(220 * MIB)).isTrue();
        heap.room(HeapUse.QUERIES).set(60 * MIB);
        assertThat(heap.room(HeapUse.EXPORTS).isShort()).isFalse();
        assertThat(heap.couldHold(220 * MIB)).isFalse();
    }

    @Test
    void queriesLeaveRoomForTheLargestBody() {
        heap = new Heap(256 * MIB);
        heap.room(HeapUse.INGEST_INDEX).set(48 * MIB);
        fill(HeapUse.QUERIES);
        assertThat(heap.room(HeapUse.BODIES).limitBytes() * 3 / 4).isGreaterThan(16 * MIB);
    }

    private Heap.Room fill(HeapUse use) {
        Heap.Room room = heap.room(use);
        while (room.tryTake(STEP)) assertThat(room.isOver()).isFalse();
        return room;
    }
}
