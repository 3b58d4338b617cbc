package dev.braid.node;

import dev.braid.gateway.ClientGateway;
import dev.braid.gateway.ClientGateways;
import dev.braid.gateway.http.HttpLoop;
import dev.braid.gateway.http.HttpServer;
import dev.braid.node.shell.NettyLoop;
import dev.braid.platform.Metrics;
import java.util.ArrayList;
import java.util.List;

/** Starts and stops the loops that read, parse and answer batches for a busy node. It belongs to the node's own loop. */
final class ClientLoops implements AutoCloseable {
    private final class Running {
        final NettyLoop loop = own.startAnother("clients");
        final ClientGateway gateway = gateways.open(loop);
        final HttpLoop http = server.add(loop.eventLoop(), loop, gateway);
        final Meter meter = new Meter(loop);
        boolean isBeingAsked;
    }

    private static final class Meter {
        private final NettyLoop loop;
        private long cpuNanos;
        private long atNanos;

        Meter(NettyLoop loop) {
            this.loop = loop;
            takeLoad();
        }

        double takeLoad() {
            long cpuBefore = cpuNanos, before = atNanos;
            cpuNanos = loop.cpuNanos();
            atNanos = loop.nanos();
            return (double) (cpuNanos - cpuBefore) / (double) (atNanos - before);
        }
    }

    private final NettyLoop own;
    private final HttpServer server;
    private final ClientGateways gateways;
    private final Spread spread;
    private final Meter meter;
    private final List<Running> active = new ArrayList<>();

    /** Those that get no more connections, and end once their last has moved. */
    private final List<Running> draining = new ArrayList<>();

    private long batchBytes;
    private long deals;

    ClientLoops(NettyLoop own, HttpServer server, ClientGateways gateways, Metrics metrics) {
        this.own = own;
        this.server = server;
        this.gateways = gateways;
        spread = new Spread(own.cores());
        meter = new Meter(own);
        metrics.gauge(
                "braid_http_client_loops",
                "Threads that read batches beside the node's loop",
                () -> active.size() + draining.size());
    }

    /** Call it once a second. */
    void review() {
        double[] loads =
                active.stream().mapToDouble(running -> running.meter.takeLoad()).toArray();
        spread.review(meter.takeLoad(), server.ownBatchBytes() - batchBytes, loads)
                .ifPresent(this::dealTo);
        batchBytes = server.ownBatchBytes();
        endDrained();
    }

    void dealTo(int loops) {
        deals++;
        while (active.size() < loops) active.add(draining.isEmpty() ? new Running() : draining.removeLast());
        while (active.size() > loops) draining.add(active.removeLast());
        server.spreadOver(active.stream().map(running -> running.http).toList());
    }

    void endDrained() {
        long deal = deals;
        for (Running running : draining) {
            if (running.isBeingAsked) continue;
            running.isBeingAsked = true;
            gateways.afterAll(() -> running.loop.execute(() -> {
                boolean isEmpty = running.http.drain();
                own.execute(() -> {
                    running.isBeingAsked = false;
                    if (isEmpty && deals == deal) end(running);
                });
            }));
        }
    }

    /** Call it once the node's loop has ended. */
    @Override
    public void close() {
        for (Running running : active) running.loop.close();
        for (Running running : draining) running.loop.close();
    }

    private void end(Running running) {
        draining.remove(running);
        server.remove(running.http);
        gateways.close(running.gateway, running.loop::stop);
    }
}
