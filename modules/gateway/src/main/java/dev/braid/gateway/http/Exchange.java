package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One request and its one answer, which may come before the body has been read, or after the client has left. */
public final class Exchange {
    /** After an early answer, a body up to this size is read and dropped to keep the connection. */
    private static final long MOST_SKIPPED_BYTES = 1 << 20;

    private final HttpConnection connection;
    private final Channel channel;
    private final HttpRequest head;
    private final Request request;
    private final HttpHeaders replyHeaders =
            DefaultHttpHeadersFactory.headersFactory().withNameValidation(false).newHeaders();
    private boolean keepAlive;
    private @Nullable Body body;
    private Consumer<Body> bodyReader = _ -> {};
    private @Nullable IntConsumer dropped;
    private @Nullable ReplyStream stream;
    private @Nullable FullHttpResponse unwritten;
    private int chargedBytes;
    private @Nullable Excerpt skipped;
    private Consumer<Excerpt> refused = _ -> {};
    private Consumer<byte[]> brokenOff = _ -> {};
    private boolean received;
    private boolean answering;
    private boolean answered;
    private boolean left;

    Exchange(HttpConnection connection, Channel channel, HttpRequest head) {
        this.connection = connection;
        this.channel = channel;
        this.head = head;
        request = new Request(head);
        keepAlive = head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
    }

    public Request request() {
        return request;
    }

    public boolean secure() {
        return connection.secure();
    }

    /** Says that the client has shown a token, so that its connection isn't closed to make room for another. */
    public void trustClient() {
        connection.trust();
    }

    /** Whether the client has hung up, so that an answer would reach nobody. */
    public boolean abandoned() {
        return left;
    }

    /** Calls the reader with the whole body, unless that is too big, too slow or cut short. The reply empties it. */
    public void readBody(int limitBytes, Consumer<Body> reader) {
        body = new Body(connection.bodyBudget(), limitBytes, HttpUtil.getContentLength(head, -1L));
        bodyReader = reader;
        if (HttpUtil.is100ContinueExpected(head))
            channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
                    channel.voidPromise());
    }

    /**
     * If there is no room for the body, and it can be skipped, the listener gets its length and owes the answer. Otherwise
     * that is a 429 at once.
     */
    public void onBodyDropped(IntConsumer listener) {
        dropped = listener;
    }

    /** One of these gets a part of a body that the reader will never see: for lack of room, or because the client left. */
    public void onBodyLost(Consumer<Excerpt> refused, Consumer<byte[]> brokenOff) {
        this.refused = refused;
        this.brokenOff = brokenOff;
    }

    /** Keeps just the ends of the body of a request that is refused unread. */
    public Excerpt skipBody() {
        skipped = new Excerpt();
        return skipped;
    }

    public Exchange header(CharSequence name, CharSequence value) {
        replyHeaders.set(name, value);
        return this;
    }

    public void reply(int status, String contentType, byte[] content) {
        if (answering) return;
        boolean open = channel.isActive();
        if (open && content.length > ReplyBudget.LARGE_BYTES) {
            if (!connection.takeReplyRoom(content.length)) {
                replyHeaders
                        .remove(HttpHeaderNames.CONTENT_ENCODING)
                        .remove(HttpHeaderNames.ETAG)
                        .remove(HttpHeaderNames.CACHE_CONTROL);
                refuse(new Refusal(503, "this node holds too many replies that haven't been read; ask again"));
                return;
            }
            chargedBytes = content.length;
        }
        answering = true;
        if (open) {
            if (!received && !canSkipBody()) keepAlive = false;
            if (status == 429 || status == 503) header(HttpHeaderNames.RETRY_AFTER, "1");
            if (status == 401) header(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            describe(contentType).setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
            unwritten = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(status),
                    Unpooled.wrappedBuffer(content),
                    replyHeaders,
                    EmptyHttpHeaders.INSTANCE);
        }
        connection.countReply(status);
        finishAnswer();
    }

    public void refuse(Refusal refusal) {
        reply(refusal.status(), Json.CONTENT_TYPE, refusal.json());
    }

    /** Prepares a 200 of unknown length. Until its first flush, {@link #refuse} may still take its place. */
    public ReplyStream stream(String contentType, ReplyStream.Listener listener) {
        var opened = new ReplyStream(this, channel, contentType, listener);
        stream = opened;
        if (left) closeStream();
        return opened;
    }

    /** A default nginx asks in HTTP/1.0, which has no chunks, and holds a reply back unless it is told not to. */
    void beginStream(String contentType) {
        answering = true;
        describe(contentType).set("x-accel-buffering", "no");
        if (!replyHeaders.contains(HttpHeaderNames.CACHE_CONTROL))
            header(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform");
        if (hasChunks()) header(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        channel.write(
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, replyHeaders),
                channel.voidPromise());
        connection.countReply(200);
    }

    boolean hasChunks() {
        return head.protocolVersion().isKeepAliveDefault();
    }

    /** Batches may be saved in any order, and their replies are whole, so one need not wait for another. */
    static boolean isBatch(HttpRequest head) {
        return head.method().equals(HttpMethod.POST)
                && head.uri().startsWith("/v1/streams/")
                && !HttpUtil.is100ContinueExpected(head);
    }

    boolean isBatch() {
        return isBatch(head);
    }

    /** Call once all earlier replies have been written. False if there was nothing to write. */
    boolean writeReply() {
        FullHttpResponse reply = unwritten;
        unwritten = null;
        if (reply == null) return false;
        if (chargedBytes == 0) channel.write(reply, channel.voidPromise());
        else channel.write(reply).addListener(_ -> connection.releaseReplyRoom(chargedBytes));
        return true;
    }

    void finishAnswer() {
        answered = true;
        releaseBody();
        closeStream();
        connection.proceed();
    }

    void receive(ByteBuf piece, boolean last) {
        received = last;
        if (skipped != null) skipped.add(piece, last);
        Body incoming = body;
        if (incoming == null) return;
        if (!incoming.append(piece)) {
            skipped = incoming.excerpt(false);
            skipped.add(piece, last);
            refused.accept(skipped);
            dropBody();
        } else if (last) bodyReader.accept(incoming);
    }

    /** Nothing more of the request will be understood, so the connection ends with the answer. */
    void breakOff(Refusal refusal) {
        keepAlive = false;
        refuse(refusal);
    }

    void writable() {
        if (stream != null) stream.resume();
    }

    void clientLeft() {
        left = true;
        if (!received && body != null) {
            brokenOff.accept(body.head());
            releaseBody();
        }
        closeStream();
    }

    boolean received() {
        return received;
    }

    int receivedBytes() {
        return body == null ? 0 : body.size();
    }

    boolean answered() {
        return answered;
    }

    boolean keepAlive() {
        return keepAlive;
    }

    private HttpHeaders describe(String contentType) {
        if (!keepAlive) header(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        return replyHeaders.set(HttpHeaderNames.CONTENT_TYPE, contentType);
    }

    private boolean canSkipBody() {
        return !HttpUtil.is100ContinueExpected(head)
                && !HttpUtil.isTransferEncodingChunked(head)
                && keepAlive
                && HttpUtil.getContentLength(head, 0L) <= MOST_SKIPPED_BYTES;
    }

    private void dropBody() {
        releaseBody();
        if (dropped == null || !canSkipBody())
            throw new Refusal(429, "this node holds too many request bodies; send it again, here or to another node");
        dropped.accept(HttpUtil.getContentLength(head, 0));
    }

    private void releaseBody() {
        if (body != null) body.release();
        body = null;
    }

    private void closeStream() {
        ReplyStream open = stream;
        stream = null;
        if (open != null) open.close();
    }
}
