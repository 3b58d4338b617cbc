package dev.braid.gateway.http;

import dev.braid.platform.ByteDates;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: the bytes each way, and its time limits. What the bytes mean is up to its {@link Conversation}. An
 * exception here costs only the request, so handlers enter a node's state machines through {@code Loop.defer}.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** Replies gather up to this size before they leave. */
    private static final int FULL_OUTPUT_BYTES = 16 << 10;

    /** An upload that brings this much at once may be waiting for room in the socket. */
    private static final int LARGE_READ_BYTES = 8 << 10;

    /** How long a client may leave large replies unread while the room for them is short. */
    private static final int CROWDING_SECONDS = 3;

    /** So much is read behind a call that waits for its turn, since changes count as of when they came. */
    private static final int READ_AHEAD_BYTES = 192 << 10;

    private static final long MOVE_RETRY_NANOS = 100_000_000;

    final HttpLoop loop;
    final HttpServer server;
    final Channel channel;

    private final HttpLimits limits;

    private Conversation conversation;

    /** What has come, and the conversation could not take yet. */
    private ByteBuf input = Unpooled.EMPTY_BUFFER;

    private ByteDates dates = new ByteDates(System.nanoTime());
    private long readBytes;
    private int id = ThreadLocalRandom.current().nextInt();
    private @Nullable ByteBuf output;
    private boolean flushDue;
    private @Nullable ByteBuf consuming;
    private boolean closing;
    private boolean trusted;
    private boolean paused;
    private boolean posting;

    /** How long the present exchange, or the wait for one, has lasted. Counted, so that a paused node blames nobody. */
    private int stateSeconds;

    private int stalledSeconds;
    private int silentSeconds;
    private long unreadBytes;
    private int queuedReplies;

    private long batchBytes;
    private long lastTicksBatchBytes;
    private @Nullable HttpLoop destination;

    /** Until this loop has read what came while the connection was on its way here, it moves no further. */
    private boolean arriving;

    private boolean retryingMove;

    /** What stands for the socket on its next loop, once it has begun to move. */
    private @Nullable CompletableFuture<HttpConnection> successor;

    HttpConnection(HttpLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
        server = loop.server;
        limits = server.limits;
        conversation = new HttpConversation(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        silentSeconds = 0;
        var bytes = (ByteBuf) message;
        dates.advanceTo(readBytes - input.readableBytes() - 1);
        dates.mark(readBytes, System.nanoTime());
        readBytes += bytes.readableBytes();
        boolean isLarge = bytes.readableBytes() >= LARGE_READ_BYTES;
        try {
            consume(input.isReadable() ? input.discardReadBytes().writeBytes(bytes) : bytes);
        } finally {
            bytes.release();
        }
        if (isLarge && conversation.newest() instanceof Exchange upload && !upload.received()) loop.loop.hurryClients();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) return;
        loop.loop.hurryClients();
        stalledSeconds = 0;
        conversation.writable();
        consume(input);
    }

    /**
     * The client has hung up. An orderly close would tie up its port for a minute, and probes that abandon their hedged
     * requests would soon have no port left. A reset frees it at once.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) return;
        stay();
        for (Exchange exchange : List.copyOf(conversation.exchanges())) exchange.clientLeft();
        if (posting) reset(channel);
        else channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.forget(this);
        closing = true;
        keepRoomForReplies(0);
        for (Exchange exchange : List.copyOf(conversation.exchanges())) exchange.clientLeft();
        consume(input);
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

    /** Hands a new request to the server. */
    void serve(Exchange exchange) {
        posting = exchange.request().isPost;
        stateSeconds = 0;
        try {
            loop.serve(this, exchange);
        } catch (RuntimeException failure) {
            refuse(exchange, failure);
        }
    }

    void receive(Exchange exchange, ByteBuf piece, boolean last) {
        if (exchange.request().isBatch && trusted) countBatchBytes(piece.readableBytes());
        try {
            exchange.receive(piece, last);
        } catch (RuntimeException failure) {
            refuse(exchange, failure);
        }
    }

    void answered(Exchange exchange) {
        if (exchange.request().isBatch && trusted) loop.lostReplies.replied(channel);
        conversation.answered(exchange);
        consume(input);
    }

    void resume() {
        consume(input);
    }

    /** Sets the room for the small replies that wait behind a slow one, beyond those that any connection may have. False if there is none. */
    boolean keepRoomForReplies(int count) {
        int more = (closing ? 0 : Math.max(0, count)) - queuedReplies;
        if (more > 0 && !server.replyBudget().tryTakeSpare(more * ReplyBudget.LARGE_BYTES)) return false;
        if (more < 0) server.replyBudget().release(-more * ReplyBudget.LARGE_BYTES);
        queuedReplies += more;
        return true;
    }

    /** Starts the time limits afresh. */
    void progressed() {
        stateSeconds = 0;
    }

    void switchTo(Conversation next) {
        conversation = next;
    }

    /** A buffer to add about so many bytes to, which leave at the next flush. */
    ByteBuf output(int bytes) {
        if (output != null && output.readableBytes() >= FULL_OUTPUT_BYTES) flush();
        ByteBuf buffer = output != null ? output : loop.takeOutput();
        output = buffer != null ? buffer : channel.alloc().ioBuffer(bytes);
        return output;
    }

    void write(byte[] bytes) {
        output(bytes.length).writeBytes(bytes);
    }

    void send(byte[] bytes) {
        write(bytes);
        flush();
    }

    /** Writes a reply's content from an offset on. A large one has taken room, which it keeps until the client has it. */
    void writeContent(byte[] content, int offset) {
        int length = content.length - offset;
        if (content.length <= ReplyBudget.LARGE_BYTES) {
            output(length).writeBytes(content, offset, length);
            return;
        }
        passOutputOn();
        channel.write(Unpooled.wrappedBuffer(content, offset, length)).addListener(_ -> {
            unreadBytes -= content.length;
            server.replyBudget().release(content.length);
        });
    }

    void flush() {
        passOutputOn();
        channel.flush();
    }

    /** The receipts of a connection's batches mostly come together, and then leave in one packet. */
    void flushSoon() {
        if (flushDue) return;
        flushDue = true;
        loop.io.execute(() -> {
            flushDue = false;
            if (!hasMoved()) flush();
        });
    }

    /** Takes no more requests, and closes once the replies so far have left. */
    void closeAfterReplies() {
        if (closing) return;
        closing = true;
        passOutputOn();
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    int id() {
        return id;
    }

    long waitedNanos() {
        int unreadBytes = Objects.requireNonNullElse(consuming, input).readableBytes();
        return System.nanoTime() - dates.advanceTo(readBytes - unreadBytes - 1);
    }

    boolean isClosing() {
        return closing;
    }

    boolean isTrusted() {
        return trusted;
    }

    void tick(int seconds) {
        lastTicksBatchBytes = batchBytes;
        batchBytes = 0;
        stateSeconds += seconds;
        silentSeconds = paused ? 0 : silentSeconds + seconds;
        stalledSeconds = channel.isWritable() ? 0 : stalledSeconds + seconds;
        Exchange current = conversation.newest();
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
            else current.breakOff(new HttpError(408, "the body came too slowly"));
            stateSeconds = silentSeconds = 0;
        }
    }

    void trust() {
        if (trusted) return;
        trusted = true;
        loop.trust(this);
        server.countTrusted(channel);
    }

    long recentBatchBytes() {
        return lastTicksBatchBytes + batchBytes;
    }

    /** It moves as soon as its conversation allows. */
    void moveTo(HttpLoop next) {
        destination = next.equals(loop) ? null : next;
        consume(input);
    }

    boolean hasDestination() {
        return destination != null;
    }

    boolean hasMoved() {
        return successor != null;
    }

    /** Sends a reply after the connection, with the room that it has taken. */
    void follow(byte[] content, Consumer<Conversation> write) {
        int room = content.length > ReplyBudget.LARGE_BYTES ? content.length : 0;
        server.replyBudget().release(room);
        Objects.requireNonNull(successor)
                .thenAccept(next -> next.loop.run(() -> {
                    if (next.closing) return;
                    server.replyBudget().takeAgain(room);
                    next.unreadBytes += room;
                    write.accept(next.conversation);
                }));
    }

    /** Under TLS an orderly close would say that a reply is complete. */
    void evict() {
        if (!channel.isOpen() || hasMoved()) return;
        if (conversation.exchanges().isEmpty()) channel.close();
        else reset(channel);
    }

    boolean takeReplyRoom(int bytes) {
        if (!server.replyBudget().tryTake(bytes)) return false;
        unreadBytes += bytes;
        return true;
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

    /** Does whatever has become possible. Answers call it too, so it must not nest. */
    private void consume(ByteBuf bytes) {
        if (consuming != null) return;
        consuming = bytes;
        try {
            boolean more = true;
            while (!leavesNow() && more)
                more = conversation.advance(closing ? bytes.skipBytes(bytes.readableBytes()) : bytes);
        } finally {
            consuming = null;
        }
        if (!bytes.isReadable()) input = Unpooled.EMPTY_BUFFER;
        else if (!input.isReadable())
            input = Unpooled.buffer(bytes.readableBytes()).writeBytes(bytes);
        if (!hasMoved() && channel.isOpen())
            loop.unreadRequests.hold(this, input.capacity() + conversation.headBytes());
        boolean readsAhead = trusted && conversation.needsNodesLoop() && input.readableBytes() < READ_AHEAD_BYTES;
        if (!hasMoved() && paused != (conversation.isHoldingBack() && !readsAhead)) {
            paused = !paused;
            channel.config().setAutoRead(!paused);
        }
    }

    private void countBatchBytes(int bytes) {
        batchBytes += bytes;
        loop.countBatchBytes(bytes);
        if (destination == null && loop.isNodesOwn() && server.isSpread()) destination = server.dealer.deal(0);
    }

    /** Begins a move if one is due and possible. True from then on. */
    private boolean leavesNow() {
        if (hasMoved()) return true;
        HttpLoop next = conversation.needsNodesLoop() ? server.own : destination;
        if (next == null || next.equals(loop) || arriving || closing || !conversation.canMove()) return false;
        // A handshake's work on another thread resumes on the loop that began it.
        if (channel.pipeline().get(SslHandler.class) instanceof SslHandler tls
                && !tls.handshakeFuture().isDone()) return false;
        flush();
        if (channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark()) {
            retryMoveSoon();
            return false;
        }
        var moved = new CompletableFuture<HttpConnection>();
        successor = moved;
        Runnable ended = server.moves().begin();
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) handOver(next, moved, ended);
            else ended.run();
        });
        return true;
    }

    /** Netty can't move a channel whose replies have yet to leave. */
    private void retryMoveSoon() {
        if (retryingMove) return;
        retryingMove = true;
        loop.loop.schedule(MOVE_RETRY_NANOS, () -> {
            retryingMove = false;
            consume(input);
        });
    }

    /** The client's last requests still count, if it hangs up just as a move begins. */
    private void stay() {
        successor = null;
        arriving = true;
        consume(input);
    }

    private void handOver(HttpLoop next, CompletableFuture<HttpConnection> moved, Runnable ended) {
        channel.pipeline().remove(this);
        loop.forget(this);
        var arrived = new HttpConnection(next, channel);
        arrived.conversation = conversation.handOver(arrived);
        arrived.input = input;
        arrived.dates = dates;
        arrived.readBytes = readBytes;
        arrived.id = id;
        arrived.trusted = trusted;
        arrived.paused = paused;
        arrived.posting = posting;
        arrived.stateSeconds = stateSeconds;
        arrived.batchBytes = batchBytes;
        arrived.lastTicksBatchBytes = lastTicksBatchBytes;
        arrived.arriving = true;
        input = Unpooled.EMPTY_BUFFER;
        next.run(() -> {
            if (next.register(channel)) next.adopt(arrived);
            else arrived.closing = true;
            moved.complete(arrived);
            arrived.consume(arrived.input);
            next.loop.afterPendingInput(() -> {
                ended.run();
                arrived.arriving = false;
                arrived.consume(arrived.input);
            });
        });
    }

    /** A write may call back, and write more. */
    private void passOutputOn() {
        ByteBuf full = output;
        output = null;
        if (full != null) channel.write(full, channel.voidPromise());
    }

    private static void refuse(Exchange exchange, RuntimeException failure) {
        if (failure instanceof HttpError refusal) {
            exchange.refuse(refusal);
            return;
        }
        LOG.error("A request failed, and no other is affected", failure);
        exchange.refuse(new HttpError(500, "the node failed at this request; its log has the cause"));
    }
}
