package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.platform.NodeClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    private static final long MILLI = 1_000_000;

    /** A loop whose clock moves only when a job works, or the test says so. */
    private static final class HandLoop implements Loop {
        final Queue<Runnable> deferred = new ArrayDeque<>();
        final Queue<Runnable> timers = new ArrayDeque<>();
        long nanos;

        void pass() {
            for (int waiting = deferred.size(); waiting > 0; waiting--)
                deferred.remove().run();
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public NodeClock clock() {
            return new NodeClock(() -> 8000, this::nanos);
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            timers.add(task);
            return () -> {};
        }

        @Override
        public void defer(Runnable task) {
            deferred.add(task);
        }

        @Override
        public <T> void offload(Priority priority, Supplier<T> work, Consumer<T> done) {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Heap heap() {
            return new Heap(384 << 20);
        }

        @Override
        public double load() {
            return 0;
        }
    }

    private final HandLoop loop = new HandLoop();
    private final Queue<Runnable> offLoop = new ArrayDeque<>();
    private final List<Long> windows = new ArrayList<>();
    private boolean held;
    private int saved;
    private int refused;
    private final BatchQueue queue = new BatchQueue(loop, 2, 384 << 20, () -> held);

    @Test
    void aBurstIsServedAFewMillisecondsAtATimeAndNoneIsRefused() {
        add(50, 1000);
        loop.pass();
        assertThat(saved).isEqualTo(4);
        while (!loop.deferred.isEmpty()) loop.pass();
        assertThat(List.of(saved, refused)).containsExactly(50, 0);
        assertThat(queue.oldestNanos()).isEqualTo(loop.nanos);
        assertThat(loop.timers).isEmpty();
    }

    @Test
    void underOverloadEveryJobIsAnsweredWithinTwoSeconds() {
        add(5000, 1000);
        while (!loop.deferred.isEmpty()) loop.pass();
        assertThat(List.of(saved, refused)).containsExactly(2000, 3000);
    }

    @Test
    void theOldestWindowGoesFirstAndWhatItPassesStillCountsAsUnread() {
        add(4, 1000, 9);
        loop.nanos += MILLI;
        add(4, 1000, 7);
        loop.pass();
        assertThat(windows).containsExactly(7L, 7L, 7L, 7L);
        assertThat(queue.oldestNanos()).isZero();
    }

    @Test
    void heldBodiesAreServedOnceLetGoUnlessTheyHaveWaitedTooLong() {
        held = true;
        add(3, 1000);
        loop.pass();
        loop.nanos += 2000 * MILLI;
        add(2, 1000);
        loop.pass();
        assertThat(List.of(saved, refused)).containsExactly(0, 3);
        held = false;
        loop.timers.remove().run();
        loop.pass();
        assertThat(List.of(saved, refused)).containsExactly(2, 3);
    }

    @Test
    void withinAWindowTheNewestGoFirst() {
        List<Integer> order = addTwenty(7);
        loop.pass();
        assertThat(order).hasSize(20).startsWith(19, 18).endsWith(0);
    }

    @Test
    void aDroppedBodyIsRefusedOnlyOnceTheOthersHaveGoneOrItHasWaitedTwoSeconds() {
        for (int others : new int[] {50, 5000}) {
            var waits = new ArrayList<Long>();
            long since = loop.nanos;
            queue.refuseLast(1000, () -> waits.add((loop.nanos - since) / MILLI));
            add(others, 1000);
            while (!loop.deferred.isEmpty()) loop.pass();
            assertThat(waits).containsExactly(Math.min(others, 2000L));
        }
    }

    @Test
    void aBacklogGoesInTurnAndInBulk() {
        List<Integer> order = addTwenty(6);
        loop.pass();
        assertThat(order).hasSize(20).isSorted();
    }

    private List<Integer> addTwenty(long window) {
        var order = new ArrayList<Integer>();
        for (int i = 0; i < 20; i++) {
            int number = i;
            queue.add(1000, window, new BatchQueue.Job() {
                @Override
                public void run(boolean elsewhere, Runnable done) {
                    order.add(number);
                    done.run();
                }

                @Override
                public void refuse() {
                    refused++;
                }
            });
        }
        return order;
    }

    @Test
    void aSlowLoopStillGivesHalfItsTimeToParsing() {
        add(200, 1000);
        while (!loop.deferred.isEmpty()) {
            loop.nanos += 30 * MILLI;
            loop.pass();
        }
        assertThat(List.of(saved, refused)).containsExactly(200, 0);
    }

    @Test
    void largeBodiesGoOneAtATimeWithoutHoldingUpSmallOnes() {
        add(3, 16 << 20);
        add(1, 1000);
        loop.pass();
        assertThat(saved).isEqualTo(1);
        assertThat(offLoop).hasSize(1);

        loop.nanos += 100 * MILLI;
        loop.timers.remove().run();
        assertThat(queue.oldestNanos()).isZero();
        for (int i = 0; i < 3; i++) {
            assertThat(offLoop).hasSize(1);
            offLoop.remove().run();
            loop.pass();
        }
        assertThat(List.of(saved, refused)).containsExactly(4, 0);
    }

    @Test
    void aBacklogYieldsToLiveBodiesAndHoldsNoWindow() {
        for (int i = 0; i < 5; i++) queue.addBacklog(1000, job(1));
        loop.nanos += 100 * MILLI;
        assertThat(queue.oldestNanos()).isEqualTo(loop.nanos);
        loop.pass();
        add(6, 1000, 8);
        while (!loop.deferred.isEmpty()) loop.pass();
        assertThat(windows).containsExactly(1L, 8L, 8L, 8L, 8L, 8L, 8L, 1L, 1L, 1L, 1L);
    }

    @Test
    void itGetsAFewTurnsThoughLiveBodiesNeverRunOut() {
        add(400, 1000, 8);
        for (int i = 0; i < 100; i++) queue.addBacklog(1000, job(1));
        while (windows.size() < 200) loop.pass();
        assertThat(windows).filteredOn(window -> window == 1).hasSizeBetween(9, 12);
    }

    @Test
    void aBacklogLeavesMostOfTheMemoryForBodiesToLiveOnes() {
        for (int i = 0; i < 20; i++) queue.addBacklog(1 << 20, job(1));
        assertThat(refused).isEqualTo(8);
        loop.pass();
        assertThat(offLoop).hasSize(1);
        loop.nanos += 2000 * MILLI;
        loop.timers.remove().run();
        loop.pass();
        assertThat(refused).isEqualTo(19);
    }

    private void add(int count, int bytes) {
        add(count, bytes, 0);
    }

    private void add(int count, int bytes, long window) {
        for (int i = 0; i < count; i++) queue.add(bytes, window, job(window));
    }

    private BatchQueue.Job job(long window) {
        return new BatchQueue.Job() {
            @Override
            public void run(boolean elsewhere, Runnable done) {
                Runnable work = () -> {
                    loop.nanos += MILLI;
                    saved++;
                    windows.add(window);
                    done.run();
                };
                if (elsewhere) offLoop.add(work);
                else work.run();
            }

            @Override
            public void refuse() {
                refused++;
            }
        };
    }
}
