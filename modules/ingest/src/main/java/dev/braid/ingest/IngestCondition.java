package dev.braid.ingest;

/** What the order and the handling of request bodies depend on. */
public interface IngestCondition {
    /** For other threads. */
    record Copy(boolean isBeingHedged, boolean isStartingTogether, boolean hasJustWoken, long oldestOpenWindow)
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

    default IngestCondition copyCondition() {
        return new Copy(isBeingHedged(), isStartingTogether(), hasJustWoken(), oldestOpenWindow());
    }
}
