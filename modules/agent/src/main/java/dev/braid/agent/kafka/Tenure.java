package dev.braid.agent.kafka;

import dev.braid.client.Parcel;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * One membership of a consumer group, with all of its topic's partitions. Every agent joins under the same instance id, so Kafka takes
 * commits only from the one that joined last. After any failure the agent begins another, and goes on from what the group says.
 */
final class Tenure implements ConsumerRebalanceListener {
    private static final String INSTANCE = "braid-agent";
    private static final Duration JOINING = Duration.ofSeconds(30);

    /** The brokers may take this long for an answer. The site's window waits meanwhile. */
    static final Duration SILENCE = Duration.ofSeconds(2);

    /** Of all partitions together, since each has some that wait for their turn. */
    private static final int MOST_WAITING_BYTES = 32 << 20, MOST_WAITING_RECORDS = 100_000;

    /** A run's title to the group, which its first commit gives it. */
    record Title(long epoch, String reader) {}

    /** Whom the site may be waiting for, and from when, or else zero. */
    record Coverage(String site, String source, long until) {}

    final KafkaConsumer<byte[], byte[]> consumer;
    final int recordsPerPoll;
    final String topicId;
    final TopicCheck topicCheck;

    private final Admin admin;
    private final TopicOptions options;
    private final Path spool;
    private final int partitions;
    private String cluster = "";
    private Title title = new Title(0, "");
    private long number;
    private @Nullable Checkpoint committed;
    private boolean wasAssigned;

    Tenure(Admin admin, Properties common, TopicOptions options, Path spool)
            throws ExecutionException, InterruptedException {
        this.admin = admin;
        this.options = options;
        this.spool = spool;
        TopicDescription topic = describe(admin, options, new DescribeTopicsOptions());
        topicId = topic.topicId().toString();
        partitions = topic.partitions().size();
        topicCheck = new TopicCheck(admin, options, topic);
        recordsPerPoll = Math.clamp(MOST_WAITING_RECORDS / partitions, 100, 10_000);
        var settings = new Properties();
        settings.putAll(Map.of(
                "max.poll.records",
                String.valueOf(recordsPerPoll),
                "fetch.max.bytes",
                String.valueOf(8 << 20),
                "max.partition.fetch.bytes",
                String.valueOf(Math.clamp(MOST_WAITING_BYTES / partitions, 64 << 10, 4 << 20)),
                // A fetch for the partition that holds the others back waits behind one for quiet partitions.
                "fetch.max.wait.ms",
                "50",
                // So that a rebalance knows of new partitions, and a successor is noticed soon.
                "metadata.max.age.ms",
                "2000",
                "heartbeat.interval.ms",
                "500",
                "session.timeout.ms",
                "10000"));
        settings.putAll(common);
        settings.putAll(Map.of(
                "group.id", options.group,
                "group.instance.id", INSTANCE,
                // The newer protocol refuses a successor until its predecessor has timed out.
                "group.protocol", "classic",
                // A parcel waits for as long as its site is down.
                "max.poll.interval.ms", String.valueOf(Duration.ofDays(20).toMillis()),
                "isolation.level", "read_committed",
                "auto.offset.reset", "none",
                "enable.auto.commit", "false",
                "allow.auto.create.topics", "false"));
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /**
     * Joins, and returns where to go on, with a place for every partition.
     *
     * @param held null if this run has yet to take the group over. Once it has, it takes the group from no later run.
     * @param firstTopicId that of the run's first tenure, since a run reads one topic
     */
    Checkpoint begin(@Nullable Title held, String firstTopicId)
            throws IOException, ExecutionException, InterruptedException {
        // Clusters that were set up from one recipe can have equal ids.
        cluster = Digest.of(admin.describeCluster().clusterId().get() + " " + options.brokers)
                .toString();
        checkGroupIsOwn();
        // Joining would fence a successor.
        if (held != null) lastCommit(held);
        join();
        Checkpoint last = lastCommit(held);
        // Only a member can leave the group, and so free it for an operator.
        TopicCheck.checkSame(firstTopicId, topicId, options);
        Checkpoint spooled = SpooledCheckpoint.read(spool, options, topicId);
        var start = StartingPoint.of(last, spooled, cluster, topicId, options);
        Checkpoint found = start.checkpoint();
        // The clock keeps epochs rising when an operator sets the offsets, which drops the notes.
        long lastEpoch = Math.max(last.epoch(), spooled == null ? 0 : spooled.epoch());
        title = held != null ? held : new Title(Math.max(lastEpoch + 1, System.currentTimeMillis()), start.reader());
        number = Math.max(found.number(), spooled == null ? 0 : spooled.number());
        var places = new TreeMap<>(found.partitions());
        (start.skipsThePast()
                        ? consumer.endOffsets(consumer.assignment())
                        : consumer.beginningOffsets(consumer.assignment()))
                .forEach((partition, offset) -> places.putIfAbsent(partition.partition(), new Place(offset, 0, null)));
        return new Checkpoint(topicId, title.reader(), found.state(), found.note(), places, found.ends());
    }

    Title title() {
        return title;
    }

    private Checkpoint lastCommit(@Nullable Title held) throws IOException, ExecutionException, InterruptedException {
        var offsets = new TreeMap<Integer, OffsetAndMetadata>();
        // The consumer would wait for the leaders' epochs that it read here, which may be another topic's.
        admin.listConsumerGroupOffsets(options.group)
                .partitionsToOffsetAndMetadata()
                .get()
                .forEach((partition, offset) -> {
                    if (offset != null && partition.topic().equals(options.topic) && partition.partition() < partitions)
                        offsets.put(partition.partition(), offset);
                });
        Checkpoint last = Checkpoint.of(offsets);
        if (held != null && last.replaces(held.epoch(), held.reader()))
            throw new MalformedException("another agent has taken over the group " + options.group);
        return last;
    }

    private void checkGroupIsOwn() throws ExecutionException, InterruptedException {
        try {
            Map<String, ConsumerGroupDescription> groups =
                    admin.describeConsumerGroups(List.of(options.group)).all().get();
            for (MemberDescription member : groups.values().iterator().next().members()) {
                if (!member.groupInstanceId().equals(Optional.of(INSTANCE))
                        || member.assignment().topicPartitions().stream()
                                .anyMatch(each -> !each.topic().equals(options.topic)))
                    throw new MalformedException(
                            "the group " + options.group + " has other consumers; give the agent its own");
            }
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof GroupIdNotFoundException)) throw e;
        }
    }

    private void join() {
        consumer.subscribe(List.of(options.topic), this);
        for (long began = System.nanoTime(); consumer.assignment().size() < partitions; ) {
            if (System.nanoTime() - began > JOINING.toNanos())
                throw new TimeoutException("the group " + options.group + " has not given the agent every partition");
            // A successor inherits its predecessor's partitions, though the topic may have gained some.
            if (wasAssigned) consumer.enforceRebalance();
            wasAssigned = false;
            consumer.poll(Duration.ofMillis(100));
        }
        wasAssigned = false;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        wasAssigned = true;
        consumer.pause(assigned);
        for (TopicPartition partition : assigned) consumer.seek(partition, 0);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}

    /** The group may have had another reader between two assignments, so a second one ends this tenure. */
    ConsumerRecords<byte[], byte[]> poll(Duration patience) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(patience);
        if (wasAssigned || consumer.assignment().size() < partitions)
            throw new TimeoutException("the group " + options.group + " has been rebalanced");
        return records;
    }

    /** Asks for the offset after each partition's last committed record. */
    Future<Map<TopicPartition, Long>> ends() {
        Map<TopicPartition, OffsetSpec> all = IntStream.range(0, partitions)
                .boxed()
                .collect(Collectors.toMap(each -> new TopicPartition(options.topic, each), _ -> OffsetSpec.latest()));
        return admin.listOffsets(
                        all, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs((int) SILENCE.toMillis()))
                .all()
                .thenApply(found -> {
                    var ends = new HashMap<TopicPartition, Long>();
                    found.forEach((partition, end) -> ends.put(partition, end.offset()));
                    return ends;
                });
    }

    /** @param ends those of the parcel's records, in the partitions in which it has any */
    void commit(
            String state,
            Map<Integer, Place> saved,
            Parcel.@Nullable Label parcel,
            Map<Integer, Place> ends,
            Coverage coverage,
            long movedUntil)
            throws IOException {
        var note = new Checkpoint.Note(
                ++number,
                title.epoch(),
                cluster,
                coverage.site(),
                coverage.source(),
                coverage.until(),
                movedUntil,
                parcel);
        var next = new Checkpoint(topicId, title.reader(), state, note, new TreeMap<>(saved), new TreeMap<>(ends));
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (Map.Entry<Integer, Place> place : saved.entrySet())
            if (place.getKey() == 0 || changes(next, place.getKey()))
                offsets.put(
                        new TopicPartition(options.topic, place.getKey()),
                        next.offsetOf(place.getKey(), place.getValue(), note));
        topicCheck.passUnlessRecent();
        consumer.commitSync(offsets, SILENCE);
        committed = next;
        new SpooledCheckpoint(options.topic, options.group, next).write(spool);
        topicCheck.await();
    }

    private boolean changes(Checkpoint next, int partition) {
        return committed == null
                || !committed.state().equals(next.state())
                || !Objects.equals(
                        committed.partitions().get(partition), next.partitions().get(partition))
                || committed.ends().containsKey(partition)
                || next.ends().containsKey(partition);
    }

    /** An operator can set a group's offsets only once it is empty. */
    void leave() {
        consumer.close(CloseOptions.groupMembershipOperation(GroupMembershipOperation.LEAVE_GROUP)
                .withTimeout(SILENCE));
    }

    void abandon() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    static TopicDescription describePromptly(Admin admin, TopicOptions options)
            throws ExecutionException, InterruptedException {
        return describe(admin, options, new DescribeTopicsOptions().timeoutMs((int) SILENCE.toMillis()));
    }

    private static TopicDescription describe(Admin admin, TopicOptions options, DescribeTopicsOptions patience)
            throws ExecutionException, InterruptedException {
        return admin.describeTopics(List.of(options.topic), patience)
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next();
    }
}
