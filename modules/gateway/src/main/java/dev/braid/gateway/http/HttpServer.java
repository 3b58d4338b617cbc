package dev.braid.gateway.http;

import dev.braid.gateway.inlet.MovingConnections;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections on the node's loop, and holds them to their limits. A busy node deals those that bring batches out to client
 * loops. A connection comes back for any other request.
 */
public final class HttpServer {

    /** Room for every probe of a site to reconnect at once, if the kernel grants that. */
    private static final int BACKLOG = Math.clamp(NetUtil.SOMAXCONN, 1, 16_384);

    private static final int ACCEPTS_PER_PASS = 1024;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    private static final int READ_BYTES = 64 << 10, READS_PER_PASS = 32;

    /** Serves requests. */
    public interface Handler {
        /** A request is about to be served, perhaps by the route of an earlier one. */
        default void prepare() {}

        void serve(Exchange exchange);

        /** The server has refused a request before serving it. Its body is still to come. */
        default void turnedAway(Exchange exchange) {}

        /** The server may have dropped a connection unread, has stopped reading one, or can't get its replies through. */
        default void overloaded() {}
    }

    final HttpLimits limits;
    final HttpLoop own;
    final Heap.Room unreadRequests;
    final Dealer dealer = new Dealer();
    private final MovingConnections moves = new MovingConnections();
    private final ReusedReceiveBuffer input = new ReusedReceiveBuffer(READ_BYTES, 1, READS_PER_PASS);
    private final @Nullable Certificate certificate;
    private final Handshakes handshakes;
    private final Metrics metrics;
    private final ReplyBudget replyBudget;
    private final Heap.Room connectionRoom;
    private final List<HttpLoop> loops = new ArrayList<>();
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger trusted = new AtomicInteger();
    private final AtomicReferenceArray<Metrics.Counter> repliesByStatus = new AtomicReferenceArray<>(600);
    private boolean spread;

    public HttpServer(EventLoop io, Loop loop, HttpLimits limits, @Nullable Certificate certificate, Metrics metrics) {
        this.limits = limits;
        this.certificate = certificate;
        // A handshake takes milliseconds, and thousands of probes may want one at once.
        handshakes = new Handshakes(
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name("tls").factory()),
                loop::nanos);
        moves.handshakesWait(handshakes::holdsUpSinceNanos);
        this.metrics = metrics;
        replyBudget = new ReplyBudget(loop.heap().room(HeapUse.UNREAD_REPLIES, limits.bodyBytes()));
        connectionRoom = loop.heap().room(HeapUse.CONNECTIONS);
        unreadRequests = loop.heap().room(HeapUse.UNREAD_REQUESTS);
        own = new HttpLoop(this, io, loop, new BodyBudget(loop.heap().room(HeapUse.BODIES, limits.bodyBytes())));
        loops.add(own);
        dealer.dealTo(loops);
        metrics.gauge("braid_http_connections", "Open client connections", open::get);
        metrics.gauge(
                "braid_http_body_bytes", "Memory held by requests that await an answer", own.bodyBudget::usedBytes);
    }

    public void serveWith(Handler handler) {
        own.serveWith(handler);
    }

    public MovingConnections moves() {
        return moves;
    }

    /** How many bytes of batches the node's loop has read itself. */
    public long ownBatchBytes() {
        return own.batchBytes();
    }

    /** Adds a client loop, whose handler gets only batches. */
    public HttpLoop add(EventLoop io, Loop loop, Handler handler) {
        var added = new HttpLoop(this, io, loop, own.bodyBudget.forAnotherLoop());
        added.serveWith(handler);
        loops.add(added);
        return added;
    }

    public void remove(HttpLoop empty) {
        loops.remove(empty);
    }

    /** Deals the connections that bring batches out among these client loops. With none, they come back to the node's. */
    public void spreadOver(List<HttpLoop> clientLoops) {
        spread = !clientLoops.isEmpty();
        dealer.dealTo(spread ? clientLoops : List.of(own));
        for (HttpLoop loop : loops) loop.run(loop::dealAgain);
    }

    public Future<Void> bind(ChannelFactory<ServerChannel> channels, InetSocketAddress address) {
        return new ServerBootstrap()
                .group(own.io)
                .channelFactory(channels)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                // Netty's epoll takes the accepted descriptor for a short read, and so would accept one connection a
                // pass.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_PASS))
                .handler(new Acceptor())
                // The bootstrap insists on one, but the acceptor passes it no connection.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address);
    }

    /** Only the node's loop may ask. */
    boolean isSpread() {
        return spread;
    }

    /** Any loop may call it. */
    void failedClients() {
        own.run(() -> own.handler().overloaded());
    }

    boolean isFull() {
        return trusted.get() >= limits.connections();
    }

    void countTrusted(Channel channel) {
        trusted.incrementAndGet();
        channel.closeFuture().addListener(_ -> trusted.decrementAndGet());
    }

    boolean secure() {
        return certificate != null;
    }

    ReplyBudget replyBudget() {
        return replyBudget;
    }

    void countReply(int status) {
        if (repliesByStatus.get(status) instanceof Metrics.Counter counter) counter.add(1);
        else
            own.run(() -> {
                repliesByStatus.set(
                        status,
                        metrics.counter(
                                "braid_http_replies_total", "Answers to requests", "status", Integer.toString(status)));
                countReply(status);
            });
    }

    /** The oldest connection without a token makes way, so that strangers can't shut out a probe. */
    private void admit(Channel channel) {
        int excess = open.get() - limits.connections();
        if (excess >= HttpLimits.MOST_TURNED_AWAY) {
            HttpLoop crowded = Collections.max(loops, Comparator.comparingInt(HttpLoop::strangers));
            crowded.run(crowded::evictOldestStranger);
            own.handler().overloaded();
        }
        if (excess >= HttpLimits.MOST_EXCESS) {
            channel.unsafe().closeForcibly();
            return;
        }
        countOpen(1);
        HttpLoop loop = dealer.deal(0);
        loop.run(() -> {
            channel.config().setWriteBufferWaterMark(UNSENT_BYTES).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            if (certificate != null)
                channel.pipeline().addLast(certificate.newHandler(channel.alloc(), handshakes.forConnection()));
            else channel.config().setRecvByteBufAllocator(input);
            loop.admit(channel);
            channel.closeFuture().addListener(_ -> countOpen(-1));
        });
    }

    private void countOpen(int change) {
        open.addAndGet(change);
        connectionRoom.add(change * HttpLimits.CONNECTION_BYTES);
    }

    /** A pass that accepts all it may leaves others in the kernel's backlog, which drops them in silence once it is full. */
    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private int acceptedInPass;

        /** When the backlog was last empty, and how many have come from it since. */
        private long emptyNanos = own.loop.nanos();

        private long acceptedSinceEmpty;

        @Override
        public void channelRead(ChannelHandlerContext context, Object connection) {
            acceptedInPass++;
            admit((Channel) connection);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            acceptedSinceEmpty += acceptedInPass;
            if (acceptedSinceEmpty >= BACKLOG) own.handler().overloaded();
            if (acceptedInPass < ACCEPTS_PER_PASS) emptied();
            else leftSome();
            acceptedInPass = 0;
            context.fireChannelReadComplete();
        }

        /** It may have taken the very last, and then no other pass comes to say so. */
        private void leftSome() {
            moves.newOnesWait(OptionalLong.of(emptyNanos));
            long soFar = acceptedSinceEmpty, sinceNanos = emptyNanos;
            own.loop.afterPendingInput(() -> {
                if (acceptedSinceEmpty == soFar && emptyNanos == sinceNanos) emptied();
            });
        }

        private void emptied() {
            moves.newOnesWait(OptionalLong.empty());
            emptyNanos = own.loop.nanos();
            acceptedSinceEmpty = 0;
        }
    }
}
