package dev.braid.operators.table;

import dev.braid.frame.Type;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.IdBatch;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Rows that stay from window to window. Joins and derived tables use its indexes, and pay only for what changes. Any other
 * consumer is sent every row in every window.
 */
public abstract sealed class TableNode extends OperatorNode permits LatestNode, DerivedTable {
    /** Those of them that are not {@link #live} are in no index, and no operator sees them. */
    PackedRows rows;

    final BitSet live = new BitSet();

    /** The column whose input order it keeps for itself, or -1. */
    final int orderedColumn;

    private final List<Type> types;
    private final List<RowIndex> indexes = new ArrayList<>();
    private final List<RowIndex> sharedIndexes = new ArrayList<>();
    private long liveWeight;

    TableNode(List<Type> types, int orderedColumn) {
        this.types = types;
        this.orderedColumn = orderedColumn;
        rows = new PackedRows(types, orderedColumn);
    }

    /** Only while it is empty. The lookup's keys are in the order of the columns. */
    public final Lookup lookUpBy(int[] columns) {
        return sharedIndex(columns);
    }

    public final Chunk fetch(int[] ids, int count) {
        return withoutOrder(rows.fetch(ids, count));
    }

    private Chunk withoutOrder(Chunk fetched) {
        if (orderedColumn >= 0) fetched.column(orderedColumn).dropOrder();
        return fetched;
    }

    @Override
    public void finish() {
        checkSize();
        if (hasConsumers()) rows.send(live, chunk -> emit(withoutOrder(chunk)));
    }

    @Override
    public void advance() {
        rows.tidy();
        for (RowIndex index : indexes) index.tidy();
    }

    @Override
    public long stateBytes() {
        long bytes = rows.bytes();
        for (RowIndex index : indexes) bytes += index.bytes();
        return bytes;
    }

    /** See {@link Chunk#weight}. */
    final long weight() {
        return liveWeight;
    }

    final void checkSize() {
        Limits.checkKeptTable(liveWeight);
    }

    final RowIndex sharedIndex(int[] columns) {
        for (RowIndex index : sharedIndexes) if (Arrays.equals(index.columns, columns)) return index;
        var index = new RowIndex(this, types, columns, false);
        indexes.add(index);
        sharedIndexes.add(index);
        return index;
    }

    /** An index of the caller's own, which notes whose rows have changed. */
    final RowIndex watch(int[] columns) {
        var index = new RowIndex(this, types, columns, true);
        indexes.add(index);
        return index;
    }

    final int numbersUsed() {
        return rows.size();
    }

    /** Makes stored rows live. The chunk has their values. */
    final void show(int[] ids, Chunk values) {
        if (values.size() == 0) return;
        for (int i = 0; i < values.size(); i++) live.set(ids[i]);
        liveWeight += values.weight(0, values.size());
        for (RowIndex index : indexes) index.add(ids, values);
    }

    /** Undoes {@link #show}. */
    final void hide(int[] ids, int count) {
        if (count == 0) return;
        Chunk values = rows.fetch(ids, count);
        for (int i = 0; i < count; i++) live.clear(ids[i]);
        liveWeight -= values.weight(0, count);
        for (RowIndex index : indexes) index.remove(ids, values);
    }

    /** Between two windows, empties it for {@code refill} to store and show the same live rows again. That counts as no change. */
    final void renumber(Runnable refill) {
        rows = new PackedRows(types, orderedColumn);
        live.clear();
        liveWeight = 0;
        indexes.forEach(RowIndex::clear);
        refill.run();
        for (RowIndex index : indexes) index.changed().clear();
    }

    final void addAllTo(RowIndex index) {
        new IdBatch((ids, count) -> index.add(ids, rows.fetch(ids, count))).handAll(live);
    }
}
