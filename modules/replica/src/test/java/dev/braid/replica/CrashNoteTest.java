package dev.braid.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.platform.HeapUse;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.TestLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CrashNoteTest {
    private final QueryCode query = TestLoop.code(1, Priority.NORMAL);
    private long bufferedBytes;

    @Test
    void aFullHeapIsBlamedOnlyOnAQueryThatIsBothLargeAndAtWork() {
        assertThat(blame(40, List.of(query))).isNotNull();
        assertThat(blame(2, List.of(query))).isNull();
        assertThat(blame(40, List.of())).isNull();
    }

    @Test
    void andNotOnThatIfBuffersFillMostOfIt() {
        bufferedBytes = 104 << 20;
        assertThat(blame(30, List.of(query))).isNull();
    }

    private @Nullable CrashNote blame(long mebibytes, List<QueryCode> underWay) {
        var loop = new TestLoop();
        loop.heap().room(HeapUse.INGEST_INDEX).set(bufferedBytes);
        var budget = new MemoryBudget(loop, (_, _, _) -> {});
        budget.open(new Partition(1, 0, "trio", 0, 1), query).accept(mebibytes << 20);
        return CrashNote.ofFullHeap(loop.heap(), underWay, budget.largestUnprotected(), List.of(query));
    }
}
