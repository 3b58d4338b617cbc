package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.Gate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far this node may go with each partition that it passes on. A ceiling stays ahead while windows flow, so none of them
 * waits. In a stall it comes down to what has been given, and the next window waits for a round trip inside the site.
 */
public final class Ceilings implements Gate {
    static final int AHEAD_WINDOWS = 5;

    /** The windows ahead are given back once they have gone by unused. */
    private static final long STALL_NANOS = Seconds.nanos(AHEAD_WINDOWS);

    /** Each window here is the first that is not covered. */
    private static final class Ceiling {
        long given;
        long asked;
        long usedNanos;
        long pledged;
        long raisedInPledge;
        long noted;
    }

    private final Loop loop;
    private final NodeId self;
    private final long life;
    private final Map<Partition, Ceiling> ceilings = new LinkedHashMap<>();
    private final Map<Long, Query> queries = new HashMap<>();
    /** By query, the epochs in which this node keeps to its ceilings. */
    private final Map<Long, List<Query>> bound = new HashMap<>();

    private @Nullable Topology topology;
    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private Runnable shortage = () -> {};

    private long pledges;

    public Ceilings(Loop loop, NodeId self) {
        this.loop = loop;
        this.self = self;
        life = loop.random().nextLong();
    }

    /**
     * Whether a node keeps to its ceilings for a query. It does where that could help a suspension, and where the query
     * can't go on without the node's mates anyway, since they are most of a trio that it reads.
     */
    public static boolean binds(Topology topology, Query query, NodeId node) {
        return binds(topology, query, node, ReportGroups.matesOf(node, topology));
    }

    private static boolean binds(Topology topology, Query query, NodeId node, List<NodeId> mates) {
        return Dataflow.guards(topology, query, topology.node(node).site())
                && topology.siteOf(node).trios().stream()
                        .anyMatch(trio -> query.trios().contains(trio.name())
                                && trio.members().stream()
                                                .filter(mates::contains)
                                                .count()
                                        >= 2);
    }

    @Override
    public boolean opens(Partition partition, long window, Runnable retry) {
        Query query = queries.get(partition.query());
        if (query == null || query.plan().stages().get(partition.stage()).scope() == Stage.Scope.SITE) return true;
        Ceiling ceiling = ceilings.computeIfAbsent(partition, _ -> new Ceiling());
        if (window >= ceiling.given) ceiling.usedNanos = loop.nanos();
        if (window < ceiling.noted || !isBoundFor(partition)) {
            ceiling.given = Math.max(ceiling.given, window + 1);
            return true;
        }
        waiting.add(retry);
        if (window >= ceiling.pledged && window < Horizons.limit(query, partition.stage())) {
            ceiling.asked = window + 1;
            shortage.run();
        }
        return false;
    }

    /** Calls the listener when a window waits for a pledge that has not been made. */
    void onShortage(Runnable listener) {
        shortage = listener;
    }

    void follow(ClusterState state) {
        topology = state.topology();
        queries.clear();
        bound.clear();
        var epochs = new HashMap<Long, List<Query>>();
        List<NodeId> mates = ReportGroups.matesOf(self, state.topology());
        for (Query query : state.running()) {
            queries.put(query.id(), query);
            List<Query> binding = epochs.computeIfAbsent(query.id(), _ -> query.epochs()).stream()
                    .filter(epoch -> binds(state.topology(), epoch, self, mates))
                    .toList();
            if (!binding.isEmpty()) bound.put(query.id(), binding);
        }
        ceilings.keySet().removeIf(partition -> !serves(partition, epochs.getOrDefault(partition.query(), List.of())));
    }

    private boolean isBoundFor(Partition partition) {
        return serves(partition, bound.getOrDefault(partition.query(), List.of()));
    }

    private boolean serves(Partition partition, List<Query> epochs) {
        return epochs.stream()
                .anyMatch(epoch -> partition.variant()
                        == Zones.variant(Objects.requireNonNull(topology), epoch, partition.stage(), partition.zone()));
    }

    /** For each partition, the first window that this process has not passed on. */
    Map<Partition, Long> given() {
        var given = new LinkedHashMap<Partition, Long>();
        ceilings.forEach((partition, ceiling) -> given.put(partition, ceiling.given));
        return given;
    }

    boolean isBound() {
        return !bound.isEmpty();
    }

    /** A lower ceiling holds at once, and a higher one when it has been noted. None passes a hold. */
    Pledge pledge() {
        pledges++;
        var pledged = new LinkedHashMap<Partition, Long>();
        ceilings.forEach((partition, ceiling) -> {
            boolean stalled = loop.nanos() - ceiling.usedNanos >= STALL_NANOS;
            long ahead = Math.max(ceiling.asked, ceiling.given) + AHEAD_WINDOWS;
            long limit = Horizons.limit(Objects.requireNonNull(queries.get(partition.query())), partition.stage());
            long window = stalled ? ceiling.given : Math.max(ceiling.given, Math.min(ahead, limit));
            if (window > ceiling.pledged) ceiling.raisedInPledge = pledges;
            ceiling.pledged = window;
            ceiling.noted = Math.min(ceiling.noted, window);
            pledged.put(partition, window);
        });
        return new Pledge(life, pledges, pledged);
    }

    void noted(long pledgeLife, long number) {
        if (pledgeLife != life) return;
        for (Ceiling ceiling : ceilings.values()) if (ceiling.raisedInPledge <= number) ceiling.noted = ceiling.pledged;
        retryAll();
    }

    void retryAll() {
        List<Runnable> retries = List.copyOf(waiting);
        waiting.clear();
        retries.forEach(Runnable::run);
    }
}
