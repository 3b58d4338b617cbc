package dev.braid.agent.kafka;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.kafka.ArrivalOrder.Step;
import dev.braid.client.OwnTimes;
import dev.braid.client.Parcel;
import dev.braid.client.ParcelWriter;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The rows of a topic's committed records, from given places on, and the place that each leads to. */
final class TopicRows {
    private static final Duration POLL = Duration.ofMillis(100);

    private static final long BUSY_TICK_MILLIS = 125, QUIET_TICK_MILLIS = 250;

    /** About 50,000 records. */
    private static final int ENOUGH_STEPS = 100_000;

    /** After this long, what has been fetched is sent, and the brokers are asked again whether they are there. */
    private static final Duration LONGEST_FETCH = Duration.ofMillis(500);

    /** Those of the first rows that no parcel has taken. */
    final Map<Integer, Place> places;

    private final Tenure tenure;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final String topic;
    private final ParcelInput.Feed feed;
    private final ArrivalOrder order;

    /** Whether the last fetch reached the topic's end. */
    private boolean isCaughtUp;

    TopicRows(Tenure tenure, String topic, Map<Integer, Place> from, ParcelInput.Feed feed) {
        this.tenure = tenure;
        this.topic = topic;
        this.feed = feed;
        consumer = tenure.consumer;
        places = new TreeMap<>(from);
        order = new ArrivalOrder(places.keySet());
        consumer.pause(consumer.assignment());
        places.forEach((partition, place) -> consumer.seek(new TopicPartition(topic, partition), place.with("")));
        consumer.resume(partitions(places.keySet()));
    }

    /** Every row that had reached the topic before this time is in a parcel. */
    long readUntil() {
        return order.readUntil();
    }

    /** Reads up to the topic's end, or enough for a parcel. It throws if the brokers don't answer. The next commit finishes the topic's check. */
    void fetch(ParcelWriter writer) throws IOException, ExecutionException, InterruptedException {
        if (order.peek() != null) return;
        if (isCaughtUp) fetchUntilDue(writer);
        long askedMillis = System.currentTimeMillis();
        Future<Map<TopicPartition, Long>> ends = tenure.ends();
        // So that a fetch travels beside that question.
        pollWanted(Duration.ZERO);
        Map<TopicPartition, Long> unreached = ends.get();
        for (long began = System.nanoTime(); ; pollWanted(POLL)) {
            for (TopicPartition partition : List.copyOf(unreached.keySet()))
                if (consumer.position(partition, Tenure.SILENCE) >= unreached.getOrDefault(partition, 0L)) {
                    unreached.remove(partition);
                    order.fetchedUntil(partition.partition(), askedMillis);
                }
            boolean isEnough = order.merge() >= ENOUGH_STEPS;
            if (isEnough || unreached.isEmpty() || System.nanoTime() - began > LONGEST_FETCH.toNanos()) break;
        }
        isCaughtUp = unreached.isEmpty();
        tenure.topicCheck.begin();
    }

    private void fetchUntilDue(ParcelWriter writer) throws IOException {
        long began = System.nanoTime();
        Duration busy = writer.untilDue(BUSY_TICK_MILLIS), quiet = writer.untilDue(QUIET_TICK_MILLIS);
        for (int fetched = 0; fetched < ENOUGH_STEPS / 2; ) {
            Duration left = (fetched == 0 ? quiet : busy).minusNanos(System.nanoTime() - began);
            if (!left.isPositive()) return;
            // Kafka would round it down, and spin.
            fetched += poll(left.plusMillis(1), order::add);
        }
    }

    /** A partition that is ahead of the others keeps its records in Kafka. */
    private void pollWanted(Duration patience) throws IOException {
        List<TopicPartition> ahead = partitions(places.keySet()).stream()
                .filter(partition -> order.heldBack(partition.partition()) >= tenure.recordsPerPoll)
                .toList();
        consumer.pause(ahead);
        poll(patience, order::add);
        consumer.resume(ahead);
    }

    /** Returns the number of records. */
    private int poll(Duration patience, Consumer<Step> steps) throws IOException {
        try {
            ConsumerRecords<byte[], byte[]> records = tenure.poll(patience);
            long now = System.currentTimeMillis();
            for (ConsumerRecord<byte[], byte[]> record : records) parse(record, now, steps);
            // Past the markers of transactions, so that the group shows no lag.
            records.nextOffsets()
                    .forEach((partition, next) -> steps.accept(Step.past(partition.partition(), Place.of(next, 0))));
            return records.count();
        } catch (OffsetOutOfRangeException e) {
            tenure.topicCheck.run();
            for (TopicPartition partition : e.partitions())
                steps.accept(Step.past(partition.partition(), passLoss(partition, e)));
            return 0;
        }
    }

    /** Reads just what a parcel had, as far as Kafka still has it, and returns what packs that again. */
    ParcelWriter.Packer fetchUpTo(Map<Integer, Place> ends)
            throws IOException, ExecutionException, InterruptedException {
        var wanted = new ArrayList<Step>();
        var reached = new TreeMap<>(places);
        Map<TopicPartition, Long> kept = tenure.ends().get();
        kept.keySet().retainAll(partitions(ends.keySet()));
        while (!kept.isEmpty()) {
            int records = poll(POLL, step -> {
                if (isWithin(step.to(), Objects.requireNonNull(ends.get(step.partition())))) wanted.add(step);
                reached.put(step.partition(), step.to());
            });
            // A poll is empty alike for a slow broker and for a dead one.
            if (records == 0) tenure.ends().get();
            for (TopicPartition partition : List.copyOf(kept.keySet())) {
                Place place = Objects.requireNonNull(reached.get(partition.partition()));
                if (place.isBefore(Objects.requireNonNull(ends.get(partition.partition())))
                        && place.offset() < kept.getOrDefault(partition, 0L)) continue;
                kept.remove(partition);
                consumer.pause(List.of(partition));
            }
        }
        tenure.topicCheck.run();
        feed.checkColumns();
        return parcel -> wanted.forEach(step -> pack(step, parcel));
    }

    /** A record of a later leader has taken the offset of one that Kafka lost. */
    private static boolean isWithin(Place to, Place end) {
        return !end.isBefore(to) && (to.epoch() == null || end.epoch() == null || to.epoch() <= end.epoch());
    }

    void fill(Parcel parcel) {
        for (; order.peek() instanceof Step step && parcel.takes(step.arrivedMillis()); order.remove()) {
            places.put(step.partition(), step.to());
            pack(step, parcel);
        }
    }

    private void pack(Step step, Parcel parcel) {
        if (!(step.values() instanceof List<@Nullable Object> values)) return;
        long known =
                step.recordMillis() < 0 ? parcel.packedMillis() : Math.min(step.recordMillis(), parcel.packedMillis());
        try {
            feed.add(values, timeOf(values, step.recordMillis(), known, parcel), step.arrivedMillis(), parcel);
        } catch (MalformedException e) {
            skip(step.partition(), step.to().offset(), e);
        }
    }

    /** A row that is no later than its record is its producer's present. If that is far ahead, the clock that is wrong may be the agent's. */
    private long timeOf(List<@Nullable Object> values, long recordMillis, long otherwise, Parcel parcel) {
        long own = feed.timeOf(values, otherwise), tolerance = OwnTimes.TOLERANCE_MILLIS;
        return own <= recordMillis + tolerance ? Math.min(own, parcel.packedMillis() + tolerance) : own;
    }

    /** By its producer's clock, but not before the row's own time. A time that is far ahead tells nothing, and must hold no record back. */
    private long arrivalOf(long recordMillis, List<@Nullable Object> values, long fetchedMillis) {
        long claimed = Math.max(recordMillis, feed.timeOf(values, 0));
        return claimed > fetchedMillis + OwnTimes.TOLERANCE_MILLIS ? 0 : Math.min(claimed, fetchedMillis);
    }

    private void parse(ConsumerRecord<byte[], byte[]> record, long fetchedMillis, Consumer<Step> steps)
            throws IOException {
        Place before = Objects.requireNonNull(places.get(record.partition()));
        int taken = before.offset() == record.offset() ? before.rows() : 0;
        Integer epoch = record.leaderEpoch().orElse(null);
        if (record.value() != null)
            feed.parse(record.value(), new Format.Sink() {
                private int rows;

                @Override
                public void row(List<@Nullable Object> values) {
                    var to = new Place(record.offset(), ++rows, epoch);
                    long arrived = arrivalOf(record.timestamp(), values, fetchedMillis);
                    if (rows > taken)
                        steps.accept(new Step(record.partition(), to, record.timestamp(), arrived, values));
                }

                @Override
                public boolean isLive() {
                    return true;
                }

                @Override
                public boolean hasTime() {
                    return record.timestamp() >= 0;
                }

                @Override
                public byte @Nullable [] header(String name) {
                    return record.headers().lastHeader(name) instanceof Header header ? header.value() : null;
                }

                @Override
                public void remark(String message) {
                    feed.log(message);
                }

                @Override
                public void bad(MalformedException cause) {
                    skip(record.partition(), record.offset(), cause);
                }
            });
        steps.accept(Step.past(record.partition(), new Place(record.offset() + 1, 0, epoch)));
    }

    private void skip(int partition, long offset, MalformedException cause) {
        feed.skipped(new MalformedException(
                "Kafka: " + topic + "-" + partition + ", offset " + offset + ": " + cause.getMessage()));
    }

    private Place passLoss(TopicPartition partition, OffsetOutOfRangeException loss) {
        long wanted = loss.offsetOutOfRangePartitions().getOrDefault(partition, 0L);
        long oldest = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
        Place next;
        if (wanted < oldest) {
            feed.skipped(new MalformedException(
                    "Kafka: " + partition + ", offsets " + wanted + " to " + (oldest - 1) + ": they expired unread"));
            next = new Place(oldest, 0, null);
        } else if (loss instanceof LogTruncationException cut
                && cut.divergentOffsets().get(partition) instanceof OffsetAndMetadata fork) {
            feed.log("Kafka has lost records of " + partition + " that were sent; going on at " + fork.offset());
            next = Place.of(fork, 0);
        } else
            throw new MalformedException(partition + " ends before offset " + wanted
                    + ", so Kafka has lost records. Say where to go on with kafka-consumer-groups --reset-offsets");
        consumer.seek(partition, next.with(""));
        return next;
    }

    private List<TopicPartition> partitions(Collection<Integer> numbers) {
        return numbers.stream().map(number -> new TopicPartition(topic, number)).toList();
    }
}
