package dev.braid.agent.kafka;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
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
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration SILENCE = Duration.ofMillis(1500);

    /** @param values null for a step that has no row, as to the end of a record */
    private record Step(
            int partition,
            Place to,
            long recordMillis,
            @Nullable List<@Nullable Object> values) {}

    /** Those of the first rows that no parcel has taken. */
    final Map<Integer, Place> places;

    private final Tenure tenure;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final String topic;
    private final ParcelInput.Feed feed;
    private final Queue<Step> steps = new ArrayDeque<>();

    TopicRows(Tenure tenure, String topic, Map<Integer, Place> from, ParcelInput.Feed feed) {
        this.tenure = tenure;
        this.topic = topic;
        this.feed = feed;
        consumer = tenure.consumer;
        places = new TreeMap<>(from);
        consumer.pause(consumer.assignment());
        places.forEach((partition, place) -> consumer.seek(new TopicPartition(topic, partition), place.with("")));
        consumer.resume(partitions(places.keySet()));
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    /** Call it only while this is empty. It throws if the brokers don't answer. */
    void fetch() throws IOException, ExecutionException, InterruptedException {
        try {
            ConsumerRecords<byte[], byte[]> records = tenure.poll(POLL);
            // A poll is empty alike for a quiet topic and for dead brokers.
            if (records.isEmpty()) consumer.endOffsets(consumer.assignment(), SILENCE);
            tenure.checkTopic();
            for (ConsumerRecord<byte[], byte[]> record : records) parse(record);
            // Past the markers of transactions, so that the group shows no lag.
            records.nextOffsets()
                    .forEach((partition, next) ->
                            steps.add(new Step(partition.partition(), Place.of(next, 0), 0, null)));
        } catch (OffsetOutOfRangeException e) {
            tenure.checkTopic();
            for (TopicPartition partition : e.partitions()) passLoss(partition, e);
        }
    }

    /** Reads just what a parcel had, as far as Kafka still has it. */
    void fetchUpTo(Map<Integer, Place> ends) throws IOException, ExecutionException, InterruptedException {
        var wanted = new ArrayDeque<Step>();
        Map<TopicPartition, Long> kept = consumer.endOffsets(partitions(ends.keySet()));
        while (!kept.isEmpty()) {
            fetch();
            while (steps.poll() instanceof Step step) {
                if (isWithin(step.to(), Objects.requireNonNull(ends.get(step.partition())))) wanted.add(step);
                places.put(step.partition(), step.to());
            }
            for (TopicPartition partition : List.copyOf(kept.keySet())) {
                Place reached = Objects.requireNonNull(places.get(partition.partition()));
                if (reached.isBefore(Objects.requireNonNull(ends.get(partition.partition())))
                        && reached.offset() < kept.getOrDefault(partition, 0L)) continue;
                kept.remove(partition);
                consumer.pause(List.of(partition));
            }
        }
        steps.addAll(wanted);
    }

    /** A record of a later leader has taken the offset of one that Kafka lost. */
    private static boolean isWithin(Place to, Place end) {
        return !end.isBefore(to) && (to.epoch() == null || end.epoch() == null || to.epoch() <= end.epoch());
    }

    void fill(Parcel parcel) {
        while (!parcel.isFull() && steps.poll() instanceof Step step) {
            places.put(step.partition(), step.to());
            if (step.values() == null) continue;
            long known = step.recordMillis() < 0
                    ? parcel.packedMillis()
                    : Math.min(step.recordMillis(), parcel.packedMillis());
            try {
                feed.add(step.values(), known, parcel);
            } catch (MalformedException e) {
                skip(step.partition(), step.to().offset(), e);
            }
        }
    }

    private void parse(ConsumerRecord<byte[], byte[]> record) throws IOException {
        Place before = Objects.requireNonNull(places.get(record.partition()));
        int taken = before.offset() == record.offset() ? before.rows() : 0;
        Integer epoch = record.leaderEpoch().orElse(null);
        if (record.value() != null)
            feed.parse(record.value(), new Format.Sink() {
                private int rows;

                @Override
                public void row(List<@Nullable Object> values) {
                    var to = new Place(record.offset(), ++rows, epoch);
                    if (rows > taken) steps.add(new Step(record.partition(), to, record.timestamp(), values));
                }

                @Override
                public boolean isLive() {
                    return true;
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
        steps.add(new Step(record.partition(), new Place(record.offset() + 1, 0, epoch), 0, null));
    }

    private void skip(int partition, long offset, MalformedException cause) {
        feed.skipped(new MalformedException(
                "Kafka: " + topic + "-" + partition + ", offset " + offset + ": " + cause.getMessage()));
    }

    private void passLoss(TopicPartition partition, OffsetOutOfRangeException loss) {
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
        steps.add(new Step(partition.partition(), next, 0, null));
    }

    private List<TopicPartition> partitions(Collection<Integer> numbers) {
        return numbers.stream().map(number -> new TopicPartition(topic, number)).toList();
    }
}
