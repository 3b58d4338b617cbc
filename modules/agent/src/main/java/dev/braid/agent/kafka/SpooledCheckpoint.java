package dev.braid.agent.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A spool's copy of its last commit, for when Kafka has lost that, let the group expire, or deleted it with the topic. */
record SpooledCheckpoint(@Nullable String topic, String group, Checkpoint checkpoint) {
    private static final String FILE = "checkpoint";

    /** What 0.5 and 0.6 kept, after a line of the spool's own. It includes the spool's batches. The first had no topic. */
    private record Bookmark(
            @Nullable String topic, String topicId, String group, String reader, Map<Integer, Place> partitions) {}

    /** Null if it has none of this topic, or of an earlier one with that name. */
    static @Nullable Checkpoint read(Path spool, TopicOptions options, String topicId) throws IOException {
        SpooledCheckpoint kept = Files.exists(spool.resolve(FILE)) ? readCopy(spool) : readBookmark(spool);
        if (kept == null || !kept.group.equals(options.group)) return null;
        return options.topic.equals(kept.topic) || kept.checkpoint.topicId().equals(topicId) ? kept.checkpoint : null;
    }

    private static @Nullable SpooledCheckpoint readCopy(Path spool) throws IOException {
        try {
            return Checkpoint.JSON.readValue(spool.resolve(FILE).toFile(), SpooledCheckpoint.class);
        } catch (JsonProcessingException _) {
            // It isn't synced, so a power loss can tear it.
            return null;
        }
    }

    private static @Nullable SpooledCheckpoint readBookmark(Path spool) throws IOException {
        Path file = spool.resolve("bookmark");
        if (Files.notExists(file)) return null;
        try (DirectoryStream<Path> refused = Files.newDirectoryStream(spool, "*.unsaved.refused")) {
            for (Path batch : refused)
                throw new MalformedException("the site has refused records, which are in files such as " + batch
                        + ". Move those away to go on without them. To read them again, also run kafka-consumer-groups"
                        + " --reset-offsets --to-current; any later records that were saved then count twice");
        }
        String text = Files.readString(file);
        Bookmark kept = Checkpoint.JSON.readValue(text.substring(text.indexOf('\n') + 1), Bookmark.class);
        return new SpooledCheckpoint(
                kept.topic,
                kept.group,
                new Checkpoint(kept.topicId, kept.reader, Checkpoint.STOPPED, null, kept.partitions, Map.of()));
    }

    void write(Path spool) throws IOException {
        Path draft = Files.write(spool.resolve(FILE + ".draft"), Checkpoint.JSON.writeValueAsBytes(this));
        Files.move(draft, spool.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }
}
