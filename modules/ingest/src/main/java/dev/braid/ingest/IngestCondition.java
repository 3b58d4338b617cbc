package dev.braid.ingest;

import java.util.Collections;
import java.util.SortedMap;

/** What the order and the handling of request bodies depend on. */
public interface IngestCondition {
    /** For other threads. */
    record Copy(
            boolean isBeingHedged,
            boolean isStartingTogether,
            boolean hasJustWoken,
            long oldestOpenWindow,
            long cluster,
            SortedMap<String, Long> marks)
            implements IngestCondition {}

    /** Whether so many requests are hedges that even small bodies are worth {@linkplain Ingest#findParsed looking up}. */
    default boolean isBeingHedged() {
        return false;
    }

    /** Whether every trio here is starting as a whole, so that no member could take a batch that this one refused. */
    default boolean isStartingTogether() {
        return false;
    }

    /** Whether this node has just stood still for so long that its trios take it to have lost requests. */
    default boolean hasJustWoken() {
        return false;
    }

    /** The first window that some trio here has yet to close. */
    default long oldestOpenWindow() {
        return 0;
    }

    /** The cluster's id. */
    default long cluster() {
        return 0;
    }

    /** For each of this node's trios, a window before which it has sealed, or 0. A witness of that can show a later loss. */
    default SortedMap<String, Long> marks() {
        return Collections.emptySortedMap();
    }

    default long markOf(String trio) {
        return marks().getOrDefault(trio, 0L);
    }

    default IngestCondition copyCondition() {
        return new Copy(isBeingHedged(), isStartingTogether(), hasJustWoken(), oldestOpenWindow(), cluster(), marks());
    }
}
