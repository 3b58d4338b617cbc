package dev.braid.operators.vector;

import dev.braid.frame.Type;
import java.util.Arrays;
import java.util.List;

/** Numbers the distinct keys of any columns from 0, and gives them back. Null equals null. */
public final class KeyTable {
    private final Packer packer;
    private WordTable table = new WordTable(new long[1][0], 0);

    public KeyTable(List<Type> types) {
        packer = new Packer(types);
    }

    public int size() {
        return table.size();
    }

    /** See {@link Vector#weight}. */
    public long weight() {
        return (long) Long.BYTES * packer.valueLanes() * size() + packer.characters();
    }

    public long bytes() {
        return table.bytes() + packer.dictionaryBytes();
    }

    /** Gives each row's key a number, the next one if the key is new. */
    public void insert(Chunk keys, int[] ids) {
        int count = keys.size();
        KeyLayout before = packer.layout();
        packer.admit(keys);
        if (!before.equals(packer.layout()))
            table = new WordTable(packer.repacked(table.keys(), size(), before), size());
        int distinct = packer.layout().holdsOneKey() ? Math.min(1, count) : count;
        table.insert(packer.pack(distinct), distinct, ids);
        Arrays.fill(ids, distinct, count, 0);
    }

    /** Gives each row its key's number, or -1. */
    public void find(Chunk keys, int[] ids) {
        packer.inspect(keys);
        table.find(packer.pack(keys.size()), keys.size(), ids);
        packer.rejectMisfits(keys.size(), ids);
    }

    /** The keys with these numbers, of any count, good until the next fetch. */
    public Chunk fetch(int[] ids, int count) {
        return packer.unpack(table.keys(), ids, count);
    }

    /** The same for consecutive numbers. */
    public Chunk fetchRange(int from, int count) {
        return packer.unpackRange(table.keys(), from, count);
    }

    /** Every key's number, in the keys' order. */
    public int[] sorted() {
        Chunk keys = packer.unpackToSort(table.keys(), size());
        return Sorter.sort(keys, Order.total(List.of(), keys.width()), size());
    }

    public void prefetch(Prefetch prefetch) {
        table.prefetch(prefetch);
    }

    public void clear() {
        table.clear();
        packer.clear();
    }
}
