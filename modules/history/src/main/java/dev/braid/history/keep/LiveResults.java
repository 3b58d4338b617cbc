package dev.braid.history.keep;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.history.link.OnLoop;
import dev.braid.platform.NodeClock;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.results.Results;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What history's threads need from the node's loop. Each call waits for the loop.
 *
 * @param current whether the catalog is known to be the cluster's present one
 */
public record LiveResults(
        Executor loop,
        NodeId self,
        Results results,
        Supplier<@Nullable Catalog> catalog,
        BooleanSupplier current,
        NodeClock clock) {

    /**
     * The node at a moment.
     *
     * @param current whether it is sure of the queries that exist, and of how far they have come
     * @param names of all queries
     * @param peers the other console nodes, nearest first
     */
    public record View(
            boolean hasConsoles,
            boolean current,
            List<String> names,
            Map<String, Past> pasts,
            List<NodeId> peers,
            long keepWindows,
            @Nullable Catalog catalog) {}

    /** @param wanted picks, by their newest versions, the queries whose pasts it gives */
    public View view(Predicate<Query> wanted) throws IOException, InterruptedException {
        return view(wanted, clock.millis());
    }

    /** The same, by another clock than this node's. */
    public View view(Predicate<Query> wanted, long nowMillis) throws IOException, InterruptedException {
        return OnLoop.await(loop, reply -> reply.complete(look(wanted, nowMillis)));
    }

    /** Consecutive windows, or none if the first is no longer kept or can't be had just now. */
    List<ResultWindow> read(String query, long from) throws InterruptedException {
        try {
            return OnLoop.await(loop, reply -> {
                if (results.feed(query) instanceof ResultSeries feed && from < feed.nextWindow())
                    feed.read(from, reply::complete, () -> reply.complete(List.of()));
                else reply.complete(List.of());
            });
        } catch (IOException _) {
            return List.of();
        }
    }

    private View look(Predicate<Query> wanted, long nowMillis) {
        Catalog now = catalog.get();
        if (now == null || !now.topology().contains(self))
            return new View(true, false, List.of(), Map.of(), List.of(), 0, null);
        var named = new TreeMap<String, List<Query>>();
        for (Query version : now.queries())
            named.computeIfAbsent(version.name(), _ -> new ArrayList<>()).add(version);
        var pasts = new TreeMap<String, Past>();
        named.forEach((name, versions) -> {
            if (wanted.test(versions.getLast()) && results.feed(name) instanceof ResultSeries feed)
                pasts.put(name, Past.of(versions, feed, now, clock, nowMillis));
        });
        Site here = now.topology().siteOf(self);
        var sites = new ArrayList<>(List.of(here));
        sites.addAll(now.topology().nearestTo(here));
        List<NodeId> peers = sites.stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .map(Node::id)
                .filter(node -> !node.equals(self))
                .distinct()
                .toList();
        boolean sure = current.getAsBoolean() && results.ready();
        return new View(here.consoles(), sure, List.copyOf(named.keySet()), pasts, peers, now.keepWindows(), now);
    }
}
