package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page's entries by key, in the order in which their keys first came. A busy trio's page has a quarter of a million, so
 * looking for a new key reads one slot and follows no pointer, and so does growing.
 */
final class EntryTable {
    private final List<Entry> entries = new ArrayList<>();
    private final long multiplier;

    /** Each is zero, or a key's hash above its place in the list, counted from 1. At most half are in use. */
    private long[] slots = new long[64];

    /** The salt keeps a source from choosing batches whose keys crowd one slot. */
    EntryTable(long salt) {
        multiplier = salt | 1;
    }

    @Nullable
    Entry get(Digest key) {
        int place = (int) slots[slotOf(key)];
        return place == 0 ? null : entries.get(place - 1);
    }

    /** Returns the entry that it replaces, if any. */
    @Nullable
    Entry put(Entry entry) {
        Digest key = entry.label().key();
        int slot = slotOf(key);
        if (slots[slot] != 0) return entries.set((int) slots[slot] - 1, entry);
        entries.add(entry);
        slots[slot] = (long) hash(key) << Integer.SIZE | entries.size();
        if (2 * entries.size() > slots.length) grow();
        return null;
    }

    List<Entry> values() {
        return entries;
    }

    int size() {
        return entries.size();
    }

    /** The key's slot, or the free one where it belongs. */
    private int slotOf(Digest key) {
        int hash = hash(key);
        for (int slot = home(hash); ; slot = next(slot)) {
            long held = slots[slot];
            if (held == 0) return slot;
            if ((int) (held >> Integer.SIZE) == hash
                    && entries.get((int) held - 1).label().key().equals(key)) return slot;
        }
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long held : old) {
            if (held == 0) continue;
            int slot = home((int) (held >> Integer.SIZE));
            while (slots[slot] != 0) slot = next(slot);
            slots[slot] = held;
        }
    }

    private int hash(Digest key) {
        return (int) ((key.low() * multiplier) >> Integer.SIZE);
    }

    private int home(int hash) {
        return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
