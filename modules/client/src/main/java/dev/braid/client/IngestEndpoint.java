package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Single attempts at one stream's ingest address: each as a request, or as a message on a connection that sources share. */
final class IngestEndpoint {
    sealed interface Outcome {
        /** @param trio the source's own ingest nodes, if the node that answered is not one of them */
        record Saved(Answer answer, List<String> trio) implements Outcome {}

        record Failed(IOException cause, boolean overloaded, long retryAfterMillis) implements Outcome {}

        /** No connection was made, so no node has the request. */
        record Unreached(IOException cause) implements Outcome {}

        /** The trio has refused the batch, and every member would say so. */
        record Condemned(RefusedException refusal) implements Outcome {}

        /** The node was reached, and the request took too long. */
        record TimedOut(IOException cause) implements Outcome {}

        /** Nothing was sent. */
        record Withheld() implements Outcome {}
    }

    private static final int PROMPT_MILLIS = 500;

    /** What a node's Retry-After says. */
    private static final int RETRY_AFTER_MILLIS = 1000;

    final Nodes nodes;
    final int failoverMillis;
    final boolean oneOffs;
    private final Schema schema;
    private final SiteName site;
    final String path;
    private final String headsUpPath;
    private final String columns;
    private final Marks marks;
    private final int spanMillis;

    private final SharedConnections shared = new SharedConnections(this::openWebSocket);

    /** @param spanMillis what its sources declare, or 0 */
    IngestEndpoint(
            Nodes nodes,
            SiteName site,
            Marks marks,
            String stream,
            Schema schema,
            int failoverMillis,
            int spanMillis,
            boolean oneOffs) {
        this.spanMillis = spanMillis;
        this.marks = marks;
        this.nodes = nodes;
        this.site = site;
        this.schema = schema;
        this.oneOffs = oneOffs;
        this.failoverMillis = failoverMillis;
        String streamPath = "/v1/streams/" + URLEncoder.encode(stream, StandardCharsets.UTF_8);
        path = streamPath + "/batches";
        headsUpPath = streamPath + "/pending";
        columns = schema.describe();
    }

    /**
     * Call it on a virtual thread.
     *
     * @param others the nodes that could take the batch instead
     */
    Outcome post(SendSchedule.Offer<URI, ?> offer, Batch batch, List<URI> others, BooleanSupplier mayLeave) {
        byte[] body = oneOffs ? asOneOff(batch) : batch.bytes();
        // A single address may be a proxy's, where a new request is the only way to reach another node.
        boolean mayShare = body.length <= SharedConnections.MOST_BYTES && nodes.count() > 1;
        if (mayShare && shared.to(offer.node()) instanceof SharedConnection connection) {
            if (!mayLeave.getAsBoolean()) return new Outcome.Withheld();
            if (send(connection, offer, body) instanceof Outcome outcome) return outcome;
        }
        Outcome outcome = request(offer, body, others, mayLeave);
        if (mayShare && outcome instanceof Outcome.Saved) shared.savedApart(offer.node());
        return outcome;
    }

    /**
     * Call it on a virtual thread. A node that fails is no news, since the others get the same heads-up.
     *
     * @throws RefusedException if the node, or a proxy before it, takes none
     */
    void tell(URI node, String source, SendSchedule.HeadsUp<URI> headsUp) throws RefusedException {
        String body = Replies.JSON
                .createObjectNode()
                .put("source", source)
                .put("until", headsUp.until())
                .put("failover_ms", headsUp.failoverMillis())
                .toString();
        try {
            if (shared.to(node) instanceof SharedConnection connection) tell(connection, body);
            else tell(site.open(node, headsUpPath), body);
        } catch (RefusedException refusal) {
            throw refusal;
        } catch (IOException | IllegalArgumentException | ExecutionException | InterruptedException _) {
            // The batches' own requests report a bad node or address.
        }
    }

    private static void tell(SharedConnection connection, String body)
            throws RefusedException, ExecutionException, InterruptedException {
        try {
            JsonNode reply = connection
                    .send(("pending " + body).getBytes(StandardCharsets.UTF_8), false, 0)
                    .get(Nodes.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            int status = reply.path("status").asInt();
            if (Replies.isFinal(status))
                throw new RefusedException(status, reply.path("error").asText(), 0);
        } catch (TimeoutException _) {
            connection.close(new SocketTimeoutException("a heads-up got no answer in time"));
        }
    }

    private static void tell(HttpURLConnection connection, String body) throws IOException {
        connection.setRequestProperty("Content-Type", "application/json");
        connection.setDoOutput(true);
        connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
        int status = connection.getResponseCode();
        String reason = Replies.errorOf(connection).path("error").asText("look at the proxy in between");
        if (Replies.isFinal(status)) throw new RefusedException(status, reason, 0);
    }

    /** Null after a final refusal, which a request then gets again with the headers that say more. */
    private @Nullable Outcome send(SharedConnection connection, SendSchedule.Offer<URI, ?> offer, byte[] body) {
        String node = offer.node().getAuthority();
        try {
            JsonNode reply = connection
                    .send(body, !oneOffs, offer.failoverMillis())
                    .get(offer.patienceMillis(), TimeUnit.MILLISECONDS);
            int status = reply.path("status").asInt();
            if (status == HttpURLConnection.HTTP_OK) return saved(reply);
            if (Replies.isFinal(status)) return null;
            var cause = new IOException(
                    node + " answered " + status + ": " + reply.path("error").asText());
            return new Outcome.Failed(cause, status == 429, RETRY_AFTER_MILLIS);
        } catch (TimeoutException | InterruptedException _) {
            // After a cut, TCP may not try again for minutes.
            var cause = new SocketTimeoutException(node + " gave no answer in time");
            connection.close(cause);
            return new Outcome.TimedOut(cause);
        } catch (ExecutionException | IOException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            if (cause instanceof SocketTimeoutException timeout) return new Outcome.TimedOut(timeout);
            return new Outcome.Failed(new IOException("the connection to " + node + " failed: " + cause), false, 0);
        }
    }

    private WebSocketClient openWebSocket(URI node) throws IOException {
        return nodes.openWebSocket(node, site.addressOf(path), headers());
    }

    private Map<String, String> headers() {
        String echo = marks.header();
        var headers = new HashMap<>(Map.of("Braid-Columns", columns));
        if (!echo.isEmpty()) headers.put("Braid-Mark", echo);
        if (spanMillis > 0) headers.put("Braid-Span-Ms", String.valueOf(spanMillis));
        return headers;
    }

    private Outcome request(SendSchedule.Offer<URI, ?> offer, byte[] body, List<URI> others, BooleanSupplier mayLeave) {
        try {
            HttpURLConnection connection = site.open(offer.node(), path);
            connection.setRequestProperty("Content-Type", oneOffs ? "application/json" : "application/vnd.braid.batch");
            headers().forEach(connection::setRequestProperty);
            // With one address there is no second node to promise.
            if (nodes.count() > 1)
                connection.setRequestProperty("Braid-Failover-Ms", String.valueOf(offer.failoverMillis()));
            connection.setDoOutput(true);
            connection.setReadTimeout(0);
            try (var _ = new Deadline(Nodes.TIMEOUT_MILLIS, () -> false)) {
                connection.connect();
            }
            // Connecting can outlast an outage, so the question comes after it.
            if (!mayLeave.getAsBoolean()) {
                connection.disconnect();
                return new Outcome.Withheld();
            }
            connection.getOutputStream().write(body);
            try (var deadline = new Deadline(offer.patienceMillis(), () -> isAloneInSilence(offer.node(), others))) {
                return exchange(connection, deadline);
            }
        } catch (IOException failure) {
            return new Outcome.Unreached(failure);
        } catch (RuntimeException failure) {
            // As for a port out of range. The batch would otherwise wait for this request for ever.
            return new Outcome.Unreached(new IOException(offer.node() + ": " + failure, failure));
        }
    }

    private Outcome exchange(HttpURLConnection connection, Deadline deadline) {
        int status = 0;
        long retryAfterMillis = 0;
        try {
            status = connection.getResponseCode();
            retryAfterMillis = RetryAfter.millis(connection.getHeaderField("Retry-After"));
            try (InputStream body = Replies.bodyOf(connection)) {
                return saved(Replies.JSON.readTree(body));
            }
        } catch (RefusedException refusal) {
            if (isTriosVerdict(connection) && (status == 409 || status == 422)) return new Outcome.Condemned(refusal);
            return new Outcome.Failed(refusal.givenColumns(columns), false, retryAfterMillis);
        } catch (IOException failure) {
            if (deadline.hasPassed())
                return new Outcome.TimedOut(
                        new SocketTimeoutException(connection.getURL().getAuthority() + " gave no answer in time"));
            if (status == HttpURLConnection.HTTP_CLIENT_TIMEOUT) return new Outcome.TimedOut(failure);
            return new Outcome.Failed(failure, status == 429, retryAfterMillis);
        }
    }

    /** A node marks the replies in which its trio has had a say. */
    private static boolean isTriosVerdict(HttpURLConnection connection) {
        return connection.getHeaderFieldInt("Braid-Batch-Format", 1) >= 3;
    }

    /** Tells a failed node from a link that the upload itself fills, over which every node is slow. */
    private boolean isAloneInSilence(URI node, List<URI> others) {
        return !others.isEmpty()
                && !answers(node, Nodes.TIMEOUT_MILLIS)
                && others.stream().anyMatch(other -> answers(other, PROMPT_MILLIS));
    }

    /**
     * Whether a node that a receipt names can be reached from here, which it may not be from behind a proxy. The token
     * never goes to plain HTTP from a client that was given HTTPS.
     */
    boolean canUse(String address) {
        boolean plain = nodes.addresses().stream().anyMatch(node -> "http".equals(node.getScheme()));
        if (!address.startsWith("https://") && !(plain && address.startsWith("http://"))) return false;
        try {
            return answers(URI.create(address), Nodes.TIMEOUT_MILLIS);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private boolean answers(URI node, int withinMillis) {
        try {
            HttpURLConnection connection = nodes.open(node, "/ready");
            connection.setConnectTimeout(withinMillis);
            connection.setReadTimeout(withinMillis);
            int status = connection.getResponseCode();
            connection.disconnect();
            return status == 200 || status == 503;
        } catch (IOException _) {
            return false;
        }
    }

    private byte[] asOneOff(Batch batch) {
        var rows = new Rows(schema);
        batch.appendTo(rows);
        return Replies.JSON
                .createObjectNode()
                .put("source", batch.source())
                .putRawValue("rows", new RawValue(new String(JsonRows.array(rows), StandardCharsets.UTF_8)))
                .toString()
                .getBytes(StandardCharsets.UTF_8);
    }

    private Outcome saved(JsonNode reply) throws IOException {
        if (!reply.path("saved").isNumber()) throw new IOException("the reply is not a receipt");
        marks.take(reply.path("mark").asText());
        var receipt = new Receipt(
                reply.path("saved").asInt(),
                reply.path("late_windows").valueStream().map(JsonNode::asLong).toList(),
                reply.path("rejected")
                        .valueStream()
                        .map(row -> row.path("error").asText())
                        .toList(),
                reply.path("open_from").asLong());
        List<Integer> rejectedRows = reply.path("rejected")
                .valueStream()
                .map(row -> row.path("row").asInt())
                .toList();
        return new Outcome.Saved(
                new Answer(receipt, rejectedRows),
                reply.path("ingest").valueStream().map(JsonNode::asText).toList());
    }
}
