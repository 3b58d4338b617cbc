package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.frame.TextColumn;
import dev.braid.operators.Engine;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableBranch;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns statements into one batch of changes to a table with a primary key. It is first given what the table holds, if a statement
 * {@linkplain #readsRows reads that}. One thread at a time, and not the loop. See journal/keyed-tables.md.
 */
public final class TableEdit implements TableView {

    static final String SOURCE = "sql";
    static final long DATE_OF_CLAIMS = 0;

    /** A request that arrived later has changed one of the same rows already. */
    public static final class OvertakenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private OvertakenException() {
            super(
                    "this request was held up, and a later one has changed the same rows, or may have meant to delete them. Send it again if it should still apply");
        }
    }

    final TableDefinition table;
    final RecentWrites recentWrites;

    private final long window;
    private final long writer;
    private final TableReader reader;
    private final SiteRunner runner;
    private final List<byte[]> frames = new ArrayList<>();
    private final Rows changes;
    private final ChangeOrder changeOrder;
    private final KeyClaims claims;
    private final NamedRows namedRows;
    private final Swaps swaps;
    private @Nullable Rows found;
    private @Nullable Map<String, Amount> deletedKeys;
    private Amount deletedBefore = Amount.NONE;
    private boolean awaitsTenant;

    /** The changes will be of this window, which must not end before their request arrived by the table trio's clock.
     * {@code writer} tells them from others that are made at the same time.
     * Reading the table may take {@code roomBytes} of the heap. */
    public TableEdit(TableDefinition table, long window, long arrivedMillis, long writer, long roomBytes) {
        this(table, window, arrivedMillis, 0, writer, roomBytes);
    }

    /** The same, for a request that may have arrived up to {@code doubtMillis} later. */
    public TableEdit(
            TableDefinition table, long window, long arrivedMillis, long doubtMillis, long writer, long roomBytes) {
        reader = new TableReader(table, window, roomBytes);
        this.table = table;
        this.window = window;
        this.writer = writer;
        changeOrder = new ChangeOrder(
                table, writer, arrivedMillis, Math.min(doubtMillis, Windows.endMillis(window) - arrivedMillis));
        namedRows = new NamedRows(table);
        swaps = new Swaps(table, arrivedMillis);
        claims = new KeyClaims(table, window, writer);
        recentWrites = new RecentWrites(table, arrivedMillis, writer);
        changes = new Rows(table.changes());
        runner = Engine.compileUnreplicated(table.plan())
                .siteRunner(TableBranch.of(table.plan()).getFirst().siteStage(), "", "");
    }

    public static boolean readsRows(TableChange change) {
        return !(change instanceof TableChange.Insert);
    }

    /** Takes a part of the table as it was at some window. */
    public void addPart(byte[] frame) {
        frames.add(frame);
    }

    /** Takes the deleted keys that a tenant's {@linkplain TenantParts part} leaves out. */
    public void addDeletedKeys(Amount keys) {
        deletedBefore = keys;
    }

    /** Those that the table must still keep for a tenant, before any statement. */
    Amount deletedKeys(String tenant) {
        if (deletedKeys == null) deletedKeys = reader.scan(frames, _ -> {});
        return deletedBefore.plus(deletedKeys.getOrDefault(tenant, Amount.NONE));
    }

    /** Takes a saved batch. It needs all from that window on, and from that of the arrival. */
    public void addSaved(Batch batch) {
        var saved = new Rows(table.changes());
        batch.appendTo(saved);
        changeOrder.follow(batch, saved);
        claims.follow(saved, changes);
        swaps.follow(batch, saved);
        recentWrites.follow(Objects.requireNonNull(batch.oneOff()).id().high(), saved);
        frames.add(frameOf(batch));
    }

    /** Takes a later deletion that has yet to be saved, and may not see these changes. */
    public void giveWayTo(Intent deletion) {
        changeOrder.giveWayTo(deletion);
    }

    /** Takes an intent whose changes the reading lacks, after the saved batches. */
    public void addUnderWay(Intent intent) {
        if (intent.writer() == writer) return;
        swaps.follow(intent);
        changeOrder.giveWayAt(swaps.keysTakenBy(intent));
    }

    /** False only if none of these statements' conditions could select a row of that insertion. */
    public boolean mayDeleteRowsOf(Intent insertion, List<TableChange> statements) {
        if (!(insertion.rows() instanceof Rows rows)) return true;
        var insertions = new Rows(table.changes());
        insert(rows, insertions);
        List<byte[]> alone = List.of(frameOf(batchOf(insertions)));
        return statements.stream()
                .anyMatch(statement -> statement instanceof TableChange.Delete(QueryPlan selection)
                        && (!TableReader.isPlainFilter(selection)
                                || select(selection, alone).size() > 0));
    }

    /** Gives how many rows it inserts or deletes. Throws {@link QueryLimitException} if it must read a table that is too large. */
    public int apply(TableChange change) {
        int before = changes.size();
        switch (change) {
            case TableChange.Insert(Rows rows) -> insert(rows);
            case TableChange.Fill(Rows rows, boolean continues) -> {
                if (continues ? countLacking(rows, table.key()) == rows.size() : isEmpty()) insert(rows);
            }
            case TableChange.Compare(Rows rows) -> {
                return countLacking(
                        rows, IntStream.range(0, table.columns().size()).boxed().toList());
            }
            case TableChange.Delete(QueryPlan selection) -> {
                return delete(select(selection), null);
            }
            case TableChange.Swap swap -> {
                return swap(swap, select(table.plan()));
            }
            case TableChange.DeleteKey(Rows key) -> {
                if (!namedRows.knows(key)) namedRows.find(List.of(change), () -> select(table.plan()), changes);
                return deleteKey(key);
            }
        }
        return changes.size() - before;
    }

    @Override
    public List<Integer> applyAll(List<TableChange> statements) {
        int firstChange = changes.size();
        namedRows.find(statements, () -> select(table.plan()), changes);
        List<Integer> counts = wholeOrNothing(() -> Lists.map(statements, this::apply));
        if (table.hasContestedKeys()) awaitsTenant |= claims.claimForAdmin(changes, firstChange);
        return counts;
    }

    <T> T wholeOrNothing(Supplier<T> statements) {
        int before = changes.size(), claimsBefore = claims.wanted.size();
        try {
            T result = statements.get();
            if (changeOrder.isOvertaken(changes, before)) throw new OvertakenException();
            return result;
        } catch (RuntimeException e) {
            changes.truncate(before);
            claims.wanted.truncate(claimsBefore);
            throw e;
        } finally {
            namedRows.forget();
        }
    }

    @Override
    public Rows rows() {
        return withoutOrder(select(table.plan()));
    }

    /** The table before any statement, as its plan gives it. */
    Rows foundRows() {
        if (found == null) found = select(table.plan(), frames);
        return found;
    }

    Rows withoutOrder(Rows selected) {
        return new Rows(
                table.columns(),
                IntStream.range(0, table.columns().size())
                        .mapToObj(selected::column)
                        .toArray(Column[]::new));
    }

    /** All that the statements did. It may have no rows. */
    public Batch batch() {
        return batchOf(changes);
    }

    /** Null, or else what must be saved in place of the {@link #batch}. The same writer then makes the edit again. */
    public @Nullable Batch claims() {
        return claims.wanted.size() == 0 ? null : batchOf(claims.wanted, DATE_OF_CLAIMS);
    }

    /** Whether the edit must be made again later, since a tenant or a swap has claimed one of its keys and not finished. */
    public boolean awaitsTenant() {
        return awaitsTenant;
    }

    int changeCount() {
        return changes.size();
    }

    /** By the statements so far. */
    Amount inserted(String tenant) {
        TextColumn tenants = changes.texts(
                TableDefinition.FIRST_COLUMN + table.plan().tenantIndex().orElseThrow());
        return IntStream.range(0, changes.size())
                .filter(row -> changes.longs(TableDefinition.LIVE).get(row) != 0
                        && tenants.get(row).equals(tenant))
                .mapToObj(row -> Amount.of(changes, row))
                .reduce(Amount.NONE, Amount::plus);
    }

    /** Whether nobody else is taking a key that was inserted after so many changes. */
    boolean claimKeys(int changeCount) {
        return claims.admit(changes, changeCount);
    }

    private Batch batchOf(Rows some) {
        return batchOf(some, changeOrder.date());
    }

    private Batch batchOf(Rows some, long date) {
        long start = Windows.startMillis(window);
        return Batch.of(SOURCE, start, start + 1, true, some)
                .asOneOff(new OneOff(OneOff.Timing.GIVEN, new Digest(writer, date)));
    }

    /** The table after the statements so far. */
    public List<byte[]> frames() {
        return Stream.concat(frames.stream(), Stream.of(frameOfChanges())).toList();
    }

    byte[] frameOfChanges() {
        return frameOf(batch());
    }

    /** A table with just these rows, which have their order. */
    byte[] frameOf(Rows selected) {
        var insertions = new Rows(table.changes());
        for (int row = 0; row < selected.size(); row++) repeat(selected, row, true, insertions);
        return frameOf(batchOf(insertions));
    }

    private byte[] frameOf(Batch batch) {
        return runner.run(Windows.of(batch.from()), List.of(batch));
    }

    private Rows select(QueryPlan selection) {
        return select(selection, frames());
    }

    Rows select(QueryPlan selection, List<byte[]> from) {
        return reader.select(selection, from);
    }

    private void insert(Rows rows) {
        insert(rows, changes);
    }

    private void insert(Rows rows, Rows into) {
        for (int row = 0; row < rows.size(); row++) {
            begin(into, changeOrder.number(), writer, -into.size(), true);
            for (int column = 0; column < table.columns().size(); column++)
                into.column(TableDefinition.FIRST_COLUMN + column).addFrom(rows.column(column), row);
        }
    }

    /** A deletion takes the place of the very row that was seen, so it can't undo an insertion that raced with it. */
    int delete(Rows selected, @Nullable String tenant) {
        for (int row = 0; row < selected.size(); row++) {
            repeat(selected, row, false, changes);
            awaitsTenant |= claims.isBeingSwapped(changes, changes.size() - 1);
        }
        long whose = tenant == null ? ChangeOrder.OF_ANYONE : ChangeOrder.OF_ITS_TENANT;
        ChangeOrder.addKeyless(changes, table, window, writer, whose, tenant);
        return selected.size();
    }

    /** Any row with the key meets the condition, so it is ordered like an insertion, and beats earlier ones that are still on their way. */
    private int deleteKey(Rows key) {
        boolean wasThere = namedRows.has(key, changes);
        begin(changes, changeOrder.number(), writer, -changes.size(), false);
        for (int column = 0; column < table.columns().size(); column++)
            changes.column(TableDefinition.FIRST_COLUMN + column).addFrom(key.column(column), 0);
        return wasThere ? 1 : 0;
    }

    /** @param seen the rows that its sender may see, with their order */
    int swap(TableChange.Swap swap, Rows seen) {
        swaps.check(swap, seen);
        Swaps.Order order = swaps.orderOf(swap, seen, changes, writer);
        begin(changes, order.number(), order.writer(), order.step(), !swap.deletes());
        for (int column = 0; column < table.columns().size(); column++) {
            Column values = changes.column(TableDefinition.FIRST_COLUMN + column);
            if (swap.deletes() && !table.key().contains(column)) values.addNull();
            else values.addFrom(swap.either().column(column), 0);
        }
        if (!claims.claimForSwap(changes, changes.size() - 1))
            throw new Swaps.ConflictException("another request is changing the same row");
        return 1;
    }

    /** Adds a change with a row's own order. One that is not live has only the key. */
    private void repeat(Rows selected, int row, boolean live, Rows into) {
        int order = table.columns().size();
        begin(
                into,
                selected.longs(order).get(row),
                selected.longs(order + 1).get(row),
                selected.longs(order + 2).get(row),
                live);
        for (int column = 0; column < table.columns().size(); column++) {
            Column values = into.column(TableDefinition.FIRST_COLUMN + column);
            if (live || table.key().contains(column)) values.addFrom(selected.column(column), row);
            else values.addNull();
        }
    }

    private void begin(Rows into, long itsNumber, long itsWriter, long step, boolean live) {
        long[] head = {Windows.startMillis(window), itsNumber, itsWriter, step, live ? 1 : 0};
        for (int column = 0; column < head.length; column++) into.longs(column).add(head[column]);
    }

    private boolean isEmpty() {
        var sizes = new IntSummaryStatistics();
        reader.forEachRange(frames(), own -> sizes.accept(own.size()));
        return sizes.getSum() == 0;
    }

    private int countLacking(Rows sought, List<Integer> columns) {
        var lacking = new HashMap<Digest, Integer>();
        for (int row = 0; row < sought.size(); row++)
            lacking.merge(SameRows.digestOf(sought, row, columns), 1, Integer::sum);
        reader.forEachRange(frames(), range -> {
            Rows own = withoutOrder(range);
            for (int row = 0; row < own.size(); row++) lacking.remove(SameRows.digestOf(own, row, columns));
        });
        return lacking.values().stream().mapToInt(Integer::intValue).sum();
    }
}
