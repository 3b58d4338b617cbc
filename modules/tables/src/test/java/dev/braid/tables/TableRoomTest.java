package dev.braid.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableRoomTest {
    private static final int MIB = 1 << 20;

    private final Heap heap = new Heap(256L * MIB);

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 32})
    void aReadingGetsAnEighthOfTheSmallestHeapBesideOrdinaryWork(int frameMebibytes) {
        Heap.Room queries = heap.room(HeapUse.QUERIES);
        queries.set(20 * MIB);
        heap.room(HeapUse.INGEST_INDEX).set(20 * MIB);
        heap.room(HeapUse.UNCOUNTED).set(20 * MIB);
        try (TableRoom room = read(frameMebibytes)) {
            assertThat(room.bytes()).isEqualTo(32 * MIB);
            assertThat(heap.room(HeapUse.BODIES).tryTake(20 * MIB)).isTrue();
            assertThat(queries.limitBytes()).isGreaterThan(heap.bytes() / 6);
        }
    }

    @Test
    void aSecondAtOnceGetsLess() {
        try (TableRoom first = read(10);
                TableRoom second = read(10)) {
            assertThat(second.bytes()).isLessThan(first.bytes() / 2);
            assertThat(heap.isFull()).isFalse();
        }
    }

    private TableRoom read(int frameMebibytes) {
        return TableRoom.withFrames(heap, Collections.nCopies(frameMebibytes, new byte[MIB]));
    }
}
