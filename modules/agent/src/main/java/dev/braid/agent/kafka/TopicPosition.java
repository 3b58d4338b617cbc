package dev.braid.agent.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far an agent has read a topic.
 *
 * @param topic null in the spools of 0.5, which stored only the id
 * @param topicId differs for a topic that was deleted and made again
 * @param reader a random name for the spool that keeps this position
 */
record TopicPosition(
        @Nullable String topic, String topicId, String group, String reader, Map<Integer, Place> partitions) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * The next record of a partition.
     *
     * @param rows how many of its rows have been taken, since a batch may end within a record
     * @param epoch that of the last record's leader, by which Kafka tells whether it has lost that record
     */
    record Place(long offset, int rows, @Nullable Integer epoch) {
        boolean isBefore(Place other) {
            return offset < other.offset || (offset == other.offset && rows < other.rows);
        }

        OffsetAndMetadata with(String metadata) {
            return new OffsetAndMetadata(offset, Optional.ofNullable(epoch), metadata);
        }
    }

    static Optional<TopicPosition> parse(String text) throws JsonProcessingException {
        return text.isEmpty() ? Optional.empty() : Optional.of(JSON.readValue(text, TopicPosition.class));
    }

    /** Whether it is of this topic, or of an earlier one with that name. */
    boolean isOf(String name, String id) {
        return name.equals(topic) || id.equals(topicId);
    }

    String text() {
        try {
            return JSON.writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
