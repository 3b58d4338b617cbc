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

    private final HttpConnection connection;
    private final RequestReader reader;
    private final Deque<Exchange> exchanges = new ArrayDeque<>(2);
    private @Nullable Request waiting;
    private boolean unreadable;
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
        if (!connection.channel.isWritable() || !mayJoinOthers(request)) return false;
        if (needsNodesLoop() && !connection.loop.isNodesOwn()) return false;
        waiting = null;
        var exchange = new Exchange(connection, request, begun++, reader.declaredBytes());
        exchanges.add(exchange);
        if (hasFailed(exchange)) return true;
        connection.serve(exchange);
        if (connection.isTrusted()) reader.rememberHead();
        return true;
    }

    private boolean mayJoinOthers(Request request) {
        Exchange last = exchanges.peekLast();
        if (last == null) return true;
        if (exchanges.size() >= MOST_AT_ONCE || !last.keepAlive()) return false;
        return last.request().isBatch && request.isBatch;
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
