package dev.braid.control.placer;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Remembers what has gone wrong lately, and where, so that moves don't add to it. */
final class Incidents {
    private static final long CALM_NANOS = Seconds.nanos(30);
    private static final long STALL_MILLIS = 100;
    private static final int BUSY_PERCENT = 50;
    private static final int NODES_PER_CASUALTY = 10;
    private static final int MOST_CASUALTIES_AT_LEAST = 2;

    /** Stands for all regions, as it does in the zone of a global stage. */
    private static final String ANYWHERE = "";

    private final Loop loop;
    private final CatalogStore store;
    private final ClusterView view;
    private final long startNanos;
    private final Map<String, Long> troubledNanos = new HashMap<>();
    private final Map<NodeId, Long> failedNanos = new HashMap<>();
    private final SortedSet<NodeId> stalling = new TreeSet<>();
    private SortedSet<String> cutOff = new TreeSet<>();
    private boolean storm;

    Incidents(Loop loop, CatalogStore store, ClusterView view) {
        this.loop = loop;
        this.store = store;
        this.view = view;
        startNanos = loop.nanos();
    }

    void tick() {
        ClusterState state = store.state();
        var silent = new TreeSet<String>();
        for (Site site : state.topology().sites()) {
            if (state.suspendedSites().contains(site.name())) continue;
            if (site.nodes().stream().allMatch(node -> view.isOverdue(node.id()))) silent.add(site.name());
            if (silent.contains(site.name()) != cutOff.contains(site.name()) || sealsLate(site)) note(site);
        }
        cutOff = silent;
        storm = isCut(state.topology());
        failedNanos.values().removeIf(nanos -> loop.nanos() - nanos > CALM_NANOS);
        stalling.clear();
        for (Node node : state.topology().nodes()) {
            NodeReport report = view.report(node.id());
            if (report != null && report.stallMillis() >= STALL_MILLIS) stalling.add(node.id());
        }
        if (storm || isStrained()) state.topology().sites().forEach(this::note);
    }

    void noteFailure(NodeId node) {
        failedNanos.put(node, loop.nanos());
        note(store.state().topology().siteOf(node));
    }

    /** Many sites silent at once are a cut, not deaths: their replicas still serve their side, and moves would only add load. */
    boolean isStorm() {
        return storm;
    }

    /** Many nodes stalling or failing together share a cause, such as a starved host, which moves would only feed. */
    boolean isStrained() {
        int most = Math.max(
                MOST_CASUALTIES_AT_LEAST, store.state().topology().nodes().size() / NODES_PER_CASUALTY);
        return Math.max(stalling.size(), failedNanos.size()) > most;
    }

    /** Whether nothing has broken or healed for a while, so that measurements can be believed. */
    boolean isCalm() {
        return quietNanos(ANYWHERE) >= CALM_NANOS && !view.links().changedSince(loop.nanos() - CALM_NANOS);
    }

    /** How long ago a node last failed or a trio sealed late, among those that feed a stage's zone. */
    long quietNanos(String zone) {
        return loop.nanos() - troubledNanos.getOrDefault(zone, startNanos);
    }

    SortedSet<NodeId> stallingNodes() {
        return Collections.unmodifiableSortedSet(stalling);
    }

    private void note(Site site) {
        troubledNanos.put(site.region(), loop.nanos());
        troubledNanos.put(ANYWHERE, loop.nanos());
    }

    /** A trio that is late but idle only waits for sources, and a catch-up takes nothing from it. */
    private boolean sealsLate(Site site) {
        return site.trios().stream()
                .anyMatch(trio -> Lag.sealsBehind(view, trio).orElse(0) > Lag.ON_TIME_WINDOWS
                        && trio.members().stream().anyMatch(this::isBusy));
    }

    /** Whether more work would make this trio later. */
    boolean isOverloaded(Trio trio) {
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
