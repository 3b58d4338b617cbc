package dev.braid.control.lifecycle;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.replica.Replicas;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The past that a new text of a query takes from the logs and raw history: all that it looks back on, unless the query is younger or that input has
 * expired. See journal/replacements.md.
 */
public final class ReplayedPast {
    /** How many windows a small version is expected to replay in a second, beside the old one. If it is slower, its windows wait. */
    private static final double REPLAY_SPEED = 10;
    /** The same for summing windows into panes, which mostly needs no network. */
    private static final long SUMMING_SPEED = 200;
    /** Nobody knows what room a link has until it is full, so a replica's replay counts on 1 Mbit/s. */
    private static final double SPARE_BYTES_PER_SECOND = 125_000;
    /** No replacement waits longer than this only to spare the links. */
    private static final double LONGEST_CAUTION_WINDOWS = 120;

    private ReplayedPast() {}

    /** The first window of input for a text that takes over from {@code old} at {@code firstWindow}. */
    public static long inputFrom(ClusterView view, ClusterState state, Query old, QueryPlan plan, long firstWindow) {
        long wanted = firstWindow - LookBack.of(plan);
        List<String> counted = new Draft(state).triosFor(plan, old.leftOutSites());
        // A site that is cut off keeps only what the last catalog that it heard of asks for.
        long kept = Math.max(state.catalog().inputKeptFrom(plan), Lag.keptFrom(view, state.catalog(), plan, counted));
        kept = Math.min(kept, state.catalog().oldestHistory(Windows.of(view.millis()), plan));
        if (plan.latenessWindows() > 0) kept = Math.max(kept, state.arrivalsFromWindow());
        return Math.min(firstWindow, Math.max(wanted, Math.max(kept, beginningOf(state, old))));
    }

    /** How much later a replacement should begin, so that it has replayed its past by then. */
    static long leadWindows(ClusterView view, ClusterState state, Query old, QueryPlan plan) {
        long now = view.ahead(state.chain(old.name()), 0);
        long all = now - inputFrom(view, state, old, plan, now);
        long past = Math.min(all, LookBack.besidesPanes(plan));
        double affordableSpeed = SPARE_BYTES_PER_SECOND
                / (double) Math.max(1, most(view, state, old, Replicas.Report::inputBytesPerWindow));
        // The windows of the wait itself come live.
        double cautious = Math.min(LONGEST_CAUTION_WINDOWS, (double) past / (1 + affordableSpeed));
        return (long) Math.max(cautious, (double) past / REPLAY_SPEED)
                + (hasNewPanes(old, plan) ? all / SUMMING_SPEED : 0);
    }

    private static boolean hasNewPanes(Query old, QueryPlan plan) {
        return StageTable.all(plan).stream()
                .filter(StageTable::isOfPanes)
                .anyMatch(panes -> old.tables().stream()
                        .noneMatch(use -> panes.id().equals(use.table().id())));
    }

    /** How much later these sites should return to a version, so that its tables have replayed their absence by then. A replay gets about half a core. */
    static long returnWindows(ClusterView view, ClusterState state, Query version, List<String> sites) {
        long now = view.present(version.plan());
        long oldest = version.tables().stream()
                .flatMap(use -> sites.stream().flatMap(site -> use.reserveOf(site, version.leftOutSites()).stream()))
                .mapToLong(Baseline::fromWindow)
                .reduce(now, Math::min);
        double workSeconds = most(view, state, version, Replicas.Report::workNanosPerWindow) / 1e9;
        return (long) ((double) (now - oldest) * Math.min(1, 1.0 / SUMMING_SPEED + 2 * workSeconds));
    }

    /** The greatest of some figure among a version's replicas. The next version is taken to be like it. */
    private static long most(
            ClusterView view, ClusterState state, Query version, ToLongFunction<Replicas.Report> figure) {
        return state.chain(version.name()).stream()
                .flatMap(running -> state.catalog().replicasFor(running).stream())
                .flatMap(replica -> Stream.ofNullable(view.report(ReplicaId.of(replica))))
                .mapToLong(figure)
                .max()
                .orElse(0);
    }

    /** The oldest input of the versions that lead up to this one without a gap. They stay for as long as their windows do. */
    private static long beginningOf(ClusterState state, Query version) {
        long beginning = version.inputFromWindow();
        for (TableUse use : version.tables())
            if (use.table().isOfPanes())
                beginning = Math.min(beginning, use.table().firstWindow());
        Query later = version;
        for (Query earlier : state.catalog().queries().reversed())
            if (earlier.id() < later.id()
                    && earlier.name().equals(later.name())
                    && earlier.endWindow() == later.firstWindow()) {
                beginning = Math.min(beginning, earlier.inputFromWindow());
                later = earlier;
            }
        return beginning;
    }
}
