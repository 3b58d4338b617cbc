package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.Scope;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Table;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps each key's newest row, and gives those that don't delete their keys. The others stay too, since a late row may be older than
 * they are. So the state doesn't depend on the order of the changes, or on the filter.
 */
public final class LatestNode extends OperatorNode implements Lookup {

    private final Shape shape;
    private final List<Type> keyTypes;
    private final int[] keyColumns;
    private final List<SortKey> order;
    private final Evaluator deleted;
    private final Selector selector = new Selector();
    private final int[] ids = new int[Chunk.ROWS];
    private final BitSet live = new BitSet();
    private final BitSet known = new BitSet();
    private final BitSet changedSinceCheckpoint = new BitSet();
    private final List<byte[]> lateForNextWindow = new ArrayList<>();
    private final Scope scope;
    private KeyTable keys;
    private Chunk held;
    private long liveWeight;
    private long heldWeight;
    private long inputWeight;
    private boolean hasCheckpoint;
    private long firstWindow = Long.MIN_VALUE;

    public LatestNode(Shape shape, Operator.Latest latest, Scope scope) {
        this.shape = shape;
        this.scope = scope;
        keyTypes = Shape.pick(shape.types(), latest.keys());
        keyColumns = Shape.array(latest.keys());
        order = Order.total(latest.order(), shape.types().size());
        Expr never = new Expr.Literal("false", Type.BOOLEAN);
        deleted = new Evaluator(List.of(latest.deleted() == null ? never : latest.deleted()), scope);
        empty();
    }

    @Override
    public void push(Chunk chunk) {
        if (scope.window() < firstWindow) return;
        inputWeight += chunk.weight(0, chunk.size());
        Limits.checkTable(inputWeight, "one window's changes to a table");
        store(chunk);
    }

    /** Ignores what it is pushed before this window, since its seeds have that. */
    public void startAt(long first) {
        firstWindow = first;
    }

    /** Takes rows of earlier windows. */
    public void seed(byte[] frame) {
        shape.newReader().read(frame, this::store);
    }

    /** Takes late rows, which count from this window on, or from the next. */
    public void acceptLate(byte[] frame, boolean fromNextWindow) {
        if (scope.window() + (fromNextWindow ? 1 : 0) < firstWindow) return;
        if (fromNextWindow) lateForNextWindow.add(frame);
        else seed(frame);
    }

    @Override
    public void finish() {
        Limits.checkTable(liveWeight, "a table of latest rows");
        if (hasConsumers()) send(live, this::emit);
    }

    @Override
    public void advance() {
        lateForNextWindow.forEach(this::seed);
        lateForNextWindow.clear();
        inputWeight = 0;
    }

    @Override
    public boolean ready() {
        return finished;
    }

    @Override
    public KeyTable keys() {
        return keys;
    }

    @Override
    public int first(int key) {
        return live.get(key) ? key : -1;
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        return selector.select(held, rows, count);
    }

    @Override
    public Consumer<StateWriter> freeze() {
        return frozen(known);
    }

    /** The keys that have changed since the last call, or all of them. Up to 0.4, the deleted ones were in a second list. */
    public Consumer<StateWriter> freezeChanges(boolean all) {
        boolean whole = all || !hasCheckpoint;
        Consumer<StateWriter> kind = out -> out.count(whole ? 1 : 0);
        Consumer<StateWriter> changes =
                kind.andThen(frozen(whole ? known : changedSinceCheckpoint)).andThen(frozen(new BitSet()));
        changedSinceCheckpoint.clear();
        hasCheckpoint = true;
        return changes;
    }

    /** Reads what {@link #freezeChanges} wrote. */
    public void loadChanges(StateReader in) {
        if (in.count(1) == 1) empty();
        load(in);
        load(in);
    }

    /** Its rows as a frame, for {@link #seed}. */
    public byte[] rows() {
        var writer = new FrameWriter(Coding.QUICK);
        sendAll(writer);
        return writer.take();
    }

    @Override
    public void load(StateReader in) {
        in.rows(shape.newReader(), chunk -> {
            store(chunk);
            Limits.checkTable(liveWeight, "a table of latest rows");
        });
    }

    @Override
    public long stateBytes() {
        return keys.bytes() + heldWeight + held.textOverhead(keys.size());
    }

    long characters() {
        long lanes = 0;
        for (Vector column : held.columns()) lanes += Math.max(1, column.laneCount());
        return heldWeight - Long.BYTES * lanes * keys.size();
    }

    private void store(Chunk chunk) {
        long[] deletions = deleted.test(chunk);
        keys.insert(chunk.pick(keyColumns), ids);
        for (Vector column : held.columns()) column.reserve(keys.size());
        for (int row = 0; row < chunk.size(); row++) {
            int id = ids[row];
            if (known.get(id) && Order.compareRows(order, chunk, row, held, id) >= 0) continue;
            if (known.get(id)) weigh(id, -1);
            for (int c = 0; c < held.width(); c++) held.column(c).copy(id, chunk.column(c), row);
            known.set(id);
            live.set(id, deletions[row] == 0);
            changedSinceCheckpoint.set(id);
            weigh(id, 1);
        }
    }

    private void weigh(int id, int sign) {
        long weight = sign * held.weight(id, id + 1);
        heldWeight += weight;
        if (live.get(id)) liveWeight += weight;
    }

    void sendAll(Sink sink) {
        send(known, sink);
    }

    private void send(BitSet chosen, Sink sink) {
        int[] rows = chosen.stream().toArray();
        selector.send(held, rows, rows.length, sink);
    }

    private Consumer<StateWriter> frozen(BitSet chosen) {
        int[] rows = chosen.stream().toArray();
        Table copy = new Table(shape.blankColumns()).reserve(rows.length);
        selector.send(held, rows, rows.length, copy::append);
        return out -> out.sorted(copy.rows());
    }

    private void empty() {
        keys = new KeyTable(keyTypes);
        held = new Chunk(shape.blankColumns(), 0);
        live.clear();
        changedSinceCheckpoint.clear();
        hasCheckpoint = false;
        known.clear();
        liveWeight = 0;
        heldWeight = 0;
    }
}
