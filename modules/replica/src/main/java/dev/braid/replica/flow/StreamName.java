package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.overlay.StreamKey;
import org.jspecify.annotations.Nullable;

/** One of {@code parts} shares of a partition's output. With one part, it is the whole. */
public record StreamName(Partition partition, int part, int parts) {
    public static StreamName whole(Partition partition) {
        return new StreamName(partition, 0, 1);
    }

    public StreamKey key() {
        return new StreamKey(partition.query() + "/" + partition.stage() + "/" + partition.variant() + "/"
                + partition.slice() + "/" + partition.slices() + "/" + part + "/" + parts + "/" + partition.zone());
    }

    /** Null if no name has this key. A fencing token before it makes no difference. */
    public static @Nullable StreamName parse(StreamKey key) {
        String[] words = key.name().substring(FencedStreams.tokenLength(key)).split("/", 8);
        if (words.length < 8) return null;
        try {
            var partition = new Partition(
                    Long.parseLong(words[0]),
                    Integer.parseInt(words[1]),
                    words[7],
                    Integer.parseInt(words[3]),
                    Integer.parseInt(words[4]),
                    Long.parseLong(words[2]));
            var name = new StreamName(partition, Integer.parseInt(words[5]), Integer.parseInt(words[6]));
            return name.part >= 0 && name.part < name.parts ? name : null;
        } catch (NumberFormatException e) {
            return null;
        }
    }
}
