package dev.braid.ingest;

import java.util.function.Consumer;

/** The windows that have left this member's logs, and that it still has as raw history. Call it on the loop, where it also replies. */
public interface ExpiredWindows {
    ExpiredWindows NONE = (_, _, lacking) -> lacking.run();

    /** One window of a trio's stream, as a query with an allowed lateness sees it. Readers ask for consecutive ones. */
    record Read(String trio, String stream, long window, long latenessWindows) {}

    /**
     * Gives the rows, arrivals and missing sources that {@link SealedLog#readWithArrivals} gave, though perhaps in other batches. Calls
     * {@code lacking} instead if this member can't give them all.
     */
    void read(Read read, Consumer<SealedLog.SealedWindow> reply, Runnable lacking);
}
