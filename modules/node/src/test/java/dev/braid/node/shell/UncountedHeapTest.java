package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import org.junit.jupiter.api.Test;

class UncountedHeapTest {
    private static final long GIB = 1L << 30;

    @Test
    void whatNoBufferCountsTakesRoomFromThemForAWhile() {
        var heap = new Heap(1000 * GIB);
        Heap.Room queries = heap.room(HeapUse.QUERIES);
        queries.set(400 * GIB);
        try (var uncounted = new UncountedHeap(heap)) {
            uncounted.measured(600 * GIB);
            assertThat(queries.isShort()).isFalse();
            uncounted.measured(900 * GIB);
            assertThat(queries.isOver()).isTrue();
            for (int second = 0; second < 60; second++) uncounted.fade();
            assertThat(queries.isShort()).isFalse();
        }
    }
}
