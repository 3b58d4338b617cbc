package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain TableDefinition#changes() changes} that the writer saves at once.
 *
 * @param isTenants whether a tenant made them, and no admin
 * @param latestMillis by when all their requests had reached their nodes
 */
record ChangeBatch(Rows rows, boolean isTenants, long latestMillis) {
    private static final String BY_ADMIN = "admin", BY_TENANT = "tenant";
    private static final int WRITER = TableDefinition.NUMBER + 1, STEP = WRITER + 1;

    /** A DELETE by a condition leaves a trace: a deletion with no key, which every change beats. Its step has its true number. */
    private static final long TRACE_NUMBER = 1;

    /** Likewise, with a statement's count as its step, so that the next writer can answer for one that has failed. */
    private static final long COUNT_NUMBER = 0;

    static ChangeBatch read(TableDefinition table, Batch batch) {
        var rows = new Rows(table.changes());
        batch.appendTo(rows);
        // What an earlier release saved has no date, and precedes every request.
        boolean isDated = batch.source().equals(BY_ADMIN) || batch.source().equals(BY_TENANT);
        return new ChangeBatch(
                rows,
                batch.source().equals(BY_TENANT),
                isDated ? Objects.requireNonNull(batch.oneOff()).id().low() : 0);
    }

    Batch in(long window) {
        long start = Windows.startMillis(window);
        return Batch.of(isTenants ? BY_TENANT : BY_ADMIN, start, start + 1, true, rows)
                .asOneOff(new OneOff(OneOff.Timing.GIVEN, new Digest(0, latestMillis)));
    }

    long numberOf(int row) {
        return rows.longs(isTrace(rows, row) ? STEP : TableDefinition.NUMBER).get(row);
    }

    long writerOf(int row) {
        return rows.longs(WRITER).get(row);
    }

    /** Begins a change, whose columns must follow. */
    static void begin(Rows changes, long window, long number, long writer, long step, boolean live) {
        long[] head = {Windows.startMillis(window), number, writer, step, live ? 1 : 0};
        for (int column = 0; column < head.length; column++)
            changes.longs(column).add(head[column]);
    }

    static void addTrace(
            Rows changes, TableDefinition table, long window, long number, long writer, @Nullable String tenant) {
        begin(changes, window, TRACE_NUMBER, writer, number, false);
        addNoKey(changes, table, tenant);
    }

    static void addCount(
            Rows changes, TableDefinition table, long window, int count, long writer, @Nullable String tenant) {
        begin(changes, window, COUNT_NUMBER, writer, count, false);
        addNoKey(changes, table, tenant);
    }

    private static void addNoKey(Rows changes, TableDefinition table, @Nullable String tenant) {
        for (int column = 0; column < table.columns().size(); column++)
            if (tenant != null && column == table.plan().tenantIndex().orElseThrow())
                changes.texts(TableDefinition.FIRST_COLUMN + column).add(tenant);
            else changes.column(TableDefinition.FIRST_COLUMN + column).addNull();
    }

    /** Those of a request's statements that are no insertions, in order. */
    List<Integer> countsOf(long writer) {
        return IntStream.range(0, rows.size())
                .filter(row -> writerOf(row) == writer && numberOf(row) == COUNT_NUMBER)
                .mapToObj(row -> (int) rows.longs(STEP).get(row))
                .toList();
    }

    static boolean hasKey(Rows changes, int row) {
        return changes.longs(TableDefinition.NUMBER).get(row) > TRACE_NUMBER;
    }

    static boolean isTrace(Rows changes, int row) {
        return changes.longs(TableDefinition.NUMBER).get(row) == TRACE_NUMBER && !isInsertion(changes, row);
    }

    static boolean isInsertion(Rows changes, int row) {
        return changes.longs(TableDefinition.LIVE).get(row) != 0;
    }

    static String tenantOf(TableDefinition table, Rows changes, int row) {
        return changes.texts(TableDefinition.FIRST_COLUMN
                        + table.plan().tenantIndex().orElseThrow())
                .get(row);
    }
}
