package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/1.1. Pipelined batches are served side by side, and answered in order. Any other request waits for those before it,
 * and the connection stops reading meanwhile.
 */
final class HttpConversation implements Conversation {
    private static final int MOST_AT_ONCE = 64;

    /** The longest address and headers, with the decoder's copy of a line. */
    private static final int MOST_HEAD_BYTES = 20 << 10;

    /** Well within any grace, and longer than receipts take. */
    private static final long STALL_NANOS = 150_000_000;

    private final HttpConnection connection;
    private final RequestReader reader;
    private final Deque<Exchange> exchanges = new ArrayDeque<>(2);
    /** Those that may count towards the limit. One that only waits for its turn to be answered doesn't, or a slow reply would hide all later batches. */
    private final Deque<Exchange> working = new ArrayDeque<>(2);

    private @Nullable Request waiting;
    private boolean unreadable;
    private boolean watchingForStall;
    private long begun;

    HttpConversation(HttpConnection connection) {
        this(connection, new RequestReader(connection.loop.knownHeads), null);
    }

    private HttpConversation(HttpConnection connection, RequestReader reader, @Nullable Request waiting) {
        this.connection = connection;
        this.reader = reader;
        this.waiting = waiting;
    }

    @Override
    public boolean advance(ByteBuf input) {
        retire();
        if (connection.isClosing()) waiting = null;
        if (waiting != null) return beginIfAllowed(waiting);
        if (connection.isClosing() || unreadable) {
            input.skipBytes(input.readableBytes());
            return false;
        }
        Exchange last = exchanges.peekLast();
        if (last != null && !last.received()) return readBody(input, last);
        if (!input.isReadable()) return false;
        waiting = reader.head(input);
        return waiting != null;
    }

    /** Replies go in order, so {@link #advance} finds the next. */
    @Override
    public void answered(Exchange exchange) {}

    @Override
    public void writable() {
        if (!exchanges.isEmpty()) exchanges.element().writable();
    }

    @Override
    public boolean isHoldingBack() {
        return waiting != null;
    }

    @Override
    public int headBytes() {
        return waiting != null || reader.isInAHead() ? MOST_HEAD_BYTES : 0;
    }

    @Override
    public boolean canMove() {
        return exchanges.isEmpty() && !unreadable && (waiting == null || needsNodesLoop());
    }

    @Override
    public boolean needsNodesLoop() {
        return waiting != null && !waiting.isBatch;
    }

    @Override
    public Conversation handOver(HttpConnection next) {
        return new HttpConversation(next, reader.movedTo(next.loop.knownHeads), waiting);
    }

    @Override
    public Collection<Exchange> exchanges() {
        return exchanges;
    }

    @Override
    public @Nullable Exchange newest() {
        return exchanges.peekLast();
    }

    private boolean beginIfAllowed(Request request) {
        if (!connection.channel.isWritable()) return false;
        if (!mayJoinOthers(request)) {
            watchForStall();
            return false;
        }
        if (needsNodesLoop() && !connection.loop.isNodesOwn()) return false;
        waiting = null;
        var exchange = new Exchange(connection, request, begun++, reader.declaredBytes());
        exchange.mark = reader.mark();
        exchanges.add(exchange);
        working.add(exchange);
        if (hasFailed(exchange)) return true;
        connection.serve(exchange);
        if (connection.isTrusted()) reader.rememberHead();
        return true;
    }

    private boolean mayJoinOthers(Request request) {
        Exchange last = exchanges.peekLast();
        if (last == null) return true;
        if (!last.keepAlive() || !last.request().isBatch || !request.isBatch) return false;
        if (working.size() == MOST_AT_ONCE) working.removeIf(Exchange::answered);
        return working.size() < MOST_AT_ONCE && connection.keepRoomForReplies(exchanges.size() + 1 - MOST_AT_ONCE);
    }

    /** Batches that this node leaves unread are no silence of their sources. A keyed one-off may be waiting for the seal that needs them. */
    private void watchForStall() {
        if (watchingForStall || !connection.isTrusted() || !exchanges.element().request().isBatch) return;
        watchingForStall = true;
        long begunThen = begun;
        connection.loop.loop.schedule(STALL_NANOS, () -> {
            watchingForStall = false;
            if (waiting == null || connection.hasMoved()) return;
            if (begun == begunThen) {
                connection.server.failedClients();
                working.removeIf(exchange -> exchange.request().header("idempotency-key") != null);
            }
            connection.resume();
        });
    }

    private boolean readBody(ByteBuf input, Exchange exchange) {
        ByteBuf piece = reader.piece(input);
        if (piece == null) return hasFailed(exchange);
        try {
            connection.receive(exchange, piece, reader.isBetweenRequests());
        } finally {
            piece.release();
        }
        return true;
    }

    private boolean hasFailed(Exchange exchange) {
        HttpError failure = reader.failure();
        if (failure == null) return false;
        unreadable = true;
        connection.progressed();
        exchange.breakOff(failure);
        return true;
    }

    /** Closing with a request unread would reset the connection, and could destroy the answer on its way. */
    private void retire() {
        for (Exchange first; (first = exchanges.peek()) != null && first.answered(); ) {
            if (first.takeReply() instanceof Exchange.Reply reply) write(first, reply);
            if (!first.received()) return;
            exchanges.remove();
            if (first.equals(working.peek())) working.remove();
            connection.keepRoomForReplies(exchanges.size() - MOST_AT_ONCE);
            connection.progressed();
            if (!first.keepAlive()) connection.closeAfterReplies();
        }
    }

    private void write(Exchange exchange, Exchange.Reply reply) {
        byte[] content = reply.content();
        connection.write(exchange.replyHeaders.encode(
                reply.status(), reply.contentType(), content.length, exchange.keepAlive()));
        connection.writeContent(content, exchange.request().isHead ? content.length : 0);
        if (exchanges.size() == 1) connection.flush();
        else connection.flushSoon();
    }
}
