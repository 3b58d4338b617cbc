package dev.braid.sink;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.client.WindowReader;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A topic's first partition, with a record for each window, whose key is {@code QUERY/WINDOW}. Each is a transaction,
 * so that a new sink first settles what an earlier one left open, and shuts that one out.
 */
final class KafkaTopic implements Destination {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaTopic.class);
    private static final Duration READ_TIME = Duration.ofSeconds(60);
    private static final int FIRST_LOOK_BACK = 16;
    private static final short COPIES = 3;

    private static final int QUIET_SECONDS = 5;

    /** About as long as a transaction is open. */
    private static final Duration LOOKING_PAUSE = Duration.ofMillis(5);

    private static final String NO_TRANSACTIONS = "The brokers don't start transactions. That takes as many of them as"
            + " their transaction.state.log.replication.factor (3 by default) and transaction.state.log.min.isr";

    private static final String OWNER_HEADER = "braid-sink-started";

    /** What outlasts a sink's connections. */
    static final class Tenure {
        private long startedMillis;
        private boolean begun;
        private boolean wasFenced;

        Tenure() {
            this(System.currentTimeMillis());
        }

        Tenure(long startedMillis) {
            this.startedMillis = startedMillis;
        }
    }

    private final Tenure tenure;
    private final Properties settings;
    private final TopicPartition partition;
    private final String query;
    private final long expiredBefore;
    private final String transactionalId;
    private final KafkaProducer<String, String> producer;
    private long leastOffset;

    /** Past the marker of an abort, which may still be on its way. */
    private long leastEnd;

    /**
     * @param expiredBefore the topic's first offset when the user said where to go on without its records, or zero. That word is
     *     spent once further records have expired.
     */
    KafkaTopic(Properties settings, String topic, String query, long expiredBefore, Tenure tenure) throws IOException {
        this.tenure = tenure;
        this.settings = settings;
        partition = new TopicPartition(topic, 0);
        this.query = query;
        this.expiredBefore = expiredBefore;
        Properties own = with(Map.of());
        own.putIfAbsent("transactional.id", "braid-sink." + topic);
        transactionalId = own.getProperty("transactional.id");
        own.putIfAbsent("compression.type", "zstd");
        own.putIfAbsent("max.request.size", Integer.toString(32 << 20));
        try {
            producer = new KafkaProducer<>(own, new StringSerializer(), new StringSerializer());
        } catch (KafkaException e) {
            throw failure(e);
        }
    }

    @Override
    public OptionalLong resume() throws IOException {
        try {
            createTopicIfAbsent();
            if (tenure.begun) yieldToASuccessor();
            startTransactions();
            // The last owner's clock may be ahead of this one.
            if (!tenure.begun) tenure.startedMillis = Math.max(tenure.startedMillis, lastOwnersStart() + 1);
            tenure.begun = true;
            abortAnyHangingTransaction();
            return lastWindow();
        } catch (KafkaException | ExecutionException e) {
            throw failure(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(e);
        }
    }

    @Override
    public void write(WindowReader.Window window) throws IOException {
        // Lateness describes one delivery, and isn't a part of the result.
        String value = window.event().<ObjectNode>deepCopy().without("late").toString();
        try {
            long offset = sendInTransaction(query + "/" + window.window(), value);
            // The producer rides out a broker's restart by itself, even if that has lost records.
            if (offset < leastOffset) throw new IOException("Kafka: the topic has lost its newest records");
            // Kafka doesn't shut out a sink that has another transactional.id.
            if (offset > leastOffset) {
                producer.abortTransaction();
                throw new IOException("Kafka: something else has written to the topic");
            }
            producer.commitTransaction();
            // The commit's marker takes an offset too.
            leastOffset = offset + 2;
        } catch (KafkaException | ExecutionException e) {
            throw failure(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(e);
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private long sendInTransaction(String key, String value) throws ExecutionException, InterruptedException {
        producer.beginTransaction();
        var record = new ProducerRecord<>(partition.topic(), partition.partition(), key, value);
        record.headers().add(OWNER_HEADER, Long.toString(tenure.startedMillis).getBytes(StandardCharsets.US_ASCII));
        return producer.send(record).get().offset();
    }

    /** A partition that has lost a marker keeps that transaction open, unknown to the coordinator, until this producer's next one ends. */
    private void abortAnyHangingTransaction() throws ExecutionException, InterruptedException {
        List<TopicPartition> only = List.of(partition);
        try (var committed = consumer("read_committed");
                var all = consumer("read_uncommitted")) {
            long end = all.endOffsets(only).getOrDefault(partition, 0L);
            for (int waited = 0; waited < QUIET_SECONDS; waited++) {
                if (committed.endOffsets(only).getOrDefault(partition, 0L) >= end) return;
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
        ConsumerRecord<String, String> open = lastRecord("read_uncommitted").orElse(null);
        if (open == null || open.headers().lastHeader(OWNER_HEADER) == null) return;
        long offset = sendInTransaction(open.key(), open.value());
        producer.abortTransaction();
        leastEnd = offset + 2;
    }

    /** The producer waits for a minute without a word, and a broker doesn't tell it why. */
    private void startTransactions() {
        var done = new CompletableFuture<Boolean>();
        var _ = done.completeOnTimeout(false, QUIET_SECONDS, TimeUnit.SECONDS).thenAccept(inTime -> {
            if (!inTime) LOG.warn(NO_TRANSACTIONS);
        });
        try {
            producer.initTransactions();
        } catch (TimeoutException e) {
            throw new TimeoutException(NO_TRANSACTIONS, e);
        } finally {
            done.complete(true);
        }
    }

    private void createTopicIfAbsent() throws ExecutionException, InterruptedException {
        try (Admin admin = Admin.create(settings)) {
            if (admin.listTopics().names().get().contains(partition.topic())) return;
            var usual = new NewTopic(partition.topic(), Optional.of(1), Optional.empty());
            int byDefault = admin.createTopics(List.of(usual), new CreateTopicsOptions().validateOnly(true))
                    .replicationFactor(partition.topic())
                    .toCompletionStage()
                    .exceptionally(_ -> 0)
                    .toCompletableFuture()
                    .get();
            // Kafka's own default is one copy, however many brokers there are.
            boolean needsCopies =
                    byDefault == 1 && admin.describeCluster().nodes().get().size() >= COPIES;
            admin.createTopics(List.of(needsCopies ? new NewTopic(partition.topic(), 1, COPIES) : usual))
                    .all()
                    .get();
        }
    }

    private long lastOwnersStart() {
        Header owner = lastRecord("read_uncommitted")
                .map(found -> found.headers().lastHeader(OWNER_HEADER))
                .orElse(null);
        return owner == null ? 0 : Long.parseLong(new String(owner.value(), StandardCharsets.US_ASCII));
    }

    /**
     * A producer is fenced by a successor, by a predecessor's retry and by a timeout alike, so only a record's header ends a
     * sink. Starting again would fence a successor that has yet to write one, so the last writer gives it time.
     */
    private void yieldToASuccessor() throws InterruptedException {
        long owner = lastOwnersStart();
        for (int waited = 0; tenure.wasFenced && owner == tenure.startedMillis && waited < QUIET_SECONDS; waited++) {
            watchForAnotherTopic(Duration.ofSeconds(1));
            owner = lastOwnersStart();
        }
        if (owner > tenure.startedMillis) throw new MalformedException("another sink has taken the topic over");
        tenure.wasFenced = false;
    }

    /** Two topics' sinks with one id would shut each other out for ever. Brokers from Kafka 3.0 on tell where it is writing. */
    private void watchForAnotherTopic(Duration time) throws InterruptedException {
        long deadline = System.nanoTime() + time.toNanos();
        try (Admin admin = Admin.create(settings)) {
            for (; System.nanoTime() - deadline < 0; Thread.sleep(LOOKING_PAUSE))
                for (TopicPartition written : admin.describeTransactions(List.of(transactionalId))
                        .description(transactionalId)
                        .toCompletionStage()
                        .thenApply(TransactionDescription::topicPartitions)
                        .exceptionally(_ -> Set.of())
                        .toCompletableFuture()
                        .join())
                    if (!written.equals(partition))
                        throw new MalformedException("the transactional.id " + transactionalId
                                + " is in use for the topic " + written.topic() + " too; give each sink its own");
        }
    }

    private OptionalLong lastWindow() {
        Optional<ConsumerRecord<String, String>> last = lastRecord("read_committed");
        if (last.isPresent()) return windowOf(String.valueOf(last.get().key()));
        try (var all = consumer("read_uncommitted")) {
            long start = all.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L);
            if (start > 0 && start != expiredBefore)
                throw new MalformedException("the records of " + partition.topic()
                        + " have expired, so say where to go on: --from WINDOW --expired " + partition.topic() + "="
                        + start);
        }
        return OptionalLong.empty();
    }

    /** Aborted records and the transactions' markers take offsets too, so it looks further back until it finds one. */
    private Optional<ConsumerRecord<String, String>> lastRecord(String isolation) {
        try (var reader = consumer(isolation);
                var all = consumer("read_uncommitted")) {
            List<TopicPartition> only = List.of(partition);
            long start = all.beginningOffsets(only).getOrDefault(partition, 0L);
            // The committed end may still lie before the earlier sink's last transaction, whose marker is on its way.
            long end = Math.max(leastEnd, all.endOffsets(only).getOrDefault(partition, 0L));
            leastOffset = end;
            reader.assign(only);
            for (long back = FIRST_LOOK_BACK; ; back *= 4) {
                reader.seek(partition, Math.max(start, end - back));
                Optional<ConsumerRecord<String, String>> last = lastBefore(end, reader);
                if (last.isPresent() || end - back <= start) return last;
            }
        }
    }

    private Optional<ConsumerRecord<String, String>> lastBefore(long end, KafkaConsumer<String, String> consumer) {
        Optional<ConsumerRecord<String, String>> last = Optional.empty();
        long deadline = System.nanoTime() + READ_TIME.toNanos();
        while (consumer.position(partition) < end) {
            if (System.nanoTime() - deadline > 0) throw new TimeoutException("the topic's end can't be read");
            for (ConsumerRecord<String, String> found : consumer.poll(Duration.ofMillis(200)))
                last = Optional.of(found);
        }
        return last;
    }

    private OptionalLong windowOf(String key) {
        String number = key.substring(key.lastIndexOf('/') + 1);
        if (!key.equals(query + "/" + number) || !number.matches("[0-9]{1,12}"))
            throw new MalformedException(partition.topic() + " holds something other than the windows of " + query
                    + "; use a topic of its own");
        return OptionalLong.of(Long.parseLong(number));
    }

    /** The settings may name the group of the topic's own consumers, whose offsets must stay. */
    private KafkaConsumer<String, String> consumer(String isolation) {
        return new KafkaConsumer<>(
                with(Map.of("isolation.level", isolation, "enable.auto.commit", "false", "auto.offset.reset", "none")),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private Properties with(Map<String, String> more) {
        var properties = new Properties();
        properties.putAll(settings);
        properties.putAll(more);
        return properties;
    }

    private IOException failure(Exception failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause())
            switch (cause) {
                case ProducerFencedException _, InvalidProducerEpochException _ -> tenure.wasFenced = true;
                case RecordTooLargeException _ ->
                    throw new MalformedException("a window is too large for the topic; raise its max.message.bytes");
                // The settings have worked, so it is a broker's name that is gone, as a stopped container's is.
                case ConfigException _ when tenure.begun -> {}
                case ConfigException _, AuthenticationException _, AuthorizationException _, InvalidTopicException _ ->
                    throw new MalformedException("Kafka: " + cause.getMessage());
                default -> {}
            }
        return new IOException("Kafka: " + failure.getMessage(), failure);
    }
}
