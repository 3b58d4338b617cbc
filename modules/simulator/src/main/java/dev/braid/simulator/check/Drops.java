package dev.braid.simulator.check;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A drop goes ahead even when nodes at several sites may have forgotten what they handed out. Only then may a console have
 * had windows past the query's end, and they must still be right.
 */
public final class Drops {
    private final SimulatedCluster cluster;
    private final Set<Long> inDoubt = new HashSet<>();

    public Drops(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.onChange(this::note);
    }

    /** The first window that the version can't have given. */
    long end(Query query) {
        if (!inDoubt.contains(query.id())) return query.endWindow();
        return later(cluster.catalog(), query)
                .mapToLong(Query::firstWindow)
                .min()
                .orElse(Query.OPEN);
    }

    private void note(Catalog before, Catalog after) {
        for (Query query : after.queries())
            if (!query.isOpen()
                    && before.queries().stream()
                            .noneMatch(old -> old.id() == query.id() && old.endWindow() == query.endWindow())
                    && later(after, query).findAny().isEmpty()
                    && sitesThatMayHaveForgotten(query.endWindow()) > 1) inDoubt.add(query.id());
    }

    private long sitesThatMayHaveForgotten(long window) {
        return cluster.topology.nodes().stream()
                .filter(node -> !(cluster.running(node.id()) instanceof SimulatedCluster.Running running)
                        || running.sinceMillis() > Windows.startMillis(window))
                .map(Node::site)
                .distinct()
                .count();
    }

    private static Stream<Query> later(Catalog catalog, Query query) {
        return catalog.queries().stream().filter(other -> other.name().equals(query.name()) && other.id() > query.id());
    }
}
