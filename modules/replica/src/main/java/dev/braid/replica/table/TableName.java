package dev.braid.replica.table;

import dev.braid.catalog.Table;
import dev.braid.overlay.StreamKey;
import java.util.Objects;

/** One trio's share of a table. It names no query, so every version that reads the table finds the same rows. */
public record TableName(String id, long firstWindow, String trio) {
    /** A table is stored and sent in this many parts, by the hash of its keys. */
    static final int PARTS = 8;

    private static final String KEY_PREFIX = "table/";

    /** Each branch of a union has shares of its own. */
    public static TableName of(Table table, int branch, String trio) {
        return new TableName(
                Objects.requireNonNull(table.shareName()) + (branch == 0 ? "" : "." + branch),
                table.firstWindow(),
                trio);
    }

    public static boolean isTable(StreamKey key) {
        return key.name().startsWith(KEY_PREFIX);
    }

    /** The stream of its rows as they stood when a window began. The parts are numbered from that window on. */
    StreamKey key(long window) {
        return new StreamKey(KEY_PREFIX + this + "/" + window);
    }

    /** The window of one of its streams, or -1 if the key is not its own. */
    long windowOf(StreamKey key) {
        String prefix = KEY_PREFIX + this + "/";
        return key.name().startsWith(prefix) ? Long.parseLong(key.name().substring(prefix.length())) : -1;
    }

    @Override
    public String toString() {
        return id + "-" + firstWindow + "-" + trio;
    }
}
