package dev.braid.control.health;

import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Remembers what has gone wrong lately, and where, so that moves don't add to it. */
public final class Incidents {
    private static final long CALM_NANOS = Seconds.nanos(30);
    private static final long STALL_MILLIS = 100;
    private static final int BUSY_PERCENT = 50;
    private static final int NODES_PER_CASUALTY = 10;

    /** In a busy cluster a good many nodes stall, each for its own load. */
    private static final int NODES_PER_STALL = 3;

    private static final int MOST_CASUALTIES_AT_LEAST = 2;

    private final Loop loop;
    private final CatalogStore store;
    private final ClusterView view;
    private final Map<String, Long> troubledNanos = new HashMap<>();
    private final Map<NodeId, Long> failedNanos = new HashMap<>();
    private final SortedSet<NodeId> stalling = new TreeSet<>();
    private SortedSet<String> cutOff = new TreeSet<>();
    private boolean storm;
    private boolean behind;
    private long widespreadNanos;
    private long strainedNanos;

    public Incidents(Loop loop, CatalogStore store, ClusterView view) {
        this.loop = loop;
        this.store = store;
        this.view = view;
        widespreadNanos = loop.nanos();
        strainedNanos = loop.nanos() - CALM_NANOS;
    }

    public void tick() {
        ClusterState state = store.state();
        var silent = new TreeSet<String>();
        for (Site site : state.topology().sites()) {
            if (state.suspendedSites().contains(site.name())) continue;
            if (site.nodes().stream().allMatch(node -> view.isOverdue(node.id()))) silent.add(site.name());
            if (silent.contains(site.name()) != cutOff.contains(site.name()))
                troubledNanos.put(site.name(), loop.nanos());
        }
        cutOff = silent;
        storm = isCut(state.topology());
        failedNanos.values().removeIf(nanos -> loop.nanos() - nanos > CALM_NANOS);
        stalling.clear();
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report != null && report.stallMillis() >= STALL_MILLIS) stalling.add(node.id());
        }
        if (isStrained()) strainedNanos = loop.nanos();
        behind = areMostQueriesLate(state);
        if (storm || behind || isStrained()) widespreadNanos = loop.nanos();
    }

    public void noteFailure(NodeId node) {
        failedNanos.put(node, loop.nanos());
        troubledNanos.put(store.state().topology().node(node).site(), loop.nanos());
    }

    /** Many sites silent at once are a cut, not deaths: their replicas still serve their side, and moves would only add load. */
    public boolean isStorm() {
        return storm;
    }

    /** Many nodes stalling or failing together share a cause, such as a starved host, which moves would only feed. */
    public boolean isStrained() {
        int nodes = store.state().topology().nodes().size();
        return stalling.size() > Math.max(MOST_CASUALTIES_AT_LEAST, nodes / NODES_PER_STALL)
                || failedNanos.size() > Math.max(MOST_CASUALTIES_AT_LEAST, nodes / NODES_PER_CASUALTY);
    }

    /** While most queries are late everywhere, loads and lags come from the backlog, and say little of any one node. */
    public boolean isBehind() {
        return behind;
    }

    private boolean areMostQueriesLate(ClusterState state) {
        List<Query> open = state.catalog().queries().stream()
                .filter(query -> query.isOpen() && !query.isRegionalFeed())
                .toList();
        long late = open.stream()
                .filter(query -> state.topology().sites().stream()
                                .filter(Site::consoles)
                                .flatMapToLong(site -> Lag.resultsBehind(view, site, query).stream())
                                .min()
                                .orElse(0)
                        > Lag.ON_TIME_WINDOWS)
                .count();
        return late > Math.max(1, open.size() / 2);
    }

    public boolean wasStrained() {
        return loop.nanos() - strainedNanos < CALM_NANOS;
    }

    /** Whether the cluster as a whole has not been cut, strained or behind for a while. Single failures don't count. */
    public boolean isCalm() {
        return loop.nanos() - widespreadNanos >= CALM_NANOS;
    }

    /** Whether no node or link of this node's site has failed or come back for a while. */
    public boolean isCalmAround(NodeId node) {
        Topology topology = store.state().topology();
        if (!topology.contains(node)) return false;
        String site = topology.node(node).site();
        Long troubled = troubledNanos.get(site);
        return (troubled == null || loop.nanos() - troubled >= CALM_NANOS)
                && !view.links().changedSince(site, loop.nanos() - CALM_NANOS);
    }

    public SortedSet<NodeId> stallingNodes() {
        return Collections.unmodifiableSortedSet(stalling);
    }

    /** Whether more work would make this trio later. */
    public boolean isOverloaded(Trio trio) {
        return isStrained() || trio.members().stream().anyMatch(this::isBusy);
    }

    private boolean isBusy(NodeId node) {
        NodeReport report = view.report(node);
        return report != null && (report.loadPercent() >= BUSY_PERCENT || report.stallMillis() >= STALL_MILLIS);
    }

    private boolean isCut(Topology topology) {
        if (cutOff.size() > Math.max(1, topology.sites().size() / 50)) return true;
        for (String name : cutOff) {
            String region = topology.site(name).region();
            if (topology.sites().stream()
                    .noneMatch(site -> site.region().equals(region) && !cutOff.contains(site.name()))) return true;
        }
        return false;
    }
}
