package dev.braid.operators.table;

import dev.braid.operators.Compactor;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.node.CanonicalFrames;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.Slicer;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SliceKey;
import java.util.List;

/** A table with no filter. */
public final class LatestCompactor implements Compactor {
    private final Shape shape;
    private final SliceKey key;
    private final LatestNode rows;

    public LatestCompactor(Shape shape, LatestTable table) {
        this.shape = shape;
        key = SliceKey.values(table.keys());
        rows = new LatestNode(shape, new Operator.Latest(0, table.keys(), table.order(), null), () -> 0);
    }

    @Override
    public void add(byte[] frame) {
        rows.seed(frame);
    }

    @Override
    public List<byte[]> frames(int parts) {
        byte[] whole = CanonicalFrames.canonical(shape, rows::sendAll);
        return parts == 1 ? List.of(whole) : Slicer.slice(shape, key, whole, KeyRange.ALL.split(parts), Coding.DENSE);
    }

    @Override
    public long heapBytes() {
        // Rows are unpacked to be sorted, and copied as the frame grows and is sliced.
        return rows.stateBytes() + 3 * rows.weight();
    }
}
