package dev.braid.control.placer;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.table.TableSeats;
import dev.braid.ingest.Seating;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a trio's seats to the nodes that they belong on, each once the last one's heir has copied everything. One version of the catalog names an
 * heir, which prepares. The next switches to it, or gives the seat back. See journal/changing-layout.md.
 */
final class Reseating {
    private static final Logger LOG = LoggerFactory.getLogger(Reseating.class);

    /** A node that keeps crashing as it starts gets no seat. */
    private static final long STEADY_MILLIS = 20_000;

    private final ClusterView view;

    /** When each trio last had a seat go back. Every try breaks its sessions, so the next one waits. */
    private final Map<String, Long> undoneMillis = new HashMap<>();

    Reseating(ClusterView view) {
        this.view = view;
    }

    void finish(ClusterState state, Draft draft) {
        for (Trio trio : state.topology().trios()) {
            Trio next = trio.heir() instanceof NodeId heir ? outcome(state, trio, heir) : trio;
            if (!next.equals(trio)) draft.topology = draft.topology.with(next);
        }
    }

    void advance(ClusterState state, Draft draft) {
        if (state.topology().tableTrio() instanceof Trio tables && mayMove(tables)) advanceTables(state, draft, tables);
        for (Site site : state.topology().sites())
            for (Trio trio : site.trios())
                for (NodeId leaver : site.leavers(trio)) {
                    if (!mayMove(trio)) continue;
                    if (!trio.retired() && trio.listed().stream().anyMatch(node -> isGivenUp(state, trio, node))) {
                        draft.topology = draft.topology.with(trio.listing(trio.members()));
                        return;
                    }
                    // A change of members would cancel the move.
                    if (site.buckets().planned() instanceof BucketMove plan && plan.involvesAShardOf(trio.name()))
                        continue;
                    if (draft.isOpened(trio.name()) && !canDoWithout(state, trio, leaver, view)) continue;
                    if (!(heir(state, site, trio, leaver, view) instanceof NodeId heir)) continue;
                    begin(draft, trio, leaver, heir);
                    return;
                }
    }

    private boolean mayMove(Trio trio) {
        return trio.before().isEmpty() && view.millis() - undoneMillis.getOrDefault(trio.name(), 0L) >= STEADY_MILLIS;
    }

    private void advanceTables(ClusterState state, Draft draft, Trio trio) {
        for (TableSeats.Change change : new TableSeats(draft, view::machineOf)
                .improvements(trio.members(), node -> mayInherit(state, trio, node, view)))
            if (canDoWithout(state, trio, change.leaver(), view)) {
                begin(draft, trio, change.leaver(), change.heir());
                return;
            }
    }

    private static void begin(Draft draft, Trio trio, NodeId leaver, NodeId heir) {
        LOG.info("{} takes the seat of {} in {}", heir, leaver, trio.name());
        draft.topology = draft.topology.with(
                trio.withSeat(leaver, heir).remembering(draft.isOpened(trio.name()) ? trio.members() : List.of()));
    }

    /** The heir has had no part in anything, so the seat can go back at any time. The move is tried again once all are sound. */
    private Trio outcome(ClusterState state, Trio trio, NodeId heir) {
        boolean isPrepared = view.report(heir) instanceof NodeReport report
                && report.version() >= state.catalog().version()
                && report.seating().moves().get(trio.name()) == Seating.Step.PREPARED;
        if (isPrepared || !trio.before().stream().allMatch(state.topology()::contains))
            return trio.remembering(List.of());
        if (trio.members().stream().noneMatch(member -> stalls(trio, member))) return trio;
        LOG.warn(
                "A node or disk of {} has failed while {} was joining, so it goes back to {}",
                trio.name(),
                heir,
                trio.before());
        undoneMillis.put(trio.name(), view.millis());
        return trio.keepsTables() ? trio.asBefore().listing(trio.before()) : trio.asBefore();
    }

    private boolean stalls(Trio trio, NodeId member) {
        return switch (view.health(member)) {
            case DOWN, UNREACHABLE -> true;
            case UNKNOWN -> false;
            case UP ->
                view.report(member) instanceof NodeReport report
                        && report.seating().moves().get(trio.name()) == Seating.Step.STALLED;
        };
    }

    /** Whether a listed node that has no seat is not to get one, so that the trio had better stay as it is. */
    private static boolean isGivenUp(ClusterState state, Trio trio, NodeId node) {
        return !trio.members().contains(node)
                && (!state.topology().contains(node) || state.draining().contains(node));
    }

    /** Whether the other two hold every acknowledged batch between them, and know that they are the two. A guest may leave before it has its copy. */
    private static boolean canDoWithout(ClusterState state, Trio trio, NodeId leaver, ClusterView view) {
        boolean isFenced = TrioRepairs.isFencedOff(trio, leaver, view);
        // A new member begins every wait for a source again.
        if (!isFenced && !isOnOneMachine(state, trio, view) && !Lag.sealsWithinGrace(view, state.catalog(), trio))
            return false;
        return trio.members().stream()
                .filter(member -> !isFenced || !member.equals(leaver))
                .allMatch(member -> view.report(member) instanceof NodeReport report
                        && !view.isOverdue(member)
                        && report.version() >= state.catalog().version()
                        && report.sealedBefore().containsKey(trio.name())
                        && (member.equals(leaver) || report.isSettled(trio.name()))
                        && !report.notStoring().contains(member));
    }

    /** A retired trio keeps to the nodes of one other, so that no more pairs of failures stop the site than before. */
    private static @Nullable NodeId heir(ClusterState state, Site site, Trio trio, NodeId leaver, ClusterView view) {
        List<Trio> hosts = trio.retired() ? site.activeTrios() : List.of(trio);
        return hosts.stream()
                .map(Trio::listed)
                .sorted(Comparator.<List<NodeId>>comparingLong(nodes ->
                                -nodes.stream().filter(trio.members()::contains).count())
                        .thenComparingInt(
                                nodes -> state.triosOf(nodes.getFirst()).size()))
                .flatMap(List::stream)
                .filter(node ->
                        !trio.members().contains(node) && state.topology().contains(node))
                .filter(node -> mayInherit(state, trio, node, view))
                .filter(node -> !state.catalog().spansMachines() || keepsMachinesApart(site, trio, leaver, node, view))
                .findFirst()
                .orElse(null);
    }

    /** With an older catalog it might still hold what it merged in an earlier attempt. */
    private static boolean mayInherit(ClusterState state, Trio trio, NodeId node, ClusterView view) {
        return view.report(node) instanceof NodeReport report
                && (report.upMillis() >= STEADY_MILLIS || isOnOneMachine(state, trio, view))
                && report.version() >= state.catalog().version()
                && TrioRepairs.mayTakeASeat(node, trio, view);
    }

    /** Two seats share a machine only if the site's list for one trio says so, and three never do. */
    private static boolean keepsMachinesApart(Site site, Trio trio, NodeId leaver, NodeId heir, ClusterView view) {
        List<NodeId> beside = trio.members().stream()
                .filter(member -> !member.equals(leaver) && view.machineOf(member) == view.machineOf(heir))
                .toList();
        return beside.isEmpty()
                || view.machineOf(leaver) == view.machineOf(heir)
                || (beside.size() == 1
                        && site.activeTrios().stream()
                                .map(Trio::listed)
                                .anyMatch(list -> list.contains(heir) && list.containsAll(beside)));
    }

    /** It then saves nothing, and its windows wait, until a seat has moved. */
    private static boolean isOnOneMachine(ClusterState state, Trio trio, ClusterView view) {
        return state.catalog().spansMachines()
                && trio.members().stream().mapToLong(view::machineOf).distinct().count() == 1;
    }
}
