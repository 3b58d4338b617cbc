package dev.braid.gateway.http;

import static dev.braid.gateway.http.WebSocketFrames.BINARY;
import static dev.braid.gateway.http.WebSocketFrames.CLOSE;
import static dev.braid.gateway.http.WebSocketFrames.CONTINUATION;
import static dev.braid.gateway.http.WebSocketFrames.PING;
import static dev.braid.gateway.http.WebSocketFrames.PONG;
import static dev.braid.gateway.http.WebSocketFrames.TEXT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket that many sources share. Each message is served as a POST with the headers of the handshake, by the same code,
 * and is answered as soon as it can be, so one slow receipt holds up no other.
 */
final class SharedConversation implements Conversation {
    /** Further ones are refused, and not left unread, since their sources would then seem silent. */
    private static final int MOST_AT_ONCE = 8192;

    private static final String HANDSHAKE_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
    private static final int NORMAL_CLOSURE = 1000, PROTOCOL_ERROR = 1002, POLICY_VIOLATION = 1008;

    /** The headers that may change between messages. */
    private static final Pattern DECLARATION = Pattern.compile("(?i)(braid-(?:failover|span)-ms): *(\\p{Graph}+)");

    private final HttpConnection connection;
    private final String binaryType;
    private final Consumer<Request> headerCheck;
    private final WebSocketFrames frames = new WebSocketFrames();
    private final SequencedSet<Exchange> exchanges = new LinkedHashSet<>();
    private Request textRequest;
    private Request binaryRequest;
    private final Request headsUpRequest;
    private long begun;
    private @Nullable String mark;

    /** Those on the loops that it has left count too. */
    private AtomicInteger unanswered = new AtomicInteger();

    /** The message that is arriving, and its frame, if it is in the middle of one. */
    private @Nullable Exchange incoming;

    private WebSocketFrames.@Nullable Header frame;

    /** What has come of a setting, between two of its frames. */
    private @Nullable String setting;

    private SharedConversation(
            HttpConnection connection, Request handshake, String binaryType, Consumer<Request> headerCheck) {
        this.headerCheck = headerCheck;
        this.connection = connection;
        this.binaryType = binaryType;
        textRequest = handshake.asPost(typed(Json.CONTENT_TYPE));
        binaryRequest = handshake.asPost(typed(binaryType));
        headsUpRequest = textRequest.asHeadsUp();
    }

    /** Completes the handshake. */
    static SharedConversation accept(
            HttpConnection connection, Request request, String binaryType, Consumer<Request> headerCheck) {
        String key = request.header(HttpHeaderNames.SEC_WEBSOCKET_KEY);
        if (key == null || !"13".equals(request.header(HttpHeaderNames.SEC_WEBSOCKET_VERSION)))
            throw new HttpError(400, "a WebSocket needs Sec-WebSocket-Key, and Sec-WebSocket-Version: 13");
        connection.send(("HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
                        + "sec-websocket-accept: " + proofOf(key) + "\r\n\r\n")
                .getBytes(ISO_8859_1));
        return new SharedConversation(connection, request, binaryType, headerCheck);
    }

    @Override
    public boolean advance(ByteBuf input) {
        if (connection.isClosing() || isHoldingBack()) return false;
        if (frame != null && incoming != null) return readPayload(input, frame, incoming);
        try {
            WebSocketFrames.Header header = frames.header(input);
            if (header != null) begin(header, input);
            return header != null;
        } catch (HttpError _) {
            close(PROTOCOL_ERROR, "");
            return true;
        }
    }

    @Override
    public void answered(Exchange exchange) {
        exchanges.remove(exchange);
        unanswered.decrementAndGet();
        if (exchange.givenMark != null) mark = exchange.givenMark;
        if (exchange.takeReply() instanceof Exchange.Reply reply) write(exchange.number, reply);
        if (exchange.endsConnection()) close(NORMAL_CLOSURE, "");
    }

    /** A busy one always has batches unanswered. Their replies follow it. */
    @Override
    public boolean canMove() {
        return incoming == null && setting == null;
    }

    @Override
    public Conversation handOver(HttpConnection next) {
        var sequel = new SharedConversation(next, textRequest, binaryType, headerCheck);
        sequel.begun = begun;
        sequel.mark = mark;
        sequel.unanswered = unanswered;
        return sequel;
    }

    @Override
    public boolean isHoldingBack() {
        return !connection.channel.isWritable();
    }

    @Override
    public Collection<Exchange> exchanges() {
        return exchanges;
    }

    @Override
    public @Nullable Exchange newest() {
        return incoming != null || exchanges.isEmpty() ? incoming : exchanges.getLast();
    }

    /** The reply is the POST's own, with two more fields in front. */
    private void write(long number, Exchange.Reply reply) {
        if (connection.hasMoved()) {
            connection.follow(reply.content(), sequel -> ((SharedConversation) sequel).write(number, reply));
            return;
        }
        boolean isEmpty = reply.content().length == 0;
        byte[] front =
                ("{\"batch\":" + number + ",\"status\":" + reply.status() + (isEmpty ? "}" : ",")).getBytes(ISO_8859_1);
        int length = front.length + (isEmpty ? 0 : reply.content().length - 1);
        WebSocketFrames.writeHeader(connection.output(length), TEXT, length).writeBytes(front);
        if (!isEmpty) connection.writeContent(reply.content(), 1);
        connection.flushSoon();
    }

    private void begin(WebSocketFrames.Header header, ByteBuf input) {
        switch (header.opcode()) {
            case TEXT, BINARY -> {
                if (incoming != null || setting != null) throw WebSocketFrames.malformed();
                if (header.opcode() == BINARY) beginMessage(header, binaryRequest);
                else if (beginsWith('b', header, input)) readSetting("", header, input);
                else beginMessage(header, beginsWith('p', header, input) ? headsUpRequest : textRequest);
            }
            case CONTINUATION -> {
                if (setting != null) readSetting(setting, header, input);
                else if (incoming != null) frame = header;
                else throw WebSocketFrames.malformed();
            }
            case PING -> {
                ByteBuf echo = frames.payload(input);
                int length = echo.readableBytes();
                WebSocketFrames.writeHeader(connection.output(length), PONG, length)
                        .writeBytes(echo);
                connection.flushSoon();
                if (incoming == null) connection.progressed();
            }
            case PONG -> frames.payload(input);
            case CLOSE -> close(NORMAL_CLOSURE, "");
            default -> throw WebSocketFrames.malformed();
        }
    }

    /** No JSON begins like a setting or a heads-up. */
    private boolean beginsWith(char letter, WebSocketFrames.Header header, ByteBuf input) {
        return header.length() > 0 && Character.toLowerCase((char) frames.firstByte(input)) == letter;
    }

    /** A bad one ends the connection, since the batches that follow it could only be refused for good. */
    private void readSetting(String earlier, WebSocketFrames.Header header, ByteBuf input) {
        try {
            if (header.length() > WebSocketFrames.SHORT_BYTES - earlier.length()) throw badSetting();
            String line = earlier + frames.payload(input).toString(ISO_8859_1);
            setting = header.last() ? null : line;
            if (header.last()) changeHeader(line);
        } catch (HttpError refusal) {
            close(POLICY_VIOLATION, String.valueOf(refusal.getMessage()));
        }
    }

    private void changeHeader(String line) {
        Matcher header = DECLARATION.matcher(line.strip());
        if (!header.matches()) throw badSetting();
        textRequest = textRequest.asPost(typed(Json.CONTENT_TYPE).set(header.group(1), header.group(2)));
        binaryRequest = textRequest.asPost(typed(binaryType));
        headerCheck.accept(textRequest);
    }

    private static HttpError badSetting() {
        return new HttpError(400, "a text message must be a batch in JSON, a heads-up, or Braid-Failover-Ms: N");
    }

    private void beginMessage(WebSocketFrames.Header header, Request request) {
        var exchange = new Exchange(connection, request, begun++, header.last() ? header.length() : -1);
        exchange.mark = mark;
        incoming = exchange;
        frame = header;
        exchanges.add(exchange);
        if (unanswered.incrementAndGet() <= MOST_AT_ONCE) connection.serve(exchange);
        else exchange.refuse(connection.loop.turnAway(exchange, "this connection has too many batches unanswered"));
    }

    private boolean readPayload(ByteBuf input, WebSocketFrames.Header header, Exchange exchange) {
        if (!frames.isPayloadOver() && !input.isReadable()) return false;
        ByteBuf piece = frames.payload(input);
        if (frames.isPayloadOver()) frame = null;
        if (frame == null && header.last()) incoming = null;
        connection.receive(exchange, piece, incoming == null);
        return true;
    }

    private void close(int code, String reason) {
        if (connection.isClosing()) return;
        int length = Short.BYTES + reason.length();
        WebSocketFrames.writeHeader(connection.output(length), CLOSE, length)
                .writeShort(code)
                .writeCharSequence(reason, ISO_8859_1);
        connection.closeAfterReplies();
    }

    private static HttpHeaders typed(String contentType) {
        return new DefaultHttpHeaders().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    }

    private static String proofOf(String key) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-1").digest((key + HANDSHAKE_SUFFIX).getBytes(ISO_8859_1));
            return Base64.getEncoder().encodeToString(hash);
        } catch (NoSuchAlgorithmException absent) {
            throw new IllegalStateException(absent);
        }
    }
}
