package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of doubles, or of the squares of numbers: a tally of digits by their place. Digits are narrow and never
 * carry, so adding is order-free. Each group has room for the few places that are in common use.
 */
final class ExactSum extends Accumulator {
    /** Leaves room in a long for {@link #MOST_TERMS} digits, and cuts a double into at most three. */
    private static final int DIGIT_BITS = 27;

    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;

    static final long MOST_TERMS = 1L << (63 - DIGIT_BITS);

    /** The place of the units digit. The square of the smallest double is at place 0. */
    private static final int UNITS = 80;

    private static final int PLACES = 2 * UNITS;
    private static final int DOUBLE_BITS = 53;

    /** One odd value must not make every group wide. */
    private static final int MOST_COMMON_PLACES = 10;

    private final boolean doubles;
    private final boolean squares;
    private final Vector fetched = Vector.tallyOf(Type.BIGINT);
    private final Vector gathered = Vector.of(Type.BIGINT);
    private final Vector fetchedPlaces = Vector.of(Type.BIGINT);
    private final Vector fetchedDigits = Vector.of(Type.BIGINT);

    /** For each group, those of {@link #width} places from the {@link #first}. */
    private long[] digits = {};

    private int first;
    private int width;
    private int capacity;

    /** The digits at other places. The common ones then stay as they are, so that no place is in both. */
    private @Nullable RareDigits rare;

    ExactSum(Type type, boolean squares) {
        doubles = type.kind() == Type.Kind.DOUBLE;
        this.squares = squares;
    }

    /** The sum that one row of its state holds. */
    static Fraction total(Vector state, int row) {
        int start = (int) state.lane(Vector.START)[row];
        long[] places = state.entries().column(0).values();
        long[] weights = state.entries().column(1).values();
        BigInteger sum = BigInteger.ZERO;
        int place = UNITS;
        for (int entry = (int) state.lane(Vector.END)[row] - 1; entry >= start; entry--) {
            int lower = Math.clamp(places[entry], 0, PLACES);
            sum = sum.shiftLeft(DIGIT_BITS * (place - lower)).add(BigInteger.valueOf(weights[entry]));
            place = lower;
        }
        return Fraction.of(sum, DIGIT_BITS * (place - UNITS));
    }

    @Override
    Vector[] stateColumns() {
        return new Vector[] {fetched.blank()};
    }

    @Override
    void grow(int groups) {
        capacity = groups;
        digits = Arrays.copyOf(digits, Math.multiplyExact(groups, width));
        if (rare != null) rare.tally.grow(groups);
    }

    @Override
    void clear(int groups) {
        Arrays.fill(digits, 0, groups * width, 0);
        if (rare != null) width = 0;
        rare = null;
    }

    @Override
    void add(int[] groups, Chunk rows, int at) {
        long[] values = rows.column(at).values();
        int count = rows.size();
        int bits = doubles ? DOUBLE_BITS : magnitudeBits(values, count);
        if (!doubles && bits <= DIGIT_BITS && cover(UNITS, UNITS + 1)) {
            addSmallSquares(groups, values, count);
            return;
        }
        int terms = Math.ceilDiv((squares ? 2 * bits : bits) + (doubles ? DIGIT_BITS - 1 : 0), DIGIT_BITS);
        for (int i = 0; i < count; i++) {
            long value = values[i];
            if (value == 0) continue;
            long magnitude = doubles ? Fraction.significand(value) : Math.abs(value);
            int exponent = doubles ? Fraction.exponent(value) : 0;
            if (squares)
                split(
                        groups[i],
                        Math.unsignedMultiplyHigh(magnitude, magnitude),
                        magnitude * magnitude,
                        2 * exponent,
                        1,
                        terms);
            else split(groups[i], 0, magnitude, exponent, value >> 63 | 1, terms);
        }
    }

    private static int magnitudeBits(long[] values, int count) {
        long all = 0;
        for (int i = 0; i < count; i++) all |= Math.abs(values[i]);
        return Long.SIZE - Long.numberOfLeadingZeros(all);
    }

    private void addSmallSquares(int[] groups, long[] values, int count) {
        long[] kept = digits;
        for (int i = 0; i < count; i++) {
            long square = values[i] * values[i];
            int units = groups[i] * width + UNITS - first;
            kept[units] += square & DIGIT_MASK;
            kept[units + 1] += square >>> DIGIT_BITS;
        }
    }

    /** Cuts an unsigned 128-bit number, times two to a power, into so many digits. */
    private void split(int group, long high, long low, int exponent, long sign, int terms) {
        int position = exponent + UNITS * DIGIT_BITS;
        int place = position / DIGIT_BITS;
        boolean isCommon = cover(place, place + terms - 1);
        for (int term = 0, skipped = position % DIGIT_BITS; term < terms; term++, skipped = 0) {
            long digit = sign * (low << skipped & DIGIT_MASK);
            if (isCommon) digits[group * width + place + term - first] += digit;
            else put(group, (long) place + term, digit);
            int taken = DIGIT_BITS - skipped;
            low = (low >>> taken) | (high << (Long.SIZE - taken));
            high >>>= taken;
        }
    }

    @Override
    void merge(int[] groups, Chunk states, int at) {
        mergeLists(groups, states.column(at), states.size(), 1);
    }

    @Override
    boolean invertible() {
        return true;
    }

    @Override
    void subtract(int[] groups, Chunk states, int at) {
        mergeLists(groups, states.column(at), states.size(), -1);
    }

    private void mergeLists(int[] groups, Vector lists, int count, long sign) {
        Chunk entries = lists.entries();
        if (entries.size() == 0) return;
        long[] starts = lists.lane(Vector.START), ends = lists.lane(Vector.END);
        long[] places = entries.column(0).values(), given = entries.column(1).values();
        for (int i = 0; i < count; i++)
            for (int entry = (int) starts[i]; entry < ends[i]; entry++)
                put(groups[i], places[entry], sign * given[entry]);
    }

    private void put(int group, long place, long digit) {
        if (place == (short) place && cover((int) place, (int) place))
            digits[group * width + (int) place - first] += digit;
        else if (digit != 0) {
            if (rare == null) rare = new RareDigits(capacity);
            rare.add(group, place, digit);
        }
    }

    /** Makes these places common, if it can. */
    private boolean cover(int lowest, int highest) {
        return (lowest >= first && highest < first + width) || (rare == null && widen(lowest, highest));
    }

    private boolean widen(int lowest, int highest) {
        int from = width == 0 ? lowest : Math.min(first, lowest);
        int places = (width == 0 ? highest + 1 : Math.max(first + width, highest + 1)) - from;
        if (places > MOST_COMMON_PLACES) return false;
        var wider = new long[Math.multiplyExact(capacity, places)];
        for (int group = 0; group < capacity && width > 0; group++)
            System.arraycopy(digits, group * width, wider, group * places + first - from, width);
        digits = wider;
        first = from;
        width = places;
        return true;
    }

    @Override
    void fetch(int[] groups, int count, Vector[] states, int at) {
        Vector others = rare == null ? null : rare.fetch(groups, count);
        int most = count * width + (others == null ? 0 : others.entries().size());
        long[] starts = fetched.reset(count).lane(Vector.START), ends = fetched.lane(Vector.END);
        long[] places = fetchedPlaces.reset(most).values(),
                found = fetchedDigits.reset(most).values();
        long[] common = gather(groups, count);
        int listed = 0;
        for (int i = 0; i < count; i++) {
            starts[i] = listed;
            if (others != null) listed = listRare(others, i, true, listed);
            for (int place = 0; place < width; place++) {
                long digit = common[i * width + place];
                places[listed] = (long) first + place;
                found[listed] = digit;
                listed += (int) ((digit | -digit) >>> 63);
            }
            if (others != null) listed = listRare(others, i, false, listed);
            ends[i] = listed;
        }
        fetched.setEntries(new Chunk(new Vector[] {fetchedPlaces, fetchedDigits}, listed));
        states[at] = fetched;
    }

    /** Apart from the listing, in which each cache miss would wait for the one before. */
    private long[] gather(int[] groups, int count) {
        long[] common = gathered.reset(count * width).values();
        for (int place = 0; place < width; place++)
            for (int i = 0; i < count; i++) common[i * width + place] = digits[groups[i] * width + place];
        return common;
    }

    /** Lists a row's digits that are below the common ones, or those above, and returns how many there are then. */
    private int listRare(Vector lists, int row, boolean below, int listed) {
        Chunk entries = lists.entries();
        for (int entry = (int) lists.lane(Vector.START)[row]; entry < lists.lane(Vector.END)[row]; entry++) {
            long place = entries.column(0).values()[entry];
            if ((place < first) != below) continue;
            fetchedPlaces.values()[listed] = place;
            fetchedDigits.values()[listed++] = entries.column(1).values()[entry];
        }
        return listed;
    }

    /** How many places are not zero depends on the order of the rows, until the last has come. So it counts one. */
    @Override
    long extraWeight(int groups) {
        return (long) Aggregation.LISTED_VALUE_BYTES * groups;
    }

    @Override
    long extraBytes() {
        return (long) Long.BYTES * digits.length + (rare == null ? 0 : rare.tally.extraBytes());
    }

    /** Passes digits to a tally a chunk at a time. */
    private static final class RareDigits {
        final Tally tally = new Tally(Type.BIGINT);
        private final Vector owners = Vector.of(Type.BIGINT).reserve(Chunk.ROWS);
        private final Vector places = Vector.of(Type.BIGINT).reserve(Chunk.ROWS);
        private final long[] digits = new long[Chunk.ROWS];
        private int pending;

        RareDigits(int groups) {
            tally.grow(groups);
        }

        void add(int group, long place, long digit) {
            owners.values()[pending] = group;
            places.values()[pending] = place;
            digits[pending++] = digit;
            if (pending == Chunk.ROWS) flush();
        }

        Vector fetch(int[] groups, int count) {
            flush();
            var lists = new Vector[1];
            tally.fetch(groups, count, lists, 0);
            return lists[0];
        }

        private void flush() {
            if (pending > 0) tally.weigh(owners, places, digits, pending, 1);
            pending = 0;
        }
    }
}
