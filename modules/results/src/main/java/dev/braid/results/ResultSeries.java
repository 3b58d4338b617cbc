package dev.braid.results;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The windows of one query name, through all its versions. Only a stop can leave a gap. */
public interface ResultSeries {
    /** The oldest window that can be read. */
    long oldestKept();

    /** The same, for a reader at a window: once it has come to a gap, the first window after that. */
    default long oldestKeptFor(long window) {
        return oldestKept();
    }

    /** The first window that has not arrived yet. */
    long nextWindow();

    /** The allowed lateness of the version that gives a window, by which that is due later. */
    default long latenessWindows(long window) {
        return 0;
    }

    /** Why no window from {@link #nextWindow()} on will ever come, if the query was dropped or stopped. */
    @Nullable
    String endedBecause();

    /** Why nodes have paused the query, if that holds up {@link #nextWindow()}. It then goes on later, with no gap. */
    default @Nullable String pausedBecause() {
        return null;
    }

    /**
     * Replies with one or more consecutive windows, starting at one below {@link #nextWindow()}: at once for recent
     * ones, and later if they must be read from disk or fetched. Calls {@code gone} instead if it is no longer kept.
     */
    void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone);

    /** How much {@link #read} would now load from this node's disk. */
    default long bytesToLoad(long from) {
        return 0;
    }

    /** The sites that hold up {@link #nextWindow()}, as far as is known. Empty while it is not overdue. */
    List<String> waitingFor();

    /** Calls the listener whenever {@link #nextWindow()} or {@link #endedBecause()} changes. */
    void watch(Runnable listener);
}
