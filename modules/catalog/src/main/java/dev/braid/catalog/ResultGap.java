package dev.braid.catalog;

/** Windows that a version never gave, since their input was lost. Its readers count them as empty, and say partial. See journal/gaps-in-results.md. */
public record ResultGap(long firstWindow, long endWindow) {
    public boolean covers(long window) {
        return firstWindow <= window && window < endWindow;
    }
}
