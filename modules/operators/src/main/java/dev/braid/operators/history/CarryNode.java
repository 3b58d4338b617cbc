package dev.braid.operators.history;

import dev.braid.frame.Type;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import dev.braid.operators.vector.Limits;
import dev.braid.operators.vector.Order;
import dev.braid.operators.vector.RowStore;
import dev.braid.operators.vector.Selector;
import dev.braid.operators.vector.Sorter;
import dev.braid.operators.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** See {@link Succession.Carry}. Only the rows that give are sorted, and each row that takes searches those of its group. */
public final class CarryNode extends OperatorNode {
    private final Succession.Carry carry;
    private final List<Type> types;
    private final int[] keyColumns;
    private final List<SortKey> order;
    private final List<SortKey> byGroup = new ArrayList<>();
    private final KeyTable groups;
    private final RowStore givers;
    private final RowStore takers;
    private final Selector selector = new Selector();
    private final Selector carried = new Selector();
    private final int[] ids = new int[Chunk.ROWS];

    /** Where each group's givers begin in their order, and then where all end. */
    private int[] starts = {};

    public CarryNode(List<Type> types, Operator.Sequence sequence, Succession.Carry carry) {
        this.carry = carry;
        this.types = types;
        keyColumns = Shape.array(sequence.groups());
        order = sequence.order();
        for (int column : keyColumns) byGroup.add(new SortKey(column, false, false));
        byGroup.addAll(order);
        groups = new KeyTable(Shape.pick(types, sequence.groups()));
        givers = new RowStore(types);
        takers = new RowStore(types);
    }

    @Override
    public void push(Chunk chunk) {
        long[] takes = chunk.column(carry.takes()).values();
        takers.append(selector.where(chunk, takes, ids));
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) if (takes[row] == 0) ids[count++] = row;
        givers.append(selector.select(chunk, ids, count));
        Limits.checkTable(givers.weight() + takers.weight(), "the sides of an ASOF JOIN");
    }

    @Override
    public void finish() {
        int[] sorted = Sorter.sort(givers.rows(), byGroup, givers.size());
        index(sorted);
        int none = givers.size();
        givers.append(new Chunk(
                types.stream().map(type -> Vector.constant(type, null)).toArray(Vector[]::new), 1));
        Chunk all = givers.rows();
        selector.send(takers.rows(), Chunk.everyRow(takers.size()), takers.size(), chunk -> {
            groups.find(chunk.pick(keyColumns), ids);
            for (int row = 0; row < chunk.size(); row++) {
                int place = ids[row] < 0 ? -1 : lastBefore(chunk, row, ids[row], all, sorted);
                ids[row] = place < 0 ? none : sorted[place];
            }
            emit(chunk.with(carried.select(all.range(carry.from(), carry.to()), ids, chunk.size())
                    .columns()));
        });
    }

    /** Groups are numbered as they come, and so in order. */
    private void index(int[] sorted) {
        starts = new int[givers.size() + 1];
        selector.send(givers.rows(), sorted, givers.size(), chunk -> {
            groups.insert(chunk.pick(keyColumns), ids);
            for (int row = 0; row < chunk.size(); row++) starts[ids[row] + 1]++;
        });
        for (int group = 0; group < groups.size(); group++) starts[group + 1] += starts[group];
    }

    private int lastBefore(Chunk chunk, int row, int group, Chunk all, int[] sorted) {
        int low = starts[group];
        for (int high = starts[group + 1]; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Order.compareRows(order, all, sorted[middle], chunk, row) < 0) low = middle + 1;
            else high = middle;
        }
        return low > starts[group] ? low - 1 : -1;
    }

    @Override
    public void advance() {
        givers.clear();
        takers.clear();
        groups.clear();
    }

    @Override
    public long workingBytes() {
        return givers.bytes() + takers.bytes() + groups.bytes();
    }
}
