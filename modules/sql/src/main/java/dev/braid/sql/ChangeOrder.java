package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a request's changes by when it arrived, so that one which was held up can't undo what its client did next. They still follow
 * every saved change to their keys, or else are {@linkplain #isOvertaken overtaken}, so a wrong clock can only get them refused.
 *
 * <p>A row's number need not say when it was changed: a deletion by a condition has that of the row which it removes. So a batch's id has its writer and its
 * {@link #date}. See journal/order-of-changes.md.
 */
public final class ChangeOrder {
    /** Changes that arrived within this time of each other take the order in which they are made. */
    public static final long CONCURRENT_MILLIS = 750;

    /** A DELETE by a condition leaves a trace, since it is also meant for rows that are still on their way. That is a deletion with no key. */
    static final long TRACE_NUMBER = 1;

    /** A trace's step says whose rows it could mean. */
    static final long OF_ANYONE = 0, OF_ITS_TENANT = 1;

    private final TableDefinition table;
    private final long writer;
    private final long date;
    private final List<Integer> keyColumns;
    private final long laterFromNumber;
    private final Set<Digest> laterKeys = new HashSet<>();
    private final Set<String> tenantsThatDeletedLater = new HashSet<>();
    private boolean wasDeletedFromLater;
    private long number;

    /** @param doubtMillis how much later it may have arrived */
    ChangeOrder(TableDefinition table, long writer, long arrivedMillis, long doubtMillis) {
        this.table = table;
        this.writer = writer;
        keyColumns = table.key().stream()
                .map(column -> TableDefinition.FIRST_COLUMN + column)
                .toList();
        date = numberAt(arrivedMillis + doubtMillis);
        number = numberAt(arrivedMillis + Math.min(doubtMillis, CONCURRENT_MILLIS - 1));
        laterFromNumber = numberAt(arrivedMillis + CONCURRENT_MILLIS);
    }

    /** A writer's lower half is its connection, if it has one. Those requests are served in turn, so none overtakes another, whatever their dates. */
    public static long writer(long random, int connection) {
        return connection == 0 ? random : (random << 32) | Integer.toUnsignedLong(connection);
    }

    public static boolean shareAConnection(long writer, long other) {
        return (int) writer == (int) other;
    }

    static long numberAt(long millis) {
        long window = Windows.of(millis), perMilli = TableDefinition.firstNumber(1) / Windows.LENGTH_MILLIS;
        return TableDefinition.firstNumber(window) + (millis - Windows.startMillis(window)) * perMilli;
    }

    /** A deletion with no key changes no row. */
    static void addKeyless(
            Rows changes, TableDefinition table, long window, long writer, long step, @Nullable String tenant) {
        long[] head = {Windows.startMillis(window), TRACE_NUMBER, writer, step, 0};
        for (int column = 0; column < head.length; column++)
            changes.longs(column).add(head[column]);
        for (int column = 0; column < table.columns().size(); column++)
            if (tenant != null && column == table.plan().tenantIndex().orElseThrow())
                changes.texts(TableDefinition.FIRST_COLUMN + column).add(tenant);
            else changes.column(TableDefinition.FIRST_COLUMN + column).addNull();
    }

    static boolean isTrace(Rows changes, int row) {
        return changes.longs(TableDefinition.NUMBER).get(row) == TRACE_NUMBER && !isInsertion(changes, row);
    }

    static boolean concernsAllTenants(Rows changes, int row) {
        return isTrace(changes, row) && changes.longs(KeyClaims.STEP).get(row) == OF_ANYONE;
    }

    /** It must be given all saved changes from the window of the arrival on. */
    void follow(Batch batch, Rows saved) {
        Digest id = Objects.requireNonNull(batch.oneOff()).id();
        boolean isEarlier = shareAConnection(id.high(), writer);
        for (int row = 0; row < saved.size() && id.high() != writer; row++) {
            long other = saved.longs(TableDefinition.NUMBER).get(row);
            if (isEarlier || other < laterFromNumber) number = Math.max(number, other + 1);
            if (isEarlier || Math.max(other, id.low()) < laterFromNumber) continue;
            if (concernsAllTenants(saved, row)) wasDeletedFromLater = true;
            else if (isTrace(saved, row)) tenantsThatDeletedLater.add(tenantOf(table, saved, row));
            else if (other > TRACE_NUMBER) laterKeys.add(SameRows.digestOf(saved, row, keyColumns));
        }
    }

    void giveWayTo(Intent deletion) {
        if (deletion.tenant() instanceof String tenant) tenantsThatDeletedLater.add(tenant);
        else wasDeletedFromLater = true;
    }

    void giveWayAt(Set<Digest> keys) {
        laterKeys.addAll(keys);
    }

    long number() {
        return number;
    }

    /** The latest that the request can have arrived, as a number. */
    long date() {
        return date;
    }

    /** Whether a later request has changed the key of one of these changes, inserted the row that it deletes, or may have meant to delete its row. */
    boolean isOvertaken(Rows changes, int firstRow) {
        if (laterKeys.isEmpty() && !wasDeletedFromLater && tenantsThatDeletedLater.isEmpty()) return false;
        for (int row = firstRow; row < changes.size(); row++) {
            if (changes.longs(TableDefinition.NUMBER).get(row) <= TRACE_NUMBER) continue;
            if (laterKeys.contains(SameRows.digestOf(changes, row, keyColumns))) return true;
            if (isInsertion(changes, row)
                    && (wasDeletedFromLater
                            || (!tenantsThatDeletedLater.isEmpty()
                                    && tenantsThatDeletedLater.contains(tenantOf(table, changes, row))))) return true;
        }
        return false;
    }

    private static boolean isInsertion(Rows changes, int row) {
        return changes.longs(TableDefinition.LIVE).get(row) != 0;
    }

    static String tenantOf(TableDefinition table, Rows changes, int row) {
        return changes.texts(TableDefinition.FIRST_COLUMN
                        + table.plan().tenantIndex().orElseThrow())
                .get(row);
    }
}
