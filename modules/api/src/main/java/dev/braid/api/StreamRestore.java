package dev.braid.api;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings a stream that the cluster has up to the backup's, by the statements that an operator would write. It undoes no later change, and
 * shortens no retention.
 *
 * @param ours the cluster's stream after each statement that made it
 * @param theirs the same for the backup's
 */
record StreamRestore(List<StreamDefinition> ours, List<StreamDefinition> theirs) {
    private static final Schema NO_COLUMNS = Schema.of();

    /** Whether one begins with all the other's columns, no matter which statement declared them. */
    boolean columnsAgree() {
        List<Field> own = ours.getLast().schema().fields(),
                saved = theirs.getLast().schema().fields();
        return IntStream.range(0, Math.min(own.size(), saved.size()))
                .allMatch(at -> plain(own.get(at)).equals(plain(saved.get(at))));
    }

    List<String> statements() {
        String alter = "ALTER STREAM " + quoted(ours.getLast().name());
        Stream<String> columns = theirs.getLast().schema().fields().stream()
                .skip(ours.getLast().schema().size())
                .map(field -> " ADD COLUMN " + quoted(field.name()) + " " + field.type());
        return Stream.concat(columns, laterOptions().stream().map(StreamRestore::setting))
                .map(alter::concat)
                .toList();
    }

    /** Whether a stream is as the backup has it. */
    boolean isRestored(StreamDefinition stream) {
        return plain(stream).equals(plain(theirs.getLast()));
    }

    /** The backup's options are the newer only if it has been through all of the cluster's, in their order. */
    private List<StreamDefinition> laterOptions() {
        List<StreamDefinition> own = optionsOf(ours), saved = optionsOf(theirs);
        int start = Collections.lastIndexOfSubList(saved, own);
        if (start < 0) return List.of();
        long least = own.getLast().retentionWindows();
        List<StreamDefinition> steps = optionsOf(saved.stream()
                .skip(start + own.size() - 1L)
                .map(step -> step.withRetention(Math.max(least, step.retentionWindows()), 0))
                .toList());
        return steps.subList(1, steps.size());
    }

    private static List<StreamDefinition> optionsOf(List<StreamDefinition> life) {
        var steps = new ArrayList<StreamDefinition>();
        for (StreamDefinition stream : life)
            if (steps.isEmpty() || !steps.getLast().equals(stream.with(NO_COLUMNS))) steps.add(stream.with(NO_COLUMNS));
        return steps;
    }

    private static String setting(StreamDefinition options) {
        return " SET (grace = '" + options.graceMillis() + " ms', failover_grace = '" + options.failoverGraceMillis()
                + " ms', outage_grace = '" + options.outageGraceMillis() + " ms', failover = '"
                + (options.failoverMillis() == 0 ? "none" : options.failoverMillis() + " ms") + "', retention = '"
                + (options.retentionWindows() == 0 ? "none" : options.retentionWindows() + " s") + "')";
    }

    private static StreamDefinition plain(StreamDefinition stream) {
        return stream.with(new Schema(
                stream.schema().fields().stream().map(StreamRestore::plain).toList()));
    }

    private static Field plain(Field field) {
        return new Field(field.name(), field.type(), field.nullable());
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
