package dev.braid.operators.history;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Seeded;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Sink;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** See {@link dev.braid.operators.plan.Operator.Panes}. A pane is to it what a window is to a {@link SlideNode}. */
public final class PanesNode extends OperatorNode implements Lookup, Seeded {
    private final Shape shape;
    private final Rollup rollup;
    private final GroupNode input;
    private final RunContext scope;
    /** The panes that don't count whole yet, and until it has begun, all of them. */
    private final PaneSet waiting;

    /** Has the panes from {@link #mergedFrom} up to {@link #mergedBefore}, and perhaps the open one on loan. */
    private SlidingGroups merged;

    private long mergedFrom = Long.MIN_VALUE;
    private long mergedBefore = Long.MIN_VALUE;
    private long firstWindow = Long.MIN_VALUE;
    private boolean givesRows;

    public PanesNode(Shape shape, Rollup rollup, GroupNode input, RunContext scope) {
        this.shape = shape;
        this.rollup = rollup;
        this.input = input;
        this.scope = scope;
        waiting = new PaneSet(shape);
        merged = new SlidingGroups(shape);
    }

    @Override
    public void startAt(long first) {
        firstWindow = first;
    }

    @Override
    public void seed(byte[] panes) {
        PaneSet.decode(panes).forEach(waiting::add);
    }

    @Override
    public byte[] rows() {
        var frames = new TreeMap<Long, byte[]>();
        frozenPanes().forEach((pane, rows) -> frames.put(pane, packed(rows)));
        return PaneSet.encode(frames);
    }

    @Override
    public void push(Chunk chunk) {
        if (rollup.newest() == 0) take(chunk);
    }

    @Override
    public void finish() {
        moveTo(scope.window());
        if (hasConsumers() && givesRows) merged.sendAll(this::emit);
    }

    @Override
    public void advance() {
        if (rollup.newest() > 0) input.sendAgain(this::take);
        merged.checkSize();
        moveTo(scope.window() + 1);
    }

    /** Its first window has the seeds to merge. */
    @Override
    public boolean ready() {
        return finished || (rollup.newest() > 0 && !hasConsumers() && mergedFrom != Long.MIN_VALUE);
    }

    @Override
    public KeyTable keys() {
        return merged.groups().keys;
    }

    @Override
    public int first(int key) {
        return givesRows && merged.isLive(key) ? key : -1;
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        return merged.groups().fetch(rows, count);
    }

    @Override
    public Consumer<StateWriter> freeze() {
        SortedMap<Long, Consumer<Sink>> panes = frozenPanes();
        return out -> panes.values().forEach(out::rows);
    }

    @Override
    public void load(StateReader in) {
        FrameReader reader = shape.newReader();
        for (long pane : keptPanes())
            if (pane < rollup.wholeBefore(scope.window())) waiting.add(pane, packed(sink -> in.rows(reader, sink)));
            // Such a pane may have a key several times.
            else in.rows(reader, rows -> waiting.add(pane, rows));
    }

    @Override
    public long stateBytes() {
        return merged.bytes() + waiting.bytes();
    }

    private void take(Chunk rows) {
        long window = scope.window();
        if (window < Math.max(firstWindow, rollup.keptFrom(window))) return;
        moveTo(window);
        waiting.add(rollup.paneOf(window), rows);
        if (rollup.countsOpenPane()) merged.borrow(rows);
    }

    private void moveTo(long window) {
        givesRows = rollup.givesRowsIn(window);
        long from = rollup.keptFrom(window);
        long before = Math.max(from, rollup.wholeBefore(window));
        if (window < firstWindow || (from == mergedFrom && before == mergedBefore)) return;

        if (from > mergedBefore) {
            merged = new SlidingGroups(shape);
            mergedFrom = mergedBefore = from;
        } else if (rollup.countsOpenPane()) waiting.send(mergedBefore, merged::giveBack);
        for (; mergedFrom < from; mergedFrom += rollup.paneWindows()) merged.removeOldest();
        for (; mergedBefore < before; mergedBefore += rollup.paneWindows()) {
            waiting.dropBefore(mergedBefore);
            waiting.send(mergedBefore, merged);
            merged.closeWindow();
            scope.progress();
        }
        waiting.dropBefore(before);
        if (rollup.countsOpenPane()) waiting.send(before, merged::borrow);
    }

    private SortedMap<Long, Consumer<Sink>> frozenPanes() {
        var panes = new TreeMap<Long, Consumer<Sink>>();
        List<Consumer<Sink>> whole = merged.frozenWindows();
        for (long pane : keptPanes())
            panes.put(pane, panes.size() < whole.size() ? whole.get(panes.size()) : waiting.frozen(pane));
        return panes;
    }

    private long[] keptPanes() {
        return LongStream.iterate(
                        rollup.keptFrom(scope.window()),
                        pane -> pane < scope.window(),
                        pane -> pane + rollup.paneWindows())
                .toArray();
    }

    private static byte[] packed(Consumer<Sink> rows) {
        var writer = new FrameWriter(Coding.DENSE);
        rows.accept(writer);
        return writer.take();
    }
}
