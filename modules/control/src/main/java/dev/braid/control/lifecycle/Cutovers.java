package dev.braid.control.lifecycle;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.witness.Ceilings;
import dev.braid.control.witness.Testimony;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a version of a query may end: above every window that any console has had.
 *
 * <p>A node is in doubt if it may have passed on the window at the cut without being able to say so: it is silent, or it
 * has started since, perhaps on an old disk, and no {@link Quarantine} has kept the window from it. That is harmless if no console node is in doubt, or if all that their mates
 * can't vouch for are at one site, since no site finishes a window for its consoles alone (see {@link Dataflow#guards}).
 */
final class Cutovers {
    /** A node that lost all touch this long before a window never asked for it, since none asks for over 64 windows ahead. */
    private static final long LOOK_AHEAD_MILLIS = 66_000;

    private static final int MOST_NAMED = 6;

    private final ClusterView view;

    Cutovers(ClusterView view) {
        this.view = view;
    }

    /** Whether all who count have reported since they heard of the hold. A cut-off site counts only if it is awaited. */
    boolean isConfirmed(ClusterState state, List<Query> chain, Handover handover, Set<String> awaitedSites) {
        // Sites come and go all day, so a console node that is slow is passed over, as one that is cut off would be.
        if (handover.purpose() instanceof Handover.Recount
                && !handover.urgent()
                && isStarved(state, chain.getLast(), handover)) return true;
        if (!haveConfirmed(state, chain, handover, awaitedSites, false)) return false;
        return !handover.urgent()
                || handover.stoppedBecause() != null
                || haveConfirmed(state, chain, handover, awaitedSites, true)
                || (handover.leavesOutAtOnce() && consolesSpeakForThemselves(state, chain));
    }

    /** What other nodes have passed on only bounds what a console node in doubt may have had. With none in doubt, a slow node elsewhere holds nothing up. */
    private boolean consolesSpeakForThemselves(ClusterState state, List<Query> chain) {
        long cut = firstNotGiven(state, chain, 0, false);
        // A trio with a member in quarantine proves something only by its mates' fresh reports.
        Predicate<NodeId> isFree = node -> state.catalog().quarantineOf(node) == null;
        return inDoubt(state, endingAfter(chain, cut), cut).stream().noneMatch(node -> hasConsoles(state, node))
                && chain.stream()
                        .allMatch(version -> state.triosOf(version).stream()
                                .anyMatch(trio -> trio.members().stream().allMatch(isFree)));
    }

    /** @param everyone or else only the console nodes and the final replicas' */
    private boolean haveConfirmed(
            ClusterState state, List<Query> chain, Handover handover, Set<String> awaitedSites, boolean everyone) {
        Set<NodeId> finalNodes = chain.stream()
                .flatMap(query -> state.replicasOf(query.finalPartition()).stream())
                .map(Replica::node)
                .collect(Collectors.toSet());
        boolean consolesUntold = false;
        for (Node node : state.topology().nodes()) {
            Site site = state.topology().site(node.site());
            Health health = view.health(node.id());
            boolean cutOff = health == Health.UNREACHABLE && !awaitedSites.contains(site.name());
            boolean counts = site.consoles()
                    ? health != Health.DOWN && !cutOff
                    : health == Health.UP && (everyone || finalNodes.contains(node.id()));
            if (counts && !hasHeard(node.id(), handover)) return false;
            consolesUntold |= site.consoles() && (cutOff || health == Health.DOWN);
        }
        // Consoles that miss a planned end must starve there, which they do once one trio of the query obeys the hold.
        // Nodes that their mates call down may only be cut off from them, and two members of a trio seal by themselves.
        return !consolesUntold || handover.urgent() || isStarved(state, chain.getLast(), handover);
    }

    /** Whether one of a version's trios obeys the hold, so that no node can finish a window past the present. */
    boolean isStarved(ClusterState state, Query version, Handover handover) {
        if (starvesALoneNode(state, version, node -> hasHeard(node, handover))) return true;
        return steadySourcesOf(state, version).stream()
                .anyMatch(trio -> isMostOf(trio, member -> hasHeard(member, handover))
                        && trio.members().stream()
                                .allMatch(member -> view.health(member) == Health.DOWN || hasHeard(member, handover)));
    }

    /** Those that none of its epochs can do without. */
    private static List<Trio> steadySourcesOf(ClusterState state, Query version) {
        return state.sourcesOf(version).stream()
                .filter(trio -> version.timeline().absences().stream()
                        .noneMatch(absence -> absence.trios().contains(trio.name())))
                .toList();
    }

    /** Whether a version reads results, and at most one node that can get them fails to obey. That one takes them only from others: see {@link Dataflow}. */
    private boolean starvesALoneNode(ClusterState state, Query version, Predicate<NodeId> obeys) {
        if (version.plan().queriesRead().isEmpty()) return false;
        List<Node> nodes = state.topology().nodes().stream()
                .filter(node -> !state.isRemoved(node.site()))
                .toList();
        Predicate<NodeId> isShutOut = shutOut(state, version, view.ahead(List.of(version), 1));
        return nodes.stream()
                                .map(Node::id)
                                .filter(node -> !obeys.test(node) && (view.isUp(node) || !isShutOut.test(node)))
                                .count()
                        <= 1
                && nodes.stream()
                        .anyMatch(node -> obeys.test(node.id())
                                && state.topology().siteOf(node.id()).consoles());
    }

    boolean someConsoleIsSilent(ClusterState state) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .anyMatch(node -> view.report(node.id()) == null);
    }

    /** Whether every console node can say for itself if it has had this window. */
    boolean allConsolesRemember(ClusterState state, List<Query> chain, long window) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .noneMatch(node -> isInDoubt(node.id(), window + leastLateness(chain)));
    }

    /** Whether enough nodes are up to {@linkplain #isConfirmed confirm} a planned end. */
    boolean canConfirmAhead(ClusterState state, Query query) {
        return steadySourcesOf(state, query).stream().anyMatch(trio -> isMostOf(trio, view::isUp))
                || starvesALoneNode(state, query, view::isUp)
                || state.topology().sites().stream()
                        .filter(Site::consoles)
                        .flatMap(site -> site.nodes().stream())
                        .allMatch(node -> view.isUp(node.id()));
    }

    private static boolean isMostOf(Trio trio, Predicate<NodeId> wanted) {
        return trio.members().stream().filter(wanted).count() > trio.members().size() / 2;
    }

    /** Whether a node is silent, and may have given the first window of a chain that no other is known to have. */
    boolean mayBeAhead(ClusterState state, List<Query> chain, NodeId node) {
        long cut = firstNotGiven(state, chain, 0, false);
        return view.report(node) == null && isInDoubt(node, cut + leastLateness(chain));
    }

    private boolean hasHeard(NodeId node, Handover handover) {
        NodeReport report = view.lastReport(node);
        return report != null && report.version() >= handover.sinceVersion();
    }

    /**
     * The first window, from {@code earliest} on, that no console can have had as far as the reports tell. Consoles read
     * versions in order, so what a version has computed behind an unfinished one doesn't count. A {@code broken} query
     * finishes no more.
     */
    long firstNotGiven(ClusterState state, List<Query> chain, long earliest, boolean broken) {
        return firstNotGiven(state, chain, earliest, broken, givenBefore(chain));
    }

    /** The first window, from {@code earliest} on, that no version has reached. This needs no trust in any one's progress. */
    long firstNotReached(ClusterState state, List<Query> chain, long earliest) {
        Map<Partition, Long> given = givenBefore(chain);
        long end = earliest;
        for (Query query : chain) {
            long reached = reached(state, query, false, given);
            if (reached > query.firstWindow()) end = Math.max(end, reached);
        }
        return end;
    }

    /**
     * Why some console may yet have had window {@code end}, or null if none can. Testimony holds only if the witnesses
     * {@linkplain #isConfirmed confirm} the hold.
     */
    @Nullable
    String doubt(ClusterState state, List<Query> chain, long end, boolean byTestimony) {
        List<Query> ending = endingAfter(chain, end);
        List<Node> inDoubt = inDoubt(state, ending, end);
        if (inDoubt.stream().noneMatch(node -> hasConsoles(state, node))) return null;
        if (areHarmless(state, ending, inDoubt)) return null;
        var unvouched = new ArrayList<Node>();
        Map<Partition, Long> mayHaveGiven = givenBefore(chain);
        for (Node node : inDoubt) {
            List<Testimony> testimonies = byTestimony ? testimonies(state, ending, node.id(), end) : List.of();
            if (testimonies.isEmpty()) unvouched.add(node);
            for (Testimony testimony : testimonies)
                testimony.ceilings().forEach((partition, window) -> mayHaveGiven.merge(partition, window, Math::max));
        }
        boolean belowTheCut = firstNotGiven(state, chain, end, false, mayHaveGiven) == end;
        if (belowTheCut && areHarmless(state, ending, unvouched)) return null;
        List<String> nodes = (belowTheCut ? unvouched : inDoubt)
                .stream().map(node -> node.id().name()).toList();
        String named = String.join(", ", nodes.subList(0, Math.min(MOST_NAMED, nodes.size())));
        return "consoles may already have had window " + end + " of "
                + chain.getLast().name() + " through "
                + (nodes.size() > MOST_NAMED ? named + " and " + (nodes.size() - MOST_NAMED) + " more" : named)
                + ", which are silent or have restarted since";
    }

    private static List<Query> endingAfter(List<Query> chain, long end) {
        return chain.stream().filter(query -> query.endWindow() > end).toList();
    }

    private List<Node> inDoubt(ClusterState state, List<Query> ending, long end) {
        if (ending.isEmpty()) return List.of();
        Predicate<NodeId> isShutOut = shutOut(state, ending.getFirst(), end);
        long gathered = end + leastLateness(ending);
        return state.topology().nodes().stream()
                .filter(node -> (view.report(node.id()) == null || isInDoubt(node.id(), gathered))
                        && !isShutOut.test(node.id()))
                .toList();
    }

    private static boolean hasConsoles(ClusterState state, Node node) {
        return state.topology().site(node.site()).consoles();
    }

    private long firstNotGiven(
            ClusterState state, List<Query> chain, long earliest, boolean broken, Map<Partition, Long> given) {
        long end = earliest;
        for (Query query : chain) {
            long reached = reached(state, query, broken, given);
            end = Math.max(end, reached);
            if (reached < query.endWindow()) break;
        }
        return end;
    }

    /** The first window of a version that no console node can have, or its end. */
    private long reached(ClusterState state, Query query, boolean broken, Map<Partition, Long> given) {
        long finished = finishedBefore(state, given, query, query.finalStage(), ""), reached = 0;
        for (var standing : view.progress().standingsOf(query.id()))
            if (standing.what().nextWindow() > reached && view.health(standing.node()) != Health.UNREACHABLE)
                reached = standing.what().nextWindow();
        // A failed replica gives no more, not even what it had finished, and it counts the window that failed. So only
        // a
        // rerun can give what the consoles lack, unless they have lost so much that none could begin there.
        if (!broken) reached = Math.max(reached, finished);
        else if (reached < rerunsFrom(state, query)
                && !someConsoleRemembers(state, finished - 1 + query.plan().latenessWindows()))
            reached = Math.max(reached, finished - 1);
        if (!broken) reached = Math.max(reached, suppliedBefore(state, query, given));
        return Math.min(Math.max(reached, query.firstWindow()), query.endWindow());
    }

    private static long rerunsFrom(ClusterState state, Query query) {
        long from = Math.max(query.firstWindow(), state.catalog().safeBeforeWindow(query.trios()));
        for (TableUse use : query.tables())
            if (use.baseline() instanceof Baseline baseline) from = Math.max(from, baseline.rightFromWindow());
        return from;
    }

    /** Whether some console node can say for itself what it has had since this window began. */
    private boolean someConsoleRemembers(ClusterState state, long window) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .anyMatch(node -> view.report(node.id()) != null && !isInDoubt(node.id(), window));
    }

    /** How far the foremost replica of each of a chain's partitions has come, among the nodes that are up. */
    private Map<Partition, Long> givenBefore(List<Query> chain) {
        var given = new HashMap<Partition, Long>();
        for (Query query : chain)
            for (var replica : view.progress().replicasOf(query.id()))
                if (view.isUp(replica.node()))
                    given.merge(replica.what().partition(), replica.what().nextWindow(), Math::max);
        return given;
    }

    private static boolean areHarmless(ClusterState state, List<Query> ending, List<Node> unknown) {
        List<String> sites = unknown.stream().map(Node::site).distinct().toList();
        return sites.isEmpty()
                || (sites.size() == 1
                        && ending.stream()
                                .allMatch(query -> Dataflow.guards(state.topology(), query, sites.getFirst())));
    }

    /** A successor speaks for itself. Otherwise any one mate may have let the node go on, so it takes the word of all. Empty if that can't be had. */
    private List<Testimony> testimonies(ClusterState state, List<Query> ending, NodeId node, long window) {
        if (view.report(node) instanceof NodeReport own
                && own.testimony(node) instanceof Testimony inherited
                && inherited.firstWindow(reportedMillis(node)) <= window + leastLateness(ending))
            return List.of(inherited);
        if (!ending.stream().allMatch(query -> Ceilings.binds(state.topology(), query, node))) return List.of();
        var testimonies = new ArrayList<Testimony>();
        for (NodeId mate : ReportGroups.matesOf(node, state.topology())) {
            NodeReport report = view.report(mate);
            Testimony testimony = report == null ? null : report.testimony(node);
            if (testimony == null || testimony.firstWindow(reportedMillis(mate)) > window + leastLateness(ending))
                return List.of();
            testimonies.add(testimony);
        }
        return testimonies;
    }

    private long reportedMillis(NodeId node) {
        return view.latestMillis() - Seconds.toMillis(view.reportAgeNanos(node));
    }

    /** None of these versions gives a window sooner than so many later. */
    private static long leastLateness(List<Query> versions) {
        return versions.stream()
                .mapToLong(query -> query.plan().latenessWindows())
                .min()
                .orElse(0);
    }

    /** Whether a node may have passed on what was gathered in this window by the clock, and not be able to say so. */
    private boolean isInDoubt(NodeId node, long window) {
        long windowMillis = Windows.startMillis(window);
        NodeReport report = view.report(node);
        if (report == null)
            return view.latestMillis() - Seconds.toMillis(view.isolatedNanos(node)) > windowMillis - LOOK_AHEAD_MILLIS;
        return reportedMillis(node) - report.upMillis() > windowMillis;
    }

    /** The nodes that a quarantine keeps from a window. There are none if they have the logs of all its trios, and so can compute it themselves. */
    private Predicate<NodeId> shutOut(ClusterState state, Query version, long window) {
        Catalog catalog = state.catalog();
        long gathered = window + version.plan().latenessWindows();
        Predicate<NodeId> isFree = node -> catalog.quarantineOf(node) == null;
        if (catalog.quarantines().isEmpty()
                || state.inputsOf(version).trios().stream()
                        .noneMatch(trio -> isMostOf(trio, isFree)
                                && trio.members().stream().allMatch(isFree.or(member -> !isInDoubt(member, gathered)))))
            return _ -> false;
        long input = IntStream.rangeClosed(0, version.finalStage())
                .mapToLong(stage -> Horizons.atStage(version, stage, gathered))
                .min()
                .orElseThrow();
        return node -> catalog.quarantineOf(node) instanceof Quarantine quarantine
                && quarantine.covers(input, version.timeline().decidedIn(window));
    }

    /** A final replica that can't be asked may have finished whatever all its inputs have given. */
    private static long suppliedBefore(ClusterState state, Query query, Map<Partition, Long> given) {
        if (Dataflow.finalStageReadsSites(query.plan())) return 0;
        long supplied = Long.MAX_VALUE;
        for (Stage.Edge edge : query.plan().stages().getLast().inputs())
            for (String zone : Zones.feeding(state.topology(), query, edge, "")) {
                long finished =
                        Math.max(query.inputFromWindow(), finishedBefore(state, given, query, edge.from(), zone));
                supplied = Math.min(supplied, finished + edge.lagWindows());
            }
        return supplied == Long.MAX_VALUE ? 0 : supplied;
    }

    /** How far the best replica of every slice has come, in the best way in which the zone is sliced. */
    private static long finishedBefore(
            ClusterState state, Map<Partition, Long> given, Query query, int stage, String zone) {
        long variant = Zones.variant(state.topology(), query, stage, zone);
        var slices = new TreeMap<KeyRange, Long>();
        given.forEach((partition, window) -> {
            if (partition.query() == query.id()
                    && partition.stage() == stage
                    && partition.variant() == variant
                    && partition.zone().equals(zone)) slices.put(partition.range(), window);
        });
        // For each hash at which a slice ends, how far all the keys before it have come.
        var upTo = new HashMap<>(Map.of(0L, Long.MAX_VALUE));
        slices.forEach((range, window) ->
                upTo.merge(range.end(), Math.min(window, upTo.getOrDefault(range.start(), 0L)), Math::max));
        return upTo.getOrDefault(KeyRange.ALL.end(), 0L);
    }
}
