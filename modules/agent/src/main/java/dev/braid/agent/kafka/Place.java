package dev.braid.agent.kafka;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The next record of a partition.
 *
 * @param rows how many of its rows have been taken, since a parcel may end within a record
 * @param epoch that of the last record's leader, by which Kafka tells whether it has lost that record
 */
record Place(long offset, int rows, @Nullable Integer epoch) {
    static Place of(OffsetAndMetadata offset, int rows) {
        return new Place(offset.offset(), rows, offset.leaderEpoch().orElse(null));
    }

    boolean isBefore(Place other) {
        return offset < other.offset || (offset == other.offset && rows < other.rows);
    }

    OffsetAndMetadata with(String metadata) {
        return new OffsetAndMetadata(offset, Optional.ofNullable(epoch), metadata);
    }
}
