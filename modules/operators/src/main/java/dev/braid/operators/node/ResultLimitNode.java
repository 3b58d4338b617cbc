package dev.braid.operators.node;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Vector;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Passes on the first of a result's sorted rows, up to the one that reaches the limit on bytes, and counts the rest. That
 * last row is kept so that cutting each producer's rows first gives the same result.
 */
public final class ResultLimitNode extends OperatorNode implements ResultLimit {
    private final int shownColumns;
    private long total;
    private long passed;
    private long weight;
    private long sortedBytes;

    /** See {@link dev.braid.operators.plan.Program#shownColumns}. */
    public ResultLimitNode(int shownColumns) {
        this.shownColumns = shownColumns;
    }

    /** Counts rows of the result, whether or not they come this far. */
    public void count(long rows) {
        total += rows;
    }

    @Override
    public void leaveOut(List<Long> moreRows) {
        moreRows.forEach(this::count);
    }

    @Override
    public List<Long> moreRows() {
        return total == passed ? List.of() : List.of(total - passed);
    }

    @Override
    public void push(Chunk chunk) {
        Chunk shown = shownColumns == 0 ? chunk : chunk.range(0, shownColumns);
        int count = 0;
        for (;
                count < chunk.size() && weight <= Limits.RESULT_BYTES && sortedBytes <= Limits.SORTED_RESULT_BYTES;
                count++) {
            weight += shown.weight(count, count + 1);
            if (shownColumns > 0) sortedBytes += bytes(chunk, count);
        }
        passed += count;
        emit(new Chunk(chunk.columns(), count));
    }

    @Override
    public void absorb(OperatorNode same) {
        total += ((ResultLimitNode) same).total;
    }

    @Override
    public void advance() {
        total = passed = weight = sortedBytes = 0;
    }

    /** A weight counts a text's characters, and a frame holds its UTF-8. */
    static long bytes(Chunk chunk, int row) {
        long bytes = chunk.weight(row, row + 1);
        for (Vector column : chunk.columns())
            if (column.isText()) {
                String text = column.texts()[column.isConstant() ? 0 : row];
                bytes += text.getBytes(StandardCharsets.UTF_8).length - text.length();
            }
        return bytes;
    }
}
