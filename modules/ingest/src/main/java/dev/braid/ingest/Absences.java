package dev.braid.ingest;

import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the sources that were given up on had left uncovered, and what late batches have covered since. It tells which of them a query with
 * any allowed lateness still lacks.
 */
public record Absences(List<Stretch> gaps, List<Stretch> filled) {
    public static final Absences NONE = new Absences(List.of(), List.of());

    /** Some of a source's time, in milliseconds. */
    public record Stretch(String source, long from, long until) {
        /** A source owes nothing after its last batch, so that one covers the rest of its window. */
        public static Stretch ofBatch(String source, long from, long until, boolean last) {
            return new Stretch(source, from, last ? Windows.endMillis(Windows.of(Math.max(from, until - 1))) : until);
        }

        /** The parts of it that none of these covers. */
        public List<Stretch> without(List<Stretch> others) {
            var parts = new ArrayList<Stretch>();
            long next = from;
            for (Stretch other : others.stream()
                    .filter(it -> it.source.equals(source) && it.from < until)
                    .sorted(Comparator.comparingLong(Stretch::from))
                    .toList()) {
                if (other.from > next) parts.add(new Stretch(source, next, other.from));
                next = Math.max(next, other.until);
            }
            if (next < until) parts.add(new Stretch(source, next, until));
            return parts;
        }
    }

    /** Those that have left gaps. */
    public List<String> sources() {
        return gaps.stream().map(Stretch::source).distinct().toList();
    }

    public Absences and(Absences other) {
        return new Absences(
                Stream.concat(gaps.stream(), other.gaps.stream()).toList(),
                Stream.concat(filled.stream(), other.filled.stream()).toList());
    }
}
