package dev.braid.runner;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells which lines are of one batch. Their content can't decide that alone, since it depends on the columns that the stream had
 * when each was written. So exported lines go by what their site went by: a one-off by the name under which it was saved, and any other
 * batch by its source and time.
 */
final class SavedBatches {
    /** What the lines of one batch have said so far. An export from before its arrival can't tell that. */
    static final class Whole {
        final List<Part> parts = new ArrayList<>(1);
        long arrived = Long.MAX_VALUE;
        private boolean isNamed;
    }

    record Part(Timeline.Feed feed, Batch batch, List<Long> lateWindows, Whole whole) {}

    private record Content(Timeline.Feed feed, Digest digest) {}

    /** The sources that a relay passes on share its batch's name. */
    private record Name(
            Timeline.Feed feed,
            Digest savedAs,
            String source,
            @Nullable OneOff mark) {}

    private record Source(Timeline.Feed feed, String name) {}

    /** Lines that overlap. They are several wholes only if their contents were taken under different columns. */
    private record Stretch(long until, List<Whole> wholes) {}

    private final Map<Content, Whole> byContent = new HashMap<>();
    private final Map<Name, Whole> byName = new HashMap<>();
    private final Map<Source, TreeMap<Long, Stretch>> byTime = new HashMap<>();

    /** A line with no name, as a source sent it, is known by its content alone. */
    Whole wholeOf(Timeline.Feed feed, Batch batch, Digest content, @Nullable Digest savedAs) {
        Whole alike = byContent.computeIfAbsent(new Content(feed, content), _ -> new Whole());
        if (savedAs == null) return alike;
        Whole named = byName.computeIfAbsent(
                new Name(feed, savedAs, batch.source(), batch.oneOff()), _ -> alike.isNamed ? new Whole() : alike);
        named.isNamed = true;
        return named;
    }

    /** For an exported line with a span: its own whole, and the others of its batch. A site saves no two of a source's batches that overlap. */
    List<Whole> overlapping(Timeline.Feed feed, Batch batch, Whole own) {
        TreeMap<Long, Stretch> stretches =
                byTime.computeIfAbsent(new Source(feed, batch.source()), _ -> new TreeMap<>());
        var wholes = new ArrayList<>(List.of(own));
        long from = batch.from(), until = batch.until();
        Map.Entry<Long, Stretch> other;
        while ((other = stretches.lowerEntry(until)) != null && other.getValue().until > from) {
            from = Math.min(from, other.getKey());
            until = Math.max(until, other.getValue().until);
            for (Whole whole : other.getValue().wholes) if (!wholes.contains(whole)) wholes.add(whole);
            stretches.remove(other.getKey());
        }
        stretches.put(from, new Stretch(until, wholes));
        return wholes;
    }
}
