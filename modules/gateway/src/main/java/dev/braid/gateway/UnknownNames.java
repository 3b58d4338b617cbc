package dev.braid.gateway;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A 404 makes a client give up, so it goes out only if no node knows better. Refusals share their questions to the catalog's members. */
final class UnknownNames {
    private static final int MOST_WAITING = 256;

    private record Waiting(Consumer<HttpError> reply, HttpError refusal, Catalog catalog) {}

    private final NodeView node;
    private final List<Waiting> waiting = new ArrayList<>();
    private boolean isAsking;

    UnknownNames(NodeView node) {
        this.node = node;
    }

    void refuse(Exchange exchange, HttpError refusal) {
        confirm(refusal, exchange::refuse);
    }

    /** Gives the refusal if it holds, and otherwise a 503. */
    void confirm(HttpError refusal, Consumer<HttpError> reply) {
        Catalog own = node.findCatalog();
        if (own == null || waiting.size() == MOST_WAITING) reply.accept(unsure(refusal));
        else waiting.add(new Waiting(reply, refusal, own));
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
                boolean holds = newest.isPresent() && lacksNoName(each.catalog, newest.get());
                each.reply.accept(holds ? each.refusal : unsure(each.refusal));
            }
            ask();
        });
    }

    private static boolean lacksNoName(Catalog own, Catalog newest) {
        return own.version() == newest.version() || namesIn(own).containsAll(namesIn(newest));
    }

    /** Each is there with all that could hide it from a request. */
    private static Set<List<?>> namesIn(Catalog catalog) {
        var names = new HashSet<List<?>>();
        for (StreamDefinition stream : catalog.streams()) names.add(List.of("stream", stream.name()));
        for (KeyedTable table : catalog.keyedTables()) names.add(List.of("table", table.stream()));
        for (Query query : catalog.queries())
            if (query.isOpen() || query.stoppedBecause() != null)
                names.add(List.of("query", query.name(), query.tenantColumn() != null));
        for (Site site : catalog.topology().sites())
            names.add(List.of("site", site.name(), site.streams(), site.nodes()));
        for (String token : catalog.revokedTokens()) names.add(List.of("revoked", token));
        return names;
    }

    private static HttpError unsure(HttpError refusal) {
        return new HttpError(503, refusal.getMessage() + ", but this node may have missed a change");
    }
}
