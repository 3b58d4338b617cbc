package dev.braid.operators.table;

import dev.braid.frame.Type;
import dev.braid.operators.Compactor;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.node.CanonicalFrames;
import dev.braid.operators.node.FrameParts;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.operators.vector.Chunk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A table with no reader's filter. */
public final class LatestCompactor implements Compactor {
    private final Shape shape;
    private final SliceKey key;
    private final Supplier<LatestNode> emptyTable;
    private final LatestNode rows;

    public LatestCompactor(Shape shape, Operator.Latest table, boolean hasPrimaryKey) {
        this.shape = shape;
        key = SliceKey.values(table.keys());
        var live = new Expr.Ref(TableDefinition.LIVE - TableDefinition.NUMBER, Type.BOOLEAN);
        Expr deleted = hasPrimaryKey ? Expr.call(Op.NOT, Type.BOOLEAN, live) : null;
        emptyTable = () -> new LatestNode(shape, new Operator.Latest(0, table.keys(), table.order(), deleted), () -> 0);
        rows = emptyTable.get();
    }

    @Override
    public void scan(List<byte[]> frames, long window, long roomBytes, Consumer<byte[]> live, Consumer<Chunk> deleted) {
        new KeyedTableScan(shape, key, emptyTable).run(frames, window, roomBytes, live, deleted);
    }

    @Override
    public void forgetBefore(long window) {
        rows.forget(rows.settledBy(window));
    }

    @Override
    public void add(byte[] frame) {
        rows.seed(frame);
    }

    @Override
    public List<byte[]> frames(int parts) {
        byte[] whole = CanonicalFrames.canonical(shape, rows::sendAll);
        return parts == 1 ? List.of(whole) : divide(whole, KeyRange.ALL.split(parts));
    }

    @Override
    public List<byte[]> divide(byte[] frame, List<KeyRange> ranges) {
        return FrameParts.of(shape, key, frame, ranges, Coding.DENSE);
    }

    @Override
    public long weigh(byte[] frame) {
        return shape.newReader().weigh(frame);
    }

    @Override
    public long heapBytes() {
        // Rows are unpacked to be sorted, and copied as the frame grows and is sliced.
        return rows.stateBytes() + 3 * rows.weight();
    }
}
