package dev.braid.agent.kafka;

import dev.braid.agent.kafka.TopicPosition.Place;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * A consumer group's offsets in one topic. They follow what Braid has saved, and so lag behind the spool's position. Their
 * metadata says whether they are exact, so that an agent on another machine knows whether it can go on from them.
 */
record ConsumerGroup(Admin admin, String name, String topic) {
    private static final Pattern METADATA = Pattern.compile("braid (READING|STOPPED) (\\S+) (\\d{1,9})(?: (\\S+))?");

    enum State {
        /** Its reader may have sent later records. */
        READING,
        STOPPED,
        /** Another program has set it, as an operator does to read a topic again. */
        SET
    }

    record Committed(Place place, State state, String reader) {}

    /** Kafka takes offsets by a topic's name, so those of a deleted topic can land on a new one. They are left out. */
    Map<Integer, Committed> read(String topicId) throws ExecutionException, InterruptedException {
        var found = new HashMap<Integer, Committed>();
        admin.listConsumerGroupOffsets(name)
                .partitionsToOffsetAndMetadata()
                .get()
                .forEach((partition, offset) -> {
                    if (partition.topic().equals(topic) && offset != null && !isOfAnotherTopic(offset, topicId))
                        found.put(partition.partition(), parse(offset));
                });
        return found;
    }

    void commit(TopicPosition position, State state) throws ExecutionException, InterruptedException {
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        position.partitions()
                .forEach((partition, place) -> offsets.put(
                        new TopicPartition(topic, partition),
                        place.with("braid " + state + " " + position.reader() + " " + place.rows() + " "
                                + position.topicId())));
        admin.alterConsumerGroupOffsets(name, offsets).all().get();
    }

    private static boolean isOfAnotherTopic(OffsetAndMetadata offset, String topicId) {
        Matcher parts = METADATA.matcher(offset.metadata());
        return parts.matches() && parts.group(4) instanceof String id && !id.equals(topicId);
    }

    private static Committed parse(OffsetAndMetadata offset) {
        Matcher parts = METADATA.matcher(offset.metadata());
        Integer epoch = offset.leaderEpoch().orElse(null);
        if (!parts.matches()) return new Committed(new Place(offset.offset(), 0, epoch), State.SET, "");
        var place = new Place(offset.offset(), Integer.parseInt(parts.group(3)), epoch);
        return new Committed(place, State.valueOf(parts.group(1)), parts.group(2));
    }
}
