package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.IdBatch;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** See {@link Succession.Lag}. Each group has a ring of its last values, so a window costs the same however long the range is. */
public final class LagNode extends SequenceNode {
    private final Succession.Lag lag;
    private final List<SortKey> order;
    private final int timeColumn;
    private final RowStore rows;
    private final Selector selector = new Selector();
    private final Vector groupOfRow = Vector.of(Type.BIGINT);
    private final Vector earlier;
    private final Vector found = Vector.of(Type.BOOLEAN);

    /** How many rows each group has had. */
    private long[] counts = {};

    private long[] times = {};
    private Vector values;
    private long textBytes;

    public LagNode(List<Type> types, Operator.Sequence sequence, Succession.Lag lag, RunContext scope) {
        super(types, sequence.groups(), List.of(types.get(lag.column()), Type.TIMESTAMP), scope);
        this.lag = lag;
        timeColumn = lag.rangeWindows() == 0 ? -1 : sequence.order().getFirst().column();
        // Rows of different groups may come in any order, and their numbers are the cheapest way to tell them apart.
        var keys = new ArrayList<>(sequence.order());
        keys.addFirst(new SortKey(types.size(), false, false));
        order = Order.total(keys, types.size());
        rows = new RowStore(
                new Chunk(Chunk.blankColumns(types), 0).with(groupOfRow.blank()).columns());
        earlier = Vector.of(types.get(lag.column()));
        values = earlier.blank();
    }

    @Override
    public void push(Chunk chunk) {
        locate(chunk);
        long[] numbers = groupOfRow.reset(chunk.size()).values();
        for (int i = 0; i < chunk.size(); i++) numbers[i] = ids[i];
        rows.append(chunk.with(groupOfRow));
        Limits.checkTable(rows.weight(), "the rows to sort");
    }

    @Override
    public void finish() {
        selector.send(rows.rows(), Sorter.sort(rows.rows(), order, rows.size()), rows.size(), this::follow);
    }

    private void follow(Chunk sorted) {
        long[] numbers = sorted.column(types.size()).values();
        long[] own = timeColumn < 0 ? Vector.ZEROS : sorted.column(timeColumn).values();
        long[] flags = found.reset(sorted.size()).values();
        long rangeMillis = Windows.startMillis(lag.rangeWindows());
        earlier.reset(sorted.size());
        for (int row = 0; row < sorted.size(); row++) {
            int group = (int) numbers[row];
            int oldest = slot(group, counts[group]);
            flags[row] = counts[group] >= lag.offset() && own[row] - times[oldest] <= rangeMillis ? 1 : 0;
            if (flags[row] == 1) earlier.copy(row, values, oldest);
            else earlier.setNull(row);
            remember(group, sorted.column(lag.column()), row, own[row]);
        }
        emit(sorted.range(0, types.size()).with(earlier, found));
    }

    private void remember(int group, Vector source, int row, long time) {
        int slot = slot(group, counts[group]++);
        if (values.isText()) textBytes += bytesOf(source.texts()[row]) - bytesOf(values.texts()[slot]);
        values.copy(slot, source, row);
        times[slot] = time;
    }

    private static long bytesOf(@Nullable String text) {
        return text == null ? 0 : Chunk.STRING_BYTES + text.length();
    }

    private int slot(int group, long position) {
        return lag.offset() == 1 ? group : group * lag.offset() + (int) (position % lag.offset());
    }

    @Override
    public void advance() {
        rows.clear();
        if (timeColumn < 0) empty();
        long oldest = Windows.startMillis(scope.window() + 1 - lag.ageWindows() - lag.rangeWindows());
        long needed = 0;
        for (int group = 0; group < groups.size(); group++) {
            if (counts[group] > 0 && times[slot(group, counts[group] - 1)] >= oldest) needed++;
            else counts[group] = 0;
        }
        Limits.checkHistory(needed * Long.BYTES * (types.size() + 2L * lag.offset()));
        tidy(groups.size(), needed);
    }

    @Override
    void save(Sink sink) {
        var owners = new int[Chunk.ROWS];
        Vector itsTimes = Vector.of(Type.TIMESTAMP);
        var slots = new IdBatch((chosen, count) -> {
            for (int i = 0; i < count; i++) owners[i] = chosen[i] / lag.offset();
            Vector.gather(times, chosen, count, itsTimes.reset(count).values());
            sink.push(keysAsRows(owners, count).with(earlier.gather(values, chosen, count), itsTimes));
        });
        for (int group = 0; group < groups.size(); group++)
            for (long position = Math.max(0, counts[group] - lag.offset()); position < counts[group]; position++)
                slots.add(slot(group, position));
        slots.flush();
    }

    @Override
    void restore(Chunk saved) {
        long[] itsTimes = saved.column(types.size() + 1).values();
        for (int row = 0; row < saved.size(); row++) remember(ids[row], saved.column(types.size()), row, itsTimes[row]);
    }

    @Override
    void reserve(int groupCount) {
        if (groupCount <= counts.length) return;
        counts = Arrays.copyOf(counts, groupCount + groupCount / 2);
        times = Arrays.copyOf(times, counts.length * lag.offset());
        values.reserve(times.length);
    }

    @Override
    void empty() {
        super.empty();
        counts = new long[0];
        times = new long[0];
        values = values.blank();
        textBytes = 0;
    }

    @Override
    public long stateBytes() {
        return groups.bytes()
                + (long) Long.BYTES * (counts.length + times.length * (2L + values.laneCount()))
                + textBytes;
    }

    @Override
    public long workingBytes() {
        return rows.bytes();
    }
}
