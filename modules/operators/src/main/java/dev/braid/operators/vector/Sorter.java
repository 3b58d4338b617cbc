package dev.braid.operators.vector;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.plan.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Orders rows a word at a time: a radix sort on the bits that vary, then each run of ties by the next word. */
public final class Sorter {
    private static final int INSERTION_ROWS = 40;
    /** So many are quicker to compare in pairs than to put in a dictionary. */
    private static final int FEW_TEXTS = 6;

    private static final int MOST_DIGIT_BITS = 12;

    /** The words of a key, most significant first. */
    private enum Part {
        NULLS,
        SIGNED,
        DOUBLE,
        TEXT,
        FAMILY,
        HIGH,
        LOW,
        OWN_TIME,
        PLACE
    }

    private record Word(Vector column, Part part, boolean reversed) {}

    private final List<Word> plan = new ArrayList<>();
    private final int[] order;
    private final long[] words;
    private int[] spareOrder = {};
    private long[] spareWords = {};

    private Sorter(Chunk rows, List<SortKey> keys) {
        order = Chunk.everyRow(rows.size());
        words = new long[rows.size()];
        for (SortKey key : keys) {
            Vector column = rows.column(key.column());
            if (column.isConstant()) continue;
            if (column.hasNulls()) plan.add(new Word(column, Part.NULLS, key.nullsFirst()));
            for (Part part : parts(column.type())) plan.add(new Word(column, part, key.descending()));
        }
        // Replicas must agree even on rows that differ in nothing else.
        for (Vector column : rows.columns())
            if (column.hasOrder())
                plan.addAll(List.of(new Word(column, Part.OWN_TIME, true), new Word(column, Part.PLACE, true)));
    }

    /** The row numbers, in order as far as the first {@code needed}. */
    public static int[] sort(Chunk rows, List<SortKey> keys, long needed) {
        var sorter = new Sorter(rows, keys);
        sorter.sort(0, rows.size(), 0, needed);
        return sorter.order;
    }

    private static List<Part> parts(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, BIGINT, DECIMAL, TIMESTAMP -> List.of(Part.SIGNED);
            case DOUBLE -> List.of(Part.DOUBLE);
            case VARCHAR -> List.of(Part.TEXT);
            case INET, CIDR -> List.of(Part.FAMILY, Part.HIGH, Part.LOW, Part.SIGNED);
        };
    }

    private void sort(int from, int to, int level, long needed) {
        if (to - from < 2 || level == plan.size()) return;
        load(plan.get(level), from, to);
        if (to - from <= INSERTION_ROWS) insertionSort(from, to);
        else radixSort(from, to);
        if (level + 1 == plan.size()) return;
        for (int start = from, end; start < to && start < needed; start = end) {
            end = start + 1;
            while (end < to && words[end] == words[start]) end++;
            if (end - start > 1) sort(start, end, level + 1, needed);
        }
    }

    /** Fills a range of the words with signed numbers that sort as this part of the key does. */
    private void load(Word word, int from, int to) {
        Vector column = word.column();
        long flip = word.reversed() ? -1 : 0;
        switch (word.part()) {
            case NULLS -> load(column.nulls(), flip, from, to);
            case SIGNED -> load(column.values(), flip, from, to);
            case OWN_TIME -> load(column.order(Vector.OWN_TIME), flip, from, to);
            case PLACE -> load(column.order(Vector.PLACE), flip, from, to);
            case HIGH -> load(column.lane(Vector.HIGH), flip ^ Long.MIN_VALUE, from, to);
            case LOW -> load(column.lane(Vector.LOW), flip ^ Long.MIN_VALUE, from, to);
            case FAMILY -> {
                load(column.lane(Vector.SHAPE), flip, from, to);
                for (int i = from; i < to; i++) words[i] &= Net.V6;
            }
            case DOUBLE -> {
                for (int i = from; i < to; i++) words[i] = Order.sortable(column.values()[order[i]]) ^ flip;
            }
            case TEXT -> loadRanks(column.texts(), flip, from, to);
        }
    }

    private void loadRanks(String[] texts, long flip, int from, int to) {
        if (to - from <= FEW_TEXTS) {
            for (int i = from; i < to; i++) {
                long rank = 0;
                for (int other = from; other < to; other++)
                    if (other != i) rank += Order.compareText(texts[order[other]], texts[order[i]]) >>> 31;
                words[i] = rank ^ flip;
            }
            return;
        }
        var dictionary = new Dictionary();
        for (int i = from; i < to; i++) words[i] = dictionary.add(texts[order[i]]);
        int[] ranks = dictionary.ranks();
        for (int i = from; i < to; i++) words[i] = ranks[(int) words[i]] ^ flip;
    }

    private void load(long[] lane, long flip, int from, int to) {
        for (int i = from; i < to; i++) words[i] = lane[order[i]] ^ flip;
    }

    private void insertionSort(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            int row = order[i];
            int at = i;
            for (; at > from && words[at - 1] > word; at--) {
                words[at] = words[at - 1];
                order[at] = order[at - 1];
            }
            words[at] = word;
            order[at] = row;
        }
    }

    /** Passes go back and forth between the arrays and their spares, each with the fewest bits that keep their number down. */
    private void radixSort(int from, int to) {
        long varying = varying(words, from, to);
        if (varying == 0) return;
        if (spareOrder.length == 0) {
            spareOrder = new int[order.length];
            spareWords = new long[order.length];
        }
        int span = Long.SIZE - Long.numberOfLeadingZeros(varying) - Long.numberOfTrailingZeros(varying);
        int mostBits = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        var starts = new int[1 << Math.ceilDiv(span, Math.ceilDiv(span, mostBits))];
        boolean inSpares = false;
        for (; varying != 0; inSpares = !inSpares) {
            int shift = Long.numberOfTrailingZeros(varying);
            count(inSpares ? spareWords : words, from, to, shift, starts);
            if (inSpares) distribute(spareWords, spareOrder, from, to, shift, starts, words, order);
            else distribute(words, order, from, to, shift, starts, spareWords, spareOrder);
            varying &= ~((starts.length - 1L) << shift);
        }
        if (!inSpares) return;
        System.arraycopy(spareWords, from, words, from, to - from);
        System.arraycopy(spareOrder, from, order, from, to - from);
    }

    private static long varying(long[] words, int from, int to) {
        long first = words[from];
        long varying = 0;
        for (int i = from; i < to; i++) varying |= words[i] ^ first;
        return varying;
    }

    /** Finds where each digit's rows start. */
    private static void count(long[] words, int from, int to, int shift, int[] starts) {
        int mask = starts.length - 1;
        Arrays.fill(starts, 0);
        for (int i = from; i < to; i++) starts[(int) ((words[i] ^ Long.MIN_VALUE) >>> shift) & mask]++;
        for (int digit = 0, total = from; digit <= mask; digit++) {
            int rows = starts[digit];
            starts[digit] = total;
            total += rows;
        }
    }

    private static void distribute(
            long[] words, int[] order, int from, int to, int shift, int[] starts, long[] newWords, int[] newOrder) {
        int mask = starts.length - 1;
        for (int i = from; i < to; i++) {
            long word = words[i];
            int at = starts[(int) ((word ^ Long.MIN_VALUE) >>> shift) & mask]++;
            newWords[at] = word;
            newOrder[at] = order[i];
        }
    }
}
