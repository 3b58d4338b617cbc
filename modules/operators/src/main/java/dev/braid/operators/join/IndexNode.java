package dev.braid.operators.join;

import dev.braid.frame.Type;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gathers a window's rows for a join to look up. */
public final class IndexNode extends OperatorNode implements Lookup {
    private final int[] keyColumns;
    private final List<Type> keyTypes = new ArrayList<>();
    private final RowStore rows;
    private final Selector selector = new Selector();
    private final int[] ids = new int[Chunk.ROWS];
    private KeyTable keys;

    /** Each key's rows are a chain. Links are a row's number plus one, and 0 ends it. */
    private int[] firsts = {};

    private int[] nexts = {};

    public IndexNode(List<Type> types, int[] keyColumns) {
        this.keyColumns = keyColumns;
        for (int column : keyColumns) keyTypes.add(types.get(column));
        rows = new RowStore(types);
        keys = new KeyTable(keyTypes);
    }

    @Override
    public void push(Chunk chunk) {
        int first = rows.size();
        rows.append(chunk);
        Limits.checkTable(rows.weight(), "the right side of a join");
        keys.insert(chunk.pick(keyColumns), ids);
        if (rows.size() > nexts.length) nexts = Arrays.copyOf(nexts, rows.size() * 3 / 2);
        if (keys.size() > firsts.length) firsts = Arrays.copyOf(firsts, keys.size() * 3 / 2);
        for (int i = 0; i < chunk.size(); i++) {
            nexts[first + i] = firsts[ids[i]];
            firsts[ids[i]] = first + i + 1;
        }
    }

    @Override
    public void advance() {
        rows.clear();
        keys = new KeyTable(keyTypes);
        firsts = nexts = new int[0];
    }

    @Override
    public long workingBytes() {
        return rows.bytes() + keys.bytes() + (long) Integer.BYTES * (firsts.length + nexts.length);
    }

    public int size() {
        return rows.size();
    }

    @Override
    public boolean ready() {
        return finished;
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
    public Chunk fetch(int[] chosen, int count) {
        return selector.select(rows.rows(), chosen, count);
    }
}
