package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import java.util.List;

/** One tenant's rows of a table. A condition is given no others, so it can neither delete them nor tell of them. */
public final class TenantView implements TableView {
    /** A quota on rows alone would let a few long texts make the table too large for everyone. */
    private static final int CHARACTERS_PER_ROW = 200;

    /** A change that the tenant may not make. */
    public static final class ForbiddenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ForbiddenException(String message) {
            super(message);
        }
    }

    private final TableEdit edit;
    private final TableDefinition table;
    private final int tenantColumn;
    private final String tenant;
    private final int mostRows;

    public TenantView(TableEdit edit, String tenant, int mostRows) {
        this.edit = edit;
        this.tenant = tenant;
        this.mostRows = mostRows;
        table = edit.table;
        tenantColumn = table.plan().tenantIndex().orElseThrow();
    }

    @Override
    public Rows rows() {
        return edit.withoutOrder(ownRows());
    }

    @Override
    public List<Integer> applyAll(List<TableChange> changes) {
        if (table.tenantAccess() == TableDefinition.TenantAccess.READ)
            throw new ForbiddenException("tenants may only read it");
        return edit.wholeOrNothing(() -> {
            Rows before = ownRows();
            int firstChange = edit.changeCount();
            int exposedBefore = exposedRows();
            List<Integer> counts = Lists.map(changes, this::apply);
            if (exposedRows() < exposedBefore) throw new ForbiddenException("a row's key is taken");
            Rows after = ownRows();
            checkQuota(before.size(), after.size(), mostRows, "rows");
            checkQuota(
                    characters(before), characters(after), (long) CHARACTERS_PER_ROW * mostRows, "characters of text");
            if (!table.hasTenantInKey() && !edit.claimKeys(firstChange))
                throw new ForbiddenException("a row's key is being taken by another request; try again");
            return counts;
        });
    }

    private int apply(TableChange change) {
        return switch (change) {
            case TableChange.Insert(Rows rows) when own(rows).size() == rows.size() -> edit.apply(change);
            case TableChange.Insert _, TableChange.Fill _ ->
                throw new ForbiddenException(
                        "this token may insert only rows whose " + table.tenantColumn() + " is '" + tenant + "'");
            case TableChange.Delete(QueryPlan selection) ->
                edit.delete(edit.select(selection, List.of(edit.frameOf(ownRows()))));
        };
    }

    /** The whole table is read once for all the tenants that share an edit. */
    private Rows ownRows() {
        return own(edit.select(table.plan(), List.of(edit.frameOf(own(edit.foundRows())), edit.frameOfChanges())));
    }

    /** How many rows of others an insertion could replace. */
    private int exposedRows() {
        if (table.hasTenantInKey()) return 0;
        Rows all = edit.rows();
        return all.size() - own(all).size();
    }

    private Rows own(Rows rows) {
        var own = new Rows(rows.schema());
        TextColumn tenants = rows.texts(tenantColumn);
        for (int row = 0; row < rows.size(); row++) if (tenants.get(row).equals(tenant)) own.addFrom(rows, row);
        return own;
    }

    /** An admin may have given it more, and then it can still replace and delete. */
    private void checkQuota(long before, long after, long most, String what) {
        if (after > Math.max(most, before))
            throw new QueryLimitException("the quota of " + tenant + " is " + most + " " + what
                    + " in each table, and it would have " + after);
    }

    private static long characters(Rows rows) {
        long characters = 0;
        for (int column = 0; column < rows.schema().size(); column++)
            if (rows.column(column) instanceof TextColumn texts)
                for (int row = 0; row < rows.size(); row++)
                    characters += texts.get(row).length();
        return characters;
    }
}
