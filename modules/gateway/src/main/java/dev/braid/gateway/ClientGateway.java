package dev.braid.gateway;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.inlet.MailedInlet;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gateway of a client loop, which gets only batches. */
public final class ClientGateway implements HttpServer.Handler, NodeView {
    /** What the node's loop last published. A request sees all that was published before it came. */
    record Snapshot(
            @Nullable Catalog catalog,
            List<byte[]> secrets,
            boolean isCurrent,
            boolean isReady,
            List<Warning> obstacles) {
        static Snapshot of(NodeView node, List<byte[]> secrets) {
            boolean isReady = node.isReady();
            return new Snapshot(
                    node.findCatalog(), secrets, node.isCurrent(), isReady, isReady ? List.of() : node.obstacles());
        }
    }

    final MailedInlet inlet;
    private final Loop loop;
    private final NodeId self;

    /** Only for the node's own loop. */
    private final NodeView node;

    private final Supplier<Snapshot> published;
    private final List<Consumer<Catalog>> listeners = new ArrayList<>();
    private final Doorkeeper doorkeeper;
    private final BatchEndpoint batches;
    private Snapshot snapshot;

    ClientGateway(
            Loop loop,
            NodeView node,
            MailedInlet inlet,
            LargeParses largeParses,
            RefusedSenders refused,
            Supplier<Snapshot> published,
            Metrics metrics) {
        this.loop = loop;
        this.node = node;
        self = node.self();
        this.inlet = inlet;
        this.published = published;
        snapshot = published.get();
        doorkeeper = new Doorkeeper(this, snapshot.secrets, refused);
        batches = new BatchEndpoint(this, inlet, largeParses, doorkeeper, metrics);
        inlet.parsesFrom(batches::oldestUntakenNanos);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each change makes a new object, and comparing their content would be slow.
    public void prepare() {
        Snapshot before = snapshot;
        snapshot = published.get();
        if (snapshot.secrets != before.secrets) doorkeeper.secrets(snapshot.secrets);
        if (snapshot.catalog instanceof Catalog catalog && catalog != before.catalog)
            listeners.forEach(listener -> listener.accept(catalog));
    }

    @Override
    public void serve(Exchange exchange) {
        batches.serve(exchange);
    }

    @Override
    public void turnedAway(Exchange exchange) {
        batches.turnedAway(exchange);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public NodeId self() {
        return self;
    }

    @Override
    public @Nullable Catalog findCatalog() {
        return snapshot.catalog;
    }

    @Override
    public void watch(Consumer<Catalog> listener) {
        listeners.add(listener);
        if (snapshot.catalog != null) listener.accept(snapshot.catalog);
    }

    @Override
    public boolean isCurrent() {
        return snapshot.isCurrent;
    }

    @Override
    public void confirmCatalog(Consumer<Optional<Catalog>> reply) {
        inlet.ask((_, answer) -> node.confirmCatalog(answer), reply);
    }

    @Override
    public boolean isReady() {
        return snapshot.isReady;
    }

    @Override
    public List<Warning> obstacles() {
        return snapshot.obstacles;
    }
}
