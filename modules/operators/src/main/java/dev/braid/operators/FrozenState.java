package dev.braid.operators;

import dev.braid.wire.Rope;

/** A runner's state at one moment. It shares nothing that the runner changes, so other threads can encode it meanwhile, several at once. */
public interface FrozenState {
    /** The part of it that belongs to one slice of its stage. With one slice, all of it. {@code pause} is called often, and may hold it up. */
    void write(int slice, int slices, Runnable pause, Rope out);

    default byte[] encode(int slice, int slices, Runnable pause) {
        var out = new Rope();
        write(slice, slices, pause, out);
        return out.toBytes();
    }

    default byte[] encode(int slice, int slices) {
        return encode(slice, slices, () -> {});
    }

    /** Whether it can only be restored with the bytes of the runner's earlier checkpoints before its own. */
    default boolean isIncrement() {
        return false;
    }
}
