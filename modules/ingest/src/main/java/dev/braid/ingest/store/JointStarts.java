package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times at which two or three members were starting at once, oldest first. Only then can a batch leave both of its disks.
 *
 * @param shownBefore two disks have been shown to be old, at a start before this window, or it is 0
 */
public record JointStarts(List<Start> starts, long shownBefore) {
    public static final JointStarts NONE = new JointStarts(List.of(), 0);

    /** They are written with every note of progress. */
    private static final int MOST_STARTS = 8;

    /** A member found the {@linkplain Serials serial} {@code from} on its disk, and goes on after {@code to}. */
    public record Skip(int member, long from, long to) {
        public static Skip read(WireReader in) {
            return new Skip(in.i32(), in.varint(), in.varint());
        }

        public void write(WireWriter out) {
            out.i32(member).varint(from).varint(to);
        }

        private boolean isShownOldBy(Serials witnessed) {
            long serial = witnessed.at(member);
            return serial > from && serial <= to;
        }
    }

    /** @param before it was before this window */
    public record Start(long before, List<Skip> skips) {
        private boolean covers(Start other) {
            return new HashSet<>(skips).containsAll(other.skips);
        }
    }

    public static JointStarts of(long before, List<Skip> skips) {
        return new JointStarts(List.of(new Start(before, List.copyOf(skips))), 0);
    }

    /** With the verdict on the starts in which two members have skipped these serials. */
    public JointStarts judgedBy(Serials witnessed) {
        long shown = shownBefore;
        for (int i = 0; i < starts.size(); i++) {
            int old = 0;
            for (Skip skip : starts.get(i).skips) if (skip.isShownOldBy(witnessed)) old++;
            if (old >= 2) shown = Math.max(shown, starts.get(i).before);
        }
        return shown == shownBefore ? this : new JointStarts(starts, shown);
    }

    /** Both together, less the starts up to a window, and each member's repeat of one that another has noted. */
    public JointStarts and(JointStarts other, long oldestKept) {
        var joined = new ArrayList<Start>();
        for (Start start : Stream.concat(starts.stream(), other.starts.stream())
                .filter(start -> start.before > oldestKept)
                .sorted(Comparator.comparingLong(Start::before)
                        .thenComparingInt(start -> -start.skips.size())
                        .thenComparingInt(start -> start.skips.hashCode()))
                .toList()) if (joined.stream().noneMatch(earlier -> earlier.covers(start))) joined.add(start);
        return new JointStarts(
                List.copyOf(joined.subList(Math.max(0, joined.size() - MOST_STARTS), joined.size())),
                Math.max(shownBefore, other.shownBefore));
    }

    public static JointStarts read(WireReader in) {
        return new JointStarts(in.list(_ -> new Start(in.varint(), in.list(Skip::read))), in.varint());
    }

    public void write(WireWriter out) {
        out.list(starts, (_, start) -> out.varint(start.before).list(start.skips, (_, skip) -> skip.write(out)))
                .varint(shownBefore);
    }
}
