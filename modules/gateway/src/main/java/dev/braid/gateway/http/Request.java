package dev.braid.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.braid.api.Parameters;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's method, address and headers. A malformed part throws a {@link HttpError} when it is asked for. Requests that
 * differ only in their bodies share one of these, so what follows from it is worked out once.
 */
public final class Request {
    private static final Pattern BATCHES = Pattern.compile("/v1/streams/[^/?#]+/(batches|pending)(\\?|\\z)");

    /** What precedes a heads-up on a WebSocket. */
    static final String HEADS_UP_MARK = "pending ";

    /** Stands for a request whose head could not be read. */
    static final Request UNREADABLE = new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.GET, "/"));

    final boolean keepAlive;
    final boolean takesChunks;
    final boolean expectsContinue;
    final boolean isPost;
    final boolean isHead;

    /** Batches and heads-ups may be served in any order, and their replies are whole, so one need not wait for another. */
    final boolean isBatch;

    public final boolean isHeadsUp;

    private final boolean isMarked;

    private final HttpRequest head;
    private final QueryStringDecoder uri;
    private @Nullable Consumer<Exchange> route;

    Request(HttpRequest head) {
        this(head, false);
    }

    private Request(HttpRequest head, boolean isMarked) {
        this.isMarked = isMarked;
        this.head = head;
        uri = new QueryStringDecoder(head.uri());
        takesChunks = head.protocolVersion().isKeepAliveDefault();
        keepAlive = takesChunks && HttpUtil.isKeepAlive(head);
        expectsContinue = HttpUtil.is100ContinueExpected(head);
        isPost = head.method().equals(HttpMethod.POST);
        isHead = head.method().equals(HttpMethod.HEAD);
        Matcher address = BATCHES.matcher(head.uri());
        boolean isForIngest = isPost && address.lookingAt();
        isBatch = isForIngest && !expectsContinue;
        isHeadsUp = isMarked || (isForIngest && address.group(1).equals("pending"));
    }

    /** Has every further request with this head served by the route, in place of the server's handler. */
    public void routeRepeatsTo(Consumer<Exchange> route) {
        this.route = route;
    }

    @Nullable
    Consumer<Exchange> route() {
        return route;
    }

    public boolean asksForWebSocket() {
        return head.method().equals(HttpMethod.GET)
                && head.headers().containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }

    /** A POST to the same address, with the same headers but for these. */
    Request asPost(HttpHeaders changed) {
        HttpHeaders headers = head.headers().copy().remove(HttpHeaderNames.EXPECT);
        return new Request(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, head.uri(), headers.setAll(changed)));
    }

    /** The same request, for a body that begins with {@link #HEADS_UP_MARK}. */
    Request asHeadsUp() {
        return new Request(head, true);
    }

    /** Where the content of a heads-up begins, or the body's length if it lacks its mark. */
    public int contentOffset(byte[] body) {
        if (!isMarked) return 0;
        return new String(body, ISO_8859_1).startsWith(HEADS_UP_MARK) ? HEADS_UP_MARK.length() : body.length;
    }

    public String method() {
        return head.method().name();
    }

    /** The decoded parts between the slashes. */
    public List<String> path() {
        String raw = uri.rawPath();
        if (!raw.startsWith("/")) throw new HttpError(400, "the request's path must begin with a slash");
        var parts = new ArrayList<String>(4);
        for (int start = 1, end; start < raw.length(); start = end + 1) {
            end = raw.indexOf('/', start);
            if (end < 0) end = raw.length();
            parts.add(decode(raw.substring(start, end)));
        }
        return parts;
    }

    /** Refuses any but these. */
    public Map<String, String> parameters(String... known) {
        Map<String, String> given = uncheckedParameters();
        if (Parameters.problemWith(given, List.of(known)) instanceof String problem) throw new HttpError(400, problem);
        return given;
    }

    /** For a request that is handed on to one who knows its parameters. */
    public Map<String, String> uncheckedParameters() {
        if (uri.rawQuery().isEmpty()) return Map.of();
        var parameters = new TreeMap<String, String>();
        try {
            uri.parameters().forEach((name, values) -> {
                if (values.stream().distinct().count() > 1) throw new HttpError(400, name + " is given twice");
                parameters.put(name, values.getFirst());
            });
        } catch (IllegalArgumentException _) {
            throw badEscape();
        }
        return parameters;
    }

    public @Nullable String header(CharSequence name) {
        return head.headers().get(name);
    }

    private static String decode(String part) {
        try {
            return part.indexOf('%') < 0 ? part : new QueryStringDecoder(part).path();
        } catch (IllegalArgumentException _) {
            throw badEscape();
        }
    }

    private static HttpError badEscape() {
        return new HttpError(400, "the address has a % that two hexadecimal digits don't follow");
    }
}
