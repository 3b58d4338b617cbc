package dev.braid.operators.plan;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** One of so many equal shares of a 32-bit hash of keys. The slices of a zone may be shares of different sizes. */
public record KeyRange(int slice, int slices) implements Comparable<KeyRange> {
    public static final KeyRange ALL = new KeyRange(0, 1);

    private static final Comparator<KeyRange> ORDER =
            Comparator.comparingLong(KeyRange::start).thenComparingInt(KeyRange::slices);

    /** The first hash that it has. */
    public long start() {
        return Math.ceilDiv((long) slice << Integer.SIZE, slices);
    }

    /** The first hash after it. */
    public long end() {
        return Math.ceilDiv((slice + 1L) << Integer.SIZE, slices);
    }

    public boolean overlaps(KeyRange other) {
        return start() < other.end() && other.start() < end();
    }

    public boolean contains(KeyRange other) {
        return start() <= other.start() && other.end() <= end();
    }

    public List<KeyRange> split(int parts) {
        return IntStream.range(0, parts)
                .mapToObj(part -> new KeyRange(slice * parts + part, slices * parts))
                .toList();
    }

    /** Those that it could have been split from, the widest first. */
    public List<KeyRange> ancestors() {
        return IntStream.range(1, slices)
                .filter(fewer -> slices % fewer == 0)
                .mapToObj(fewer -> new KeyRange(slice / (slices / fewer), fewer))
                .toList();
    }

    /** Some ranges that don't overlap, in order, with more like them in the gaps, so that every key is in one. None for none. */
    public static List<KeyRange> completed(Collection<KeyRange> some) {
        var given = new TreeSet<>(some);
        var all = new ArrayList<KeyRange>();
        for (long at = 0; at < ALL.end() && !some.isEmpty(); at = all.getLast().end()) {
            long gapEnd = given.isEmpty() ? ALL.end() : given.getFirst().start();
            if (gapEnd < at) throw new IllegalArgumentException("some of these ranges overlap: " + some);
            all.add(gapEnd == at ? given.removeFirst() : filler(at, gapEnd, some));
        }
        return all;
    }

    private static KeyRange filler(long start, long gapEnd, Collection<KeyRange> others) {
        var sizes = new TreeSet<Integer>();
        for (KeyRange other : others) sizes.add(other.slices);
        sizes.add(sizes.stream().reduce(1, KeyRange::leastCommonMultiple));
        return sizes.stream()
                .map(slices -> new KeyRange((int) ((start * slices) >>> Integer.SIZE), slices))
                .filter(range -> range.start() == start && range.end() <= gapEnd)
                .findFirst()
                .orElseThrow();
    }

    private static int leastCommonMultiple(int a, int b) {
        return a / BigInteger.valueOf(a).gcd(BigInteger.valueOf(b)).intValue() * b;
    }

    @Override
    public int compareTo(KeyRange other) {
        return ORDER.compare(this, other);
    }
}
