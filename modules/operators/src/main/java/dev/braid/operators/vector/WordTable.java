package dev.braid.operators.vector;

import java.util.Arrays;

/**
 * Numbers keys of a fixed count of words in the order of their first appearance. Open addressing, at most half full. While
 * the keys are small numbers, each is its own slot.
 */
public final class WordTable {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final int SPARSE_SLOTS = 1 << 16;

    private final long[][] keys;

    /**
     * 0, or a key's number plus one in the low {@link #slotBits}. Above that are more bits of its hash, so that passing
     * another key's slot seldom needs a look at that key.
     */
    private int[] slots = {};

    private int[] hashes = {};
    private int[] missed = {};
    private long[] combined = {};

    /** 0 while keys are their own slots. */
    private int slotBits;

    private int size;

    /** Takes over the first {@code size} of these keys, which are distinct. */
    public WordTable(long[][] keys, int size) {
        this.keys = keys;
        this.size = size;
        reserve(keys, size, 1);
    }

    public int size() {
        return size;
    }

    public long[][] keys() {
        return keys;
    }

    public long bytes() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keys.length * keys[0].length;
    }

    void prefetch(Prefetch prefetch) {
        prefetch.read(slots, slots.length);
        for (long[] word : keys) prefetch.read(word, size);
    }

    public void clear() {
        if (slotBits == 0) for (int id = 0; id < size; id++) slots[(int) keys[0][id]] = 0;
        else if (size > 0) Arrays.fill(slots, 0);
        size = 0;
    }

    public void insert(long[][] words, int count, int[] ids) {
        reserve(words, count, count);
        if (slotBits == 0) insertSmall(words[0], count, ids);
        else if (keys.length == 1) insertNarrow(words, count, ids);
        else insertWide(words, count, ids);
    }

    /** Gives -1 for a key that is absent. */
    void find(long[][] words, int count, int[] ids) {
        if (slotBits == 0) findSmall(words[0], count, ids);
        else findHashed(words, count, ids);
    }

    private void insertSmall(long[] words, int count, int[] ids) {
        int[] table = slots;
        for (int i = 0; i < count; i++) {
            int slot = (int) words[i] & (table.length - 1);
            int entry = table[slot];
            if (entry == 0) {
                keys[0][size++] = slot;
                table[slot] = entry = size;
            }
            ids[i] = entry - 1;
        }
    }

    private void findSmall(long[] words, int count, int[] ids) {
        for (int i = 0; i < count; i++)
            ids[i] = Long.compareUnsigned(words[i], slots.length) < 0 ? slots[(int) words[i]] - 1 : -1;
    }

    private void insertNarrow(long[][] given, int count, int[] ids) {
        int misses = guess(given, count, ids);
        long[] words = given[0];
        int[] table = slots;
        long[] known = keys[0];
        int bits = slotBits;
        int last = table.length - 1;
        int used = size;
        for (int m = 0; m < misses; m++) {
            int row = missed[m];
            long word = words[row];
            int tag = hashes[row] << bits;
            int slot = hashes[row] >>> -bits;
            int entry = table[slot];
            while (entry != 0 && ((entry & ~last) != tag || known[(entry & last) - 1] != word)) {
                slot = (slot + 1) & last;
                entry = table[slot];
            }
            // Most are new. Without this branch, each key's number would have to wait for the slot of the one before.
            if (entry == 0) {
                known[used] = word;
                table[slot] = entry = tag | ++used;
            }
            ids[row] = (entry & last) - 1;
        }
        size = used;
    }

    private void findHashed(long[][] words, int count, int[] ids) {
        int misses = guess(words, count, ids);
        for (int m = 0; m < misses; m++) {
            int row = missed[m];
            ids[row] = slots[hashes[row] >>> -slotBits] == 0 ? -1 : idIn(slotOf(words, row, hashes[row]));
        }
    }

    /**
     * Settles the rows whose key is in its first slot, and lists the others in {@link #missed}. These loops have no
     * branch to mispredict, so their cache misses overlap.
     */
    private int guess(long[][] words, int count, int[] ids) {
        if (hashes.length < count) {
            hashes = new int[count];
            missed = new int[count];
        }
        long[] mixed = words[0];
        for (int w = 1; w < words.length; w++) mixed = combine(mixed, words[w], count);
        hash(mixed, count, hashes);
        look(slots, hashes, slotBits, count, ids);
        checkTags(hashes, slotBits, count, ids);
        Arrays.fill(missed, 0, count, 0);
        for (int w = 0; w < words.length; w++) markMisses(keys[w], words[w], ids, count, missed);
        return list(missed, count);
    }

    private long[] combine(long[] earlier, long[] word, int count) {
        if (combined.length < count) combined = new long[count];
        long[] result = combined;
        for (int i = 0; i < count; i++) result[i] = mix(earlier[i]) ^ word[i];
        return result;
    }

    private static void hash(long[] words, int count, int[] hashes) {
        for (int i = 0; i < count; i++) hashes[i] = (int) (mix(words[i]) >>> Integer.SIZE);
    }

    /** The mask changes nothing, but spares a range check. */
    private static void look(int[] table, int[] hashes, int bits, int count, int[] entries) {
        for (int i = 0; i < count; i++) entries[i] = table[(hashes[i] >>> -bits) & (table.length - 1)];
    }

    /** Turns each entry into its number, or -1 if it is empty or another key's. */
    private static void checkTags(int[] hashes, int bits, int count, int[] entries) {
        for (int i = 0; i < count; i++) {
            int untagged = entries[i] ^ hashes[i] << bits;
            entries[i] = (untagged - 1) | -(untagged >>> bits) >> 31;
        }
    }

    private static void markMisses(long[] known, long[] words, int[] ids, int count, int[] marks) {
        for (int i = 0; i < count; i++) {
            int empty = ids[i] >> 31;
            long difference = (known[ids[i] & ~empty] ^ words[i]) | empty;
            marks[i] |= (int) ((difference | -difference) >>> 63);
        }
    }

    /** In one loop with the marking, each store's place would wait for a read from the table. */
    private static int list(int[] marks, int count) {
        int misses = 0;
        for (int i = 0; i < count; i++) {
            int mark = marks[i];
            marks[misses] = i;
            misses += mark;
        }
        return misses;
    }

    private void insertWide(long[][] words, int count, int[] ids) {
        int misses = guess(words, count, ids);
        for (int m = 0; m < misses; m++) {
            int i = missed[m];
            int hash = hashes[i];
            int slot = slotOf(words, i, hash);
            if (slots[slot] == 0) {
                for (int w = 0; w < keys.length; w++) keys[w][size] = words[w][i];
                slots[slot] = hash << slotBits | ++size;
            }
            ids[i] = idIn(slot);
        }
    }

    private int idIn(int slot) {
        return (slots[slot] & (slots.length - 1)) - 1;
    }

    /** The slot that has this key, or the empty one where it belongs. */
    private int slotOf(long[][] words, int row, int hash) {
        int slot = hash >>> -slotBits;
        while (slots[slot] != 0
                && ((slots[slot] ^ hash << slotBits) >>> slotBits != 0 || !matches(idIn(slot), words, row)))
            slot = (slot + 1) & (slots.length - 1);
        return slot;
    }

    private static int hash(long[][] words, int row) {
        long hash = 0;
        for (long[] word : words) hash = mix(hash ^ word[row]);
        return (int) (hash >>> Integer.SIZE);
    }

    private boolean matches(int id, long[][] words, int row) {
        for (int w = 0; w < keys.length; w++) if (keys[w][id] != words[w][row]) return false;
        return true;
    }

    /** Makes room for so many more keys, which may be any of some words. */
    private void reserve(long[][] words, int count, int more) {
        int most = size + more;
        if (most > keys[0].length)
            for (int w = 0; w < keys.length; w++) keys[w] = Arrays.copyOf(keys[w], most + most / 2);
        if (slotBits == 0 && keys.length == 1 && reserveSmall(words[0], count)) return;
        // While the slots fit the cache, a collision costs more than the room that avoids it.
        if (slotBits > 0 && most * (slots.length < SPARSE_SLOTS ? 4L : 2L) <= slots.length) return;
        int roomy = Math.min(SPARSE_SLOTS, 8 * Integer.highestOneBit(Math.min(most, SPARSE_SLOTS)));
        slots = new int[Math.max(roomy, 4 * Integer.highestOneBit(most))];
        slotBits = Integer.numberOfTrailingZeros(slots.length);
        for (int id = 0; id < size; id++) {
            int hash = hash(keys, id);
            int slot = hash >>> -slotBits;
            while (slots[slot] != 0) slot = (slot + 1) & (slots.length - 1);
            slots[slot] = hash << slotBits | (id + 1);
        }
    }

    private boolean reserveSmall(long[] words, int count) {
        long bits = 1;
        for (int i = 0; i < count; i++) bits |= words[i];
        if (Long.compareUnsigned(bits, SPARSE_SLOTS) >= 0) return false;
        if (bits < slots.length) return true;
        slots = new int[2 * Integer.highestOneBit((int) bits)];
        for (int id = 0; id < size; id++) slots[(int) keys[0][id]] = id + 1;
        return true;
    }

    private static long mix(long word) {
        long spread = word * GOLDEN;
        return (spread ^ (spread >>> 32)) * GOLDEN;
    }
}
