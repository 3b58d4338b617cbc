package dev.braid.agent.kafka;

import dev.braid.agent.formats.Format;
import dev.braid.agent.kafka.TopicPosition.Place;
import dev.braid.client.SavedRows;
import dev.braid.client.StreamWriter;
import dev.braid.platform.PropertiesFile;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Gives a writer the rows of a topic's committed records, and moves its {@link TopicPosition} with each. */
public final class TopicReader {
    /** Where the records go. */
    public interface Feed {
        /** Finds the rows in one record's value. */
        void parse(byte[] value, Format.Sink rows) throws IOException;

        /** Adds a row to the writer. */
        void row(List<@Nullable Object> values) throws IOException;

        void skipped(MalformedException cause);

        void heard(boolean brokersAnswer) throws IOException;

        void log(String message);
    }

    private interface Call<T> {
        T make() throws IOException, ExecutionException, InterruptedException;
    }

    /** A backlog waits in Kafka, since in the spool it would hold the site's windows back. */
    private static final long MOST_UNSENT_BYTES = 4 << 20;

    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration SILENCE = Duration.ofMillis(1500);
    private static final Duration RENEWAL = Duration.ofSeconds(1);

    private final TopicOptions options;
    private final StreamWriter writer;
    private final Feed feed;
    private final Properties settings;
    private final Tenure tenure;
    private final TopicPosition position;
    private final FutureTask<@Nullable Void> renewing = new FutureTask<>(this::renew);
    private final Thread renewer;
    private volatile int partitions;

    /**
     * Waits for the brokers.
     *
     * @param savedRows gets those that the feed must not add again
     */
    public TopicReader(TopicOptions options, StreamWriter writer, SavedRows savedRows, Feed feed)
            throws IOException, InterruptedException {
        this.options = options;
        this.writer = writer;
        this.feed = feed;
        settings = PropertiesFile.read(options.settings);
        settings.setProperty("bootstrap.servers", options.brokers);
        // Each poll costs a round trip to check the topic.
        settings.putIfAbsent("max.poll.records", "10000");
        settings.putIfAbsent("request.timeout.ms", "10000");
        settings.putIfAbsent("default.api.timeout.ms", settings.getProperty("request.timeout.ms"));
        tenure = new Tenure(patiently(() -> Admin.create(settings)), options, writer, savedRows, feed::skipped);
        position = patiently(tenure::begin);
        partitions = position.partitions().size();
        renewer = Thread.startVirtualThread(renewing);
    }

    /** Returns only by an exception. */
    public void follow() throws IOException, InterruptedException {
        settings.putAll(Map.of(
                "isolation.level", "read_committed",
                "auto.offset.reset", "none",
                "enable.auto.commit", "false",
                "allow.auto.create.topics", "false"));
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            while (!renewing.isDone()) {
                if (consumer.assignment().size() < partitions) assign(consumer);
                if (writer.unsentBytes() > MOST_UNSENT_BYTES) Thread.sleep(10);
                else poll(consumer);
            }
            if (renewing.isCancelled()) throw new IOException("the agent is stopping");
            renewing.get();
        } catch (KafkaException | ExecutionException e) {
            throw refusal(e);
        }
    }

    /** Comes after the writer is closed, and lets an agent with another spool go on from here. */
    public void handOver() throws IOException, InterruptedException {
        renewing.cancel(true);
        renewer.join();
        try {
            tenure.end(position);
        } catch (ExecutionException | MalformedException e) {
            feed.log("the group doesn't know that this agent has stopped: "
                    + refusal(e).getMessage());
        }
    }

    private @Nullable Void renew() throws IOException, InterruptedException {
        while (true) {
            Thread.sleep(RENEWAL);
            partitions = patiently(() -> tenure.renew(position));
        }
    }

    private void assign(KafkaConsumer<byte[], byte[]> consumer) {
        List<TopicPartition> all = IntStream.range(0, partitions)
                .mapToObj(number -> new TopicPartition(options.topic, number))
                .toList();
        consumer.assign(all);
        for (TopicPartition each : all)
            seek(consumer, each, position.partitions().getOrDefault(each.partition(), new Place(0, 0, null)));
    }

    private void poll(KafkaConsumer<byte[], byte[]> consumer) throws IOException, InterruptedException {
        try {
            try {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
                // A poll is empty alike for a quiet topic and for dead brokers.
                if (records.isEmpty()) consumer.endOffsets(consumer.assignment(), SILENCE);
                else checkTopic();
                feed.heard(true);
                for (ConsumerRecord<byte[], byte[]> record : records) take(record);
                // Past the markers of transactions, so that the group shows no lag.
                records.nextOffsets().forEach((partition, next) -> move(partition.partition(), placeOf(next)));
            } catch (OffsetOutOfRangeException e) {
                checkTopic();
                for (TopicPartition partition : e.partitions()) passLoss(consumer, partition, e);
            }
        } catch (TimeoutException _) {
            feed.heard(false);
        }
    }

    private void checkTopic() throws IOException, InterruptedException {
        patiently(() -> {
            try {
                return tenure.checkTopic(position);
            } catch (ExecutionException e) {
                feed.heard(false);
                throw e;
            }
        });
    }

    private void passLoss(
            KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, OffsetOutOfRangeException loss) {
        tenure.checkMayPassLoss(partition.partition());
        long wanted = loss.offsetOutOfRangePartitions().getOrDefault(partition, 0L);
        long oldest = consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
        if (wanted < oldest) {
            feed.skipped(new MalformedException(
                    partition + ", offsets " + wanted + " to " + (oldest - 1) + ": they expired unread"));
            seek(consumer, partition, new Place(oldest, 0, null));
        } else if (loss instanceof LogTruncationException cut
                && cut.divergentOffsets().get(partition) instanceof OffsetAndMetadata fork) {
            feed.log("Kafka has lost records of " + partition + " that were sent; going on at " + fork.offset());
            seek(consumer, partition, placeOf(fork));
        } else
            throw new MalformedException(partition + " ends before offset " + wanted
                    + ", so Kafka has lost records. Say where to go on with kafka-consumer-groups --reset-offsets");
    }

    private void take(ConsumerRecord<byte[], byte[]> record) throws IOException {
        Place before = Objects.requireNonNull(position.partitions().get(record.partition()));
        int taken = before.offset() == record.offset() ? before.rows() : 0;
        if (record.value() != null)
            feed.parse(record.value(), new Format.Sink() {
                private int rows;

                @Override
                public void row(List<@Nullable Object> values) throws IOException {
                    if (++rows <= taken) return;
                    synchronized (writer) {
                        feed.row(values);
                        move(record.partition(), new Place(record.offset(), rows, before.epoch()));
                    }
                }

                @Override
                public boolean isLive() {
                    return true;
                }

                @Override
                public void bad(MalformedException cause) {
                    feed.skipped(new MalformedException(options.topic + "-" + record.partition() + ", offset "
                            + record.offset() + ": " + cause.getMessage()));
                }
            });
        move(
                record.partition(),
                new Place(record.offset() + 1, 0, record.leaderEpoch().orElse(null)));
    }

    private void seek(KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, Place place) {
        consumer.seek(partition, place.with(""));
        move(partition.partition(), place);
    }

    private void move(int partition, Place place) {
        synchronized (writer) {
            position.partitions().put(partition, place);
        }
    }

    private static Place placeOf(OffsetAndMetadata offset) {
        return new Place(offset.offset(), 0, offset.leaderEpoch().orElse(null));
    }

    private <T> T patiently(Call<T> call) throws IOException, InterruptedException {
        while (true)
            try {
                return call.make();
            } catch (KafkaException | ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException)) throw refusal(e);
                feed.log(refusal(e).getMessage() + "; still trying");
                Thread.sleep(RENEWAL.multipliedBy(2));
            }
    }

    private MalformedException refusal(Throwable failure) {
        return switch (failure) {
            case MalformedException own -> own;
            case UnknownTopicOrPartitionException _ -> new MalformedException("Kafka has no topic " + options.topic);
            case UnknownMemberIdException _ ->
                new MalformedException("the group " + options.group + " has other consumers; give the agent its own");
            case Throwable _ when failure.getCause() instanceof Throwable cause -> refusal(cause);
            default -> new MalformedException("Kafka: " + failure.getMessage());
        };
    }
}
