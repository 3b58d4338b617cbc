package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.expr.RunContext;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sink;
import dev.braid.operators.vector.Vector;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the operators that follow each group through time have in common: numbered groups, and a state that is saved as rows. */
abstract sealed class SequenceNode extends OperatorNode permits LagNode, SessionNode {
    private static final int SLACK_ENTRIES = 8192;

    final List<Type> types;
    final RunContext scope;
    final int[] ids = new int[Chunk.ROWS];
    KeyTable groups;

    private final List<Integer> groupColumns;
    private final int[] keyColumns;

    /** The input's columns and then some more, so that slices divide the state as they do the input. */
    private final List<Type> savedTypes;

    SequenceNode(List<Type> types, List<Integer> groupColumns, List<Type> savedBeside, RunContext scope) {
        this.types = types;
        this.groupColumns = groupColumns;
        this.scope = scope;
        keyColumns = Shape.array(groupColumns);
        savedTypes = Stream.concat(types.stream(), savedBeside.stream()).toList();
        groups = new KeyTable(Shape.pick(types, groupColumns));
    }

    /** Pushes what later windows need, each group's in order. */
    abstract void save(Sink sink);

    /** Takes in what {@link #save} gave. The rows' groups are in {@link #ids}. */
    abstract void restore(Chunk saved);

    /** Makes room for this many groups. */
    abstract void reserve(int groupCount);

    void empty() {
        groups = new KeyTable(Shape.pick(types, groupColumns));
    }

    /** Puts the rows' groups in {@link #ids}. */
    final void locate(Chunk rows) {
        groups.insert(rows.pick(keyColumns), ids);
        reserve(groups.size());
    }

    /** Rows like the input's that have only these groups' keys. */
    final Chunk keysAsRows(int[] numbers, int count) {
        Chunk keys = groups.fetch(numbers, count);
        var columns = new Vector[types.size()];
        for (int c = 0; c < columns.length; c++)
            columns[c] = groupColumns.contains(c)
                    ? keys.column(groupColumns.indexOf(c))
                    : Vector.constant(types.get(c), null);
        return new Chunk(columns, count);
    }

    /** Nothing leaves its tables, so what is still needed moves to new ones once most of them is garbage. */
    final void tidy(long entries, long needed) {
        if (entries <= 2 * needed + SLACK_ENTRIES) return;
        Chunk saved = saved();
        empty();
        send(saved, this::take);
    }

    @Override
    public final Consumer<StateWriter> freeze() {
        Chunk saved = saved();
        return out -> out.rows(sink -> send(saved, sink));
    }

    @Override
    public final void load(StateReader in) {
        in.rows(Shape.plain(savedTypes).newReader(), this::take);
    }

    private Chunk saved() {
        var saved = new RowStore(savedTypes);
        save(saved::append);
        return saved.rows();
    }

    private void take(Chunk saved) {
        locate(saved);
        restore(saved);
    }

    private static void send(Chunk all, Sink sink) {
        new Selector().send(all, Chunk.everyRow(all.size()), all.size(), sink);
    }
}
