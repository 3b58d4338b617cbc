package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.operators.plan.TableChange;
import java.util.List;

/** The rows of a table with a primary key that somebody may read and change. */
public sealed interface TableView permits TableEdit, TenantView {
    Rows rows();

    /** Gives how many rows each change inserts or deletes. It is for {@link TableEdit#make}, which undoes them if it throws. */
    List<Integer> applyAll(List<TableChange> changes);
}
