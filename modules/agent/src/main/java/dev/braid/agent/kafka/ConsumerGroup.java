package dev.braid.agent.kafka;

import dev.braid.agent.kafka.TopicPosition.Place;
import dev.braid.client.SavedRows.Tail;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * A consumer group's offsets in one topic. They follow what Braid has saved, and so lag behind the spool's position. Their
 * metadata says whether they are exact, so that an agent on another machine knows whether it can go on from them.
 */
record ConsumerGroup(Admin admin, String name, String topic) {
    private static final Pattern METADATA =
            Pattern.compile("braid (READING|TAKING_OVER|STOPPED) (\\S+) (\\d{1,9})(?: (\\S+))?(.*)");
    private static final Pattern TAIL = Pattern.compile(" (\\d{1,18}):(\\S+)");

    enum State {
        /** Its reader may have sent later records. */
        READING,
        /** The same, and its reader has yet to pass all the records that an earlier one saved. */
        TAKING_OVER,
        STOPPED,
        /** Another program has set it, as an operator does to read a topic again. */
        SET;

        boolean mayLag() {
            return this == READING || this == TAKING_OVER;
        }
    }

    /** @param tails the batches with all saved rows of later records. Release 0.5 named none. */
    record Committed(Place place, State state, String reader, List<Tail> tails) {}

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

    void commit(TopicPosition position, State state, List<Tail> tails) throws ExecutionException, InterruptedException {
        String named = tails.stream()
                .map(tail -> " " + tail.fromMillis() + ":" + URLEncoder.encode(tail.source(), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        position.partitions()
                .forEach((partition, place) -> offsets.put(
                        new TopicPartition(topic, partition),
                        place.with("braid " + state + " " + position.reader() + " " + place.rows() + " "
                                + position.topicId() + named)));
        admin.alterConsumerGroupOffsets(name, offsets).all().get();
    }

    private static boolean isOfAnotherTopic(OffsetAndMetadata offset, String topicId) {
        Matcher parts = METADATA.matcher(offset.metadata());
        return parts.matches() && parts.group(4) instanceof String id && !id.equals(topicId);
    }

    private static Committed parse(OffsetAndMetadata offset) {
        Matcher parts = METADATA.matcher(offset.metadata());
        Integer epoch = offset.leaderEpoch().orElse(null);
        if (!parts.matches()) return new Committed(new Place(offset.offset(), 0, epoch), State.SET, "", List.of());
        var place = new Place(offset.offset(), Integer.parseInt(parts.group(3)), epoch);
        List<Tail> tails = TAIL.matcher(parts.group(5))
                .results()
                .map(tail -> new Tail(
                        URLDecoder.decode(tail.group(2), StandardCharsets.UTF_8), Long.parseLong(tail.group(1))))
                .toList();
        return new Committed(place, State.valueOf(parts.group(1)), parts.group(2), tails);
    }
}
