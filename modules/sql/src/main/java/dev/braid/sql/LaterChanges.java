package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** The changes that a request's client may have made after it gave the request up, and which it must not undo. See journal/one-writer.md. */
public final class LaterChanges {
    /** Requests with no version that arrive within this time of each other count as sent together. */
    public static final long CONCURRENT_MILLIS = 750;

    /**
     * What is known of when a request was sent.
     *
     * @param writer names it. Its lower half is shared by the requests of one connection, which are served in turn.
     * @param version one that its client had before it sent it
     * @param earliestMillis when it can have reached its node, which stands in for a version
     */
    public record Sent(long writer, OptionalLong version, long earliestMillis) {
        /** The first window that can have a later change. */
        public long firstWindow() {
            return version.isPresent() ? TableDefinition.windowOf(version.getAsLong()) : Windows.of(earliestMillis);
        }

        private boolean mayPrecede(long number, long itsWriter, long latestMillis) {
            if (version.isPresent()) return number > version.getAsLong();
            return latestMillis - earliestMillis >= CONCURRENT_MILLIS && (int) itsWriter != (int) writer;
        }
    }

    private final Sent sent;
    private final List<Integer> keyColumns;
    private final Set<Digest> keys = new HashSet<>();
    private final Set<String> deletingTenants = new HashSet<>();
    private final TableDefinition table;
    private boolean hasAdminsDeletion;

    LaterChanges(TableDefinition table, Sent sent) {
        this.table = table;
        this.sent = sent;
        keyColumns = Lists.map(table.key(), column -> TableDefinition.FIRST_COLUMN + column);
    }

    void follow(ChangeBatch batch) {
        Rows rows = batch.rows();
        for (int row = 0; row < rows.size(); row++) {
            if (!sent.mayPrecede(batch.numberOf(row), batch.writerOf(row), batch.latestMillis())) continue;
            if (ChangeBatch.hasKey(rows, row)) keys.add(SameRows.digestOf(rows, row, keyColumns));
            if (!ChangeBatch.isTrace(rows, row)) continue;
            if (batch.isTenants()) deletingTenants.add(ChangeBatch.tenantOf(table, rows, row));
            else hasAdminsDeletion = true;
        }
    }

    /** Whether one has the key of a change from this row on, or is a deletion by a condition, which may be meant for any row that is inserted. */
    boolean wouldBeUndoneBy(Rows changes, int firstRow) {
        if (keys.isEmpty() && !hasAdminsDeletion && deletingTenants.isEmpty()) return false;
        for (int row = firstRow; row < changes.size(); row++) {
            if (!ChangeBatch.hasKey(changes, row)) continue;
            if (keys.contains(SameRows.digestOf(changes, row, keyColumns))) return true;
            if (ChangeBatch.isInsertion(changes, row)
                    && (hasAdminsDeletion
                            || (!deletingTenants.isEmpty()
                                    && deletingTenants.contains(ChangeBatch.tenantOf(table, changes, row)))))
                return true;
        }
        return false;
    }
}
