package dev.braid.ingest.store;

/**
 * An open hash table of places in an {@link EntryTable}. A slot has the hash too, so looking for something new reads one slot and follows
 * no pointer, and so does growing.
 */
final class EntryIndex {
    static final int NO_PLACE = -1;

    /** Each is zero, or a hash above a place that is counted from 1. At most half are in use. */
    private long[] slots = new long[64];

    private int used;

    /** The first slot with this hash, or the free one where it belongs. */
    int first(int hash) {
        return from(home(hash), hash);
    }

    /** Reads where a search for this hash will begin. */
    long touch(int hash) {
        return slots[home(hash)];
    }

    private int home(int hash) {
        return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }

    /** The next such slot. */
    int after(int slot, int hash) {
        return from(slot + 1, hash);
    }

    int place(int slot) {
        return (int) slots[slot] - 1;
    }

    /** Other slots may move. */
    void set(int slot, int hash, int place) {
        if (slots[slot] == 0) used++;
        slots[slot] = (long) hash << Integer.SIZE | (place + 1);
        if (2 * used > slots.length) grow();
    }

    private int from(int start, int hash) {
        int mask = slots.length - 1, slot = start & mask;
        while (slots[slot] != 0 && (int) (slots[slot] >> Integer.SIZE) != hash) slot = (slot + 1) & mask;
        return slot;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long held : old) {
            if (held == 0) continue;
            int hash = (int) (held >> Integer.SIZE), slot = first(hash);
            while (slots[slot] != 0) slot = after(slot, hash);
            slots[slot] = held;
        }
    }
}
