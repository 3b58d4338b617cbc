package dev.braid.operators.vector;

import java.util.Arrays;

/** Numbers keys of a fixed count of words in the order of their first appearance. Open addressing, at most half full. */
final class WordTable {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final int SPARSE_SLOTS = 1 << 16;

    private final long[][] keys;

    /** A key's number plus one, or 0. */
    private int[] slots = {};

    private int[] homes = {};
    private int[] missed = {};
    private int shift;
    private int size;

    /** Takes over the first {@code size} of these keys, which are distinct. */
    WordTable(long[][] keys, int size) {
        this.keys = keys;
        this.size = size;
        reserve(1);
    }

    int size() {
        return size;
    }

    long[][] keys() {
        return keys;
    }

    long bytes() {
        return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keys.length * keys[0].length;
    }

    void prefetch(Prefetch prefetch) {
        prefetch.read(slots, slots.length);
        for (long[] word : keys) prefetch.read(word, size);
    }

    void clear() {
        if (size > 0) Arrays.fill(slots, 0);
        size = 0;
    }

    void insert(long[][] words, int count, int[] ids) {
        reserve(count);
        if (keys.length == 1) insertNarrow(words[0], count, ids);
        else insertWide(words, count, ids);
    }

    /** Gives -1 for a key that is absent. */
    void find(long[][] words, int count, int[] ids) {
        if (keys.length == 1) findNarrow(words[0], count, ids);
        else for (int i = 0; i < count; i++) ids[i] = slots[slotOf(words, i)] - 1;
    }

    private void insertNarrow(long[] words, int count, int[] ids) {
        int misses = guess(words, count, ids);
        int[] table = slots;
        long[] known = keys[0];
        int last = table.length - 1;
        int used = size;
        for (int m = 0; m < misses; m++) {
            int row = missed[m];
            long word = words[row];
            // An empty slot stands for the next number, which has this key, so only a collision takes a branch.
            known[used] = word;
            int slot = homes[row] - 1;
            int id;
            int empty;
            do {
                slot = (slot + 1) & last;
                empty = (table[slot] - 1) >> 31;
                id = table[slot] - 1 + (empty & (used + 1));
            } while (known[id] != word);
            table[slot] = id + 1;
            used -= empty;
            ids[row] = id;
        }
        size = used;
    }

    private void findNarrow(long[] words, int count, int[] ids) {
        int misses = guess(words, count, ids);
        for (int m = 0; m < misses; m++) ids[missed[m]] = slots[narrowSlotOf(words[missed[m]], missed[m])] - 1;
    }

    /**
     * Settles the rows whose key is in its first slot, and lists the others in {@link #missed}. These loops have no
     * branch to mispredict, so their cache misses overlap.
     */
    private int guess(long[] words, int count, int[] ids) {
        if (homes.length < count) {
            homes = new int[count];
            missed = new int[count];
        }
        hash(words, count, shift, homes);
        look(slots, homes, count, ids);
        return listMisses(keys[0], words, ids, count, missed);
    }

    private static void hash(long[] words, int count, int shift, int[] homes) {
        for (int i = 0; i < count; i++) homes[i] = (int) (mix(words[i]) >>> shift);
    }

    /** The mask changes nothing, but spares a range check. */
    private static void look(int[] table, int[] homes, int count, int[] ids) {
        for (int i = 0; i < count; i++) ids[i] = table[homes[i] & (table.length - 1)] - 1;
    }

    private static int listMisses(long[] known, long[] words, int[] ids, int count, int[] list) {
        int misses = 0;
        for (int i = 0; i < count; i++) {
            int empty = ids[i] >> 31;
            long difference = (known[ids[i] & ~empty] ^ words[i]) | empty;
            list[misses] = i;
            misses += (int) ((difference | -difference) >>> 63);
        }
        return misses;
    }

    private int narrowSlotOf(long word, int row) {
        int slot = homes[row];
        while (slots[slot] != 0 && keys[0][slots[slot] - 1] != word) slot = (slot + 1) & (slots.length - 1);
        return slot;
    }

    private void insertWide(long[][] words, int count, int[] ids) {
        for (int i = 0; i < count; i++) {
            int slot = slotOf(words, i);
            if (slots[slot] == 0) {
                for (int w = 0; w < keys.length; w++) keys[w][size] = words[w][i];
                slots[slot] = ++size;
            }
            ids[i] = slots[slot] - 1;
        }
    }

    /** The slot that has this key, or the empty one where it belongs. */
    private int slotOf(long[][] words, int row) {
        int slot = homeOf(words, row);
        while (slots[slot] != 0 && !matches(slots[slot] - 1, words, row)) slot = (slot + 1) & (slots.length - 1);
        return slot;
    }

    private int homeOf(long[][] words, int row) {
        long hash = 0;
        for (long[] word : words) hash = mix(hash ^ word[row]);
        return (int) (hash >>> shift);
    }

    private boolean matches(int id, long[][] words, int row) {
        for (int w = 0; w < keys.length; w++) if (keys[w][id] != words[w][row]) return false;
        return true;
    }

    private void reserve(int more) {
        int most = size + more;
        if (most > keys[0].length)
            for (int w = 0; w < keys.length; w++) keys[w] = Arrays.copyOf(keys[w], most + most / 2);
        // While the slots fit the cache, a collision costs more than the room that avoids it.
        if (most * (slots.length < SPARSE_SLOTS ? 4L : 2L) <= slots.length) return;
        int roomy = Math.min(SPARSE_SLOTS, 8 * Integer.highestOneBit(Math.min(most, SPARSE_SLOTS)));
        slots = new int[Math.max(roomy, 4 * Integer.highestOneBit(most))];
        shift = Long.numberOfLeadingZeros(slots.length - 1L);
        for (int id = 0; id < size; id++) {
            int slot = homeOf(keys, id);
            while (slots[slot] != 0) slot = (slot + 1) & (slots.length - 1);
            slots[slot] = id + 1;
        }
    }

    private static long mix(long word) {
        long spread = word * GOLDEN;
        return (spread ^ (spread >>> 32)) * GOLDEN;
    }
}
