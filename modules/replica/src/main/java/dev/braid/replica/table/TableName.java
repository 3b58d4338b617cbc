package dev.braid.replica.table;

import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.overlay.StreamKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One trio's share of a table. It names no query, so every version that reads the table finds the same rows. */
public record TableName(String id, long firstWindow, String trio) {

    private static final String KEY_PREFIX = "table/";

    /** Each branch of a union has shares of its own. */
    public static TableName of(Table table, int branch, String trio) {
        return new TableName(
                Objects.requireNonNull(table.shareName()) + (branch == 0 ? "" : "." + branch),
                table.firstWindow(),
                trio);
    }

    /** A share that has begun again after a loss is another share. */
    public static TableName of(TableUse use, int branch, String trio) {
        return new TableName(of(use.table(), branch, trio).id(), use.firstWindowAt(trio), trio);
    }

    public static boolean isTable(StreamKey key) {
        return key.name().startsWith(KEY_PREFIX);
    }

    /** The stream of its rows. The parts are numbered from the window on. */
    StreamKey key(AsOf asOf) {
        return new StreamKey(KEY_PREFIX + this + "/" + asOf.window() + "+" + asOf.latenessWindows());
    }

    /** What one of its streams gives, or null if the key is not its own. */
    @Nullable
    AsOf asOf(StreamKey key) {
        String prefix = KEY_PREFIX + this + "/";
        String name = key.name();
        if (!name.startsWith(prefix)) return null;
        int plus = name.lastIndexOf('+');
        return new AsOf(Long.parseLong(name.substring(prefix.length(), plus)), Long.parseLong(name.substring(plus)));
    }

    @Override
    public String toString() {
        return id + "-" + firstWindow + "-" + trio;
    }
}
