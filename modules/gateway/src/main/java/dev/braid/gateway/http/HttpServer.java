package dev.braid.gateway.http;

import dev.braid.platform.Metrics;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections on the node's loop, and holds them to their limits. Every request is handled there too, but a node
 * with many clients leaves their system calls, and TLS, to a second thread.
 */
public final class HttpServer {
    private static final int TICK_SECONDS = 2;

    /** Room for every probe of a site to reconnect at once. The kernel may grant less. */
    private static final int BACKLOG = 16_384;

    private static final int ACCEPTS_PER_PASS = 1024;

    /** Fewer clients cost the loop less than the hand-offs between two threads would. */
    private static final int MOST_SOCKETS_ON_LOOP = 256;

    /** How many clients past the limit get a 429 at a time, before further ones are just closed. */
    private static final int MOST_TURNED_AWAY = 256;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    private static final int READ_BYTES = 64 << 10, READS_PER_PASS = 32;

    /** Serves requests. */
    public interface Handler {
        void serve(Exchange exchange);

        /** The server has refused a request before serving it. Its body is still to come. */
        default void turnedAway(Exchange exchange) {}

        /** The server may have dropped a connection unread. */
        default void overloaded() {}
    }

    final KnownHeads knownHeads = new KnownHeads();

    // Every connection on the loop uses this same memory, which so stays in the processor's cache.
    private final ReusedReceiveBuffer input = new ReusedReceiveBuffer(READ_BYTES, 1, READS_PER_PASS);
    private final ByteBuf output = Unpooled.directBuffer();

    private final HttpLimits limits;
    private final @Nullable Certificate certificate;

    private final Metrics metrics;
    private final BodyBudget bodyBudget;
    private final ReplyBudget replyBudget;
    private final Set<HttpConnection> trusted = new LinkedHashSet<>();
    private final SequencedSet<HttpConnection> strangers = new LinkedHashSet<>();
    private final Metrics.@Nullable Counter[] repliesByStatus = new Metrics.Counter[600];
    private Handler handler = _ -> {
        throw new Refusal(503, "this node is not ready yet");
    };

    public HttpServer(HttpLimits limits, @Nullable Certificate certificate, Metrics metrics) {
        this.limits = limits;
        this.certificate = certificate;
        this.metrics = metrics;

        bodyBudget = new BodyBudget(limits.bodyBytes());
        replyBudget = new ReplyBudget(limits.bodyBytes());
        metrics.gauge("braid_http_connections", "Open client connections", () -> trusted.size() + strangers.size());
        metrics.gauge("braid_http_body_bytes", "Memory held by requests that await an answer", bodyBudget::usedBytes);
    }

    public void serveWith(Handler handler) {
        this.handler = handler;
    }

    /** @param socketThread gives the second thread, or the loop itself if the machine has one core */
    public Future<Void> bind(
            EventLoop loop,
            Supplier<EventLoop> socketThread,
            ChannelFactory<ServerChannel> channels,
            InetSocketAddress address) {
        loop.scheduleWithFixedDelay(this::tick, TICK_SECONDS, TICK_SECONDS, TimeUnit.SECONDS);
        return new ServerBootstrap()
                .group(loop)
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
                .handler(new Acceptor(loop, socketThread))
                // The bootstrap insists on one, but the acceptor passes it no connection.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address);
    }

    void serve(HttpConnection connection, Exchange exchange) {
        if (trusted.size() >= limits.connections() && !trusted.contains(connection))
            exchange.breakOff(turnAway(exchange, "this node has too many connections; try another node"));
        else if (exchange.request().route() instanceof Consumer<Exchange> route) route.accept(exchange);
        else handler.serve(exchange);
    }

    /** Tells the handler whose request will get this refusal. */
    Refusal turnAway(Exchange exchange, String reason) {
        try {
            handler.turnedAway(exchange);
        } catch (Refusal _) {
            // It would have been refused anyway, so nobody waits for its source.
        }
        return new Refusal(429, reason);
    }

    /** An empty buffer, unless some reply in it has yet to leave. */
    @Nullable
    ByteBuf takeOutput() {
        return output.refCnt() > 1 ? null : output.clear().retain();
    }

    void trust(HttpConnection connection) {
        if (strangers.remove(connection)) trusted.add(connection);
    }

    void forget(HttpConnection connection) {
        strangers.remove(connection);
        trusted.remove(connection);
    }

    boolean secure() {
        return certificate != null;
    }

    ReplyBudget replyBudget() {
        return replyBudget;
    }

    BodyBudget bodyBudget() {
        return bodyBudget;
    }

    void countReply(int status) {
        Metrics.Counter counter = repliesByStatus[status];
        if (counter == null)
            repliesByStatus[status] = counter = metrics.counter(
                    "braid_http_replies_total", "Answers to requests", "status", Integer.toString(status));
        counter.add(1);
    }

    /** The oldest connection without a token makes way, so that strangers can't shut out a probe. */
    @SuppressWarnings("deprecation") // Netty offers no other way to run a handler off its channel's thread.
    private void admit(Channel channel, EventLoop loop, EventLoop socketLoop, ReadAheadLimit readAhead) {
        if (trusted.size() + strangers.size() >= limits.connections() + MOST_TURNED_AWAY) {
            strangers.removeFirst().evict();
            handler.overloaded();
        }
        var connection = new HttpConnection(this, limits, channel, loop);
        strangers.add(connection);
        channel.config().setWriteBufferWaterMark(UNSENT_BYTES).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        if (certificate != null) channel.pipeline().addLast(certificate.newHandler(channel.alloc()));
        else if (socketLoop.equals(loop)) channel.config().setRecvByteBufAllocator(input);
        if (socketLoop.equals(loop)) channel.pipeline().addLast(connection);
        else channel.pipeline().addLast(readAhead).addLast(loop, connection);
        socketLoop.register(channel);
    }

    private void tick() {
        bodyBudget.trim();
        for (HttpConnection connection : List.copyOf(strangers)) connection.tick(TICK_SECONDS);
        for (HttpConnection connection : List.copyOf(trusted)) connection.tick(TICK_SECONDS);
    }

    /** A pass that accepts all it may leaves others in the kernel's backlog, which drops them in silence once it is full. */
    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final EventLoop loop;
        private final Supplier<EventLoop> socketThread;
        private final ReadAheadLimit readAhead;
        private final AtomicInteger descriptors = new AtomicInteger();
        private int accepted;

        Acceptor(EventLoop loop, Supplier<EventLoop> socketThread) {
            this.loop = loop;
            this.socketThread = socketThread;
            readAhead = new ReadAheadLimit(loop);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object connection) {
            accepted++;
            var channel = (Channel) connection;
            // An evicted connection keeps its descriptor until the second thread gets round to closing it.
            if (descriptors.get() >= limits.connections() + 2 * MOST_TURNED_AWAY) {
                channel.unsafe().closeForcibly();
                handler.overloaded();
                return;
            }
            descriptors.incrementAndGet();
            boolean crowded = trusted.size() + strangers.size() >= MOST_SOCKETS_ON_LOOP;
            admit(channel, loop, crowded ? socketThread.get() : loop, readAhead);
            channel.closeFuture().addListener(_ -> descriptors.decrementAndGet());
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (accepted >= ACCEPTS_PER_PASS) handler.overloaded();
            accepted = 0;
            context.fireChannelReadComplete();
        }
    }
}
