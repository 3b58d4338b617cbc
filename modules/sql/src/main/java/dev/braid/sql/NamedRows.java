package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Follows the rows that a script deletes by their keys, so that the table is read once for any number of such statements. */
final class NamedRows {
    private final TableDefinition table;
    private final Map<Digest, Boolean> byKey = new HashMap<>();
    private int followed;

    NamedRows(TableDefinition table) {
        this.table = table;
    }

    /** @param present the table after these changes, as its plan gives it */
    void find(List<TableChange> statements, Supplier<Rows> present, Rows changes) {
        forget();
        for (TableChange statement : statements)
            if (statement instanceof TableChange.DeleteKey(Rows key)) byKey.put(keyOf(key, 0), false);
        if (byKey.isEmpty()) return;
        Rows rows = present.get();
        for (int row = 0; row < rows.size(); row++) byKey.replace(keyOf(rows, row), true);
        followed = changes.size();
    }

    void forget() {
        byKey.clear();
    }

    boolean knows(Rows key) {
        return byKey.containsKey(keyOf(key, 0));
    }

    /** After the edit's changes so far. */
    boolean has(Rows key, Rows changes) {
        List<Integer> keyColumns = Lists.map(table.key(), column -> TableDefinition.FIRST_COLUMN + column);
        for (; followed < changes.size(); followed++)
            if (ChangeBatch.hasKey(changes, followed))
                byKey.replace(
                        SameRows.digestOf(changes, followed, keyColumns),
                        changes.longs(TableDefinition.LIVE).get(followed) != 0);
        return byKey.getOrDefault(keyOf(key, 0), false);
    }

    private Digest keyOf(Rows rows, int row) {
        return SameRows.digestOf(rows, row, table.key());
    }
}
