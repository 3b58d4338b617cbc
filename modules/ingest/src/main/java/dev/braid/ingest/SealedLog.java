package dev.braid.ingest;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** A trio's decided windows, which are the same at every member for ever. */
public interface SealedLog {
    /**
     * One stream's part of a sealed window. Each batch has one source's rows, and may reach into other windows.
     *
     * @param missingSources how many sources were given up on in this window
     */
    record SealedWindow(long window, List<Batch> batches, int missingSources) {}

    /** This member knows the seal of every kept window below this one. */
    long sealedBefore();

    long oldestKept();

    /** Before the log lets the windows below some window go, it asks this for the window that it must keep from instead. */
    void retain(LongUnaryOperator neededFrom);

    /** Calls the listener whenever {@link #sealedBefore()} has grown. */
    void watch(Runnable listener);

    /**
     * Reads a window below {@link #sealedBefore()}. The reply may wait for a peer to supply a batch, and {@code gone} is
     * called instead if the window is no longer kept.
     */
    void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone);
}
