package dev.braid.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop;
import dev.braid.platform.Loop.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private final List<Priority> lanes = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private long nanos;
    private final Worker worker = new Worker(new SpareLane(new InstantLoop()), failures::add);

    @Test
    void onlyWorkThatHasLatelyBeenCheapRunsInTheLiveLane() {
        for (int millis : new int[] {5, 900, 900, 900, 900, 5, 5}) {
            worker.run(true, () -> nanos += millis * 1_000_000L, _ -> worker.endWindow());
        }
        assertThat(lanes)
                .containsExactly(
                        Priority.QUERY,
                        Priority.PROTECTED_QUERY,
                        Priority.PROTECTED_QUERY,
                        Priority.PROTECTED_QUERY,
                        Priority.QUERY,
                        Priority.QUERY,
                        Priority.PROTECTED_QUERY);
    }

    @Test
    void anOperatorsBugFailsItsQueryAndSparesTheNode() {
        worker.run(true, () -> List.of().getFirst(), _ -> failures.add("done"));
        assertThat(failures).singleElement().asString().contains("NoSuchElementException");
    }

    private final class InstantLoop implements Loop {
        @Override
        public <T> void offload(Priority lane, Supplier<T> work, Consumer<T> done) {
            lanes.add(lane);
            done.accept(work.get());
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void defer(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public double load() {
            throw new UnsupportedOperationException();
        }
    }
}
