package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** A trio's decided windows, which are the same at every member for ever. */
public interface SealedLog {
    /**
     * One stream's part of a sealed window. Batches may reach into other windows. Each has one source's rows, unless it is so
     * large that it {@linkplain Batch#isOnDisk stays on disk}.
     *
     * @param arrivals the late rows that arrived in this window. Each arrives once, after its own window.
     * @param missingSources how many sources were given up on in this window
     */
    record SealedWindow(
            long window, List<Batch> batches, List<LateRows> arrivals, int missingSources, Absences absences) {
        public SealedWindow(long window, List<Batch> batches, List<LateRows> arrivals, int missingSources) {
            this(window, batches, arrivals, missingSources, Absences.NONE);
        }
    }

    /**
     * How a window stands at this member before its seal, which may have more batches or fewer.
     *
     * @param batches those that no earlier preview gave. If the seal has all that were given, a read gives these very objects again.
     * @param absent the stream's sources that the window waits for
     * @param isWaiting whether it waits for any stream's
     * @param dueInMillis when to expect the last of those that aren't overdue, or 0 if only a few overdue ones are left
     */
    record Preview(List<Batch> batches, List<String> absent, boolean isWaiting, long dueInMillis) {
        Preview and(Preview other) {
            return new Preview(
                    Stream.concat(batches.stream(), other.batches.stream()).toList(),
                    Stream.concat(absent.stream(), other.absent.stream())
                            .distinct()
                            .toList(),
                    isWaiting || other.isWaiting,
                    Math.max(dueInMillis, other.dueInMillis));
        }
    }

    /** This member knows the seal of every kept window below this one. */
    long sealedBefore();

    long oldestKept();

    /** Before the log lets the windows below some window go, it asks each of these for the window that it must keep from instead. */
    void retain(LongUnaryOperator neededFrom);

    /** Calls the listener whenever {@link #sealedBefore()} has grown. */
    void watch(Runnable listener);

    /**
     * Reads a window below {@link #sealedBefore()}. The reply may wait for a peer to supply a batch, and {@code gone} is
     * called instead if the window is no longer kept.
     */
    void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone);

    /** The same with the window's arrivals, which {@link #read} leaves out: a backlog can be many times a window's size. */
    void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone);

    /** Looks at the window {@link #sealedBefore()}, for one caller. There may be no reply. */
    default void preview(long window, String stream, Consumer<Preview> reply) {}

    /** Whether late batches that a release before 0.5 saved may have yet to arrive. */
    default boolean awaitsFormerLateBatches() {
        return false;
    }

    /** Only the arrivals. */
    default void readArrivals(long window, String stream, Consumer<List<LateRows>> reply, Runnable gone) {
        readWithArrivals(window, stream, read -> reply.accept(read.arrivals()), gone);
    }

    /**
     * This log as a query with an allowed lateness sees it. Each window is sealed so many windows later, and its batches
     * include those that have arrived by then. Its arrivals are the rows of earlier windows that came too late even for that.
     */
    SealedLog delayedBy(long windows);
}
