package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Priority;
import dev.braid.operators.vector.Limits;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private final TestLoop loop = new TestLoop();
    private final List<Failure> failures = new ArrayList<>();
    private final Worker normal = worker(Priority.NORMAL);
    private final Worker guarded = worker(Priority.PROTECTED);

    @Test
    void liveWorkRunsAtItsQuerysPriorityAndOnlyAProtectedQueryCatchesUpAsLiveWork() {
        loop.nanos = 100_000_000_000L;
        normal.endWindow();
        for (long window : new long[] {99, 50})
            for (Worker worker : List.of(guarded, normal)) worker.run(worker.mayBeLive(window), () -> 0, _ -> {});
        assertThat(loop.priorities)
                .containsExactly(
                        Loop.Priority.PROTECTED_QUERY,
                        Loop.Priority.QUERY,
                        Loop.Priority.PROTECTED_QUERY,
                        Loop.Priority.BACKGROUND);
    }

    @Test
    void aProtectedQuerysOldWindowsGiveWayToLiveOnes() {
        loop.nanos = 100_000_000_000L;
        for (long window : new long[] {99, 50}) guarded.run(true, window, () -> 0, _ -> {});
        assertThat(loop.priorities).containsExactly(Loop.Priority.PROTECTED_QUERY, Loop.Priority.QUERY);
    }

    @Test
    void anUnprotectedStageSinksAsItsWindowsGrowCostly() {
        for (int millis : new int[] {5, 5, 900, 2000, 5})
            normal.run(true, () -> loop.nanos += millis * 1_000_000L, _ -> normal.endWindow());
        assertThat(loop.priorities)
                .containsExactly(
                        Loop.Priority.BACKGROUND,
                        Loop.Priority.QUERY,
                        Loop.Priority.QUERY,
                        Loop.Priority.COSTLY_QUERY,
                        Loop.Priority.BACKGROUND);
    }

    @Test
    void anOperatorsBugFailsItsQueryAndSparesTheNode() {
        normal.run(true, () -> List.of().getFirst(), _ -> failures.clear());
        assertThat(failures).singleElement().asString().contains("BROKEN", "NoSuchElementException");
    }

    @Test
    void workThatFindsTheHeapFullIsPaused() {
        normal.run(true, () -> new long[Integer.MAX_VALUE], _ -> failures.clear());
        assertThat(failures).extracting(Failure::kind).containsExactly(Failure.Kind.SHORT_OF_MEMORY);
    }

    @Test
    void aQueryIsAtWorkDuringItsTaskAndJustAfterOneThatFoundTheHeapFull() {
        var meter = new WorkMeter(loop, () -> {});
        var worker = new Worker(meter, TestLoop.code(1, Priority.NORMAL), failures::add);
        var seen = new ArrayList<Integer>();
        worker.run(true, () -> meter.atWork().size(), seen::add);
        worker.run(true, () -> List.of().getFirst(), _ -> {});
        seen.add(meter.atWork().size());
        worker.run(true, () -> new long[Integer.MAX_VALUE], _ -> {});
        seen.add(meter.atWork().size());
        assertThat(seen).containsExactly(1, 0, 1);
    }

    @Test
    void theEnginesFixedLimitsDoNotBindAProtectedQuery() {
        Supplier<Long> huge = () -> {
            Limits.checkTable(1L << 30, "a table");
            return 0L;
        };
        guarded.run(true, huge, _ -> {});
        assertThat(failures).isEmpty();
        normal.run(true, huge, _ -> {});
        assertThat(failures).extracting(Failure::kind).containsExactly(Failure.Kind.OVER_LIMIT);
    }

    private Worker worker(Priority priority) {
        return new Worker(new WorkMeter(loop, () -> {}), TestLoop.code(1, priority), failures::add);
    }
}
