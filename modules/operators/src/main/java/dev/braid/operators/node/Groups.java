package dev.braid.operators.node;

import dev.braid.operators.aggregate.States;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Sorter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** Keys, each with an aggregation's state. */
public final class Groups {
    public final KeyTable keys;
    public final States states;
    private final int keyCount;

    public Groups(Shape shape) {
        keys = new KeyTable(shape.types());
        states = new States(shape.partial());
        keyCount = shape.types().size();
    }

    /** Finds or makes each key's group. */
    public void locate(Chunk keyColumns, int[] ids) {
        keys.insert(keyColumns, ids);
        states.extendTo(keys.size());
    }

    /** Merges all of another's groups into these, and says after each chunk how many rows that was. */
    void absorb(Groups other, IntConsumer progress) {
        int size = other.keys.size();
        var own = new int[size];
        var ids = new int[Chunk.ROWS];
        for (int from = 0; from < size; from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, size - from);
            locate(other.keys.fetchRange(from, count), ids);
            System.arraycopy(ids, 0, own, from, count);
            progress.accept(count);
        }
        states.absorb(other.states, own, progress);
    }

    /** Up to a chunk's worth of partial rows. */
    public Chunk fetch(int[] ids, int count) {
        return keys.fetch(ids, count).with(states.fetch(ids, count));
    }

    /** Pushes any number of partial rows, in full chunks. */
    public void send(int[] ids, int count, Sink sink) {
        for (int from = 0; from < count; from += Chunk.ROWS) {
            int to = Math.min(count, from + Chunk.ROWS);
            sink.push(fetch(Arrays.copyOfRange(ids, from, to), to - from));
        }
    }

    /** Pushes every group, in the order of their numbers, which needs no scattered reads. */
    public void sendAll(Sink sink) {
        for (int from = 0; from < keys.size(); from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, keys.size() - from);
            sink.push(keys.fetchRange(from, count).with(states.fetchRange(from, count)));
        }
    }

    /** Every group's number, in the order of their keys. */
    public int[] sorted() {
        int size = keys.size();
        return Sorter.sort(keys.fetchRange(0, size), Order.total(List.of(), keyCount), size);
    }

    public long weight() {
        return keys.weight() + states.weight();
    }

    public long bytes() {
        return keys.bytes() + states.bytes();
    }

    public void clear() {
        keys.clear();
        states.clear();
    }
}
