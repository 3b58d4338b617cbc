package dev.braid.operators.history;

import dev.braid.operators.join.Lookup;
import dev.braid.operators.node.GroupNode;
import dev.braid.operators.node.OperatorNode;
import dev.braid.operators.node.Shape;
import dev.braid.operators.node.StateReader;
import dev.braid.operators.node.StateWriter;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.KeyTable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges a partial relation, with unique keys, over windows W - {@code oldest} to W - {@code newest}. */
public final class SlideNode extends OperatorNode implements Lookup {
    private final int oldest;
    private final int newest;
    private final SlidingGroups merged;

    /** The windows that are too new to count yet. */
    private final WindowBuffer waiting;

    /** The input, if it still has a window's rows when they start to count, so that they need no copy. */
    private final @Nullable GroupNode heldBy;

    public SlideNode(Shape shape, int oldest, int newest, OperatorNode input) {
        heldBy = newest == 1 && input instanceof GroupNode groups ? groups : null;
        this.oldest = oldest;
        this.newest = newest;
        merged = new SlidingGroups(shape);
        waiting = new WindowBuffer(shape);
    }

    @Override
    public void push(Chunk chunk) {
        if (heldBy == null) (newest == 0 ? merged : waiting).push(chunk);
    }

    @Override
    public void finish() {
        if (hasConsumers()) merged.sendAll(this::emit);
    }

    @Override
    public void advance() {
        if (newest == 0) merged.closeWindow();
        else if (heldBy == null) waiting.close();
        if (merged.windows() > oldest - newest) merged.removeOldest();
        if (heldBy != null) {
            heldBy.sendAgain(merged);
            merged.closeWindow();
        } else if (newest > 0 && waiting.size() == newest) {
            waiting.read(waiting.removeOldest(), merged);
            merged.closeWindow();
        }
    }

    @Override
    public void rewind() {
        if (newest == 0) merged.removeOpenWindow();
        else if (heldBy == null) {
            waiting.close();
            waiting.removeNewest();
        }
    }

    @Override
    public boolean ready() {
        return finished || (newest > 0 && !hasConsumers());
    }

    @Override
    public KeyTable keys() {
        return merged.groups().keys;
    }

    @Override
    public int first(int key) {
        return merged.isLive(key) ? key : -1;
    }

    @Override
    public Chunk fetch(int[] rows, int count) {
        return merged.groups().fetch(rows, count);
    }

    @Override
    public Consumer<StateWriter> freeze() {
        return merged.freeze().andThen(waiting.freeze());
    }

    @Override
    public void load(StateReader in) {
        merged.load(in, newest == 0 ? oldest : oldest - newest + 1);
        waiting.load(in, Math.max(0, newest - 1));
    }

    @Override
    public long stateBytes() {
        return merged.bytes() + waiting.bytes();
    }

    @Override
    public long workingBytes() {
        return merged.openBytes() + waiting.openBytes();
    }
}
