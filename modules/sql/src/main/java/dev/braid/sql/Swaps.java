package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides the changes that hold only if a row is as their sender read it. Two of them exclude each other by {@linkplain KeyClaims claims}. An
 * ordinary change claims nothing, so a swap takes an early number, and comes before those that race with it. See journal/swaps.md.
 */
public final class Swaps {
    /** A swap is saved within so many windows of its arrival, so that a rival's reading reaches back to its claim. */
    public static final int MOST_WINDOWS = TenantView.RECENT_WINDOWS - 2;

    /** The sender should read the row again. */
    public static final class ConflictException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ConflictException(String message) {
            super(message);
        }
    }

    private final TableDefinition table;
    private final List<Batch> saved = new ArrayList<>();
    private final List<Intent> deletions = new ArrayList<>();

    Swaps(TableDefinition table) {
        this.table = table;
    }

    void follow(Batch batch) {
        saved.add(batch);
    }

    void follow(Intent intent) {
        if (intent.deletes()) deletions.add(intent);
    }

    /** @param rows all that the sender may see */
    void check(TableChange.Swap swap, Rows rows) {
        if (!withKeyOf(swap, rows).equals(withKeyOf(swap, swap.before())))
            throw new ConflictException("the row is no longer as it was read");
        for (Intent deletion : deletions)
            if (deletion.tenant() == null
                    || deletion.concerns(swap.either()
                            .texts(table.plan().tenantIndex().orElseThrow())
                            .get(0))) throw new ConflictException("a DELETE that may take the row is under way");
    }

    /** The least that puts it after the saved changes to its key, and after these. */
    long leastNumber(TableChange.Swap swap, Rows unsaved) {
        long least = numberAfter(swap, unsaved);
        for (Batch batch : saved) {
            var changes = new Rows(table.changes());
            batch.appendTo(changes);
            least = Math.max(least, numberAfter(swap, changes));
        }
        return least;
    }

    private long numberAfter(TableChange.Swap swap, Rows changes) {
        List<Integer> keyColumns = Lists.map(table.key(), column -> TableDefinition.FIRST_COLUMN + column);
        Digest key = keyOf(swap);
        return IntStream.range(0, changes.size())
                .filter(row -> SameRows.digestOf(changes, row, keyColumns).equals(key))
                .mapToLong(row -> changes.longs(TableDefinition.NUMBER).get(row) + 1)
                .max()
                .orElse(0);
    }

    private List<Digest> withKeyOf(TableChange.Swap swap, Rows rows) {
        List<Integer> all = IntStream.range(0, table.columns().size()).boxed().toList();
        Digest key = keyOf(swap);
        return IntStream.range(0, rows.size())
                .filter(row -> SameRows.digestOf(rows, row, table.key()).equals(key))
                .mapToObj(row -> SameRows.digestOf(rows, row, all))
                .toList();
    }

    private Digest keyOf(TableChange.Swap swap) {
        return SameRows.digestOf(swap.either(), 0, table.key());
    }
}
