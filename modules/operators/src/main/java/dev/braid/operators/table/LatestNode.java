package dev.braid.operators.table;

import dev.braid.frame.Type;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameWriter;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.join.Lookup;
import dev.braid.operators.node.Seeded;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.IdBatch;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps each key's newest row, and gives those that don't delete their keys. The others stay for as long as a late row may be older than
 * they are. So the state doesn't depend on the order of the changes, or on the filter.
 */
public final class LatestNode extends TableNode implements Lookup, Seeded {
    private static final int SLOT_BITS = 12;
    private static final int SLACK_KEYS = 8192;

    /** A new runner gets the changes of the window before its first once more. */
    private static final int REPEATED_WINDOWS = 2;

    /** How a row takes the place of its key's. */
    private enum Contest {
        BY_ALL_COLUMNS,
        ONLY_IF_NEWER
    }

    private final Shape shape;
    private final int[] keyColumns;
    private final List<SortKey> order;
    private final Evaluator deleted;
    private final RunContext scope;

    /** A key's number is that of its row. */
    private KeyTable keys;

    private final BitSet known = new BitSet();
    private final BitSet changedSinceCheckpoint = new BitSet();
    private final List<byte[]> lateForNextWindow = new ArrayList<>();
    /** The keys whose rows arrived late in this window. Other late rows contest those by all columns, since they come in any order. */
    private final BitSet justArrived = new BitSet();

    private final Selector winnerSelector = new Selector();
    private final Selector liveSelector = new Selector();
    private final int[] ids = new int[Chunk.ROWS];
    private final int[] chosen = new int[Chunk.ROWS];
    private final int[] chosenIds = new int[Chunk.ROWS];

    /** A key's place in {@link #chosen} plus one, or 0. */
    private final short[] slots = new short[1 << SLOT_BITS];

    private long inputWeight;
    private long sweepAtKeys = Long.MAX_VALUE;
    private boolean hasCheckpoint;
    private Contest lateRows = Contest.BY_ALL_COLUMNS;
    private BitSet finalColumns = new BitSet();
    private long firstWindow = Long.MIN_VALUE;

    public LatestNode(Shape shape, Operator.Latest latest, RunContext scope) {
        super(shape.types(), timeColumn(shape, latest));
        this.shape = shape;
        this.scope = scope;
        keys = new KeyTable(Shape.pick(shape.types(), latest.keys()));
        keyColumns = Shape.array(latest.keys());
        order = Order.total(latest.order(), shape.types().size());
        Expr never = new Expr.Literal("false", Type.BOOLEAN);
        deleted = new Evaluator(List.of(latest.deleted() == null ? never : latest.deleted()), scope);
    }

    /** The column by which the newest row wins, or -1 if the table goes by something else. */
    private static int timeColumn(Shape shape, Operator.Latest latest) {
        if (latest.order().isEmpty()) return -1;
        SortKey first = latest.order().getFirst();
        return first.descending() && shape.types().get(first.column()).equals(Type.TIMESTAMP) ? first.column() : -1;
    }

    @Override
    public void push(Chunk chunk) {
        if (scope.window() < firstWindow) return;
        inputWeight += chunk.weight(0, chunk.size());
        Limits.checkTable(inputWeight, "one window's changes to a table");
        store(chunk);
    }

    @Override
    public void startAt(long first) {
        firstWindow = first;
    }

    /** For a table whose late rows may be computed from a part of their second. They replace no row of their own time, and not these columns of a row of their second. */
    public void keepResults(BitSet finalColumns) {
        this.finalColumns = finalColumns;
        lateRows = Contest.ONLY_IF_NEWER;
    }

    public void reviseSums() {
        finalColumns = new BitSet();
    }

    /** Only for a table with a primary key. A stream's row may be late by any time. */
    public void forgetDeletions() {
        sweepAtKeys = SLACK_KEYS;
    }

    @Override
    public void seed(byte[] frame) {
        shape.newReader().read(frame, this::store);
    }

    /** Takes late rows, which count from this window on, or from the next. */
    public void acceptLate(byte[] frame, boolean fromNextWindow) {
        if (fromNextWindow) lateForNextWindow.add(frame);
        else if (scope.window() >= firstWindow) storeLate(frame);
    }

    private void storeLate(byte[] frame) {
        shape.newReader().read(frame, finalColumns.isEmpty() ? chunk -> store(chunk, lateRows) : this::storeSummed);
    }

    /** Takes the sums of late rows only where they are the first of their key and second. */
    private void storeSummed(Chunk late) {
        int time = order.getFirst().column();
        keys.insert(late.pick(keyColumns), ids);
        int[] rivalIds = Arrays.copyOf(ids, late.size());
        int[] contested = IntStream.range(0, late.size())
                .filter(row -> known.get(rivalIds[row]) && !justArrived.get(rivalIds[row]))
                .toArray();
        long[] heldTimes = rivals(contested, rivalIds).column(time).values();
        long[] lateTimes = late.column(time).values();
        var ofClosedSeconds = new BitSet();
        for (int i = 0; i < contested.length; i++)
            ofClosedSeconds.set(contested[i], Windows.of(heldTimes[i]) == Windows.of(lateTimes[contested[i]]));

        int[] closed = ofClosedSeconds.stream().toArray();
        Vector[] columns =
                new Selector().select(late, closed, closed.length).columns().clone();
        Chunk results = rivals(closed, rivalIds);
        finalColumns.stream().forEach(column -> columns[column] = results.column(column));
        store(new Chunk(columns, closed.length), lateRows);

        int[] others = IntStream.range(0, late.size())
                .filter(row -> !ofClosedSeconds.get(row))
                .toArray();
        store(new Selector().select(late, others, others.length), lateRows);
    }

    /** A copy of the rows that some of a chunk's contest. */
    private Chunk rivals(int[] places, int[] idsOfChunk) {
        var copy = new RowStore(shape.types());
        int[] numbers = Arrays.stream(places).map(place -> idsOfChunk[place]).toArray();
        if (numbers.length > 0) copy.append(rows.fetch(numbers, numbers.length));
        return copy.rows();
    }

    @Override
    public void advance() {
        super.advance();
        if (keys.size() >= sweepAtKeys) sweep();
        justArrived.clear();
        if (scope.window() + 1 >= firstWindow) lateForNextWindow.forEach(this::storeLate);
        justArrived.clear();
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
        if (in.count(1) == 1) {
            new IdBatch(this::hide).handAll(live);
            known.clear();
        }
        load(in);
        load(in);
    }

    @Override
    public byte[] rows() {
        var writer = new FrameWriter(Coding.QUICK);
        sendAll(writer);
        return writer.take();
    }

    @Override
    public void load(StateReader in) {
        in.rows(shape.newReader(), chunk -> {
            store(chunk);
            checkSize();
        });
    }

    @Override
    public long stateBytes() {
        return super.stateBytes() + keys.bytes();
    }

    void sendAll(Sink sink) {
        rows.send(known, sink);
    }

    /** Of a table with a primary key, the hidden keys to which no older change can come from this window on. */
    BitSet settledBy(long window) {
        int age = order.getFirst().column();
        long oldestToCome = TableDefinition.firstNumber(window - REPEATED_WINDOWS - TableDefinition.MOST_DELAY_WINDOWS);
        var hidden = (BitSet) known.clone();
        hidden.andNot(live);
        var settled = new BitSet();
        new IdBatch((numbers, count) -> {
                    long[] ages = rows.fetch(numbers, count).column(age).values();
                    for (int i = 0; i < count; i++) if (ages[i] < oldestToCome) settled.set(numbers[i]);
                })
                .handAll(hidden);
        return settled;
    }

    void forget(BitSet hidden) {
        known.andNot(hidden);
    }

    /** Keys can't leave a {@link KeyTable}, so the others move to a new one, if that frees enough. */
    private void sweep() {
        BitSet settled = settledBy(scope.window());
        if (settled.cardinality() > keys.size() / 4) {
            forget(settled);
            Consumer<Sink> kept = rows.frozen(known);
            keys = new KeyTable(
                    Shape.pick(shape.types(), Arrays.stream(keyColumns).boxed().toList()));
            known.clear();
            changedSinceCheckpoint.clear();
            hasCheckpoint = false;
            renumber(() -> kept.accept(this::store));
        }
        sweepAtKeys = keys.size() * 3L / 2 + SLACK_KEYS;
    }

    void store(Chunk chunk) {
        store(chunk, Contest.BY_ALL_COLUMNS);
    }

    private void store(Chunk chunk, Contest contest) {
        keys.insert(chunk.pick(keyColumns), ids);
        int count = keepNewerThanHeld(chunk, chooseNewestOfEachKey(chunk), contest);
        if (count == 0) return;
        int replaced = 0;
        for (int i = 0; i < count; i++) if (live.get(ids[chosen[i]])) chosenIds[replaced++] = ids[chosen[i]];
        hide(chosenIds, replaced);

        Chunk winners = winnerSelector.select(chunk, chosen, count);
        for (int i = 0; i < count; i++) {
            chosenIds[i] = ids[chosen[i]];
            known.set(chosenIds[i]);
            changedSinceCheckpoint.set(chosenIds[i]);
            if (contest == Contest.ONLY_IF_NEWER) justArrived.set(chosenIds[i]);
        }
        rows.set(chosenIds, winners);

        long[] deletions = deleted.test(winners);
        int shown = 0;
        for (int i = 0; i < count; i++) {
            chosen[shown] = i;
            chosenIds[shown] = chosenIds[i];
            shown += 1 - (int) deletions[i];
        }
        show(chosenIds, shown == count ? winners : liveSelector.select(winners, chosen, shown));
    }

    /** Lists the rows in {@link #chosen}, and returns how many there are. */
    private int chooseNewestOfEachKey(Chunk chunk) {
        Arrays.fill(slots, (short) 0);
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            int slot = (ids[row] * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
            while (slots[slot] != 0 && ids[chosen[slots[slot] - 1]] != ids[row]) slot = (slot + 1) & (slots.length - 1);
            if (slots[slot] == 0) {
                chosen[count++] = row;
                slots[slot] = (short) count;
            } else if (beats(order, chunk, row, chunk, chosen[slots[slot] - 1])) chosen[slots[slot] - 1] = row;
        }
        return count;
    }

    /** Takes the others out of {@link #chosen}, and returns how many are left. */
    private int keepNewerThanHeld(Chunk chunk, int count, Contest contest) {
        int contested = 0;
        for (int i = 0; i < count; i++) if (known.get(ids[chosen[i]])) chosenIds[contested++] = ids[chosen[i]];
        if (contested == 0) return count;
        Chunk held = rows.fetch(chosenIds, contested);
        int kept = 0;
        List<SortKey> deciding = contest == Contest.ONLY_IF_NEWER ? order.subList(0, 1) : order;
        for (int i = 0, rival = 0; i < count; i++) {
            int id = ids[chosen[i]];
            if (!known.get(id) || beats(justArrived.get(id) ? order : deciding, chunk, chosen[i], held, rival++))
                chosen[kept++] = chosen[i];
        }
        return kept;
    }

    /** A sender may have moved a row to another time, so the order that it had in its input comes before its columns. */
    private boolean beats(List<SortKey> columns, Chunk chunk, int row, Chunk rivals, int rival) {
        if (orderedColumn >= 0) {
            Vector time = chunk.column(orderedColumn), rivalsTime = rivals.column(orderedColumn);
            int inInput =
                    time.hasOrder() || rivalsTime.hasOrder() ? Order.compareInInput(time, row, rivalsTime, rival) : 0;
            if (inInput != 0) return inInput > 0;
        }
        return Order.compareRows(columns, chunk, row, rivals, rival) < 0;
    }

    private Consumer<StateWriter> frozen(BitSet numbers) {
        Consumer<Sink> copy = rows.frozen(numbers);
        return out -> out.rows(copy);
    }
}
