package dev.braid.operators.codec;

import dev.braid.operators.aggregate.Forecast;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;

/**
 * Codes a block's state columns as they differ from a {@link Forecast}. Groups of one row, of two and of more have lanes of
 * their own, since the first two are mostly foretold exactly.
 */
final class Residuals {
    /** Fewer rows don't repay the work. */
    static final int LEAST_ROWS = 32;

    /** How a lane's differences become unsigned. Sent by ordinal. */
    private enum Signs {
        ALL_ZERO,
        POSITIVE,
        NEGATIVE,
        BOTH
    }

    private static final Signs[] SIGNS = Signs.values();

    final Forecast forecast;

    private final LaneCoder coder;
    private final long[] differences = new long[Chunk.ROWS];
    private final long[] some = new long[Chunk.ROWS];
    private final int[] several = new int[Chunk.ROWS];

    /** The groups with one row, two, and more. */
    private final int[][] classes = new int[3][Chunk.ROWS];

    private final int[] sizes = new int[classes.length];
    /** A bit for each group that hasn't just one row. */
    private final long[] marks = new long[Chunk.ROWS / Long.SIZE];

    private boolean listedOnes;
    private int severalCount;
    private long[] rows = Vector.ONES;

    Residuals(Forecast forecast, LaneCoder coder) {
        this.forecast = forecast;
        this.coder = coder;
    }

    /** Begins a block with its count of rows. Says whether enough of its groups are small, and if not writes that column no further. */
    boolean writeRows(Chunk states, WireWriter out) {
        int count = begin(states);
        severalCount = listSeveral(rows, count, several);
        sortIntoClasses(count);
        boolean isForetold = sizes[2] <= count * 3 / 4;
        out.bool(isForetold);
        if (!isForetold || forecast.rowsColumn() < 0) return isForetold;
        for (int i = 0; i < severalCount; i++) marks[several[i] >>> 6] |= 1L << several[i];
        out.packed(marks, Math.ceilDiv(count, Long.SIZE), 0, Long.BYTES);
        Vector.gather(rows, several, severalCount, some);
        if (severalCount > 0) coder.write(some, severalCount, out);
        return true;
    }

    boolean readRows(Chunk states, WireReader in) {
        if (forecast.rowsColumn() >= 0) states.column(forecast.rowsColumn()).reset(states.size());
        int count = begin(states);
        if (!in.bool()) return false;
        severalCount = 0;
        if (forecast.rowsColumn() >= 0) {
            in.packed(marks, 0, Math.ceilDiv(count, Long.SIZE), 0, Long.BYTES);
            severalCount = listMarked(marks, 0, count, several);
            if (severalCount > 0) coder.read(in, severalCount, some);
            Arrays.fill(rows, 0, count, 1);
            for (int i = 0; i < severalCount; i++) rows[several[i]] = some[i];
        }
        sortIntoClasses(count);
        return true;
    }

    private int begin(Chunk states) {
        forecast.nextBlock();
        Arrays.fill(marks, 0);
        listedOnes = false;
        rows = forecast.rowsColumn() < 0
                ? Vector.ONES
                : states.column(forecast.rowsColumn()).values();
        return states.size();
    }

    private void sortIntoClasses(int count) {
        sizes[0] = count - severalCount;
        sizes[2] = listMany(rows, several, severalCount, classes[2], classes[1]);
        sizes[1] = severalCount - sizes[2];
    }

    /** The groups of one row are listed only if they are needed. */
    private int[] members(int c, int count) {
        if (c == 0 && !listedOnes) listMarked(marks, -1, count, classes[0]);
        listedOnes |= c == 0;
        return classes[c];
    }

    /** Each group's count of rows. */
    long[] rows() {
        return rows;
    }

    void write(int column, Chunk states, WireWriter out) {
        long[] values = states.column(column).values();
        if (forecast.foretells(column)) {
            forecast.foretell(column, states, several, severalCount, differences);
            subtractFrom(values, differences, states.size());
            values = differences;
        }
        for (int c = 0; c < classes.length; c++) {
            Signs signs = Signs.ALL_ZERO;
            if (c > 0 || hasAnyOfOneRow(values, rows, states.size())) {
                Vector.gather(values, members(c, states.size()), sizes[c], some);
                signs = dropSigns(some, sizes[c]);
            }
            out.u8(signs.ordinal());
            if (signs != Signs.ALL_ZERO) coder.write(some, sizes[c], out);
        }
    }

    void read(int column, Chunk states, WireReader in) {
        long[] values = states.column(column).values();
        if (forecast.foretells(column)) forecast.foretell(column, states, several, severalCount, values);
        else Arrays.fill(values, 0, states.size(), 0);
        for (int c = 0; c < classes.length; c++) {
            Signs signs = in.oneOf(SIGNS);
            if (signs == Signs.ALL_ZERO) continue;
            coder.read(in, sizes[c], some);
            restoreSigns(some, sizes[c], signs);
            addAt(some, members(c, states.size()), sizes[c], values);
        }
    }

    private static int listSeveral(long[] rows, int count, int[] several) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            several[found] = i;
            found += (int) (isNotOne(rows[i]) >>> 63);
        }
        return found;
    }

    /** Negative unless it is 1. */
    private static long isNotOne(long rows) {
        return (rows - 1) | (1 - rows);
    }

    private static int listMarked(long[] marks, long flip, int count, int[] rows) {
        int found = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long word = (marks[first >>> 6] ^ flip) & (-1L >>> Math.max(0, first + Long.SIZE - count));
            for (; word != 0; word &= word - 1) rows[found++] = first + Long.numberOfTrailingZeros(word);
        }
        return found;
    }

    private static int listMany(long[] rows, int[] several, int count, int[] many, int[] others) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            int row = several[i];
            many[found] = row;
            others[i - found] = row;
            found += (int) ((2 - rows[row]) >>> 63);
        }
        return found;
    }

    private static void subtractFrom(long[] values, long[] forecast, int count) {
        for (int i = 0; i < count; i++) forecast[i] = values[i] - forecast[i];
    }

    private static boolean hasAnyOfOneRow(long[] values, long[] rows, int count) {
        long any = 0;
        for (int i = 0; i < count; i++) any |= values[i] & ~(isNotOne(rows[i]) >> 63);
        return any != 0;
    }

    private static Signs dropSigns(long[] values, int count) {
        long any = Vector.anyBits(values, count);
        if (any >= 0) return any == 0 ? Signs.ALL_ZERO : Signs.POSITIVE;
        long anyNegated = 0;
        for (int i = 0; i < count; i++) anyNegated |= ~(values[i] - 1);
        if (anyNegated >= 0) for (int i = 0; i < count; i++) values[i] = -values[i];
        else for (int i = 0; i < count; i++) values[i] = (values[i] << 1) ^ (values[i] >> 63);
        return anyNegated >= 0 ? Signs.NEGATIVE : Signs.BOTH;
    }

    private static void restoreSigns(long[] values, int count, Signs signs) {
        if (signs == Signs.NEGATIVE) for (int i = 0; i < count; i++) values[i] = -values[i];
        if (signs == Signs.BOTH) for (int i = 0; i < count; i++) values[i] = (values[i] >>> 1) ^ -(values[i] & 1);
    }

    private static void addAt(long[] amounts, int[] rows, int count, long[] values) {
        for (int i = 0; i < count; i++) values[rows[i]] += amounts[i];
    }
}
