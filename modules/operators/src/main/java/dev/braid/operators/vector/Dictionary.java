package dev.braid.operators.vector;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers texts in the order of their first appearance. */
public final class Dictionary {
    /** A string, its entry in the map, and its boxed number. */
    private static final int ENTRY_BYTES = 100;

    private static final int RECENT = 64;

    private final @Nullable String[] recent = new String[RECENT];
    private final int[] recentIds = new int[RECENT];
    private final Map<String, Integer> ids = new HashMap<>();
    private final List<String> texts = new ArrayList<>();
    private long characters;

    /** A copy that can only give the texts for numbers. */
    Dictionary reader() {
        var reader = new Dictionary();
        reader.texts.addAll(texts);
        return reader;
    }

    public int size() {
        return texts.size();
    }

    public long characters() {
        return characters;
    }

    long bytes() {
        return characters + (long) ENTRY_BYTES * size();
    }

    public String text(int id) {
        return texts.get(id);
    }

    /** A column's few texts are mostly the same objects again, and those need no look-up. */
    @SuppressWarnings("ReferenceEquality")
    public int add(String text) {
        int slot = text.hashCode() & (RECENT - 1);
        if (recent[slot] != text) {
            recentIds[slot] = lookUp(text);
            recent[slot] = text;
        }
        return recentIds[slot];
    }

    private int lookUp(String text) {
        Integer known = ids.get(text);
        if (known != null) return known;
        ids.put(text, texts.size());
        texts.add(text);
        characters += text.length();
        return texts.size() - 1;
    }

    /**
     * The numbers of a chunk's texts, in {@code scratch} or a shared lane.
     *
     * @param adding whether an unknown text gets a number, rather than -1
     */
    @SuppressWarnings("ReferenceEquality") // Runs of one object are common, and need no look-up.
    public long[] number(Vector column, int count, boolean adding, long[] scratch) {
        if (count == 0) return scratch;
        String[] values = column.texts();
        String previous = values[0];
        long id = number(previous, adding);
        if (column.isConstant() && id == 0) return Vector.ZEROS;
        for (int i = 0; i < count; i++) {
            if (values[i] != previous) {
                previous = values[i];
                id = number(previous, adding);
            }
            scratch[i] = id;
        }
        return scratch;
    }

    private int number(String text, boolean adding) {
        return adding ? add(text) : ids.getOrDefault(text, -1);
    }

    /** For each number, its text's place in ascending order. */
    int[] ranks() {
        var sorted = new ArrayList<>(texts);
        sorted.sort(Order::compareText);
        var ranks = new int[sorted.size()];
        for (int rank = 0; rank < ranks.length; rank++) ranks[add(sorted.get(rank))] = rank;
        return ranks;
    }
}
