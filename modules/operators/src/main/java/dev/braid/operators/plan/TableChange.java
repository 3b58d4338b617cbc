package dev.braid.operators.plan;

import dev.braid.frame.Rows;

/** What one statement does to a table with a primary key. */
public sealed interface TableChange {
    /** Each row replaces any with its key. */
    record Insert(Rows rows) implements TableChange {}

    /** The same, but only if the table has no rows. */
    record Fill(Rows rows) implements TableChange {}

    /** @param selection gives the rows to delete, as the table's own plan gives all */
    record Delete(QueryPlan selection) implements TableChange {}
}
