package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page's entries by key, each at the <i>place</i> at which its key first came. A busy trio's page has a quarter of a million, so they lie
 * in arrays, which a scan reads in order and the collector need not trace.
 */
final class EntryTable {
    private static final int CHUNK_SHIFT = 7, CHUNK_ENTRIES = 1 << CHUNK_SHIFT;
    /** An entry's numbers. The last has its position, span, kind, era and whether it is its source's last. */
    private static final int KEY_HIGH = 0, KEY_LOW = 1, FROM = 2, CACHED_AT = 3, REST = 4, NUMBERS = 5;

    private static final int SOURCE = 0, MARKS = 1, REQUEST = 2, SEGMENT = 3, REFERENCES = 4;
    private static final int POSITION_SHIFT = 32,
            SPAN_SHIFT = 8,
            KIND_SHIFT = 4,
            KIND_MASK = 15,
            ERA_SHIFT = 1,
            ERA_MASK = 7,
            LAST = 1;
    private static final Label.Kind[] KINDS = Label.Kind.values();
    private static final Label.Era[] ERAS = Label.Era.values();

    private final long multiplier;
    private final EntryIndex slots = new EntryIndex();
    private final BitSet savedOnTime = new BitSet();
    private long[][] numbers = new long[4][];
    /** Nearly all are to objects that many entries share. */
    private @Nullable Object[][] references = new Object[4][];

    private int size;

    /** The salt keeps a source from choosing batches whose keys crowd one slot. */
    EntryTable(long salt) {
        multiplier = salt | 1;
    }

    @Nullable
    Entry get(Digest key) {
        int place = slots.place(slotOf(key));
        return place == EntryIndex.NO_PLACE ? null : at(place);
    }

    long touch(Digest key) {
        return slots.touch(hash(key));
    }

    /** Returns its place, which is that of the entry that it replaces, if any. */
    int put(Entry entry) {
        Digest key = entry.label().key();
        int slot = slotOf(key), place = slots.place(slot);
        if (place == EntryIndex.NO_PLACE) {
            place = extend();
            slots.set(slot, hash(key), place);
        }
        write(place, entry);
        return place;
    }

    Entry at(int place) {
        long[] its = numbers[place >> CHUNK_SHIFT];
        Object[] shared = references[place >> CHUNK_SHIFT];
        int at = offset(place, NUMBERS), sharedAt = offset(place, REFERENCES);
        int rest = (int) its[at + REST];
        var label = new Label(
                KINDS[rest >> KIND_SHIFT & KIND_MASK],
                new Digest(its[at + KEY_HIGH], its[at + KEY_LOW]),
                (SourceId) shared[sharedAt + SOURCE],
                its[at + FROM],
                its[at + FROM] + (rest >>> SPAN_SHIFT),
                (rest & LAST) != 0,
                ERAS[rest >> ERA_SHIFT & ERA_MASK],
                (Digest) shared[sharedAt + REQUEST],
                (Marks) shared[sharedAt + MARKS]);
        var entry = new Entry(
                label,
                (Segment) shared[sharedAt + SEGMENT],
                (int) (its[at + REST] >> POSITION_SHIFT),
                its[at + CACHED_AT]);
        entry.table = this;
        entry.place = place;
        return entry;
    }

    boolean isSavedOnTime(int place) {
        return savedOnTime.get(place);
    }

    void noteSavedOnTime(int place) {
        savedOnTime.set(place);
    }

    /** A view of all entries. */
    List<Entry> values() {
        return new AbstractList<>() {
            @Override
            public Entry get(int place) {
                return at(place);
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    /** A view of those at some places. */
    List<Entry> at(IntList places) {
        return new AbstractList<>() {
            @Override
            public Entry get(int index) {
                return at(places.getInt(index));
            }

            @Override
            public int size() {
                return places.size();
            }
        };
    }

    int size() {
        return size;
    }

    private void write(int place, Entry entry) {
        long[] its = numbers[place >> CHUNK_SHIFT];
        @Nullable Object[] shared = references[place >> CHUNK_SHIFT];
        int at = offset(place, NUMBERS), sharedAt = offset(place, REFERENCES);
        Label label = entry.label();
        its[at + KEY_HIGH] = label.key().high();
        its[at + KEY_LOW] = label.key().low();
        its[at + FROM] = label.from();
        its[at + CACHED_AT] = entry.cachedAt;
        its[at + REST] = (long) entry.position << POSITION_SHIFT
                | (label.until() - label.from()) << SPAN_SHIFT
                | label.kind().ordinal() << KIND_SHIFT
                | label.era().ordinal() << ERA_SHIFT
                | (label.last() ? LAST : 0);
        shared[sharedAt + SOURCE] = label.source();
        shared[sharedAt + MARKS] = label.marks();
        shared[sharedAt + REQUEST] = label.request();
        shared[sharedAt + SEGMENT] = entry.segment;
        if (entry.table != null) return;
        entry.table = this;
        entry.place = place;
    }

    private int extend() {
        int chunk = size >> CHUNK_SHIFT;
        if (chunk == numbers.length) {
            numbers = Arrays.copyOf(numbers, 2 * chunk);
            references = Arrays.copyOf(references, 2 * chunk);
        }
        if (size % CHUNK_ENTRIES == 0) {
            numbers[chunk] = new long[CHUNK_ENTRIES * NUMBERS];
            references[chunk] = new Object[CHUNK_ENTRIES * REFERENCES];
        }
        return size++;
    }

    private static int offset(int place, int stride) {
        return (place & (CHUNK_ENTRIES - 1)) * stride;
    }

    /** The key's slot, or the free one where it belongs. */
    private int slotOf(Digest key) {
        int hash = hash(key), slot = slots.first(hash);
        while (slots.place(slot) != EntryIndex.NO_PLACE && !hasKey(slots.place(slot), key))
            slot = slots.after(slot, hash);
        return slot;
    }

    private boolean hasKey(int place, Digest key) {
        long[] its = numbers[place >> CHUNK_SHIFT];
        int at = offset(place, NUMBERS);
        return its[at + KEY_LOW] == key.low() && its[at + KEY_HIGH] == key.high();
    }

    private int hash(Digest key) {
        return (int) ((key.low() * multiplier) >> Integer.SIZE);
    }
}
