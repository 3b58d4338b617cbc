package dev.braid.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Pipelined batches are served side by side, and answered in order. Any other request waits for
 * those before it, and the connection stops reading meanwhile. An exception here costs only the request, so handlers enter a node's state machines through {@link Loop#defer}.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** Netty closes a connection that has over 128 requests unanswered. */
    private static final int MOST_AT_ONCE = 64;

    /** How long a client may leave large replies unread while the room for them is short. */
    private static final int CROWDING_SECONDS = 3;

    private final HttpServer server;
    private final HttpLimits limits;
    private final Channel channel;
    private final Executor loop;
    private final Queue<HttpObject> waiting = new ArrayDeque<>(2);
    private final Deque<Exchange> exchanges = new ArrayDeque<>(2);
    private boolean flushing;
    private boolean proceeding;
    private boolean closing;
    private boolean trusted;
    private boolean paused;
    private boolean posting;

    /** How long the present exchange, or the wait for one, has lasted. Counted, so that a paused node blames nobody. */
    private int stateSeconds;

    private int stalledSeconds;
    private int silentSeconds;
    private long unreadBytes;

    HttpConnection(HttpServer server, HttpLimits limits, Channel channel, Executor loop) {
        this.loop = loop;
        this.server = server;
        this.limits = limits;
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        silentSeconds = 0;
        waiting.add((HttpObject) message);
        proceed();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) return;
        stalledSeconds = 0;
        if (!exchanges.isEmpty()) exchanges.element().writable();
        proceed();
    }

    /**
     * The client has hung up. An orderly close would tie up its port for a minute, and probes that abandon their hedged
     * requests would soon have no port left. A reset frees it at once.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) return;
        for (Exchange exchange : List.copyOf(exchanges)) exchange.clientLeft();
        if (posting) reset(channel);
        else channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        server.forget(this);
        closing = true;
        for (Exchange exchange : List.copyOf(exchanges)) exchange.clientLeft();
        proceed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // An error such as a full heap may have left the node's state half changed.
        if (cause instanceof Error)
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), cause);
        if (!(cause instanceof IOException || cause instanceof DecoderException))
            LOG.warn("Closing a client's connection", cause);
        channel.close();
    }

    /** Does whatever has become possible. Answers call it too, so it must not nest. */
    void proceed() {
        if (proceeding) return;
        proceeding = true;
        try {
            for (retire(); !waiting.isEmpty() && accepts(waiting.element()); retire()) {
                HttpObject next = waiting.remove();
                try {
                    if (!closing) handle(next);
                } finally {
                    ReferenceCountUtil.release(next);
                }
            }
        } finally {
            proceeding = false;
        }
        if (paused == waiting.isEmpty()) {
            paused = !paused;
            channel.config().setAutoRead(!paused);
        }
    }

    void tick(int seconds) {
        stateSeconds += seconds;
        silentSeconds = paused ? 0 : silentSeconds + seconds;
        stalledSeconds = channel.isWritable() ? 0 : stalledSeconds + seconds;
        Exchange current = exchanges.peekLast();
        boolean crowdsOthersOut = unreadBytes > 0 && server.replyBudget().isShort();
        if (stalledSeconds
                > (crowdsOthersOut ? Math.min(CROWDING_SECONDS, limits.stalledSeconds()) : limits.stalledSeconds())) {
            reset(channel);
        } else if (current == null) {
            if (stateSeconds > (trusted && !closing ? limits.idleSeconds() : limits.strangerSeconds())) channel.close();
        } else if (!current.received()
                && (silentSeconds > limits.bodySeconds()
                        || stateSeconds > limits.secondsForBody(current.receivedBytes()))) {
            if (current.answered()) channel.close();
            else current.breakOff(new Refusal(408, "the body came too slowly"));
            stateSeconds = silentSeconds = 0;
        }
    }

    void trust() {
        if (!trusted) server.trust(this);
        trusted = true;
    }

    /** Under TLS an orderly close would say that a reply is complete. */
    void evict() {
        if (exchanges.isEmpty()) channel.close();
        else reset(channel);
    }

    boolean secure() {
        return server.secure();
    }

    BodyBudget bodyBudget() {
        return server.bodyBudget();
    }

    boolean takeReplyRoom(int bytes) {
        if (!server.replyBudget().tryTake(bytes)) return false;
        unreadBytes += bytes;
        return true;
    }

    void releaseReplyRoom(int bytes) {
        unreadBytes -= bytes;
        server.replyBudget().release(bytes);
    }

    void countReply(int status) {
        server.countReply(status);
    }

    /** Closes at once, and tells the client that something is missing. */
    static void reset(Channel channel) {
        trySet(channel, ChannelOption.SO_LINGER, 0);
        channel.pipeline().firstContext().close();
    }

    static <T> void trySet(Channel channel, ChannelOption<T> option, T value) {
        try {
            if (channel.isOpen()) channel.config().setOption(option, value);
        } catch (ChannelException refused) {
            LOG.debug("Could not set {}", option, refused);
        }
    }

    private boolean accepts(HttpObject next) {
        Exchange last = exchanges.peekLast();
        if (closing || (last != null && !last.received())) return true;
        if (!channel.isWritable()) return false;
        if (last == null) return true;
        return exchanges.size() < MOST_AT_ONCE
                && last.keepAlive()
                && last.isBatch()
                && next instanceof HttpRequest head
                && Exchange.isBatch(head);
    }

    /** Closing with a request unread would reset the connection, and could destroy the answer on its way. */
    private void retire() {
        for (Exchange first; (first = exchanges.peek()) != null && first.answered(); ) {
            if (first.writeReply()) flushReplies();
            if (!first.received()) return;
            exchanges.remove();
            stateSeconds = 0;
            if (first.keepAlive() || closing) continue;
            closing = true;
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** The receipts of pipelined batches mostly come together, and then leave in one packet. */
    private void flushReplies() {
        if (flushing) return;
        if (exchanges.size() == 1) {
            channel.flush();
            return;
        }
        flushing = true;
        loop.execute(() -> {
            flushing = false;
            channel.flush();
        });
    }

    private void handle(HttpObject message) {
        if (message instanceof HttpRequest head) {
            exchanges.add(new Exchange(this, channel, head));
            posting = head.method().equals(HttpMethod.POST);
            stateSeconds = 0;
        }
        Exchange current = exchanges.getLast();
        try {
            if (message.decoderResult().isFailure()) current.breakOff(malformed(message));
            else if (message instanceof HttpContent piece)
                current.receive(piece.content(), piece instanceof LastHttpContent);
            else server.serve(this, current);
        } catch (Refusal refusal) {
            current.refuse(refusal);
        } catch (RuntimeException bug) {
            LOG.error("A request failed, and no other is affected", bug);
            current.refuse(new Refusal(500, "the node failed at this request; its log has the cause"));
        }
    }

    /** The decoder's own message could quote a token. */
    private static Refusal malformed(HttpObject message) {
        return message.decoderResult().cause() instanceof TooLongFrameException
                ? new Refusal(431, "the request's address or headers are too long")
                : new Refusal(400, "this is not a well-formed HTTP request");
    }
}
