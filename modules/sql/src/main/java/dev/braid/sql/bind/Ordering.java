package dev.braid.sql.bind;

import dev.braid.operators.plan.SortKey;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** One item of an {@code ORDER BY}. Nulls come last unless it says otherwise. */
record Ordering(SqlNode value, boolean descending, boolean nullsFirst) {
    static Ordering of(SqlNode item) {
        boolean placesNulls = SqlNodes.is(item, SqlKind.NULLS_FIRST) || SqlNodes.is(item, SqlKind.NULLS_LAST);
        SqlNode directed = placesNulls ? SqlNodes.first(item) : item;
        boolean descending = SqlNodes.is(directed, SqlKind.DESCENDING);
        return new Ordering(
                descending ? SqlNodes.first(directed) : directed, descending, SqlNodes.is(item, SqlKind.NULLS_FIRST));
    }

    SortKey by(int column) {
        return new SortKey(column, descending, nullsFirst);
    }
}
