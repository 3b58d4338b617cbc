package dev.braid.operators.join;

import dev.braid.frame.Type;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits the rows of a join of any kind. */
public final class JoinNode extends ProbeNode implements Matcher.Pairs {
    private final Operator.JoinKind kind;
    private final Vector[] leftNulls;
    private final Vector[] rightNulls;
    private final @Nullable IndexNode wholeRight;
    private final BitSet rightMatched = new BitSet();
    private final Selector selector;
    private final long[] unmatched = new long[Chunk.ROWS];
    private final int[] rows = new int[Chunk.ROWS];

    /** @param wholeRight for a full join, the rows that the matcher looks up; otherwise null */
    public JoinNode(
            Operator.JoinKind kind,
            Shape left,
            List<Type> right,
            Matcher matcher,
            BitSet needed,
            @Nullable IndexNode wholeRight) {
        super(left, matcher);
        this.kind = kind;
        this.wholeRight = wholeRight;
        leftNulls = nulls(left.types());
        rightNulls = nulls(kind == Operator.JoinKind.SEMI || kind == Operator.JoinKind.ANTI ? List.of() : right);
        selector = new Selector(needed);
    }

    @Override
    void probe(Chunk left) {
        long[] matched = matcher.match(left, this);
        if (kind == Operator.JoinKind.INNER) return;
        for (int i = 0; i < left.size(); i++) unmatched[i] = matched[i] ^ 1;
        int count = Selector.rowsWhere(kind == Operator.JoinKind.SEMI ? matched : unmatched, left.size(), rows);
        emit(selector.select(left, rows, count).with(rightNulls));
    }

    @Override
    public void accept(Chunk joined, int[] leftRows, int[] rightRows) {
        if (wholeRight != null) for (int i = 0; i < joined.size(); i++) rightMatched.set(rightRows[i]);
        if (kind != Operator.JoinKind.SEMI && kind != Operator.JoinKind.ANTI) emit(joined);
    }

    @Override
    public void finish() {
        super.finish();
        if (wholeRight == null) return;
        for (int row = rightMatched.nextClearBit(0); row < wholeRight.size(); ) {
            int count = 0;
            for (; row < wholeRight.size() && count < Chunk.ROWS; row = rightMatched.nextClearBit(row + 1))
                rows[count++] = row;
            emit(new Chunk(leftNulls, count).with(wholeRight.fetch(rows, count).columns()));
        }
        rightMatched.clear();
    }

    private static Vector[] nulls(List<Type> types) {
        var columns = new Vector[types.size()];
        for (int c = 0; c < columns.length; c++) columns[c] = Vector.constant(types.get(c), null);
        return columns;
    }
}
