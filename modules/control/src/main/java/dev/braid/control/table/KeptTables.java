package dev.braid.control.table;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.StageTable;
import java.util.Comparator;
import java.util.List;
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

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;
    private final @Nullable Query follows;

    KeptTables(ClusterView view, ClusterState state, Draft draft, @Nullable Query follows) {
        this.view = view;
        this.state = state;
        this.draft = draft;
        this.follows = follows;
    }

    /**
     * The oldest table of its definition that had begun by a window. There are several only if a query was started from before the
     * first began, or an earlier release made them. A query leaves its own for an older one only if it {@code mayMove}, and once a reader that is on time
     * shows that one to be whole.
     */
    Optional<Table> readBy(StageTable latest, List<String> trios, long window, boolean mayMove) {
        Predicate<Kept> fits = kept -> kept.table().firstWindow() <= window && kept.serves(latest);
        Optional<Table> own = own().filter(fits).map(Kept::table).min(OLDEST_FIRST);
        if (own.isPresent() && !mayMove) return own;
        boolean needsProof = own.isPresent() || hasLostATable();
        return ofAnyQuery(latest, window)
                .filter(kept -> own.isEmpty() || OLDEST_FIRST.compare(kept.table(), own.get()) < 0)
                .filter(fits)
                .filter(kept -> !needsProof || (kept.reader().isOpen() && leavesNoneOut(kept.reader(), trios)))
                .filter(kept -> own.isEmpty() || isOnTime(kept.reader()))
                .map(Kept::table)
                .min(OLDEST_FIRST)
                .or(() -> own);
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

    private boolean leavesNoneOut(Query reader, List<String> trios) {
        return trios.stream()
                .noneMatch(trio ->
                        reader.leftOutSites().contains(draft.topology.trio(trio).site()));
    }

    private boolean isOnTime(Query version) {
        return state.topology().sites().stream()
                        .filter(Site::consoles)
                        .flatMapToLong(site -> Lag.resultsBehind(view, site, version).stream())
                        .anyMatch(behind -> behind <= Lag.ON_TIME_WINDOWS)
                && version.plan().windowAt(view.millis()) > version.firstWindow() + Lag.ON_TIME_WINDOWS;
    }
}
