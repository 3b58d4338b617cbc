package dev.braid.agent.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.client.Parcel;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What one commit says: the records before {@code partitions} are saved, and those from there to {@code ends} are in a parcel
 * whose fate is open. Kafka holds it as a group's offsets and their metadata.
 *
 * @param topicId differs for a topic that was deleted and made again, or mirrored. It is empty if no agent has set any offset.
 * @param reader a random name for the spool that has a copy
 * @param state READING or STOPPED. Release 0.6 also had TAKING_OVER.
 * @param note null if an earlier release wrote it, or no agent did
 */
record Checkpoint(
        String topicId,
        String reader,
        String state,
        @Nullable Note note,
        Map<Integer, Place> partitions,
        Map<Integer, Place> ends) {
    static final String READING = "READING", STOPPED = "STOPPED";
    static final ObjectMapper JSON = new ObjectMapper();

    private static final Pattern METADATA =
            Pattern.compile("braid (READING|TAKING_OVER|STOPPED) (\\S+) (\\d{1,9})(?: (\\S+))?(?: (\\{.*})|.*)");

    /**
     * @param number counts the group's commits
     * @param epoch is greater for each run that takes the group over. Release 0.7 left it out, and so has 0.
     * @param coveredUntil from where the site may be waiting for the source, or zero
     * @param movedUntil where the group's last run of release 0.7 ended, or zero
     */
    record Note(
            long number,
            long epoch,
            String cluster,
            String site,
            String source,
            long coveredUntil,
            long movedUntil,
            Parcel.@Nullable Label parcel) {}

    private record Stored(Note note, @Nullable Place end) {}

    /** A commit has only the partitions that changed, so the newest note speaks for all. */
    static Checkpoint of(Map<Integer, OffsetAndMetadata> offsets) throws IOException {
        var partitions = new TreeMap<Integer, Place>();
        var ends = new TreeMap<Integer, Place>();
        var newest = new Checkpoint("", "", STOPPED, null, partitions, ends);
        boolean anyIsSet = false;
        for (Map.Entry<Integer, OffsetAndMetadata> offset : offsets.entrySet()) {
            Matcher parts = METADATA.matcher(offset.getValue().metadata());
            boolean isAgents = parts.matches();
            anyIsSet |= !isAgents;
            partitions.put(
                    offset.getKey(), Place.of(offset.getValue(), isAgents ? Integer.parseInt(parts.group(3)) : 0));
            if (!isAgents) continue;
            Stored stored = parts.group(5) == null ? null : JSON.readValue(parts.group(5), Stored.class);
            if (stored != null && stored.end() != null) ends.put(offset.getKey(), stored.end());
            var its = new Checkpoint(
                    parts.group(4) == null ? "" : parts.group(4),
                    parts.group(2),
                    parts.group(1),
                    stored == null ? null : stored.note(),
                    partitions,
                    ends);
            if (its.number() >= newest.number()) newest = its;
        }
        // No spool knows better than an operator who has set an offset.
        return anyIsSet && newest.note != null
                ? new Checkpoint(newest.topicId, "", newest.state, newest.note, partitions, ends)
                : newest;
    }

    long number() {
        return note == null ? 0 : note.number();
    }

    long epoch() {
        return note == null ? 0 : note.epoch();
    }

    long movedUntil() {
        if (note == null) return 0;
        if (note.epoch() > 0) return note.movedUntil();
        return Math.max(note.coveredUntil(), note.parcel() instanceof Parcel.Label last ? last.until() : 0);
    }

    /** Whether another run has taken the group over from this one. If Kafka has lost a commit, two runs can have one epoch. */
    boolean replaces(long runEpoch, String runReader) {
        return epoch() > runEpoch || (epoch() == runEpoch && !reader.isEmpty() && !reader.equals(runReader));
    }

    Parcel.@Nullable Label parcel() {
        return note == null ? null : note.parcel();
    }

    /** It has no places, but the site may still be waiting for the last run's source. */
    Checkpoint forNewTopic(String newId, String newReader) {
        if (note == null) return new Checkpoint(newId, newReader, STOPPED, null, Map.of(), Map.of());
        var kept = new Note(
                note.number(),
                note.epoch(),
                note.cluster(),
                note.site(),
                note.source(),
                note.coveredUntil(),
                movedUntil(),
                null);
        return new Checkpoint(newId, newReader, state, kept, Map.of(), Map.of());
    }

    boolean isIn(String cluster) {
        return note != null && note.cluster().equals(cluster);
    }

    OffsetAndMetadata offsetOf(int partition, Place place, Note its) throws JsonProcessingException {
        String stored = JSON.writeValueAsString(new Stored(its, ends.get(partition)));
        return place.with(String.join(" ", "braid", state, reader, String.valueOf(place.rows()), topicId, stored));
    }
}
