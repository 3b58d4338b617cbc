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
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Keeps each key's newest row, unless that row deletes it. */
public final class LatestNode extends OperatorNode implements Lookup {
    private static final int SLACK_KEYS = 8192;

    private final Shape shape;
    private final List<Type> keyTypes;
    private final int[] keyColumns;
    private final List<SortKey> order;
    private final Evaluator deleted;
    private final Selector selector = new Selector();
    private final int[] ids = new int[Chunk.ROWS];
    private final BitSet live = new BitSet();
    private final BitSet seenThisWindow = new BitSet();
    private final BitSet changedSinceCheckpoint = new BitSet();
    private final Scope scope;
    private KeyTable keys;
    private Chunk held;
    private long liveWeight;
    private long inputWeight;
    private boolean renumberedSinceCheckpoint;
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
        store(chunk, deleted.test(chunk));
    }

    /** Ignores what it is pushed before this window, since its seeds have that. */
    public void startAt(long first) {
        firstWindow = first;
    }

    /** Takes rows of earlier windows. Their order is by time first, so they can compete as if they were this window's. */
    public void seed(byte[] frame) {
        shape.newReader().read(frame, chunk -> store(chunk, deleted.test(chunk)));
    }

    @Override
    public void finish() {
        Limits.checkTable(liveWeight, "a table of latest rows");
        if (hasConsumers()) sendLive(this::emit);
    }

    @Override
    public void advance() {
        if (keys.size() > 2L * live.cardinality() + SLACK_KEYS) {
            Chunk old = held;
            int[] rows = live.stream().toArray();
            empty();
            new Selector().send(old, rows, rows.length, chunk -> store(chunk, Vector.ZEROS));
        }
        seenThisWindow.clear();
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
        return frozen(live);
    }

    /** The keys that have changed since the last call, or all of them. Renumbering forgets which were deleted, so it takes all too. */
    public Consumer<StateWriter> freezeChanges(boolean all) {
        boolean whole = all || renumberedSinceCheckpoint;
        var written = (BitSet) live.clone();
        var removed = new BitSet();
        if (!whole) {
            written.and(changedSinceCheckpoint);
            removed.or(changedSinceCheckpoint);
            removed.andNot(live);
        }
        changedSinceCheckpoint.clear();
        renumberedSinceCheckpoint = false;
        Consumer<StateWriter> kind = out -> out.count(whole ? 1 : 0);
        return kind.andThen(frozen(written)).andThen(frozen(removed));
    }

    /** Reads what {@link #freezeChanges} wrote. */
    public void loadChanges(StateReader in) {
        if (in.count(1) == 1) empty();
        load(in);
        in.rows(shape.newReader(), chunk -> store(chunk, Vector.ONES));
        seenThisWindow.clear();
    }

    /** Its rows as a frame, for {@link #seed}. */
    public byte[] rows() {
        var writer = new FrameWriter(Coding.QUICK);
        sendLive(writer);
        return writer.take();
    }

    @Override
    public void load(StateReader in) {
        in.rows(shape.newReader(), chunk -> {
            store(chunk, Vector.ZEROS);
            Limits.checkTable(liveWeight, "a table of latest rows");
        });
        seenThisWindow.clear();
    }

    @Override
    public long stateBytes() {
        return keys.bytes() + liveWeight + held.textOverhead(keys.size());
    }

    long characters() {
        long lanes = 0;
        for (Vector column : held.columns()) lanes += Math.max(1, column.laneCount());
        return liveWeight - Long.BYTES * lanes * live.cardinality();
    }

    private void store(Chunk chunk, long[] deletions) {
        keys.insert(chunk.pick(keyColumns), ids);
        for (Vector column : held.columns()) column.reserve(keys.size());
        for (int row = 0; row < chunk.size(); row++) {
            int id = ids[row];
            if (seenThisWindow.get(id) && Order.compareRows(order, chunk, row, held, id) >= 0) continue;
            seenThisWindow.set(id);
            changedSinceCheckpoint.set(id);
            if (live.get(id)) liveWeight -= held.weight(id, id + 1);
            for (int c = 0; c < held.width(); c++) held.column(c).copy(id, chunk.column(c), row);
            live.set(id, deletions[row] == 0);
            if (live.get(id)) liveWeight += held.weight(id, id + 1);
        }
    }

    void sendLive(Sink sink) {
        int[] rows = live.stream().toArray();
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
        renumberedSinceCheckpoint = true;
        seenThisWindow.clear();
        liveWeight = 0;
    }
}
