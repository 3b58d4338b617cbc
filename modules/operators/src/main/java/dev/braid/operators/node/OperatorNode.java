package dev.braid.operators.node;

import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Sink;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** A running operator. Its inputs push rows into it as they get them, and it pushes to its consumers in turn. */
public abstract class OperatorNode implements Sink {
    private Sink[] consumers = {};

    /** Told of all rows that it emits, which is how its consumers grow. */
    public IntConsumer emitted = _ -> {};

    /** Whether it has pushed all of this window's rows. */
    public boolean finished;

    /** The nodes that feed it. */
    public OperatorNode[] sources = {};

    /** Whether it is the left side of a join, or its rows come to one. */
    public boolean leadsToProbe;

    /** Whether {@link #finish()} has been called in this window, perhaps before its turn. */
    public boolean drained;

    public final void feed(Sink consumer) {
        consumers = Arrays.copyOf(consumers, consumers.length + 1);
        consumers[consumers.length - 1] = consumer;
    }

    /** Leaves out its other consumers, until the result is run. */
    public final Runnable feedOnly(List<? extends Sink> some) {
        Sink[] all = consumers;
        consumers = Arrays.stream(all).filter(some::contains).toArray(Sink[]::new);
        return () -> consumers = all;
    }

    final List<Sink> consumers() {
        return Arrays.asList(consumers);
    }

    protected final boolean hasConsumers() {
        return consumers.length > 0;
    }

    protected final void emit(Chunk chunk) {
        if (chunk.size() == 0) return;
        for (Sink consumer : consumers) consumer.push(chunk);
        emitted.accept(chunk.size());
    }

    @Override
    public void push(Chunk chunk) {
        emit(chunk);
    }

    /** Emits what it has held back. Its inputs have finished. */
    public void finish() {}

    /** Takes over what the same node of another pipeline has gathered, and what that counts against the limits. */
    public void absorb(OperatorNode same) {}

    /** Whether the rows so far make it need its optional sources in this window. More rows never undo that. */
    public boolean needsOptionalSources() {
        return false;
    }

    /** Does ahead of time what the state of its inputs allows. */
    public void anticipate() {}

    /** Gets ready for the next window. */
    public void advance() {}

    /** Gets ready for the same window again, once that has finished. That is no different unless it keeps something between windows. */
    public void rewind() {
        advance();
    }

    /** What it keeps between windows, to be written later on any thread. */
    public Consumer<StateWriter> freeze() {
        return _ -> {};
    }

    public void load(StateReader in) {}

    public long stateBytes() {
        return 0;
    }

    /** The heap that its tables for one window take. */
    public long workingBytes() {
        return 0;
    }
}
