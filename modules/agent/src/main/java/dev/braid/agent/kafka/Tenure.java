package dev.braid.agent.kafka;

import dev.braid.client.Parcel;
import dev.braid.client.StreamWriter;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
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

    /** The site's window waits meanwhile. */
    private static final Duration COMMITTING = Duration.ofSeconds(2);

    final KafkaConsumer<byte[], byte[]> consumer;

    /** Whether the last commit came from this spool. */
    boolean hasOwnSpool;

    private final Admin admin;
    private final TopicOptions options;
    private final Path spool;
    private String cluster = "";
    private String topicId = "";
    private String reader = "";
    private long number;
    private @Nullable Checkpoint committed;
    private boolean wasAssigned;

    Tenure(Admin admin, Properties common, TopicOptions options, Path spool) {
        this.admin = admin;
        this.options = options;
        this.spool = spool;
        var settings = new Properties();
        settings.putAll(Map.of(
                "max.poll.records", "50000",
                "fetch.max.bytes", String.valueOf(8 << 20),
                "max.partition.fetch.bytes", String.valueOf(4 << 20),
                // So that a rebalance knows of new partitions, and a successor is noticed soon.
                "metadata.max.age.ms", "2000",
                "heartbeat.interval.ms", "500",
                "session.timeout.ms", "10000"));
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

    /** Joins, and returns where to go on, with a place for every partition.
     *
     * @param ownMembers the ids that this run has had. Once it has any, it takes the group from no other agent. */
    Checkpoint begin(Set<String> ownMembers) throws IOException, ExecutionException, InterruptedException {
        TopicDescription topic = describe();
        topicId = topic.topicId().toString();
        // Clusters that were set up from one recipe can have equal ids.
        cluster = Digest.of(admin.describeCluster().clusterId().get() + " " + options.brokers)
                .toString();
        checkGroupIsOwn(ownMembers);
        try {
            join(topic.partitions().size());
        } finally {
            if (!consumer.groupMetadata().memberId().isEmpty())
                ownMembers.add(consumer.groupMetadata().memberId());
        }
        var offsets = new TreeMap<Integer, OffsetAndMetadata>();
        // The consumer would wait for the leaders' epochs that it read here, which may be another topic's.
        admin.listConsumerGroupOffsets(options.group)
                .partitionsToOffsetAndMetadata()
                .get()
                .forEach((partition, offset) -> {
                    if (offset != null && consumer.assignment().contains(partition))
                        offsets.put(partition.partition(), offset);
                });
        Checkpoint spooled = SpooledCheckpoint.read(spool, options, topicId);
        var start = StartingPoint.of(Checkpoint.of(offsets), spooled, cluster, topicId, options);
        Checkpoint found = start.checkpoint();
        reader = start.reader();
        hasOwnSpool = reader.equals(found.reader());
        number = Math.max(found.number(), spooled == null ? 0 : spooled.number());
        var places = new TreeMap<>(found.partitions());
        (start.skipsThePast()
                        ? consumer.endOffsets(consumer.assignment())
                        : consumer.beginningOffsets(consumer.assignment()))
                .forEach((partition, offset) -> places.putIfAbsent(partition.partition(), new Place(offset, 0, null)));
        return new Checkpoint(topicId, reader, found.state(), found.note(), places, found.ends());
    }

    private void checkGroupIsOwn(Set<String> ownMembers) throws ExecutionException, InterruptedException {
        try {
            Map<String, ConsumerGroupDescription> groups =
                    admin.describeConsumerGroups(List.of(options.group)).all().get();
            for (MemberDescription member : groups.values().iterator().next().members()) {
                if (!member.groupInstanceId().equals(Optional.of(INSTANCE))
                        || member.assignment().topicPartitions().stream()
                                .anyMatch(each -> !each.topic().equals(options.topic)))
                    throw new MalformedException(
                            "the group " + options.group + " has other consumers; give the agent its own");
                if (!ownMembers.isEmpty() && !ownMembers.contains(member.consumerId()))
                    throw new FencedInstanceIdException(member.consumerId());
            }
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof GroupIdNotFoundException)) throw e;
        }
    }

    private void join(int partitions) {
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
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        wasAssigned = true;
        consumer.pause(partitions);
        for (TopicPartition partition : partitions) consumer.seek(partition, 0);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    /** The group may have had another reader between two assignments, so a second one ends this tenure. */
    ConsumerRecords<byte[], byte[]> poll(Duration patience) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(patience);
        if (wasAssigned) throw new TimeoutException("the group " + options.group + " has been rebalanced");
        return records;
    }

    /** Kafka takes offsets by a topic's name, so they would skip the first records of a new one with that name. */
    void checkTopic() throws ExecutionException, InterruptedException {
        TopicDescription topic = describe();
        if (!topic.topicId().toString().equals(topicId))
            throw new MalformedException(
                    options.topic + " was deleted and made again; start the agent again to read it from its beginning");
        if (topic.partitions().size() > consumer.assignment().size())
            throw new TimeoutException(options.topic + " has gained partitions");
    }

    /** @param ends those of the parcel's records, in the partitions in which it has any */
    void commit(
            String state,
            Map<Integer, Place> saved,
            Parcel.@Nullable Label parcel,
            Map<Integer, Place> ends,
            StreamWriter writer)
            throws IOException {
        var note = new Checkpoint.Note(++number, cluster, writer.site(), writer.source(), writer.savedUntil(), parcel);
        var next = new Checkpoint(topicId, reader, state, note, new TreeMap<>(saved), new TreeMap<>(ends));
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (Map.Entry<Integer, Place> place : saved.entrySet())
            if (place.getKey() == 0 || changes(next, place.getKey()))
                offsets.put(
                        new TopicPartition(options.topic, place.getKey()),
                        next.offsetOf(place.getKey(), place.getValue(), note));
        consumer.commitSync(offsets, COMMITTING);
        committed = next;
        new SpooledCheckpoint(options.topic, options.group, next).write(spool);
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
                .withTimeout(COMMITTING));
    }

    void abandon() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    private TopicDescription describe() throws ExecutionException, InterruptedException {
        return admin.describeTopics(List.of(options.topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next();
    }
}
