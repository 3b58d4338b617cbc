package dev.braid.control.api;

import dev.braid.cluster.NodeId;
import dev.braid.control.Control;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Whether the cluster has gone on without this node. Its own catalog then stays old, so it must answer nothing from it. */
public final class Dismissal {
    /** Inquiries are answered every two seconds while the node is not listed. */
    private static final long DISPLACED_NANOS = Seconds.nanos(10);

    private final Loop loop;
    private final NodeId self;
    private final CatalogStore store;
    private final List<Consumer<Control.Response>> ownRemovals = new ArrayList<>();
    private long unlistedInVersion;
    private long displacedUntilNanos = Long.MIN_VALUE;

    public Dismissal(Loop loop, NodeId self, CatalogStore store) {
        this.loop = loop;
        this.self = self;
        this.store = store;
    }

    /** It ends with a later version that lists the node again. */
    public boolean holds() {
        return store.encoded() != null
                && (unlistedInVersion > store.version()
                        || (unlistedInVersion == store.version() && isDisplaced())
                        || !store.state().topology().contains(self));
    }

    /** The new address may be another name for this machine. Its peers then aren't silent for long, and the answers end. */
    private boolean isDisplaced() {
        return loop.nanos() < displacedUntilNanos;
    }

    public String problem() {
        return "The cluster's catalog doesn't list " + self + " at this address";
    }

    public void unlistedIn(long version) {
        unlistedInVersion = Math.max(unlistedInVersion, version);
        displacedUntilNanos = loop.nanos() + DISPLACED_NANOS;
        if (!holds()) return;
        for (Consumer<Control.Response> reply : List.copyOf(ownRemovals))
            reply.accept(ApiJson.response(200, ApiJson.object().put("result", NodeChanges.removed(self))));
    }

    public void handle(Control.Request request, Consumer<Control.Response> reply, Api api) {
        if (holds())
            reply.accept(ApiJson.response(503, ApiJson.object().put("error", problem() + "; ask another node")));
        else if (request.method().equals("DELETE") && request.path().equals(List.of("nodes", self.name())))
            api.handle(request, awaitOwnRemoval(reply));
        else api.handle(request, reply);
    }

    /** The placer can't answer a node that it has just removed. */
    private Consumer<Control.Response> awaitOwnRemoval(Consumer<Control.Response> reply) {
        var once = new Consumer<Control.Response>() {
            @Override
            public void accept(Control.Response response) {
                if (ownRemovals.remove(this)) reply.accept(response);
            }
        };
        ownRemovals.add(once);
        return once;
    }
}
