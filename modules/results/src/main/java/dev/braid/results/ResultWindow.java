package dev.braid.results;

import dev.braid.frame.Schema;
import dev.braid.operators.Result;
import dev.braid.operators.ResultMarks;
import dev.braid.operators.TenantLayout;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One window of a query's results, the same at every node. The rows are a JSON array of objects, in UTF-8.
 *
 * @param leftOutSites those whose rows it lacks, wholly or in what it looks back on, sorted
 * @param partial whether it looks back on input from before the query began, or that was no longer kept, or on a result that was cut or partial
 * @param moreRows how many further rows were cut off because the result was too large
 * @param latenessWindows how much later than usual it was due
 * @param tenants null unless its version has a tenant column
 * @param columns those of the version that gave it
 */
public record ResultWindow(
        long window,
        int missingSources,
        List<String> leftOutSites,
        byte[] rowsJson,
        long moreRows,
        boolean partial,
        long latenessWindows,
        @Nullable TenantLayout tenants,
        Schema columns) {
    private static final byte[] NO_ROWS = {'[', ']'};

    public ResultWindow(long window, int missingSources, List<String> leftOutSites, byte[] rowsJson) {
        this(window, missingSources, leftOutSites, rowsJson, 0, false, 0, null, Schema.of());
    }

    /** What readers get for a window in a gap. */
    static ResultWindow skipped(long window, QueryPlan plan) {
        return new ResultWindow(window, 0, List.of(), NO_ROWS, 0, true, plan.latenessWindows(), null, plan.output());
    }

    public ResultMarks marks() {
        return new ResultMarks(partial, leftOutSites);
    }

    /** As a tenant sees it. It must have {@link #tenants}. */
    public ResultWindow partOf(String tenant) {
        Result own = Objects.requireNonNull(tenants).slice(rowsJson, tenant);
        return with(own.rowsJson(), own.moreRows());
    }

    /** Equal for windows that say the same besides their rows. */
    public ResultWindow withoutRows() {
        return with(NO_ROWS, moreRows);
    }

    private ResultWindow with(byte[] rows, long cutOff) {
        return new ResultWindow(
                window, missingSources, leftOutSites, rows, cutOff, partial, latenessWindows, null, columns);
    }
}
