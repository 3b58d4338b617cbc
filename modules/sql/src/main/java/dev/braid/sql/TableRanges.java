package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.TableDefinition;
import java.util.List;

/** Reads a table with a primary key, as it was at a window, by ranges of its keys' hash. One thread at a time, and not the loop. */
public record TableRanges(TableDefinition table, long window, List<byte[]> parts) {
    /** For its rows' weight, the heap that a range takes while it is read and rendered. */
    private static final int BYTES_PER_WEIGHT = 24;

    /** How many ranges it takes for each to fit. */
    public int countFor(long roomBytes) {
        return (int) (1
                + BYTES_PER_WEIGHT
                        * parts.stream()
                                .mapToLong(TableReader.compactorOf(table)::weigh)
                                .sum()
                        / roomBytes);
    }

    public Rows rows(KeyRange range, long roomBytes) {
        var edit = new TableEdit(table, window, roomBytes);
        var compactor = TableReader.compactorOf(table);
        List<byte[]> own = parts.stream()
                .map(part -> compactor.divide(part, List.of(range)).getFirst())
                .toList();
        return edit.withoutOrder(new TableReader(table, window, roomBytes).filterByRange(table.plan(), own));
    }
}
