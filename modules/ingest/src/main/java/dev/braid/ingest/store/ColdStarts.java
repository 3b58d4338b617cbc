package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The gaps that a trio's cold starts have left, oldest first.
 *
 * @param witnessedUntil for those that end by this window, someone outside the trio has confirmed where its disks ended
 */
public record ColdStarts(List<Gap> gaps, long witnessedUntil) {
    public static final ColdStarts NONE = new ColdStarts(List.of(), 0);

    /** They are written with every note of progress. */
    private static final int MOST_GAPS = 8;

    /** The disks had closed the windows before {@code from}, at a time before {@code to}. */
    public record Gap(long from, long to) {}

    public static ColdStarts of(long from, long to) {
        return from < to ? new ColdStarts(List.of(new Gap(from, to)), 0) : NONE;
    }

    public long end() {
        return gaps.isEmpty() ? 0 : gaps.getLast().to;
    }

    /** Both together, less the gaps that end by a window. */
    public ColdStarts and(ColdStarts other, long oldestKept) {
        var joined = new ArrayList<Gap>();
        for (Gap gap : Stream.concat(gaps.stream(), other.gaps.stream())
                .filter(gap -> gap.to > oldestKept)
                .sorted(Comparator.comparingLong(Gap::from))
                .toList()) {
            Gap first = !joined.isEmpty() && joined.getLast().to > gap.from ? joined.removeLast() : gap;
            joined.add(new Gap(first.from, Math.max(first.to, gap.to)));
        }
        return new ColdStarts(
                List.copyOf(joined.subList(Math.max(0, joined.size() - MOST_GAPS), joined.size())),
                Math.max(witnessedUntil, other.witnessedUntil));
    }

    public static ColdStarts read(WireReader in) {
        return new ColdStarts(in.list(_ -> new Gap(in.varint(), in.varint())), in.varint());
    }

    public void write(WireWriter out) {
        out.list(gaps, (_, gap) -> out.varint(gap.from).varint(gap.to)).varint(witnessedUntil);
    }
}
