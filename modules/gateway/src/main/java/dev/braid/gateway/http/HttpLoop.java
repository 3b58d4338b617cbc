package dev.braid.gateway.http;

import dev.braid.platform.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's part of the server: its connections, and what they share. */
public final class HttpLoop {
    private static final int TICK_SECONDS = 2;

    /** For so long after a connection has left, replies may pass through on their way after it. */
    private static final long ECHO_NANOS = 5_000_000_000L;

    final HttpServer server;
    final EventLoop io;
    final Loop loop;
    final BodyBudget bodyBudget;
    final LostReplies lostReplies;
    final KnownHeads knownHeads = new KnownHeads();
    final UnreadRequests unreadRequests;

    /** Every connection uses this same memory, which so stays in the processor's cache. */
    private final ByteBuf output = Unpooled.directBuffer();

    private final Set<HttpConnection> connections = new LinkedHashSet<>();
    private final SequencedSet<HttpConnection> strangers = new LinkedHashSet<>();
    private final AtomicInteger strangerCount = new AtomicInteger();
    private HttpServer.Handler handler = _ -> {
        throw new HttpError(503, "this node is not ready yet");
    };
    private long batchBytes;
    private long leftNanos;

    HttpLoop(HttpServer server, EventLoop io, Loop loop, BodyBudget bodyBudget) {
        this.server = server;
        this.io = io;
        this.loop = loop;
        this.bodyBudget = bodyBudget;
        unreadRequests = new UnreadRequests(server.unreadRequests, loop, server::failedClients);
        lostReplies = new LostReplies(loop, LostReplies::isResending, server::failedClients);
        leftNanos = loop.nanos() - ECHO_NANOS;
        io.scheduleWithFixedDelay(this::tick, TICK_SECONDS, TICK_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * For a loop that gets no more connections: moves on those that were on their way here. True once it has none, and no request of
     * one that has left.
     */
    public boolean drain() {
        dealAgain();
        return connections.isEmpty() && bodyBudget.isUnusedHere() && loop.nanos() - leftNanos > ECHO_NANOS;
    }

    void serveWith(HttpServer.Handler newHandler) {
        handler = newHandler;
    }

    HttpServer.Handler handler() {
        return handler;
    }

    boolean isNodesOwn() {
        return equals(server.own);
    }

    void admit(Channel channel) {
        if (register(channel)) adopt(new HttpConnection(this, channel));
    }

    /** False if the channel has been closed. */
    boolean register(Channel channel) {
        return io.register(channel).isSuccess();
    }

    void adopt(HttpConnection connection) {
        connections.add(connection);
        if (!connection.isTrusted() && strangers.add(connection)) strangerCount.incrementAndGet();
        connection.channel.pipeline().addLast(connection);
    }

    void serve(HttpConnection connection, Exchange exchange) {
        handler.prepare();
        if (!connection.isTrusted() && server.isFull())
            exchange.breakOff(turnAway(exchange, "this node has too many connections; try another node"));
        else if (exchange.request().route() instanceof Consumer<Exchange> route) route.accept(exchange);
        else handler.serve(exchange);
    }

    /** Tells the handler whose request will get this refusal. */
    HttpError turnAway(Exchange exchange, String reason) {
        try {
            handler.turnedAway(exchange);
        } catch (HttpError _) {
            // It would have been refused anyway, so nobody waits for its source.
        }
        return new HttpError(429, reason);
    }

    /** An empty buffer, unless some reply in it has yet to leave. */
    @Nullable
    ByteBuf takeOutput() {
        return output.refCnt() > 1 ? null : output.clear().retain();
    }

    void countBatchBytes(int bytes) {
        batchBytes += bytes;
    }

    long batchBytes() {
        return batchBytes;
    }

    void trust(HttpConnection connection) {
        if (strangers.remove(connection)) strangerCount.decrementAndGet();
    }

    void forget(HttpConnection connection) {
        connections.remove(connection);
        unreadRequests.hold(connection, 0);
        leftNanos = loop.nanos();
        if (strangers.remove(connection)) strangerCount.decrementAndGet();
    }

    /** Any thread may ask. */
    int strangers() {
        return strangerCount.get();
    }

    void evictOldestStranger() {
        if (strangers.isEmpty()) return;
        strangerCount.decrementAndGet();
        strangers.removeFirst().evict();
    }

    /** The busiest go first, so that the others can even out what those leave uneven. */
    void dealAgain() {
        connections.stream()
                .filter(connection -> connection.recentBatchBytes() > 0 || !isNodesOwn() || connection.hasDestination())
                .sorted(Comparator.comparingLong(HttpConnection::recentBatchBytes)
                        .reversed())
                .toList()
                .forEach(connection -> connection.moveTo(server.dealer.deal(connection.recentBatchBytes())));
    }

    /** Any thread may call it. On this loop, the task runs at once. */
    void run(Runnable task) {
        if (io.inEventLoop()) task.run();
        else loop.execute(task);
    }

    private void tick() {
        bodyBudget.trim();
        for (HttpConnection connection : List.copyOf(connections)) connection.tick(TICK_SECONDS);
    }
}
