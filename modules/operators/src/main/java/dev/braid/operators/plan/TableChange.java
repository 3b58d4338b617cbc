package dev.braid.operators.plan;

import dev.braid.frame.Rows;

/** What one statement does to a table with a primary key. */
public sealed interface TableChange {
    /** Each row replaces any with its key. */
    record Insert(Rows rows) implements TableChange {}

    /**
     * Inserts a backup's rows into a table that has none. Otherwise its count is minus the number of them that the table lacks.
     *
     * @param continues whether they follow rows that the table is known to have. It must then just have none of their keys.
     */
    record Fill(Rows rows, boolean continues) implements TableChange {}

    /** @param selection gives the rows to delete, as the table's own plan gives all */
    record Delete(QueryPlan selection) implements TableChange {}

    /** @param key one row, which is null but for its key */
    record DeleteKey(Rows key) implements TableChange {}

    /** Puts one row, or none, in place of just that one, or of none. The two have the same key. */
    record Swap(Rows before, Rows after) implements TableChange {
        public Rows either() {
            return after.size() > 0 ? after : before;
        }

        @Override
        public boolean deletes() {
            return after.size() == 0;
        }
    }

    default boolean deletes() {
        return this instanceof Delete || this instanceof DeleteKey;
    }
}
