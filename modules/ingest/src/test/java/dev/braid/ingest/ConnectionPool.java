package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.wire.Digest;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** Connections that probes share, to a node that serves one request at a time. The node can't see who waits for one. */
final class ConnectionPool {
    private static final long TIMEOUT_MILLIS = 3000;
    private static final double QUICK_MILLIS = 0.5;

    private record Request(Batch batch, Declaration declaration, Consumer<SaveOutcome> reply, long sinceMillis) {}

    double serviceMillis = QUICK_MILLIS;

    private final TestSite site;
    private final int node;
    private final Queue<Request> waiting = new ArrayDeque<>();
    private final Set<Digest> underWay = new HashSet<>();
    private int free;
    private double busyUntilMillis;

    ConnectionPool(TestSite site, int node, int connections) {
        this.site = site;
        this.node = node;
        free = connections;
    }

    void send(Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        if (underWay.add(batch.digest())) waiting.add(new Request(batch, declaration, reply, site.world.millis()));
        sendWaiting();
    }

    /** Neither the node nor the pool is short of anything from now on. */
    void relieve() {
        serviceMillis = QUICK_MILLIS;
        free += 1000;
    }

    void drain() {
        site.run(Math.max(0, (long) busyUntilMillis - site.world.millis()));
    }

    private void sendWaiting() {
        long now = site.world.millis();
        while (free > 0 && waiting.poll() instanceof Request request) {
            if (now - request.sinceMillis >= TIMEOUT_MILLIS) {
                underWay.remove(request.batch.digest());
                continue;
            }
            free--;
            busyUntilMillis = Math.max(busyUntilMillis, (double) now) + serviceMillis;
            site.parseMillis[node] = (long) busyUntilMillis - now;
            site.send(node, TestSite.STREAM, request.batch, request.declaration, outcome -> {
                free++;
                underWay.remove(request.batch.digest());
                sendWaiting();
                request.reply.accept(outcome);
            });
        }
    }
}
