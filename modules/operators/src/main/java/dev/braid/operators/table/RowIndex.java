package dev.braid.operators.table;

import dev.braid.frame.Type;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds a table's rows by some columns. The rows of a key are a chain, which a row joins or leaves at a fixed cost. */
final class RowIndex implements Lookup {
    private static final int SLACK_KEYS = 8192;

    final int[] columns;

    private final TableNode table;
    private final List<Type> keyTypes;
    private final boolean notesChanges;
    private final BitSet changed = new BitSet();
    private final int[] keyIds = new int[Chunk.ROWS];
    private KeyTable keys;
    private int keysWithRows;

    /** Links are a row's number plus one, and 0 ends a chain. */
    private int[] firsts = {};

    private int[] nexts = {};
    private int[] previous = {};

    RowIndex(TableNode table, List<Type> types, int[] columns, boolean notesChanges) {
        this.table = table;
        this.columns = columns;
        this.notesChanges = notesChanges;
        keyTypes = Arrays.stream(columns).mapToObj(types::get).toList();
        keys = new KeyTable(keyTypes);
    }

    /** The keys whose rows have changed, if it notes that. Its one reader clears them. */
    BitSet changed() {
        return changed;
    }

    void add(int[] ids, Chunk rows) {
        keys.insert(rows.pick(columns), keyIds);
        if (keys.size() > firsts.length) firsts = Arrays.copyOf(firsts, keys.size() + keys.size() / 4);
        int numbers = table.numbersUsed();
        if (numbers > nexts.length) {
            nexts = Arrays.copyOf(nexts, numbers + numbers / 4);
            previous = Arrays.copyOf(previous, nexts.length);
        }
        for (int i = 0; i < rows.size(); i++) {
            int row = ids[i];
            int after = firsts[keyIds[i]];
            if (after == 0) keysWithRows++;
            else previous[after - 1] = row + 1;
            nexts[row] = after;
            previous[row] = 0;
            firsts[keyIds[i]] = row + 1;
        }
        noteChanges(rows.size());
    }

    void remove(int[] ids, Chunk rows) {
        keys.find(rows.pick(columns), keyIds);
        for (int i = 0; i < rows.size(); i++) {
            int before = previous[ids[i]];
            int after = nexts[ids[i]];
            if (before == 0) firsts[keyIds[i]] = after;
            else nexts[before - 1] = after;
            if (after != 0) previous[after - 1] = before;
            else if (before == 0) keysWithRows--;
        }
        noteChanges(rows.size());
    }

    /** Lets go of the keys that have no rows, once they are most. That numbers the others anew. */
    void tidy() {
        if (keys.size() <= 2L * keysWithRows + SLACK_KEYS || !changed.isEmpty()) return;
        clear();
        table.addAllTo(this);
        changed.clear();
    }

    void clear() {
        keys = new KeyTable(keyTypes);
        firsts = nexts = previous = new int[0];
        keysWithRows = 0;
    }

    long bytes() {
        return keys.bytes() + (long) Integer.BYTES * (firsts.length + 2L * nexts.length);
    }

    @Override
    public boolean ready() {
        return table.finished;
    }

    @Override
    public KeyTable keys() {
        return keys;
    }

    @Override
    public int first(int key) {
        return firsts[key] - 1;
    }

    @Override
    public int next(int row) {
        return nexts[row] - 1;
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        return table.fetch(rows, count);
    }

    private void noteChanges(int count) {
        if (notesChanges) for (int i = 0; i < count; i++) changed.set(keyIds[i]);
    }
}
