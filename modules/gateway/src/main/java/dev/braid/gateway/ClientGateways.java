package dev.braid.gateway;

import dev.braid.gateway.inlet.Inlets;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the gateways of client loops, and keeps them up to date. It belongs to the node's loop. */
public final class ClientGateways {
    /** Readiness has no listeners. */
    private static final long REFRESH_NANOS = 100_000_000;

    private final NodeView node;
    private final Inlets inlets;
    private final LargeParses largeParses;
    private final RefusedSenders refused;
    private final Metrics metrics;
    private List<byte[]> secrets;
    private volatile ClientGateway.@Nullable Snapshot published;
    private Loop.@Nullable Timer refresh;
    private int open;

    ClientGateways(
            NodeView node,
            Inlets inlets,
            LargeParses largeParses,
            RefusedSenders refused,
            List<byte[]> secrets,
            Metrics metrics) {
        this.refused = refused;
        this.node = node;
        this.inlets = inlets;
        this.largeParses = largeParses;
        this.secrets = secrets;
        this.metrics = metrics;
        node.watch(_ -> publish());
    }

    public ClientGateway open(Loop clientLoop) {
        open++;
        publish();
        return new ClientGateway(
                clientLoop,
                node,
                inlets.open(clientLoop),
                largeParses,
                refused,
                () -> Objects.requireNonNull(published),
                metrics);
    }

    /** See {@link Inlets#close}. */
    public void close(ClientGateway gateway, Runnable closed) {
        open--;
        inlets.close(gateway.inlet, closed);
    }

    /** Runs a task once each client loop has run what it has been given, and the connections that this moved have arrived. */
    public void afterAll(Runnable task) {
        inlets.markOtherLoops(task);
    }

    void secrets(List<byte[]> newSecrets) {
        secrets = newSecrets;
        publish();
    }

    private void publish() {
        if (refresh != null) refresh.cancel();
        published = open == 0 ? null : ClientGateway.Snapshot.of(node, secrets);
        if (open > 0) refresh = node.loop().schedule(REFRESH_NANOS, this::publish);
    }
}
