package dev.braid.agent.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges a topic's partitions by when their records reached them, and so knows up to when all are read. A partition that may have
 * earlier records than those that were fetched holds the others back.
 */
final class ArrivalOrder {
    /**
     * @param arrivedMillis 0 if it isn't known, or doesn't matter
     * @param values null for a step that has no row, as to the end of a record
     */
    record Step(
            int partition,
            Place to,
            long recordMillis,
            long arrivedMillis,
            @Nullable List<@Nullable Object> values) {
        static Step past(int partition, Place to) {
            return new Step(partition, to, 0, 0, null);
        }
    }

    private static final class Partition {
        final Queue<Step> fetched = new ArrayDeque<>();

        /** All that had reached it by this time has been fetched. */
        long fetchedUntil;

        /** Records come in about the order of their times. */
        long lastArrival;

        long nextMillis() {
            return fetched.peek() instanceof Step next ? next.arrivedMillis() : Math.max(fetchedUntil, lastArrival);
        }
    }

    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final Queue<Step> merged = new ArrayDeque<>();

    ArrivalOrder(Collection<Integer> numbers) {
        for (int number : numbers) partitions.put(number, new Partition());
    }

    void add(Step step) {
        Partition partition = partition(step.partition());
        partition.fetched.add(step);
        if (step.values() != null) partition.lastArrival = step.arrivedMillis();
    }

    /** All that had reached this partition by then has been added. */
    void fetchedUntil(int number, long millis) {
        partition(number).fetchedUntil = millis;
    }

    /** How many of a partition's steps wait for another partition. */
    int heldBack(int number) {
        return partition(number).fetched.size();
    }

    /** Lets through every step that nothing can precede, and returns how many can now be taken. */
    int merge() {
        var turns = new PriorityQueue<>(
                Comparator.comparingLong(Partition::nextMillis).thenComparing(each -> each.fetched.isEmpty()));
        turns.addAll(partitions.values());
        while (turns.poll() instanceof Partition first && !first.fetched.isEmpty()) {
            long others = turns.peek() instanceof Partition second ? second.nextMillis() : Long.MAX_VALUE;
            while (!first.fetched.isEmpty() && first.nextMillis() <= others) merged.add(first.fetched.remove());
            turns.add(first);
        }
        return merged.size();
    }

    @Nullable
    Step peek() {
        return merged.peek();
    }

    void remove() {
        merged.remove();
    }

    /** Every row that arrived before this time has been removed. */
    long readUntil() {
        for (Step step : merged) if (step.values() != null) return step.arrivedMillis();
        return partitions.values().stream()
                .mapToLong(Partition::nextMillis)
                .min()
                .orElseThrow();
    }

    private Partition partition(int number) {
        return Objects.requireNonNull(partitions.get(number));
    }
}
