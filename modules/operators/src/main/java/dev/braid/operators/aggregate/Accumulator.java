package dev.braid.operators.aggregate;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Prefetch;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** One part of the state of many groups. All are exact, so neither the order nor the grouping of merges matters. */
abstract sealed class Accumulator permits Sum, Extreme, Best, Tally, ExactSum {
    /** Blank columns of the kinds that hold its state. */
    abstract Vector[] stateColumns();

    /** Makes room for this many groups. New ones are empty. */
    abstract void grow(int groups);

    /** Empties the first groups, which are all that were used. */
    abstract void clear(int groups);

    /** Takes in rows of its inputs, which start at column {@code at}. Most states look just like one such row. */
    void add(int[] groups, Chunk rows, int at) {
        merge(groups, rows, at);
    }

    /** The same for rows that are all of group 0, which needs no scattered writes. */
    void addToFirst(int[] zeros, Chunk rows, int at) {
        add(zeros, rows, at);
    }

    abstract void merge(int[] groups, Chunk states, int at);

    /** See {@link States#absorb}. */
    void absorb(Accumulator other, int[] groups, IntConsumer progress) {
        Vector[] states = stateColumns();
        for (int from = 0; from < groups.length; from += Chunk.ROWS) {
            int count = Math.min(Chunk.ROWS, groups.length - from);
            other.fetchRange(from, count, states, 0);
            merge(Arrays.copyOfRange(groups, from, from + count), new Chunk(states, count), 0);
            progress.accept(count);
        }
    }

    void prefetch(Prefetch prefetch, int groups) {}

    boolean invertible() {
        return false;
    }

    /** Undoes a merge, if {@link #invertible()}. */
    void subtract(int[] groups, Chunk states, int at) {}

    /** Puts the groups' states in {@code states}, from {@code at} on, good until the next fetch. */
    abstract void fetch(int[] groups, int count, Vector[] states, int at);

    /** The same for consecutive groups. */
    void fetchRange(int from, int count, Vector[] states, int at) {
        var groups = new int[count];
        for (int i = 0; i < count; i++) groups[i] = from + i;
        fetch(groups, count, states, at);
    }

    /** The {@link Vector#weight} of what it holds for so many groups, beyond a long in each state column. */
    long extraWeight(int groups) {
        return 0;
    }

    /** The same in bytes of heap. */
    long extraBytes() {
        return 0;
    }
}
