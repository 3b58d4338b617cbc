package dev.braid.replica.table;

/**
 * Which rows a table has: those of earlier windows that had arrived when a window began, or within a reader's allowed lateness after that.
 */
public record AsOf(long window, long latenessWindows) {
    public static AsOf startOf(long window) {
        return new AsOf(window, 0);
    }

    public long arrivedBefore() {
        return window + latenessWindows;
    }
}
