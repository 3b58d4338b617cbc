package dev.braid.control.lifecycle;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableOrigin;
import dev.braid.catalog.TableOrigin.Checkpoint;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.operators.plan.Stage;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the checkpoints that a next version would go on from on two running nodes. Twins see to that by themselves while windows
 * flow. Otherwise the catalog names one more holder, which fetches a copy.
 */
public final class CheckpointHolders {
    private static final long LEAST_FREE_BYTES = 16 << 20;

    private final ClusterView view;
    private final ClusterState state;

    public CheckpointHolders(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
    }

    public void advance(Draft draft) {
        draft.queries.replaceAll(query -> query.hasUnboundedHistory()
                        && state.catalog().keepsTables(query)
                        && state.catalog().queries().contains(query)
                ? secured(query)
                : query);
    }

    /** Whether one lost disk could lose some of it, and waiting would change that. */
    public boolean lacksASecondCopy(TableOrigin origin) {
        return origin.checkpoints().stream()
                .anyMatch(checkpoint -> isOnOneDisk(checkpoint) && spareFor(checkpoint) != null);
    }

    /** A query that could not be restarted, mended or resumed whole without this node's checkpoints, if there is one. */
    public @Nullable Query dependentOn(NodeId node) {
        List<Checkpoint> kept = state.catalog().keptCheckpoints();
        for (Query query : state.catalog().queries())
            if (Stream.of(query.savedTables(), needsItsOrigin(query) ? query.tableOrigin() : null)
                    .filter(Objects::nonNull)
                    .flatMap(origin -> origin.checkpoints().stream())
                    .anyMatch(checkpoint -> kept.contains(checkpoint)
                            && checkpoint.holders().contains(node)
                            && confirmed(checkpoint).stream().allMatch(node::equals))) return query;
        return null;
    }

    /**
     * The silent nodes that may have the only copies of what a version needs in order to count a site again. Going on without those
     * would lose rows for good.
     */
    public List<NodeId> awaitedFor(Query version, String site) {
        if (!(version.tableOrigin() instanceof TableOrigin origin)) return List.of();
        String region = state.topology().site(site).region();
        boolean canReplay = origin.inputFromWindow() >= state.catalog().inputKeptFrom(version.plan());
        var needed = new ArrayList<Checkpoint>();
        for (TableOrigin.Table table : origin.sources())
            for (Checkpoint checkpoint : table.checkpoints()) {
                String zone = checkpoint.partition().zone();
                boolean isRead = !table.regional()
                        || Zones.of(state.topology(), version, table.stage()).contains(zone);
                if (isRead ? canReplay : zone.equals(region)) needed.add(checkpoint);
            }
        return needed.stream()
                .filter(checkpoint -> !canBeFetched(checkpoint))
                .flatMap(checkpoint -> checkpoint.holders().stream())
                .filter(holder -> state.topology().contains(holder) && view.report(holder) == null)
                .distinct()
                .toList();
    }

    public boolean canBeFetched(Checkpoint checkpoint) {
        return !confirmed(checkpoint).isEmpty();
    }

    /** The holders that are up, and say that they have it. */
    List<NodeId> confirmed(Checkpoint checkpoint) {
        return checkpoint.holders().stream()
                .filter(holder -> view.report(holder) instanceof NodeReport report
                        && report.holds(checkpoint.partition(), checkpoint.window()))
                .toList();
    }

    private Query secured(Query query) {
        long next = firstNotGiven(query);
        boolean heldUp = next < Math.min(query.endWindow(), Windows.of(view.millis()) - Lag.ON_TIME_WINDOWS);
        if (!heldUp && forJoiners(query) instanceof TableOrigin past)
            return query.withTables(
                    query.tableOrigin(), areSame(past, query.savedTables()) ? query.savedTables() : past);
        if (!heldUp && query.tableOrigin() == null && query.savedTables() == null) return query;
        TableOrigin own = new TableSuccession(view, state, query).checkpointsFor(next);
        TableOrigin saved = query.savedTables();
        if (query.stoppedBecause() == null) {
            if (!heldUp) saved = null;
            // New slices of a paused table start from these too.
            else if (own != null && (lacksASecondCopy(own) || query.pausedBecause() != null) && !areSame(own, saved))
                saved = own;
        }
        return query.withTables(
                needsItsOrigin(query, own, saved) ? withSpares(query.tableOrigin()) : query.tableOrigin(),
                withSpares(saved));
    }

    /**
     * A twin's snapshot gives a repaired replica only the present. These checkpoints give it what later stages look back on, and what
     * the consoles have not stored yet. Null unless a table is being repaired and some of its input has expired.
     */
    private @Nullable TableOrigin forJoiners(Query query) {
        boolean isRepaired = state.moves().stream()
                .filter(move ->
                        move.cause() == Move.Cause.REPAIR && move.partition().query() == query.id())
                .anyMatch(move ->
                        query.plan().stages().get(move.partition().stage()).historyWindows() == Stage.UNBOUNDED);
        if (!isRepaired || query.stoppedBecause() != null) return null;
        var succession = new TableSuccession(view, state, query);
        long unsafe = Lag.resultsSafeBefore(
                view, state.topology(), query, state.catalog().keepWindows());
        return succession.canRunAgain() ? null : succession.checkpointsFor(Math.min(unsafe, query.endWindow()));
    }

    private boolean needsItsOrigin(Query query) {
        if (query.tableOrigin() == null || !state.catalog().keepsTables(query)) return false;
        TableOrigin own = new TableSuccession(view, state, query).checkpointsFor(firstNotGiven(query));
        return needsItsOrigin(query, own, query.savedTables());
    }

    /** A resume begins again where the version did, and so does a replica that has no checkpoint of its own yet. */
    private static boolean needsItsOrigin(Query query, @Nullable TableOrigin own, @Nullable TableOrigin saved) {
        return !query.leftOutSites().isEmpty()
                || (own == null ? saved == null : !own.parked().isEmpty());
    }

    private long firstNotGiven(Query query) {
        return state.topology().nodes().stream()
                .map(node -> view.report(node.id()) instanceof NodeReport report ? report.standing(query.id()) : null)
                .filter(Objects::nonNull)
                .mapToLong(Results.Standing::nextWindow)
                .max()
                .orElse(Windows.of(view.millis()));
    }

    private static boolean areSame(TableOrigin one, @Nullable TableOrigin other) {
        return other != null && one.withHolders(_ -> List.of()).equals(other.withHolders(_ -> List.of()));
    }

    private @Nullable TableOrigin withSpares(@Nullable TableOrigin origin) {
        return origin == null
                ? null
                : origin.withHolders(checkpoint -> isOnOneDisk(checkpoint)
                                && spareFor(checkpoint) instanceof NodeId spare
                                && !checkpoint.holders().contains(spare)
                        ? Stream.concat(checkpoint.holders().stream(), Stream.of(spare))
                                .toList()
                        : checkpoint.holders());
    }

    /** A partition that runs on one node has been on one disk all along. */
    private boolean isOnOneDisk(Checkpoint checkpoint) {
        return confirmed(checkpoint).size() == 1
                && state.replicasOf(checkpoint.partition()).size() != 1;
    }

    /** One that is fetching it already, or else one at another site if possible. A replica's own files are left to it. */
    private @Nullable NodeId spareFor(Checkpoint checkpoint) {
        NodeId holder = confirmed(checkpoint).getFirst();
        String site = state.topology().contains(holder)
                ? state.topology().node(holder).site()
                : "";
        return state.topology().nodes().stream()
                .filter(node -> !node.id().equals(holder)
                        && !runs(node.id(), checkpoint.partition())
                        && freeBytes(node) >= LEAST_FREE_BYTES)
                .max(Comparator.comparing((Node node) -> checkpoint.holders().contains(node.id()))
                        .thenComparing(node -> !view.isOverdue(node.id())
                                && !state.suspendedSites().contains(node.site())
                                && !state.draining().contains(node.id()))
                        .thenComparing(node -> !node.site().equals(site))
                        .thenComparingLong(this::freeBytes))
                .map(Node::id)
                .orElse(null);
    }

    private boolean runs(NodeId node, Partition partition) {
        return state.replicasOf(partition).stream().map(Replica::node).anyMatch(node::equals);
    }

    private long freeBytes(Node node) {
        return view.report(node.id()) instanceof NodeReport report ? report.freeDiskBytes() : 0;
    }
}
