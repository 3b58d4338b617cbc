package dev.braid.gateway;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.gateway.http.HttpError;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a loop that takes batches knows of its node. */
interface NodeView {
    /** That loop, which need not be the node's own. */
    Loop loop();

    NodeId self();

    /** Null until the cluster has formed. */
    @Nullable
    Catalog findCatalog();

    /** Calls the listener with the present catalog, if any, and with newer ones. */
    void watch(Consumer<Catalog> listener);

    /** Whether other nodes have shown that the catalog here is not an old one. */
    boolean isCurrent();

    /** Gives a catalog with every change so far, or nothing if most of its members don't answer within seconds. */
    void confirmCatalog(Consumer<Optional<Catalog>> reply);

    boolean isReady();

    /** While it is not ready, the first of these says why. */
    List<Warning> obstacles();

    default Catalog catalog() {
        Catalog catalog = findCatalog();
        if (catalog == null) throw notReady();
        return catalog;
    }

    default Site site() {
        Topology topology = catalog().topology();
        if (!topology.contains(self()))
            throw new HttpError(503, "the node " + self() + " is not in the cluster's catalog");
        return topology.siteOf(self());
    }

    /** A starting node may have an old catalog, so it must not make a client give up. */
    default HttpError onceReady(HttpError refusal) {
        return isReady() ? refusal : notReady();
    }

    default HttpError notReady() {
        List<Warning> causes = obstacles();
        return new HttpError(
                503,
                "this node is not ready"
                        + (causes.isEmpty() ? " yet" : ": " + causes.getFirst().problem()));
    }
}
