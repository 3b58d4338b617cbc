package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One tenant's rows of a table. A condition is given no others, so it can neither delete them nor tell of them. */
public final class TenantView implements TableView {
    /**
     * A tenant may replace all its rows once in so many windows, so its edit needs their changes. A row costs work after it has gone,
     * in the windows that look back on it and as a deleted key.
     */
    public static final int RECENT_WINDOWS = 10;

    /** It may insert this much more in that time. */
    private static final Amount CORRECTIONS = Amount.roomFor(500);

    /** Every reader of the table keeps a deleted key for ten minutes, so a tenant may have only so many quotas of them. */
    private static final int DELETED_QUOTAS = 10;

    /** A change that the tenant may make a little later. */
    public static final class TooSoonException extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooSoonException(String message) {
            this(message, RECENT_WINDOWS + " s");
        }

        TooSoonException(String message, String wait) {
            super(message + "; try again in " + wait);
        }
    }

    /** A change that the tenant may not make. */
    public static final class ForbiddenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ForbiddenException(String message) {
            super(message);
        }
    }

    final String tenant;

    private final TableEdit edit;
    private final TableDefinition table;
    private final int tenantColumn;
    private final Amount quota;

    public TenantView(TableEdit edit, String tenant, int mostRows) {
        this.edit = edit;
        this.tenant = tenant;
        quota = Amount.roomFor(mostRows);
        table = edit.table;
        tenantColumn = table.plan().tenantIndex().orElseThrow();
    }

    @Override
    public Rows rows() {
        return edit.withoutOrder(ownRows());
    }

    /** Only for a table that {@linkplain TableDefinition#whyTenantsCannotChange tenants may change}. */
    @Override
    public List<Integer> applyAll(List<TableChange> changes) {
        Rows rowsBefore = ownRows();
        Amount before = Amount.of(rowsBefore);
        Amount insertedBefore = edit.inserted(tenant);
        List<Integer> counts = Lists.map(changes, this::apply);
        Amount inserted = edit.inserted(tenant);
        if (inserted.equals(insertedBefore)) return counts;
        // An admin may have given it more than its quota, and it can still replace those.
        Amount room = quota.atLeast(before);
        Rows rowsAfter = ownRows();
        checkRoom(Amount.of(rowsAfter), room);
        checkNewKeys(rowsBefore, rowsAfter, room);
        checkPace(inserted, room.plus(CORRECTIONS));
        return counts;
    }

    private int apply(TableChange change) {
        return switch (change) {
            case TableChange.Insert(Rows rows) when own(rows).size() == rows.size() -> edit.apply(change);
            case TableChange.Swap swap when own(swap.either()).size() > 0 -> edit.swap(swap, ownRows());
            case TableChange.Insert _, TableChange.Swap _, TableChange.Fill _ ->
                throw new ForbiddenException(
                        "this token may insert only rows whose " + table.tenantColumn() + " is '" + tenant + "'");
            case TableChange.Delete(QueryPlan selection) ->
                edit.delete(edit.select(selection, List.of(edit.frameOf(ownRows()))), tenant);
            case TableChange.DeleteKey(Rows key)
            when mayLeaveBehind(key) -> own(key).size() == 0 ? 0 : edit.apply(change);
            case TableChange.DeleteKey(Rows key) -> edit.delete(ownRowWith(key), tenant);
        };
    }

    /** Deleting by a key stores it, even if no row had it. */
    private boolean mayLeaveBehind(Rows key) {
        return Amount.of(key).fitsIn(Amount.roomFor(1))
                && edit.deletedKeys(tenant).fitsIn(mostDeleted(quota));
    }

    private static Amount mostDeleted(Amount room) {
        return room.plus(CORRECTIONS).times(DELETED_QUOTAS);
    }

    private void checkNewKeys(Rows before, Rows after, Amount room) {
        if (!keysOf(before).containsAll(keysOf(after))
                && !edit.deletedKeys(tenant).fitsIn(mostDeleted(room)))
            throw new TooSoonException(
                    "the quota of " + tenant + " is to insert and delete " + mostDeleted(room)
                            + " in ten minutes, so it may add no key now",
                    "some minutes");
    }

    private Set<Digest> keysOf(Rows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> SameRows.digestOf(rows, row, table.key()))
                .collect(Collectors.toSet());
    }

    private Rows ownRowWith(Rows key) {
        Rows rows = ownRows();
        Digest sought = SameRows.digestOf(key, 0, table.key());
        rows.keep(IntStream.range(0, rows.size())
                .filter(row -> SameRows.digestOf(rows, row, table.key()).equals(sought))
                .toArray());
        return rows;
    }

    /** The whole table is read once for all the tenants that share an edit. */
    private Rows ownRows() {
        return own(edit.select(table.plan(), List.of(edit.frameOf(own(edit.foundRows())), edit.frameOfChanges())));
    }

    private Rows own(Rows rows) {
        var own = new Rows(rows.schema());
        TextColumn tenants = rows.texts(tenantColumn);
        for (int row = 0; row < rows.size(); row++) if (tenants.get(row).equals(tenant)) own.addFrom(rows, row);
        return own;
    }

    private void checkRoom(Amount after, Amount room) {
        if (!after.fitsIn(room))
            throw new QueryLimitException(
                    "the quota of " + tenant + " is " + quota + " in each table, and it would have " + after);
    }

    private void checkPace(Amount inserted, Amount most) {
        String rule = "the quota of " + tenant + " is to insert " + most + " in " + RECENT_WINDOWS + " s";
        if (!inserted.fitsIn(most)) throw new QueryLimitException(rule + ", and these are " + inserted);
        if (!inserted.plus(edit.insertedLately(tenant, RECENT_WINDOWS)).fitsIn(most)) throw new TooSoonException(rule);
    }
}
