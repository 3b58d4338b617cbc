package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.Column;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns statements into one batch of changes to a table with a primary key. It is first given what the table holds, if a statement
 * {@linkplain #readsRows reads that}. Nothing else may change the table meanwhile. One thread at a time, and not the loop. See journal/one-writer.md.
 */
public final class TableEdit implements TableView {
    /** The request would undo one of its {@link LaterChanges}. */
    public static final class OvertakenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private OvertakenException() {
            super("a later request has changed the same rows, or may have meant to delete them");
        }
    }

    /** A swap's sender should read the row again. */
    public static final class ConflictException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private ConflictException() {
            super("the row is no longer as it was read");
        }
    }

    final TableDefinition table;

    private final long window;
    private final TableReader reader;
    private final SiteRunner runner;
    private final List<byte[]> frames = new ArrayList<>();
    private final List<Batch> unframed = new ArrayList<>();
    private final List<ChangeBatch> saved = new ArrayList<>();
    private final Rows changes;
    private final NamedRows namedRows;
    private @Nullable Rows found;
    private @Nullable Map<String, Amount> deletedKeys;
    private Amount deletedBefore = Amount.NONE;
    private boolean isTenants;
    private long number;
    private long writer;

    /** The changes will be of this window. Reading the table may take {@code roomBytes} of the heap. */
    public TableEdit(TableDefinition table, long window, long roomBytes) {
        reader = new TableReader(table, window, roomBytes);
        this.table = table;
        this.window = window;
        number = TableDefinition.firstNumber(Math.max(1, window));
        namedRows = new NamedRows(table);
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
        if (deletedKeys == null) deletedKeys = reader.scan(foundFrames(), _ -> {});
        return deletedBefore.plus(deletedKeys.getOrDefault(tenant, Amount.NONE));
    }

    /** Takes a saved batch. It needs all from that window on, and from the {@linkplain LaterChanges.Sent#firstWindow first} of each request. */
    public void addSaved(Batch batch) {
        saved.add(ChangeBatch.read(table, batch));
        unframed.add(batch);
    }

    /** What a request has done. */
    public record Made(long window, List<Integer> counts) {}

    /** Null unless its changes are among the saved ones. */
    public @Nullable Made find(List<TableChange> statements, LaterChanges.Sent request) {
        for (ChangeBatch batch : saved) {
            if (IntStream.range(0, batch.rows().size()).noneMatch(row -> batch.writerOf(row) == request.writer()))
                continue;
            Iterator<Integer> counts = batch.countsOf(request.writer()).iterator();
            return new Made(
                    Windows.of(batch.rows().longs(0).get(0)),
                    Lists.map(
                            statements,
                            statement ->
                                    statement instanceof TableChange.Insert(Rows rows) ? rows.size() : counts.next()));
        }
        return null;
    }

    /** The highest number among the saved changes, or 0. */
    public long lastNumber() {
        return saved.stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.rows().size()).mapToLong(batch::numberOf))
                .reduce(0, Math::max);
    }

    /**
     * Makes a request's statements, and gives how many rows each inserts or deletes. If it throws, none has been made.
     *
     * @param view this edit, or one tenant's view of it for all requests
     * @param itsNumber higher than that of any earlier change
     */
    public List<Integer> make(TableView view, List<TableChange> statements, LaterChanges.Sent request, long itsNumber) {
        String tenant = view instanceof TenantView own ? own.tenant : null;
        isTenants = tenant != null;
        number = itsNumber;
        writer = request.writer();
        var later = new LaterChanges(table, request);
        saved.forEach(later::follow);
        later.follow(new ChangeBatch(changes, isTenants, request.earliestMillis()));
        int before = changes.size();
        try {
            List<Integer> counts = view.applyAll(statements);
            if (later.wouldBeUndoneBy(changes, before)) throw new OvertakenException();
            for (int index = 0; index < statements.size() && changes.size() > before; index++)
                if (readsRows(statements.get(index)))
                    ChangeBatch.addCount(changes, table, window, counts.get(index), writer, tenant);
            return counts;
        } catch (RuntimeException e) {
            changes.truncate(before);
            throw e;
        } finally {
            namedRows.forget();
        }
    }

    /** Gives how many rows it inserts or deletes. Throws {@link QueryLimitException} if it must read a table that is too large. */
    public int apply(TableChange change) {
        return switch (change) {
            case TableChange.Insert(Rows rows) -> insert(rows);
            case TableChange.Fill(Rows rows, boolean continues) ->
                (continues ? countLacking(rows, table.key()) == rows.size() : isEmpty())
                        ? insert(rows)
                        : -countLacking(rows, Lists.upTo(table.columns().size()));
            case TableChange.Delete(QueryPlan selection) -> delete(select(selection), null);
            case TableChange.Swap swap -> swap(swap, select(table.plan()));
            case TableChange.DeleteKey(Rows key) -> {
                if (!namedRows.knows(key)) namedRows.find(List.of(change), () -> select(table.plan()), changes);
                boolean wasThere = namedRows.has(key, changes);
                // It is stored even if no row has the key, for an earlier insertion that is still on its way.
                add(key, 0, false);
                yield wasThere ? 1 : 0;
            }
        };
    }

    @Override
    public List<Integer> applyAll(List<TableChange> statements) {
        namedRows.find(statements, () -> select(table.plan()), changes);
        return Lists.map(statements, this::apply);
    }

    @Override
    public Rows rows() {
        return withoutOrder(select(table.plan()));
    }

    /** The table before any statement, as its plan gives it. */
    Rows foundRows() {
        if (found == null) found = select(table.plan(), foundFrames());
        return found;
    }

    Rows withoutOrder(Rows selected) {
        return new Rows(
                table.columns(),
                IntStream.range(0, table.columns().size())
                        .mapToObj(selected::column)
                        .toArray(Column[]::new));
    }

    /** All that the statements did, for requests that had arrived by then. It may have no rows. */
    public Batch batch(long latestMillis) {
        return new ChangeBatch(changes, isTenants, latestMillis).in(window);
    }

    /** By the statements so far. */
    Amount inserted(String tenant) {
        return insertedIn(changes, tenant, 0);
    }

    /** By the tenant itself, in the saved changes of the last so many windows. */
    Amount insertedLately(String tenant, int windows) {
        return saved.stream()
                .filter(ChangeBatch::isTenants)
                .map(batch -> insertedIn(batch.rows(), tenant, window - windows + 1))
                .reduce(Amount.NONE, Amount::plus);
    }

    private Amount insertedIn(Rows some, String tenant, long fromWindow) {
        return IntStream.range(0, some.size())
                .filter(row -> Windows.of(some.longs(0).get(row)) >= fromWindow
                        && ChangeBatch.isInsertion(some, row)
                        && ChangeBatch.tenantOf(table, some, row).equals(tenant))
                .mapToObj(row -> Amount.of(some, row))
                .reduce(Amount.NONE, Amount::plus);
    }

    /** The table after the statements so far. */
    public List<byte[]> frames() {
        return Stream.concat(foundFrames().stream(), Stream.of(frameOfChanges()))
                .toList();
    }

    private List<byte[]> foundFrames() {
        for (Batch batch : unframed) frames.add(frameOf(batch));
        unframed.clear();
        return frames;
    }

    byte[] frameOfChanges() {
        return frameOf(batch(0));
    }

    /** A table with just these rows, which have their order. */
    byte[] frameOf(Rows selected) {
        var insertions = new Rows(table.changes());
        int order = table.columns().size();
        for (int row = 0; row < selected.size(); row++) {
            ChangeBatch.begin(
                    insertions,
                    window,
                    selected.longs(order).get(row),
                    selected.longs(order + 1).get(row),
                    selected.longs(order + 2).get(row),
                    true);
            addColumns(selected, row, true, insertions);
        }
        return frameOf(new ChangeBatch(insertions, false, 0).in(window));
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

    private int insert(Rows rows) {
        for (int row = 0; row < rows.size(); row++) add(rows, row, true);
        return rows.size();
    }

    int delete(Rows selected, @Nullable String tenant) {
        for (int row = 0; row < selected.size(); row++) add(selected, row, false);
        ChangeBatch.addTrace(changes, table, window, number, writer, tenant);
        return selected.size();
    }

    /** @param seen the rows that its sender may see */
    int swap(TableChange.Swap swap, Rows seen) {
        Digest key = SameRows.digestOf(swap.either(), 0, table.key());
        if (!valuesWith(key, seen).equals(valuesWith(key, swap.before()))) throw new ConflictException();
        add(swap.either(), 0, !swap.deletes());
        return 1;
    }

    private List<Digest> valuesWith(Digest key, Rows rows) {
        List<Integer> all = Lists.upTo(table.columns().size());
        return IntStream.range(0, rows.size())
                .filter(row -> SameRows.digestOf(rows, row, table.key()).equals(key))
                .mapToObj(row -> SameRows.digestOf(rows, row, all))
                .toList();
    }

    private void add(Rows rows, int row, boolean live) {
        ChangeBatch.begin(changes, window, number, writer, -changes.size(), live);
        addColumns(rows, row, live, changes);
    }

    /** A change that is not live has only the key. */
    private void addColumns(Rows rows, int row, boolean live, Rows into) {
        for (int column = 0; column < table.columns().size(); column++) {
            Column values = into.column(TableDefinition.FIRST_COLUMN + column);
            if (live || table.key().contains(column)) values.addFrom(rows.column(column), row);
            else values.addNull();
        }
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
