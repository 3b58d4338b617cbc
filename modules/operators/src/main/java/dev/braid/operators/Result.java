package dev.braid.operators;

import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.operators.codec.FrameReader;
import org.jspecify.annotations.Nullable;

/**
 * A window's result as it is delivered.
 *
 * @param rowsJson the first rows in order, as an array of objects in UTF-8
 * @param moreRows how many rows came after those
 * @param tenants null unless the query has a tenant column
 */
public record Result(
        byte[] rowsJson, long moreRows, @Nullable TenantLayout tenants) {
    static final Result EMPTY = new Result(new byte[] {'[', ']'}, 0);

    /** Long column names and escapes can make JSON many times larger than its values. */
    private static final int MOST_JSON_BYTES = 16 << 20;

    public Result(byte[] rowsJson, long moreRows) {
        this(rowsJson, moreRows, null);
    }

    /** Reads a frame of the final stage. */
    public static Result of(CompiledQuery query, byte[] frame) {
        Rows rows = query.resultRows(frame);
        if (query.tenantIndex().isPresent())
            return TenantLayout.render(
                    rows, query.tenantIndex().getAsInt(), FrameReader.moreRows(frame), MOST_JSON_BYTES);
        long total = rows.size() + query.moreRows(frame);
        int fitting = JsonRows.countWithin(rows, MOST_JSON_BYTES);
        // Every gateway must give the same rows for a window, and those of 0.3 halve them.
        while (rows.size() > fitting) rows.truncate(rows.size() / 2);
        return new Result(JsonRows.array(rows), total - rows.size());
    }
}
