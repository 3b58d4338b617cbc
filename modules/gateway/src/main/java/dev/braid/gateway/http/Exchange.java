package dev.braid.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One request and its one answer, which may come before the body has been read, or after the client has left. */
public final class Exchange {
    /** After an early answer, a body up to this size is read and dropped to keep the connection. */
    private static final long MOST_SKIPPED_BYTES = 1 << 20;

    /** A refused body earns time like any other, or closing would destroy the refusal. But not without end. */
    private static final int MOST_TIMED_BYTES = 32 << 20;

    static final int NO_CONTENT = 204;

    /** As in nginx's logs. Only the metrics show it. */
    private static final int CLIENT_LEFT = 499;

    /** An answer of known length. */
    record Reply(int status, String contentType, byte[] content) {}

    final ReplyHeaders replyHeaders = new ReplyHeaders();

    /** Counted from 0 on its connection. */
    final long number;

    @Nullable
    String mark, givenMark;

    private final HttpConnection connection;
    private final Request request;
    private final long declaredBytes;
    private boolean keepAlive;
    private @Nullable Body body;
    private Consumer<Body> bodyReader = _ -> {};
    private @Nullable IntConsumer dropped;
    private @Nullable BiConsumer<Exchange, HttpError> notFound;
    private @Nullable ReplyStream stream;
    private @Nullable Reply unwritten;
    private @Nullable Excerpt skipped;
    private Consumer<Excerpt> refused = _ -> {};
    private Consumer<byte[]> brokenOff = _ -> {};
    private int receivedBytes;
    private Runnable whenLeft = () -> {};
    private Runnable whenOver = () -> {};
    private boolean received;
    private boolean answering;
    private boolean answered;
    private boolean endsConnection;
    private boolean left;

    /** The declared length is negative if it is unknown. */
    Exchange(HttpConnection connection, Request request, long number, long declaredBytes) {
        this.connection = connection;
        this.request = request;
        this.number = number;
        this.declaredBytes = declaredBytes;
        keepAlive = request.keepAlive;
    }

    public Request request() {
        return request;
    }

    /** The {@code Braid-Mark} that it has in place of its {@link #request}'s, which it shares with others. */
    public @Nullable String mark() {
        return mark;
    }

    /** A WebSocket's messages have no headers, so they count as echoing the mark of its last receipt. */
    public void noteMark(@Nullable String ofReceipt) {
        givenMark = ofReceipt;
    }

    /** A random number that the requests of one connection share. */
    public int connectionId() {
        return connection.id();
    }

    /** How long ago the request, which has just been received, may have reached this machine. */
    public long waitedNanos() {
        return connection.waitedNanos();
    }

    public boolean secure() {
        return connection.server.secure();
    }

    /** Says that the client has shown a token, so that its connection isn't closed to make room for another. */
    public void trustClient() {
        connection.trust();
    }

    /** Whether the client has hung up, so that an answer would reach nobody. */
    public boolean abandoned() {
        return left;
    }

    /** Ends an abandoned exchange. */
    public void drop() {
        reply(CLIENT_LEFT, Json.CONTENT_TYPE, new byte[0]);
    }

    /** For work that should stop when nobody waits for it. */
    public void onClientLeft(Runnable listener) {
        whenLeft = listener;
        if (left) listener.run();
    }

    /** For when it has been answered, and for when the client has left. */
    public void onOver(Runnable listener) {
        whenOver = listener;
        if (left) listener.run();
    }

    /** Calls the reader with the whole body, unless that is too big, too slow or cut short. The reply empties it. */
    public void readBody(int limitBytes, Consumer<Body> reader) {
        body = new Body(connection.loop.bodyBudget, limitBytes, declaredBytes);
        bodyReader = reader;
        if (request.expectsContinue) connection.send(ReplyHeaders.CONTINUE);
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
        replyHeaders.set(name.toString(), value.toString());
        return this;
    }

    public void reply(int status, String contentType, byte[] content) {
        if (answering) return;
        boolean open = connection.channel.isActive();
        if (open && content.length > ReplyBudget.LARGE_BYTES && !connection.takeReplyRoom(content.length)) {
            replyHeaders.removeThoseAboutContent();
            refuse(new HttpError(503, "this node holds too many replies that haven't been read; ask again"));
            return;
        }
        answering = true;
        if (!received && !canSkipBody()) keepAlive = false;
        if (open) unwritten = new Reply(status, contentType, content);
        connection.server.countReply(status);
        finishAnswer();
    }

    public void replyWithNoContent() {
        reply(NO_CONTENT, Json.CONTENT_TYPE, new byte[0]);
    }

    /**
     * Answers a request for a WebSocket. Each message on it is then served as a POST to the same address.
     *
     * @param headerCheck throws a {@link HttpError} if a message has given a header a bad value
     * @see SharedConversation
     */
    public void shareConnection(String binaryType, Consumer<Request> headerCheck) {
        if (declaredBytes != 0) throw new HttpError(400, "a request for a WebSocket has no body");
        connection.switchTo(SharedConversation.accept(connection, request, binaryType, headerCheck));
        connection.server.countReply(101);
    }

    /** The listener gets the first 404 in place of the client, and owes the answer. */
    public void onNotFound(BiConsumer<Exchange, HttpError> listener) {
        notFound = listener;
    }

    public void refuse(HttpError refusal) {
        BiConsumer<Exchange, HttpError> listener = notFound;
        notFound = null;
        if (listener != null && refusal.status() == 404) listener.accept(this, refusal);
        else reply(refusal.status(), Json.CONTENT_TYPE, refusal.json());
    }

    /** Prepares a 200 of unknown length. Until its first flush, {@link #refuse} may still take its place. */
    public ReplyStream stream(String contentType, ReplyStream.Listener listener) {
        var opened = new ReplyStream(this, connection, contentType, listener);
        stream = opened;
        if (left) closeStream();
        return opened;
    }

    /** A default nginx asks in HTTP/1.0, which has no chunks, and holds a reply back unless it is told not to. */
    void beginStream(String contentType) {
        answering = true;
        header("x-accel-buffering", "no");
        if (!replyHeaders.has(HttpHeaderNames.CACHE_CONTROL.toString()))
            header(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform");
        if (request.takesChunks) header(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        connection.write(replyHeaders.encode(200, contentType, -1, keepAlive));
        connection.server.countReply(200);
    }

    /** The reply, once, if there is one to write. */
    @Nullable
    Reply takeReply() {
        Reply reply = unwritten;
        unwritten = null;
        return reply;
    }

    void finishAnswer() {
        answered = true;
        whenOver.run();
        releaseBody();
        closeStream();
        connection.answered(this);
    }

    void receive(ByteBuf piece, boolean last) {
        received = last;
        receivedBytes = (int) Math.min((long) receivedBytes + piece.readableBytes(), MOST_TIMED_BYTES);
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
    void breakOff(HttpError refusal) {
        keepAlive = false;
        endsConnection = true;
        refuse(refusal);
    }

    void writable() {
        if (stream != null) stream.resume();
    }

    void clientLeft() {
        left = true;
        whenLeft.run();
        whenOver.run();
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
        return receivedBytes;
    }

    boolean answered() {
        return answered;
    }

    boolean keepAlive() {
        return keepAlive;
    }

    boolean endsConnection() {
        return endsConnection;
    }

    private boolean canSkipBody() {
        return !request.expectsContinue && keepAlive && declaredBytes >= 0 && declaredBytes <= MOST_SKIPPED_BYTES;
    }

    private void dropBody() {
        releaseBody();
        if (dropped == null || !canSkipBody())
            throw new HttpError(429, "this node holds too many request bodies; send it again, here or to another node");
        dropped.accept((int) declaredBytes);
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
