package dev.braid.operators.node;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Vector;
import java.util.BitSet;

/** Runs an {@link Operator.Unnest}, a chunk of parts at a time, however many one text has. */
public final class UnnestNode extends OperatorNode {
    private final int column;
    private final String separator;
    private final Selector selector;
    private final int[] rows = new int[Chunk.ROWS];
    private final Vector parts = Vector.of(Type.VARCHAR).reset(Chunk.ROWS);
    private final Vector positions = Vector.of(Type.BIGINT).reset(Chunk.ROWS);

    public UnnestNode(Operator.Unnest unnest, BitSet needed) {
        column = unnest.column();
        separator = unnest.separator();
        selector = new Selector(needed);
    }

    @Override
    public void push(Chunk chunk) {
        Vector texts = chunk.column(column);
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            if (texts.isNull(row) || texts.texts()[row].isEmpty()) continue;
            String text = texts.texts()[row];
            for (int from = 0, position = 1; from <= text.length(); position++) {
                int end = text.indexOf(separator, from);
                if (end < 0) end = text.length();
                rows[count] = row;
                parts.texts()[count] = text.substring(from, end);
                positions.values()[count] = position;
                from = end + separator.length();
                if (++count < Chunk.ROWS) continue;
                emit(chunk, count);
                count = 0;
            }
        }
        if (count > 0) emit(chunk, count);
    }

    private void emit(Chunk source, int count) {
        emit(selector.select(source, rows, count).with(parts, positions));
    }
}
