package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Timeline;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.PendingStop;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.operators.plan.QueryOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says whether a handover may begin, and where it may end, by what {@link Cutovers} can prove. It changes and remembers nothing. */
public final class HandoverJudge {
    private final ClusterView view;
    private final Cutovers cutovers;

    public HandoverJudge(ClusterView view) {
        this.view = view;
        cutovers = new Cutovers(view);
    }

    /** Refuses to stop counting console nodes that a suspension would have to account for. */
    public void checkMayForget(ClusterState state, List<Node> consoleNodes) {
        for (Query query : state.catalog().queries())
            for (Node node : consoleNodes)
                if (query.isOpen() && cutovers.mayBeAhead(state, state.epochs(query.name()), node.id()))
                    throw new Refusal(
                            409,
                            node.id() + " is silent, and its consoles may have windows of " + query.name()
                                    + " that the others lack. Wait until it is back or the query has gone on for a minute without it,"
                                    + " or force this if a later suspension may show those consoles other rows than the rest");
    }

    /** Whether enough nodes are up to confirm an end that lies ahead. */
    boolean canConfirmAhead(ClusterState state, Query query) {
        return cutovers.canConfirmAhead(state, query);
    }

    /** Whether a feed was ended for its sites' silence, so that their consoles may be reading it still. */
    public boolean mayRunOnUntold(ClusterState state, Query feed) {
        return feed.isRegionalFeed()
                && !feed.isOpen()
                && feed.equals(state.newest(feed.name()))
                && state.newest(Query.parentName(feed.name())) instanceof Query parent
                && parent.isOpen()
                && parent.plan().options().regionalFeeds() == QueryOptions.RegionalFeeds.ALWAYS
                && !canConfirmAhead(state, feed);
    }

    /** The awaited sites whose consoles might not hear of a change. */
    List<String> silentConsoleSites(ClusterState state, String name) {
        return silentConsoleSites(state, name, List.of());
    }

    /** The first window that a query has not given. */
    long cut(ClusterState state, String name) {
        return cutovers.firstNotGiven(state, state.epochs(name), 0, false);
    }

    /** The same for a query that has failed, and so finishes no window that is under way. */
    long cutAfterFailure(ClusterState state, String name) {
        return cutovers.firstNotGiven(state, state.epochs(name), 0, true);
    }

    /** Why an urgent handover can't go ahead with the draft's sites, or null if it can. */
    @Nullable
    String obstacle(ClusterState state, Draft draft, Handover handover) {
        return obstacle(state, draft, handover, !isForced(state, handover));
    }

    /** @param needsProof false if consoles need not be sure to agree on the windows at the cut */
    @Nullable
    String obstacle(ClusterState state, Draft draft, Handover handover, boolean needsProof) {
        String name = handover.name();
        var leaving = new ArrayList<>(handover.silentSites());
        leaving.addAll(draft.suspendedSites);
        List<String> silent = silentConsoleSites(state, name, leaving);
        if (!silent.isEmpty())
            return "the consoles at " + String.join(", ", silent) + " can't be reached either, and may have windows of "
                    + name + " that the others lack; wait, or suspend them too";
        long end = Math.max(cut(state, name), handover.earliestEnd());
        if (new Successors(view, state, draft, handover, end).obstacle() instanceof String reason) return reason;
        String doubt = needsProof ? doubt(state, name, true) : null;
        return doubt == null
                ? null
                : doubt
                        + "; wait for the site, or force a suspension if some consoles may show other rows than the rest for the windows at the cut";
    }

    /** Empty until all who count have confirmed the hold, and while consoles might disagree with a successor. */
    OptionalLong agreedEnd(ClusterState state, Handover handover) {
        if (handover.silentSites().stream().anyMatch(view::mayYetAnswer)) return OptionalLong.empty();
        List<Query> chain = state.epochs(handover.name());
        // No site can be left out until an upgrade's handover has ended, so that must not wait for one.
        Set<String> awaited =
                handover.isReplan() && chain.getLast().plan().options().leavesSitesOut()
                        ? Set.of()
                        : awaitedSites(state, chain, handover.silentSites());
        if (!cutovers.isConfirmed(state, chain, handover, awaited)) return OptionalLong.empty();
        if (handover.purpose() instanceof Handover.Stop) return endOfFailed(state, chain, handover);
        boolean doubted = handover.urgent()
                && !isForced(state, handover)
                && doubt(state, handover.name(), handover.goesOn()) != null;
        if (doubted && (handover.goesOn() || keepsItsName(state, chain.getLast(), handover)))
            return OptionalLong.empty();
        // An end that is still ahead needs nobody's memory. A planned hold may have been published after its window.
        boolean ahead = doubted || !handover.urgent();
        long earliest = Math.max(
                handover.earliestEnd(),
                ahead ? Math.max(view.ahead(chain, 1), chain.getLast().lineage().doubtedBefore()) : 0);
        return OptionalLong.of(
                ahead
                        ? cutovers.firstNotReached(state, chain, earliest)
                        : cutovers.firstNotGiven(state, chain, earliest, false));
    }

    /** How far a failed query may have come, even through a node that is silent or has restarted. See journal/mends.md. */
    private OptionalLong endOfFailed(ClusterState state, List<Query> chain, Handover handover) {
        long known = cutovers.firstNotGiven(state, chain, handover.earliestEnd(), true);
        long doubtedBefore = chain.getLast().lineage().doubtedBefore();
        if (doubtedBefore <= known && cutovers.allConsolesRemember(state, chain, known)) return OptionalLong.of(known);
        for (Query failed : chain)
            if (state.failures().get(failed.id()) instanceof PendingStop stop
                    && failed.firstWindow() <= known
                    && !failed.lineage().limitsChanged()
                    // The replica may have failed on the input of other sites than the window counts.
                    && failed.timeline().equals(Timeline.NONE)) {
                long impossible = Math.max(stop.impossibleWindow(), failed.firstWindow());
                // A console that has passed the window shows that its input was not to blame.
                if (known <= impossible && stop.impossibleWindow() < failed.endWindow())
                    return OptionalLong.of(impossible);
            }
        OptionalLong reach = reachByNodes(state, chain, handover, known);
        return reach.isEmpty() ? reach : OptionalLong.of(Math.max(reach.getAsLong(), doubtedBefore));
    }

    /** How far the present versions may have come, by what the nodes can say. */
    private OptionalLong reachByNodes(ClusterState state, List<Query> chain, Handover handover, long known) {
        if (cutovers.allConsolesRemember(state, chain, known)) return OptionalLong.of(known);
        if (doubt(state, handover.name(), false) == null)
            return OptionalLong.of(cutovers.firstNotGiven(state, chain, handover.earliestEnd(), false));
        long ahead = Math.max(handover.earliestEnd(), view.ahead(chain, 1));
        return mayRunOn(state, chain.getLast(), handover)
                ? OptionalLong.empty()
                : OptionalLong.of(cutovers.firstNotReached(state, chain, ahead));
    }

    private boolean mayRunOn(ClusterState state, Query version, Handover handover) {
        return cutovers.someConsoleIsSilent(state) && !cutovers.isStarved(state, version, handover);
    }

    /** A dropped query does while silent consoles may go on with it, unless an operator has given up on all the sites that feed it. */
    private boolean keepsItsName(ClusterState state, Query dropped, Handover handover) {
        return mayRunOn(state, dropped, handover)
                && !state.suspendedSites().containsAll(state.inputsOf(dropped).sites());
    }

    /** Only an operator's suspension can be forced, and never a query's own choice to leave a site out. */
    private boolean isForced(ClusterState state, Handover handover) {
        if (state.forcedSites().isEmpty()
                || !(handover.purpose() instanceof Handover.Renew)
                || !handover.silentSites().isEmpty()) return false;
        long cut = cut(state, handover.name());
        return state.epochs(handover.name()).stream()
                .anyMatch(
                        version -> version.endWindow() > cut && QuerySites.counts(state, version, state.forcedSites()));
    }

    /** Why a query's version can't safely end at the first window that it has not given, if it can't. */
    private @Nullable String doubt(ClusterState state, String name, boolean byTestimony) {
        List<Query> chain = state.epochs(name);
        long cut = cut(state, name);
        if (cut < chain.getLast().lineage().doubtedBefore())
            return "consoles may already have had window " + cut + " of " + name + " before it was stopped";
        return cutovers.doubt(state, chain, cut, byTestimony);
    }

    List<String> silentConsoleSites(ClusterState state, String name, List<String> leaving) {
        Set<String> awaited = awaitedSites(state, state.epochs(name), leaving);
        return state.topology().sites().stream()
                .filter(site -> site.consoles() && awaited.contains(site.name()))
                .filter(site -> site.nodes().stream()
                        .anyMatch(node -> view.health(node.id()) != Health.DOWN && view.isOverdue(node.id())))
                .map(Site::name)
                .toList();
    }

    /** The sites whose silence holds up a change of a query: those that it reads, and that nobody has given up on. */
    private static Set<String> awaitedSites(ClusterState state, List<Query> chain, List<String> leaving) {
        var sites = new HashSet<String>();
        for (Query version : chain) for (Trio trio : state.triosOf(version)) sites.add(trio.site());
        state.suspendedSites().forEach(sites::remove);
        leaving.forEach(sites::remove);
        if (!chain.isEmpty()) chain.getLast().leftOutSites().forEach(sites::remove);
        return sites;
    }
}
