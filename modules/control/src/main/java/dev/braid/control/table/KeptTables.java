package dev.braid.control.table;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that a new version can go on with, and the one rule for which of them a LATEST reads. See journal/one-table.md. */
final class KeptTables {
    private static final Comparator<Table> OLDEST_FIRST =
            Comparator.comparingLong(Table::inputFromWindow).thenComparingLong(Table::firstWindow);

    /** A table, and a version that reads it. */
    record Kept(Query reader, TableUse use) {
        Table table() {
            return use.table();
        }

        /** Panes are a query's own, unless they fill a LATEST that both read. */
        boolean isSharedWith(StageTable wanted) {
            return !table().isOfPanes()
                    || wanted.fills().stream()
                            .anyMatch(id -> use.in(reader.plan()).fills().contains(id));
        }

        boolean serves(StageTable latest) {
            return latest.id().equals(table().id());
        }
    }

    private final ClusterState state;
    private final Draft draft;
    private final @Nullable Query follows;

    KeptTables(ClusterState state, Draft draft, @Nullable Query follows) {

        this.state = state;
        this.draft = draft;
        this.follows = follows;
    }

    /**
     * A definition has one table, whose first window never moves. Where an earlier release or a lost table has left two, it is the older.
     */
    Optional<Table> readBy(StageTable latest, long window) {
        Predicate<Kept> fits = kept ->
                kept.serves(latest) && (!latest.isOfPanes() || kept.table().firstWindow() <= window);
        Optional<Table> own = own().filter(fits).map(Kept::table).min(OLDEST_FIRST);

        Stream<Table> others = ofAnyQuery(latest, window)
                .filter(fits)
                .filter(kept -> kept.reader().isOpen() || (own.isEmpty() && !hasLostATable()))
                .map(Kept::table);
        return Stream.concat(own.stream(), others).min(OLDEST_FIRST);
    }

    boolean isOwn(Table table) {
        return own().anyMatch(kept -> kept.table().equals(table));
    }

    /** Another running query that has a different table for the same definition. */
    Optional<Query> readerOfAnother(TableUse use, QueryPlan plan, boolean onlyOlder) {
        if (use.table().isKeyed()) return Optional.empty();
        StageTable latest = use.in(plan);
        return ofOthers()
                .filter(kept -> !kept.table().equals(use.table()) && kept.isSharedWith(latest))
                .filter(kept -> kept.use().in(kept.reader().plan()).id().equals(latest.id()))
                .filter(kept -> onlyOlder
                        ? OLDEST_FIRST.compare(kept.table(), use.table()) < 0
                        : OLDEST_FIRST.compare(kept.table(), use.table()) != 0)
                .map(Kept::reader)
                .findFirst();
    }

    /** Those of the other queries that run. */
    Stream<Kept> ofOthers() {
        return lasting()
                .filter(kept -> kept.reader().isOpen()
                        && (follows == null || !kept.reader().name().equals(Query.parentName(follows.name()))));
    }

    /** A version that has lost a table can't tell which, so its mend starts them all afresh, but for those that others show to be whole. */
    Stream<Kept> own() {
        return follows == null || hasLostATable() ? Stream.empty() : of(follows);
    }

    private boolean hasLostATable() {
        return follows != null && StopReasons.isStateLost(follows.stoppedBecause());
    }

    private Stream<Kept> ofAnyQuery(StageTable latest, long window) {
        return at(window).filter(kept -> kept.isSharedWith(latest));
    }

    /** Those of the versions that have no end, or wait for a mend. */
    Stream<Kept> lasting() {
        return at(Query.OPEN - 1);
    }

    /** A change takes effect whole, so the versions that it ends keep their tables for all that it starts. */
    private Stream<Kept> at(long window) {
        return Stream.concat(
                        state.catalog().queries().stream(),
                        draft.queries.stream().filter(version -> version.id() >= state.nextQueryId()))
                .filter(version -> !version.tables().isEmpty() && keepsTablesAt(version, window))
                .flatMap(KeptTables::of);
    }

    private static Stream<Kept> of(Query version) {
        return version.tables().stream().filter(use -> !use.table().isKeyed()).map(use -> new Kept(version, use));
    }

    /** A drop ends its tables at once, though their files stay for its last windows. */
    private boolean keepsTablesAt(Query version, long window) {
        if (version.isRegionalFeed() || !state.catalog().keepsTables(version) || isDropped(version)) return false;
        if (version.stoppedBecause() == null) return version.endWindow() > window;
        return !StopReasons.isStateLost(version.stoppedBecause());
    }

    private boolean isDropped(Query version) {
        if (state.findHandover(version.name()) instanceof Handover handover
                && handover.purpose() instanceof Handover.Drop) return true;
        return !version.isOpen()
                && state.newest(version.name()) instanceof Query newest
                && ((!newest.isOpen() && newest.stoppedBecause() == null)
                        || newest.lineage().firstVersion() != version.lineage().firstVersion());
    }
}
