package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct keys of any columns from 0, and gives them back. Null equals null. */
public final class KeyTable {
    private final Vector[] fetched;
    private final Dictionary[] dictionaries;
    private final @Nullable Vector[] soleTexts;

    /** For each column, where its lanes start: its nulls, then its values or the numbers of its texts. */
    private final int[] firstLanes;

    private final long[][] lanes;
    private final long[][] textNumbers;
    private KeyLayout layout;
    private WordTable table = new WordTable(new long[1][0], 0);
    private long[][] words = new long[1][0];
    private boolean laidOut;

    public KeyTable(List<Type> types) {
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
        lanes = new long[laneCount][];
        layout = new KeyLayout(new long[laneCount]);
    }

    public int size() {
        return table.size();
    }

    /** See {@link Vector#weight}. */
    public long weight() {
        return (long) Long.BYTES * (lanes.length - fetched.length) * size() + characters();
    }

    public long bytes() {
        long bytes = table.bytes();
        for (Dictionary dictionary : dictionaries) bytes += dictionary.bytes();
        return bytes;
    }

    /** Gives each row's key a number, the next one if the key is new. */
    public void insert(Chunk keys, int[] ids) {
        int count = keys.size();
        readLanes(keys, true);
        if (!laidOut) {
            var bases = new long[lanes.length];
            for (int lane = 0; lane < bases.length; lane++) bases[lane] = lanes[lane][0];
            adopt(new KeyLayout(bases));
            laidOut = true;
        }
        KeyLayout wider = layout.widenedFor(lanes, count);
        if (!wider.equals(layout)) adopt(wider);
        int distinct = layout.holdsOneKey() ? Math.min(1, count) : count;
        pack(distinct);
        table.insert(words, distinct, ids);
        Arrays.fill(ids, distinct, count, 0);
    }

    /** Gives each row its key's number, or -1. */
    public void find(Chunk keys, int[] ids) {
        int count = keys.size();
        readLanes(keys, false);
        pack(count);
        table.find(words, count, ids);
        layout.rejectMisfits(lanes, count, ids);
    }

    /** The keys with these numbers, of any count, good until the next fetch. */
    public Chunk fetch(int[] ids, int count) {
        reserveWords(count);
        for (int w = 0; w < words.length; w++) Vector.gather(table.keys()[w], ids, count, words[w]);
        return unpack(count);
    }

    /** The same for consecutive numbers. */
    public Chunk fetchRange(int from, int count) {
        reserveWords(count);
        for (int w = 0; w < words.length; w++) System.arraycopy(table.keys()[w], from, words[w], 0, count);
        return unpack(count);
    }

    private Chunk unpack(int count) {
        var columns = new Vector[fetched.length];
        for (int c = 0; c < columns.length; c++) columns[c] = unpack(c, count);
        return new Chunk(columns, count);
    }

    public void prefetch(Prefetch prefetch) {
        table.prefetch(prefetch);
    }

    public void clear() {
        table.clear();
        for (int c = 0; c < fetched.length; c++) if (fetched[c].isText()) dictionaries[c] = new Dictionary();
        // The next keys are most likely shaped like the last, but one odd key must not widen them all for ever.
        laidOut &= layout.wordCount() == 1;
    }

    private long characters() {
        long total = 0;
        for (Dictionary dictionary : dictionaries) total += dictionary.characters();
        return total;
    }

    private void readLanes(Chunk keys, boolean adding) {
        for (int c = 0; c < fetched.length; c++) {
            Vector column = keys.column(c);
            int lane = firstLanes[c];
            lanes[lane++] = column.nulls();
            if (column.isText()) lanes[lane] = dictionaries[c].number(column, keys.size(), adding, textNumbers[c]);
            for (int i = 0; i < column.laneCount(); i++) lanes[lane + i] = column.lane(i);
        }
    }

    private void pack(int count) {
        reserveWords(count);
        for (long[] word : words) Arrays.fill(word, 0, count, 0);
        for (int lane = 0; lane < lanes.length; lane++) layout.pack(lane, lanes[lane], count, words);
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

    /** Packs every key again. Layouts only widen, so this soon stops happening. */
    private void adopt(KeyLayout next) {
        int size = size();
        var repacked = new long[next.wordCount()][size];
        var values = new long[size];
        for (int lane = 0; lane < lanes.length; lane++) {
            layout.unpack(lane, table.keys(), size, values);
            next.pack(lane, values, size, repacked);
        }
        layout = next;
        table = new WordTable(repacked, size);
    }
}
