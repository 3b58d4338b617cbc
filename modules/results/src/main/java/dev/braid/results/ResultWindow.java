package dev.braid.results;

import dev.braid.frame.Schema;
import dev.braid.operators.Result;
import dev.braid.operators.ResultMarks;
import dev.braid.operators.TenantLayout;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One window of a query's results, the same at every node. The rows are a JSON array of objects, in UTF-8.
 *
 * @param partial whether it looks back on input from before the query began, or that was no longer kept, or on a result that was cut or partial
 * @param moreRows how many further rows were cut off because the result was too large
 * @param keptInTables those of the sites left out whose earlier rows may count all the same
 * @param tablesLackSites the sites that count, though tables lack some of their earlier rows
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
        List<String> keptInTables,
        List<String> tablesLackSites,
        boolean partial,
        long latenessWindows,
        @Nullable TenantLayout tenants,
        Schema columns) {
    private static final byte[] NO_ROWS = {'[', ']'};

    public ResultWindow(long window, int missingSources, List<String> leftOutSites, byte[] rowsJson) {
        this(window, missingSources, leftOutSites, rowsJson, 0, List.of(), List.of(), false, 0, null, Schema.of());
    }

    public ResultMarks marks() {
        return new ResultMarks(partial, leftOutSites, keptInTables, tablesLackSites);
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
                window,
                missingSources,
                leftOutSites,
                rows,
                cutOff,
                keptInTables,
                tablesLackSites,
                partial,
                latenessWindows,
                null,
                columns);
    }
}
