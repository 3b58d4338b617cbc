package dev.braid.agent.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.kafka.ArrivalOrder.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ArrivalOrderTest {
    private static Step row(int partition, long offset, long millis) {
        return new Step(partition, new Place(offset, 1, null), millis, millis, List.of());
    }

    @Test
    void noTimeIsReadWhileAnyPartitionHasAnEarlierRecord() {
        var random = new Random(8);
        for (int draw = 0; draw < 200; draw++) {
            var unfetched = new TreeMap<Integer, Queue<Step>>();
            var untaken = new ArrayList<Step>();
            for (int partition = random.nextInt(5); partition >= 0; partition--) {
                unfetched.put(partition, new ArrayDeque<>());
                for (long millis = 1 + random.nextInt(1200); millis < 1000; millis += random.nextInt(60)) {
                    untaken.add(row(partition, untaken.size(), millis));
                    unfetched.get(partition).add(untaken.getLast());
                }
            }
            var order = new ArrivalOrder(unfetched.keySet());
            for (int turn = 0; turn < 10_000 && order.readUntil() < 1000; turn++) {
                int partition = random.nextInt(unfetched.size());
                Queue<Step> its = unfetched.get(partition);
                for (int count = random.nextInt(8); count > 0 && !its.isEmpty(); count--) order.add(its.remove());
                if (its.isEmpty()) order.fetchedUntil(partition, 1000);
                order.merge();
                for (int count = random.nextInt(8); count > 0 && order.peek() instanceof Step next; count--) {
                    assertThat(untaken.remove(next)).isTrue();
                    order.remove();
                }
                assertThat(untaken).allMatch(step -> step.arrivedMillis() >= order.readUntil());
            }
            assertThat(untaken).isEmpty();
        }
    }

    @Test
    void aProducerWithASlowClockDoesNotTakeBackWhatIsRead() {
        var order = new ArrivalOrder(List.of(0));
        order.fetchedUntil(0, 9000);
        order.add(row(0, 0, 6000));
        order.merge();
        order.remove();
        assertThat(order.readUntil()).isEqualTo(9000);
    }
}
