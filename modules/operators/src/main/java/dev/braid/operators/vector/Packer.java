package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns rows into words by a {@link KeyLayout}, and back. Texts become their numbers in dictionaries. */
final class Packer {
    /** A layout of several words is made anew after so many uses, and its table must then grow again. */
    private static final int WIDE_USES = 16;

    private final List<Type> types;
    private final Vector[] fetched;
    private final Dictionary[] dictionaries;
    private final @Nullable Vector[] soleTexts;

    /** For each column, where its lanes start: its nulls, then its values or the numbers of its texts. */
    private final int[] firstLanes;

    /** The column whose input order it keeps, in its last lanes, or -1. */
    private final int orderedColumn;

    private final long[][] lanes;
    private final long[][] textNumbers;
    private final long[] reservedBits;
    private KeyLayout layout;
    private long[][] words = new long[1][0];
    private boolean laidOut;
    private int wideClears;

    Packer(List<Type> types) {
        this(types, -1);
    }

    Packer(List<Type> types, int orderedColumn) {
        this.types = types;
        this.orderedColumn = orderedColumn;
        fetched = Chunk.blankColumns(types);
        dictionaries = new Dictionary[fetched.length];
        soleTexts = new Vector[fetched.length];
        textNumbers = new long[fetched.length][];
        firstLanes = new int[fetched.length];
        int laneCount = 0;
        for (int c = 0; c < fetched.length; c++) {
            dictionaries[c] = new Dictionary();
            textNumbers[c] = new long[fetched[c].isText() ? Chunk.ROWS : 0];
            firstLanes[c] = laneCount;
            laneCount += 1 + Math.max(1, fetched[c].laneCount());
        }
        if (orderedColumn >= 0) laneCount += Vector.ORDER_LANES;
        lanes = new long[laneCount][];
        reservedBits = new long[laneCount];
        layout = new KeyLayout(new long[laneCount], reservedBits);
    }

    /** One that can unpack what this one has packed so far, on another thread. */
    Packer reader() {
        var reader = new Packer(types, orderedColumn);
        reader.layout = layout;
        for (int c = 0; c < dictionaries.length; c++) reader.dictionaries[c] = dictionaries[c].reader();
        return reader;
    }

    /** Gives some bits of a column of one lane room from the start. */
    void reserveBits(int column, long mask) {
        reservedBits[firstLanes[column] + 1] = mask;
    }

    KeyLayout layout() {
        return layout;
    }

    /** How many lanes hold values, and not nulls. */
    int valueLanes() {
        return lanes.length - fetched.length;
    }

    long characters() {
        long total = 0;
        for (Dictionary dictionary : dictionaries) total += dictionary.characters();
        return total;
    }

    long dictionaryBytes() {
        long bytes = 0;
        for (Dictionary dictionary : dictionaries) bytes += dictionary.bytes();
        return bytes;
    }

    /** Reads rows for {@link #pack}. If that changes the {@link #layout}, earlier words must be {@link #repacked}. */
    void admit(Chunk rows) {
        readLanes(rows, true);
        if (!laidOut) {
            var bases = new long[lanes.length];
            for (int lane = 0; lane < bases.length; lane++) bases[lane] = lanes[lane][0];
            layout = new KeyLayout(bases, reservedBits);
            laidOut = true;
        }
        layout = layout.widenedFor(lanes, rows.size());
    }

    /** Reads rows for {@link #pack} and {@link #rejectMisfits}, and learns nothing from them. */
    void inspect(Chunk rows) {
        readLanes(rows, false);
    }

    /** Sets the id of each inspected row that no word can stand for to -1. */
    void rejectMisfits(int count, int[] ids) {
        layout.rejectMisfits(lanes, count, ids);
    }

    /** The words of the first rows that it has just read, good until the next call. */
    long[][] pack(int count) {
        reserveWords(count);
        for (long[] word : words) Arrays.fill(word, 0, count, 0);
        for (int lane = 0; lane < lanes.length; lane++) layout.pack(lane, lanes[lane], count, words);
        return words;
    }

    /** Words of an earlier layout in the present one. Layouts only widen, so this soon stops happening. */
    long[][] repacked(long[][] stored, int size, KeyLayout earlier) {
        var repacked = new long[layout.wordCount()][size];
        var values = new long[size];
        for (int lane = 0; lane < lanes.length; lane++) {
            if (!layout.varies(lane)) continue;
            earlier.unpack(lane, stored, size, values);
            layout.pack(lane, values, size, repacked);
        }
        return repacked;
    }

    /** The rows that some of these words stand for, good until the next call. */
    Chunk unpack(long[][] stored, int[] ids, int count) {
        reserveWords(count);
        for (int w = 0; w < words.length; w++) Vector.gather(stored[w], ids, count, words[w]);
        return unpack(count);
    }

    /** The same for consecutive words. */
    Chunk unpackRange(long[][] stored, int from, int count) {
        reserveWords(count);
        for (int w = 0; w < words.length; w++) System.arraycopy(stored[w], from, words[w], 0, count);
        return unpack(count);
    }

    /** Rows that sort as those of the first so many words do. Each text is a number, which spares comparing it again and again. */
    Chunk unpackToSort(long[][] stored, int count) {
        Chunk rows = unpackRange(stored, 0, count);
        for (int c = 0; c < fetched.length; c++) {
            if (!fetched[c].isText() || rows.column(c).isConstant()) continue;
            int[] ranks = dictionaries[c].ranks();
            Vector ranked = Vector.of(Type.BIGINT).reserve(count);
            long[] values = ranked.values(), numbers = textNumbers[c];
            for (int i = 0; i < count; i++) values[i] = ranks[(int) numbers[i]];
            if (fetched[c].hasNulls()) System.arraycopy(fetched[c].nulls(), 0, ranked.writableNulls(), 0, count);
            rows.columns()[c] = ranked;
        }
        return rows;
    }

    /** Its earlier words mean nothing after this. */
    void clear() {
        for (int c = 0; c < fetched.length; c++) if (fetched[c].isText()) dictionaries[c] = new Dictionary();
        // The next keys are most likely shaped like the last, but one odd key must not widen them all for ever.
        laidOut &= layout.wordCount() == 1 || ++wideClears % WIDE_USES != 0;
    }

    private void readLanes(Chunk rows, boolean adding) {
        for (int c = 0; c < fetched.length; c++) {
            Vector column = rows.column(c);
            int lane = firstLanes[c];
            lanes[lane++] = column.nulls();
            if (column.isText()) lanes[lane] = dictionaries[c].number(column, rows.size(), adding, textNumbers[c]);
            for (int i = 0; i < column.laneCount(); i++) lanes[lane + i] = column.lane(i);
        }
        if (orderedColumn >= 0)
            for (int i = 0; i < Vector.ORDER_LANES; i++)
                lanes[orderLane(i)] = rows.column(orderedColumn).order(i);
    }

    private int orderLane(int index) {
        return lanes.length - Vector.ORDER_LANES + index;
    }

    private Chunk unpack(int count) {
        var columns = new Vector[fetched.length];
        for (int c = 0; c < columns.length; c++) columns[c] = unpack(c, count);
        if (orderedColumn >= 0 && !layout.isAlwaysZero(orderLane(Vector.PLACE)))
            for (int i = 0; i < Vector.ORDER_LANES; i++)
                layout.unpack(orderLane(i), words, count, columns[orderedColumn].writableOrder(i));
        return new Chunk(columns, count);
    }

    private Vector unpack(int c, int count) {
        int lane = firstLanes[c];
        boolean nullable = !layout.isAlwaysZero(lane);
        Dictionary dictionary = dictionaries[c];
        if (dictionary.size() == 1 && !nullable && count <= Chunk.ROWS) return soleText(c);
        Vector column = fetched[c].reset(count);
        if (nullable) layout.unpack(lane, words, count, column.writableNulls());
        for (int i = 0; i < column.laneCount(); i++) layout.unpack(lane + 1 + i, words, count, column.lane(i));
        if (column.isText()) {
            if (textNumbers[c].length < count) textNumbers[c] = new long[count];
            layout.unpack(lane + 1, words, count, textNumbers[c]);
            for (int i = 0; i < count; i++) column.texts()[i] = dictionary.text((int) textNumbers[c][i]);
        }
        return column;
    }

    private Vector soleText(int c) {
        String text = dictionaries[c].text(0);
        Vector known = soleTexts[c];
        if (known == null || !known.texts()[0].equals(text)) soleTexts[c] = known = Vector.constant(Type.VARCHAR, text);
        return known;
    }

    private void reserveWords(int count) {
        if (words.length != layout.wordCount() || words[0].length < count) words = new long[layout.wordCount()][count];
    }
}
