package dev.braid.api;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.frame.StreamDefinition;
import dev.braid.results.HistoryGaps;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what would be lost without some nodes. Every command that gives up a disk asks it. A node that stays counts only for what it reports,
 * and one that leaves without a report may have anything. See journal/inventory.md.
 */
final class Inventory {
    /** Console nodes sync their newest windows every ten seconds, and report a little later. */
    private static final long SYNC_LAG_WINDOWS = 20;

    private final ClusterState state;
    private final ClusterView view;
    private final Predicate<NodeId> stays;

    /** @param stays whether a node's copies count, if it is up */
    Inventory(ControlParts context, Predicate<NodeId> stays) {
        state = context.state();
        view = context.view();
        this.stays = stays;
    }

    /** Those whose reports should be fresh before these nodes are let go. */
    static Set<NodeId> otherHolders(ControlParts context, Collection<NodeId> leaving) {
        var all = new Inventory(context, _ -> true);
        var nodes = new TreeSet<NodeId>();
        for (NodeId node : leaving) {
            for (Trio trio : all.state.topology().trios())
                if (trio.uses(node) || hasRowsOf(all.view, node, trio)) nodes.addAll(trio.members());
            if (all.hasConsoles(node)) nodes.addAll(all.consoleNodes());
        }
        for (Baseline.Checkpoint checkpoint : all.state.catalog().keptCheckpoints())
            if (!Collections.disjoint(checkpoint.holders(), leaving))
                checkpoint.holders().stream()
                        .filter(all.state.topology()::contains)
                        .forEach(nodes::add);
        leaving.forEach(nodes::remove);
        return nodes;
    }

    /** The trios that need its disk. One whose seat is moving has it back if the heir fails. */
    static List<Trio> seatsOf(ClusterState state, NodeId node) {
        return state.topology().trios().stream()
                .filter(trio -> trio.members().contains(node) || trio.isStandingBy(node))
                .toList();
    }

    /** By its last report, however old. */
    static boolean hasRowsOf(ClusterView view, NodeId node, Trio trio) {
        return view.lastReport(node) instanceof NodeReport report
                && report.historyGaps() instanceof HistoryGaps gaps
                && gaps.rows().containsKey(trio.name());
    }

    static void refuseAny(List<String> losses) {
        if (!losses.isEmpty())
            throw new Refusal(409, losses.getFirst() + "; try again once one has, or force it to lose them");
    }

    /** A sentence for each thing of which some nodes may have the last copy, apart from what their {@linkplain #doubtAbout trios} copy. */
    List<String> lastCopiesOn(List<NodeId> leaving) {
        return Stream.of(lastCheckpointsOn(leaving), lastResultsOn(leaving), rowsOn(leaving, _ -> true, true))
                .flatMap(List::stream)
                .toList();
    }

    /** Why a member can't be relied on for all of its trio's batches and tables, or null if it can. */
    @Nullable
    String doubtAbout(NodeId member, Trio trio) {
        if (!(staying(member) instanceof NodeReport report)) return member + " does not answer";
        if (!report.isSettled(trio.name()) || !report.sealedBefore().containsKey(trio.name()))
            return member + " is still merging or copying the batches or tables of " + trio.name();
        for (NodeId unsound : report.notStoring())
            if (trio.members().contains(unsound) && staying(unsound) != null)
                return unsound + " can't store batches of " + trio.name()
                        + ", since its disk is full or stuck, or it is out of touch";
        return null;
    }

    List<String> lastResultsOn(List<NodeId> leaving) {
        List<NodeId> going = leaving.stream().filter(this::hasConsoles).toList();
        if (going.isEmpty()) return List.of();
        boolean areLast = hasLastWindows(going)
                || state.existingQueries().stream()
                        .filter(query -> query.plan().options().retentionWindows() > 0)
                        .anyMatch(
                                query -> hasLastFiles(going, consoleNodes(), history -> history.ofQuery(query.name())));
        return areLast ? List.of("no other console node has yet copied the results that " + keep(going)) : List.of();
    }

    /** Only members' copies count, since no other node answers for a trio. A retired site's rows have gone with it. */
    List<String> lastRowsOn(List<NodeId> leaving, Predicate<Trio> concerned) {
        return rowsOn(leaving, concerned, false);
    }

    private List<String> rowsOn(List<NodeId> leaving, Predicate<Trio> concerned, boolean givesUpDisks) {
        var losses = new ArrayList<String>();
        for (Site site : state.topology().sites())
            for (Trio trio : site.trios()) {
                List<NodeId> holders = leaving.stream()
                        .filter(node -> mayHaveRowsOf(node, trio))
                        .toList();
                if (holders.isEmpty() || !concerned.test(trio) || state.isRemoved(site.name())) continue;
                for (String name : site.streams())
                    if (state.catalog().findStream(name) instanceof StreamDefinition stream
                            && stream.retentionWindows() > 0
                            && whoHasCopied(name, trio, holders, givesUpDisks) instanceof String tooFew)
                        losses.add(tooFew + " has yet copied the raw rows of " + name + " that " + keep(holders));
            }
        return losses;
    }

    /** Null if enough have. A running node that has lost its seat leaves two copies behind, since nothing presses it to go. */
    private @Nullable String whoHasCopied(String stream, Trio trio, List<NodeId> holders, boolean givesUpDisks) {
        Function<HistoryGaps, HistoryGaps.Gaps> shelf = history -> history.ofRows(trio.name(), stream);
        if (hasLastFiles(holders, trio.members(), shelf)) return "no other member of " + trio.name();
        if (!givesUpDisks) return null;
        List<NodeId> former = holders.stream()
                .filter(node -> !trio.members().contains(node) && view.report(node) != null)
                .toList();
        boolean spansMachines = view.machinesOf(trio.members()) > 1;
        Predicate<List<NodeId>> areTwoCopies =
                having -> spansMachines ? view.machinesOf(having) > 1 : having.size() > 1;
        return hasFilesThatTooFewHave(former, trio.members(), shelf, areTwoCopies)
                ? "only one machine of " + trio.name()
                : null;
    }

    @Nullable
    NodeReport staying(NodeId node) {
        return stays.test(node) ? view.report(node) : null;
    }

    private List<String> lastCheckpointsOn(List<NodeId> leaving) {
        return new CheckpointHolders(view, state).dependentOn(leaving, stays) instanceof Query query
                ? List.of("no other node has yet fetched the only copy of a LATEST table of " + query.name()
                        + ", whose rows " + keep(leaving))
                : List.of();
    }

    /**
     * Of those that consoles can read. Each version is judged by itself, since one that waits would hide the others' holes. No window counts as one
     * that could be computed again: its epoch may have been folded away, or its baseline have moved on.
     */
    private boolean hasLastWindows(List<NodeId> going) {
        List<NodeId> all = consoleNodes();
        if (going.containsAll(all)) return !state.catalog().queries().isEmpty();
        return state.running().stream().anyMatch(version -> hasLastWindowsOf(version, going, all))
                || best(all, this::staying, Inventory::endedSafeBefore, 0)
                        < best(going, view::report, Inventory::endedSafeBefore, Long.MAX_VALUE);
    }

    /** A silent node may have whatever the others lack. */
    private boolean hasLastWindowsOf(Query version, List<NodeId> going, List<NodeId> all) {
        ToLongFunction<NodeReport> safeBefore =
                report -> report.standing(version.id()) instanceof Results.Standing standing
                        ? Math.min(standing.safeBeforeWindow(), standing.nextWindow())
                        : 0;
        long given = Lag.nextResult(view, state.topology(), version);
        return Math.max(version.firstWindow(), best(all, this::staying, safeBefore, 0))
                < best(going, view::report, safeBefore, given) - SYNC_LAG_WINDOWS;
    }

    /** Of the versions that have no replicas. */
    private static long endedSafeBefore(NodeReport report) {
        if (report.resultsSafeBefore() == 0) return 0;
        Results.Standing ended = report.standing(NodeReport.ENDED_VERSIONS);
        return ended == null ? Long.MAX_VALUE : ended.safeBeforeWindow();
    }

    private long best(
            List<NodeId> nodes,
            Function<NodeId, @Nullable NodeReport> reports,
            ToLongFunction<NodeReport> safeBefore,
            long ifSilent) {
        long best = nodes.stream()
                .mapToLong(node ->
                        reports.apply(node) instanceof NodeReport report ? safeBefore.applyAsLong(report) : ifSilent)
                .max()
                .orElse(0);
        return Math.min(best, Windows.of(view.millis()));
    }

    private boolean hasLastFiles(
            List<NodeId> leaving, List<NodeId> others, Function<HistoryGaps, HistoryGaps.Gaps> shelf) {
        return hasFilesThatTooFewHave(leaving, others, shelf, having -> !having.isEmpty());
    }

    /** A gap that the leaving nodes have too is no reason to keep them. */
    private boolean hasFilesThatTooFewHave(
            List<NodeId> leaving,
            List<NodeId> others,
            Function<HistoryGaps, HistoryGaps.Gaps> shelf,
            Predicate<List<NodeId>> areEnough) {
        List<HistoryGaps.Gaps> going = leaving.stream()
                .map(node -> gapsIn(view.report(node)).map(shelf).orElse(HistoryGaps.Gaps.NONE))
                .toList();
        Function<NodeId, HistoryGaps.Gaps> left =
                node -> gapsIn(staying(node)).map(shelf).orElse(HistoryGaps.Gaps.EVERYTHING);
        return Stream.concat(going.stream(), others.stream().map(left))
                .flatMap(gaps -> gaps.edges().stream())
                .distinct()
                .filter(window -> !going.stream().allMatch(gaps -> gaps.include(window)))
                .anyMatch(window -> !areEnough.test(others.stream()
                        .filter(node -> !left.apply(node).include(window))
                        .toList()));
    }

    /** Seats are lent within a region, so a node that can't say may have had one of any trio there. */
    private boolean mayHaveRowsOf(NodeId node, Trio trio) {
        if (state.catalog().inputs().stream().noneMatch(input -> input.trio().equals(trio.name()))) return false;
        if (trio.members().contains(node) || hasRowsOf(view, node, trio)) return true;
        return gapsIn(view.lastReport(node)).isEmpty()
                && state.topology()
                        .siteOf(node)
                        .region()
                        .equals(state.topology().site(trio.site()).region());
    }

    private static Optional<HistoryGaps> gapsIn(@Nullable NodeReport report) {
        return Optional.ofNullable(report).map(NodeReport::historyGaps);
    }

    private String keep(List<NodeId> holders) {
        return holders.stream().map(NodeId::name).collect(Collectors.joining(" or "))
                + (holders.stream().allMatch(view::isUp) ? " keeps" : " may keep");
    }

    private boolean hasConsoles(NodeId node) {
        Site site = state.topology().siteOf(node);
        return site.consoles() && !state.isRemoved(site.name());
    }

    private List<NodeId> consoleNodes() {
        return state.topology().nodes().stream()
                .map(Node::id)
                .filter(this::hasConsoles)
                .toList();
    }
}
