package dev.braid.operators.table;

import dev.braid.frame.Type;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.IdBatch;
import dev.braid.operators.vector.Limits;
import java.util.BitSet;
import java.util.List;

/**
 * What some operators make of a table. They never combine rows that differ in certain columns, so the rows that agree on those are a
 * <i>group</i> whose output depends on nothing else. Only the groups that have changed go through the operators again, which needs no
 * aggregate to subtract. It is not in snapshots, as the table is.
 */
public final class DerivedTable extends TableNode {
    /** The operators finish after about so many rows, so that their tables stay in the processor's cache. */
    private static final int BATCH_ROWS = 8192;

    private final RowIndex inputGroups;
    private final RowIndex outputGroups;
    private final List<OperatorNode> steps;
    private final IdBatch input;
    private final IdBatch outdated = new IdBatch(this::release);
    private final IdBatch changedGroups = new IdBatch(this::recompute);
    private final int[] ids = new int[Chunk.ROWS];
    private int rowsInBatch;
    private int leastFree;
    private boolean awaitsFirstRun = true;

    /**
     * @param inputColumns a group's columns in the source, and {@code outputColumns} the same in the output
     * @param steps producers first. The first is pushed the source's rows, and the last emits the output.
     */
    public DerivedTable(
            List<Type> types,
            TableNode source,
            int[] inputColumns,
            int[] outputColumns,
            List<OperatorNode> steps,
            RunContext scope) {
        super(types, -1);
        this.steps = steps;
        sources = new OperatorNode[] {source};
        inputGroups = source.watch(inputColumns);
        outputGroups = sharedIndex(outputColumns);
        input = new IdBatch((rows, count) -> {
            steps.getFirst().push(source.fetch(rows, count));
            scope.progress();
        });
        steps.getLast().feed(this::store);
    }

    @Override
    public void finish() {
        BitSet changed = inputGroups.changed();
        // An aggregate with no keys has a row even if the table has none.
        if (awaitsFirstRun || !changed.isEmpty())
            // Which groups are in a batch differs between replicas, so no limit may depend on it.
            Limits.lifted(() -> {
                changedGroups.handAll(changed);
                finishBatch();
                return this;
            });
        changed.clear();
        awaitsFirstRun = false;
        super.finish();
    }

    @Override
    public long workingBytes() {
        long bytes = 0;
        for (OperatorNode step : steps) bytes += step.workingBytes();
        return bytes;
    }

    private void recompute(int[] groups, int count) {
        outputGroups.keys().find(inputGroups.keys().fetch(groups, count), ids);
        for (int i = 0; i < count; i++)
            for (int row = ids[i] < 0 ? -1 : outputGroups.first(ids[i]); row >= 0; ) {
                int next = outputGroups.next(row);
                outdated.add(row);
                row = next;
            }
        outdated.flush();
        for (int i = 0; i < count; i++) {
            if (rowsInBatch >= BATCH_ROWS) finishBatch();
            for (int row = inputGroups.first(groups[i]); row >= 0; row = inputGroups.next(row)) {
                input.add(row);
                rowsInBatch++;
            }
        }
    }

    private void finishBatch() {
        input.flush();
        for (OperatorNode step : steps) step.finish();
        for (OperatorNode step : steps) step.advance();
        rowsInBatch = 0;
    }

    private void release(int[] numbers, int count) {
        hide(numbers, count);
        for (int i = 0; i < count; i++) leastFree = Math.min(leastFree, numbers[i]);
    }

    private void store(Chunk output) {
        for (int i = 0; i < output.size(); i++) {
            ids[i] = live.nextClearBit(leastFree);
            leastFree = ids[i] + 1;
        }
        rows.set(ids, output);
        show(ids, output);
    }
}
