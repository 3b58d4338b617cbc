package dev.braid.operators.history;

import dev.braid.operators.Compactor;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.node.CanonicalFrames;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.Slicer;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Operator;
import java.util.List;

/** A table with no filter. */
public final class LatestCompactor implements Compactor {
    private final Shape shape;
    private final int[] keys;
    private final LatestNode rows;

    public LatestCompactor(Shape shape, LatestTable table) {
        this.shape = shape;
        keys = Shape.array(table.keys());
        rows = new LatestNode(shape, new Operator.Latest(0, table.keys(), table.order(), null), () -> 0);
    }

    @Override
    public void add(byte[] frame) {
        rows.seed(frame);
    }

    @Override
    public List<byte[]> frames(int parts) {
        byte[] whole = CanonicalFrames.canonical(shape, rows::sendAll);
        return parts == 1 ? List.of(whole) : Slicer.slice(shape, keys, whole, parts, Coding.DENSE);
    }

    @Override
    public long heapBytes() {
        // Numbers shrink when they are encoded. Texts don't, and are copied as the frame grows and is sliced.
        return rows.stateBytes() + 3 * rows.characters();
    }
}
