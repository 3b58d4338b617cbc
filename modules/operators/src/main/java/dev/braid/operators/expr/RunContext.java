package dev.braid.operators.expr;

/** What expressions know of the runner that computes them. */
public interface RunContext {
    /** The one being run. */
    long window();

    /** The texts that they have computed take so many more bytes of the heap, or fewer. */
    default void holdTexts(long bytes) {}

    /** Costly work has gone on for a while. This may pause it, or end it by throwing. */
    default void progress() {}
}
