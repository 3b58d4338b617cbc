package dev.braid.gateway;

import static java.util.stream.Collectors.toMap;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Site;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A 404 makes a sender give its batch up, so it goes out only if no node knows better. Refusals share their questions to the catalog's members. */
final class UnknownStreams {
    private static final int MOST_WAITING = 256;

    private record Waiting(Exchange exchange, HttpError refusal, Catalog catalog) {}

    private final NodeView node;
    private final List<Waiting> waiting = new ArrayList<>();
    private boolean isAsking;

    UnknownStreams(NodeView node) {
        this.node = node;
    }

    void refuse(Exchange exchange, HttpError refusal) {
        if (waiting.size() == MOST_WAITING) exchange.refuse(unsure(refusal));
        else waiting.add(new Waiting(exchange, refusal, node.catalog()));
        ask();
    }

    private void ask() {
        if (isAsking || waiting.isEmpty()) return;
        isAsking = true;
        List<Waiting> asked = List.copyOf(waiting);
        waiting.clear();
        node.confirmCatalog(newest -> {
            isAsking = false;
            for (Waiting each : asked) {
                boolean holds = newest.isPresent() && haveSameStreams(each.catalog, newest.get());
                each.exchange.refuse(holds ? each.refusal : unsure(each.refusal));
            }
            ask();
        });
    }

    private static boolean haveSameStreams(Catalog one, Catalog other) {
        return one.version() == other.version()
                || (one.streams().equals(other.streams()) && streamsBySite(one).equals(streamsBySite(other)));
    }

    private static Map<String, List<String>> streamsBySite(Catalog catalog) {
        return catalog.topology().sites().stream().collect(toMap(Site::name, Site::streams));
    }

    private static HttpError unsure(HttpError refusal) {
        return new HttpError(503, refusal.getMessage() + ", but this node may have missed a change");
    }
}
