package dev.braid.operators;

import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;

/**
 * A window's result as it is delivered.
 *
 * @param rowsJson the first rows in order, as an array of objects in UTF-8
 * @param moreRows how many rows came after those
 */
public record Result(byte[] rowsJson, long moreRows) {
    /** Long column names and escapes can make JSON many times larger than its values. */
    private static final int MOST_JSON_BYTES = 16 << 20;

    /** Reads a frame of the final stage. */
    public static Result of(CompiledQuery query, byte[] frame) {
        Rows rows = query.resultRows(frame);
        long total = rows.size() + query.moreRows(frame);
        int fitting = JsonRows.countWithin(rows, MOST_JSON_BYTES);
        // Every gateway must give the same rows for a window, and those of 0.3 halve them.
        while (rows.size() > fitting) rows.truncate(rows.size() / 2);
        return new Result(JsonRows.array(rows), total - rows.size());
    }
}
