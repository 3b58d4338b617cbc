package dev.braid.agent.kafka;

import dev.braid.wire.MalformedException;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a run goes on. Only a group that nobody has used skips a topic's past, and offsets of unknown meaning are refused.
 *
 * @param skipsThePast whether partitions with no place start at their end
 */
record StartingPoint(Checkpoint checkpoint, String reader, boolean skipsThePast) {
    static StartingPoint of(
            Checkpoint committed, @Nullable Checkpoint spooled, String cluster, String topicId, TopicOptions options) {
        boolean hasOffsets = !committed.partitions().isEmpty();
        boolean isOwn = spooled != null
                && (!hasOffsets
                        || spooled.reader().equals(committed.reader())
                        || hasLostTakeOver(committed, spooled)
                        || isSetTo(committed, spooled, topicId));
        Checkpoint chosen = spooled != null && isOwn && knowsMore(spooled, committed) ? spooled : committed;
        String reader =
                spooled != null && isOwn ? spooled.reader() : UUID.randomUUID().toString();
        String reset = "kafka-consumer-groups --reset-offsets --group " + options.group + " --topic " + options.topic;
        if (!chosen.topicId().isEmpty() && !chosen.topicId().equals(topicId)) {
            // Kafka deletes a topic's offsets with it, and a mirror copies them.
            if (!hasOffsets && (chosen.isIn(cluster) || options.fromBeginning))
                return new StartingPoint(chosen.forNewTopic(topicId, reader), reader, false);
            throw new MalformedException("the group " + options.group + " last read another topic of the name "
                    + options.topic + ", as when a topic is mirrored or made again. Say where to go on, with " + reset
                    + (hasOffsets ? " --to-current or --to-earliest" : ", or with --from-beginning"));
        }
        if (chosen.note() == null && !chosen.state().equals(Checkpoint.STOPPED))
            throw new MalformedException("an agent of an earlier release reads for the group " + options.group
                    + ", or didn't stop cleanly. Use its spool. If that is lost, let the earlier release take over and stop, or run "
                    + reset + " --to-current, after which its last records count twice");
        return new StartingPoint(chosen, reader, chosen.partitions().isEmpty() && !options.fromBeginning);
    }

    /** Kafka has gone back to a run from before the spool's. */
    private static boolean hasLostTakeOver(Checkpoint committed, Checkpoint spooled) {
        return !committed.reader().isEmpty() && committed.epoch() > 0 && spooled.epoch() > committed.epoch();
    }

    /** Offsets that were set to where they stood have lost the label of a parcel that may be saved. */
    private static boolean isSetTo(Checkpoint committed, Checkpoint spooled, String topicId) {
        return committed.reader().isEmpty()
                && !spooled.ends().isEmpty()
                && spooled.topicId().equals(topicId)
                && offsetsOf(committed).equals(offsetsOf(spooled));
    }

    private static Map<Integer, Long> offsetsOf(Checkpoint checkpoint) {
        return checkpoint.partitions().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().offset()));
    }

    private static boolean knowsMore(Checkpoint spooled, Checkpoint committed) {
        if (hasLostTakeOver(committed, spooled)) return true;
        // Under the newest note, a quiet partition may still have lost its last commit.
        if (spooled.note() != null || committed.note() != null) return spooled.number() >= committed.number();
        // Earlier releases committed a second behind their spools, and not at all during a take-over.
        return !committed.state().equals("TAKING_OVER")
                && committed.partitions().entrySet().stream()
                        .noneMatch(each -> spooled.partitions()
                                .getOrDefault(each.getKey(), each.getValue())
                                .isBefore(each.getValue()));
    }
}
