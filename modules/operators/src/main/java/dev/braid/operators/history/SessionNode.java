package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Succession;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.IdBatch;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** See {@link Succession.Sessions}. A gap is at least a second, so a group's rows of one window are in one session, and need no sorting. */
public final class SessionNode extends SequenceNode {
    /** A saved row is followed by its run's first window and last time, and whether it is more than the group's key. */
    private static final List<Type> SAVED = List.of(Type.BIGINT, Type.TIMESTAMP, Type.BOOLEAN);

    private static final int NONE = -1;

    /** A group's rows with no gap between them. */
    private static final class Run {
        long firstWindow;
        long lastMillis;

        /** The newest of those that have not been given yet. */
        int held = NONE;
    }

    private final Succession.Sessions sessions;
    private final long gapMillis;
    private final int timeColumn;
    private final Selector selector = new Selector();
    private final Vector starts = Vector.of(Type.TIMESTAMP).reserve(Chunk.ROWS);
    private final Vector ends = Vector.of(Type.TIMESTAMP).reserve(Chunk.ROWS);
    private final int[] closed = new int[Chunk.ROWS];
    private int closedCount;

    private @Nullable Run[] runs = {};
    private RowStore rows;

    /** For each row, the one that its group had before, or {@link #NONE}. */
    private int[] before = {};

    private int firstOfWindow;
    private long heldRows;
    private long heldWeight;
    private long openRuns;

    public SessionNode(List<Type> types, Operator.Sequence sequence, Succession.Sessions sessions, RunContext scope) {
        super(types, sequence.groups(), SAVED, scope);
        this.sessions = sessions;
        gapMillis = Windows.startMillis(sessions.gapWindows());
        timeColumn = sequence.order().getFirst().column();
        rows = new RowStore(types);
    }

    @Override
    public void push(Chunk chunk) {
        locate(chunk);
        int first = append(chunk);
        for (int i = 0; i < chunk.size(); i++) hold(runOf(ids[i], scope.window()), first + i);
        heldWeight += chunk.weight(0, chunk.size());
        Limits.checkHistory(heldWeight);
    }

    private int append(Chunk chunk) {
        int first = rows.size();
        rows.append(chunk);
        if (rows.size() > before.length) before = Arrays.copyOf(before, rows.size() * 3 / 2);
        return first;
    }

    private Run runOf(int group, long firstWindow) {
        if (runs[group] instanceof Run open) return open;
        var run = new Run();
        run.firstWindow = firstWindow;
        runs[group] = run;
        openRuns++;
        return run;
    }

    private void hold(Run run, int row) {
        before[row] = run.held;
        run.held = row;
        heldRows++;
    }

    @Override
    public void finish() {
        long window = scope.window();
        long endMillis = Windows.endMillis(window);
        for (int group = 0; group < groups.size(); group++) {
            if (!(runs[group] instanceof Run run)) continue;
            if (run.held >= firstOfWindow) admit(run);
            if (run.lastMillis + gapMillis <= endMillis) {
                close(run.held, run.lastMillis + gapMillis);
                runs[group] = null;
                openRuns--;
            } else if (sessions.cutsAfter(run.firstWindow, window)) {
                close(run.held, endMillis);
                run.held = NONE;
            }
        }
        flush();
    }

    /** This window's rows go on with the run, unless its gap was over before the first of them. */
    private void admit(Run run) {
        long[] times = rows.rows().column(timeColumn).values();
        long first = Long.MAX_VALUE;
        long last = Long.MIN_VALUE;
        int tail = run.held;
        for (int row = run.held; row >= firstOfWindow; row = before[row]) {
            first = Math.min(first, times[row]);
            last = Math.max(last, times[row]);
            tail = row;
        }
        if (first >= run.lastMillis + gapMillis) {
            close(before[tail], run.lastMillis + gapMillis);
            before[tail] = NONE;
            run.firstWindow = scope.window();
        }
        run.lastMillis = last;
    }

    private void close(int newest, long endMillis) {
        Chunk all = rows.rows();
        long[] times = all.column(timeColumn).values();
        long startMillis = Long.MAX_VALUE;
        for (int row = newest; row != NONE; row = before[row]) startMillis = Math.min(startMillis, times[row]);
        for (int row = newest; row != NONE; row = before[row]) {
            starts.values()[closedCount] = startMillis;
            ends.values()[closedCount] = endMillis;
            closed[closedCount++] = row;
            if (closedCount == Chunk.ROWS) flush();
        }
    }

    private void flush() {
        Chunk given = selector.select(rows.rows(), closed, closedCount);
        heldRows -= closedCount;
        heldWeight -= given.weight(0, closedCount);
        closedCount = 0;
        emit(given.with(starts, ends));
    }

    @Override
    public void advance() {
        tidy((long) rows.size() + groups.size(), heldRows + 2 * openRuns);
        firstOfWindow = rows.size();
    }

    @Override
    void save(Sink sink) {
        var owners = new int[Chunk.ROWS];
        var ownerOfRow = new int[rows.size()];
        var keys = new IdBatch((chosen, count) -> sink.push(withRuns(keysAsRows(chosen, count), chosen, false)));
        var held = new IdBatch((chosen, count) -> {
            for (int i = 0; i < count; i++) owners[i] = ownerOfRow[chosen[i]];
            sink.push(withRuns(selector.select(rows.rows(), chosen, count), owners, true));
        });
        for (int group = 0; group < groups.size(); group++) {
            if (!(runs[group] instanceof Run run)) continue;
            if (run.held == NONE) keys.add(group);
            for (int row = run.held; row != NONE; row = before[row]) {
                ownerOfRow[row] = group;
                held.add(row);
            }
        }
        keys.flush();
        held.flush();
    }

    private Chunk withRuns(Chunk chunk, int[] owners, boolean areRows) {
        Vector firstWindows = Vector.of(Type.BIGINT).reserve(chunk.size());
        Vector lastTimes = Vector.of(Type.TIMESTAMP).reserve(chunk.size());
        for (int i = 0; i < chunk.size(); i++) {
            Run run = Objects.requireNonNull(runs[owners[i]]);
            firstWindows.values()[i] = run.firstWindow;
            lastTimes.values()[i] = run.lastMillis;
        }
        return chunk.with(firstWindows, lastTimes, Vector.constant(Type.BOOLEAN, areRows));
    }

    @Override
    void restore(Chunk saved) {
        Chunk own = saved.range(0, types.size());
        int first = append(own);
        for (int i = 0; i < saved.size(); i++) {
            Run run = runOf(ids[i], saved.column(types.size()).values()[i]);
            run.lastMillis = saved.column(types.size() + 1).values()[i];
            if (saved.column(types.size() + 2).values()[i] == 0) continue;
            hold(run, first + i);
            heldWeight += own.weight(i, i + 1);
        }
        firstOfWindow = rows.size();
    }

    @Override
    void reserve(int groupCount) {
        if (groupCount > runs.length) runs = Arrays.copyOf(runs, groupCount + groupCount / 2);
    }

    @Override
    void empty() {
        super.empty();
        runs = new Run[0];
        rows = new RowStore(types);
        before = new int[0];
        heldRows = heldWeight = openRuns = 0;
    }

    @Override
    public long stateBytes() {
        return groups.bytes() + rows.bytes() + (long) Integer.BYTES * (before.length + runs.length) + 32 * openRuns;
    }
}
