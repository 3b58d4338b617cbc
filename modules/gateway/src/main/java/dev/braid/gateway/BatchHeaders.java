package dev.braid.gateway;

import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Request;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.Ingest;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a batch's request says apart from its body.
 *
 * @param source given only if the body is bare rows
 * @param listsNodes whether the sender counts on the node to tell its site from its addresses, as up to 0.6
 */
record BatchHeaders(
        String stream,
        @Nullable String site,
        @Nullable String source,
        boolean binary,
        boolean gzip,
        @Nullable String columns,
        Declaration declaration,
        @Nullable String marks,
        @Nullable String idempotencyKey,
        boolean listsNodes) {
    static final String BINARY_TYPE = "application/vnd.braid.batch";

    static BatchHeaders of(Request request, String stream) {
        String encoding = request.header(HttpHeaderNames.CONTENT_ENCODING);
        boolean gzip = "gzip".equalsIgnoreCase(encoding) || "x-gzip".equalsIgnoreCase(encoding);
        if (encoding != null && !gzip && !encoding.equalsIgnoreCase("identity"))
            throw new HttpError(415, "compress with gzip, or not at all");
        Map<String, String> parameters = request.parameters("site", "source");
        if (parameters.containsKey("source") && isBinary(request))
            throw new HttpError(400, "a binary batch names its own source");
        return new BatchHeaders(
                stream,
                parameters.get("site"),
                parameters.get("source"),
                isBinary(request),
                gzip,
                request.header("braid-columns"),
                new Declaration(
                        failoverMillis(request.header("braid-failover-ms")),
                        spanMillis(request.header("braid-span-ms"))),
                request.header("braid-mark"),
                request.header("idempotency-key"),
                request.header("braid-nodes") != null);
    }

    /** Any other content type is read as JSON, since plain curl calls everything a form. */
    static boolean isBinary(Request request) {
        String type = request.header(HttpHeaderNames.CONTENT_TYPE);
        return type != null && type.regionMatches(true, 0, BINARY_TYPE, 0, BINARY_TYPE.length());
    }

    private static int failoverMillis(@Nullable String header) {
        if (header == null) return 0;
        return Math.max(
                Ingest.LEAST_FAILOVER_MILLIS, number("Braid-Failover-Ms", header, 0, Ingest.MOST_FAILOVER_MILLIS));
    }

    private static int spanMillis(@Nullable String header) {
        return header == null
                ? Declaration.MOST_SPAN_MILLIS
                : number("Braid-Span-Ms", header, 1, Declaration.MOST_SPAN_MILLIS);
    }

    private static int number(String name, String header, int least, int most) {
        try {
            int number = Integer.parseInt(header);
            if (number >= least && number <= most) return number;
        } catch (NumberFormatException _) {
            // It gets the same refusal as a number out of range.
        }
        throw new HttpError(400, name + " must be a whole number from " + least + " to " + most);
    }
}
