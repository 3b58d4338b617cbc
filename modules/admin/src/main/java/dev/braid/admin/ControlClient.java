package dev.braid.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.braid.client.Trust;
import dev.braid.cluster.HttpAddress;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends requests to the control API, at the first of some nodes that answers. */
final class ControlClient {
    /** A decimal has 18 digits, which a double would round. */
    static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private static final String SELECT = "select?progress=true";
    private static final Pattern TABLE_ROWS = Pattern.compile("tables/[^/]+/rows");
    private static final Pattern TABLE_PARTS = Pattern.compile("POST catalog/restore/|GET " + TABLE_ROWS);
    private static final int MOST_PAUSES = 30;
    private static final int MOST_VERSIONS = 10;
    private static final Duration PAUSE_TIME = Duration.ofSeconds(1);
    private static final Duration CONNECT_TIME = Duration.ofSeconds(2);

    /** It includes the handshake, which takes a new JVM seconds on a busy machine. */
    private static final Duration TLS_CONNECT_TIME = Duration.ofSeconds(8);

    private static final Duration READ_TIME = Duration.ofSeconds(8);
    private static final Duration SIGN_OF_LIFE_TIME = Duration.ofSeconds(2);
    private static final Duration SILENCE_TIME = Duration.ofSeconds(15);
    private static final Duration DOWNLOAD_TIME = Duration.ofMinutes(5);
    private static final Duration CHANGE_TIME = Duration.ofSeconds(45);

    private final Deque<String> addresses;
    private final String token;
    private final HttpClient http;

    /** Reads a reply's body. */
    interface BodyReader<T> {
        T read(InputStream body) throws IOException;
    }

    private ControlClient(List<String> addresses, String token, HttpClient http) {
        this.addresses = new ArrayDeque<>(addresses);
        this.token = token;
        this.http = http;
    }

    /** Without a file of certificates, it trusts the system's. */
    ControlClient(List<String> addresses, String token, @Nullable Path trusted) throws IOException {
        this(addresses, token, httpClient(addresses, trusted));
    }

    private static HttpClient httpClient(List<String> addresses, @Nullable Path trusted) throws IOException {
        var builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(
                        addresses.stream().anyMatch(each -> each.startsWith("https:"))
                                ? TLS_CONNECT_TIME
                                : CONNECT_TIME);
        return (trusted == null ? builder : builder.sslContext(Trust.only(trusted))).build();
    }

    ControlClient redirectedTo(List<String> hostsAndPorts) {
        String scheme = URI.create(addresses.element()).getScheme();
        return new ControlClient(
                hostsAndPorts.stream().map(address -> scheme + "://" + address).toList(), token, http);
    }

    JsonNode send(String method, String path, Object body) throws IOException {
        // A change is sent only once, so a question first finds a node that has a catalog and isn't frozen.
        if (!method.equals("GET") && addresses.size() > 1) send("GET", "streams", "");
        return exchange(method, path, body, ControlClient::parse);
    }

    /** Sends a version with it, so that it undoes nothing later if it gets no answer. While the user still waits, a stale one is just renewed. */
    JsonNode changeRows(String method, String path, Object body) throws IOException {
        for (int tries = 1; ; tries++) {
            String version = send("GET", "table-version", "").path("version").asText();
            try {
                return exchange(
                        method,
                        path + (path.contains("?") ? "&" : "?") + "version=" + version,
                        body,
                        ControlClient::parse);
            } catch (StaleVersion e) {
                // A script's other statements can't always be applied twice.
                if (tries == MOST_VERSIONS || e.reason.contains("has taken effect"))
                    throw new MalformedException(e.reason);
            }
        }
    }

    private static final class StaleVersion extends RuntimeException {
        private static final long serialVersionUID = 1;

        final String reason;

        StaleVersion(String reason) {
            this.reason = reason;
        }
    }

    /** Numbers keep all their digits. */
    JsonNode select(String sql, IntConsumer percentDone) throws IOException {
        if (addresses.size() > 1) send("GET", "streams", "");
        return exchange(
                "POST",
                SELECT,
                sql,
                (_, reply) -> readAnswer(new WatchedBody(reply.body(), SILENCE_TIME), percentDone));
    }

    private static JsonNode readAnswer(InputStream events, IntConsumer percentDone) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(events, StandardCharsets.UTF_8));
        while (lines.readLine() instanceof String line) {
            if (!line.startsWith("data:")) continue;
            JsonNode data = JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                    .readTree(line.substring("data:".length()));
            if (data.has("error"))
                throw new MalformedException(Screen.clean(data.path("error").asText()));
            if (data.has("rows")) return data;
            percentDone.accept(data.path("percent").asInt());
        }
        throw new IOException("the reply broke off");
    }

    private static boolean changesNothing(String method, String path) {
        return method.equals("GET") || path.equals(SELECT);
    }

    /** Goes on to a node that hears the placer, and so has the present catalog. False if none does. */
    boolean findCurrentNode() throws IOException {
        for (int left = addresses.size(); left > 0; left--) {
            if (send("GET", "status", "").path("from_placer").asBoolean()) return true;
            addresses.add(addresses.remove());
        }
        return false;
    }

    /** If the reply breaks off, the reader is called again with another node's. */
    <T> T download(String path, BodyReader<T> reader) throws IOException {
        return exchange("GET", path, "", (_, reply) -> reader.read(new WatchedBody(reply.body(), DOWNLOAD_TIME)));
    }

    private interface ReplyReader<T> {
        T read(String address, HttpResponse<InputStream> reply) throws IOException;
    }

    /** Throws the node's reason if it refuses. A change goes to another node only if the first can't have got it. */
    private <T> T exchange(String method, String path, Object body, ReplyReader<T> reader) throws IOException {
        String trouble = "";
        // A backup or restore is many large requests in a row, and a node may need a moment to find room for the next.
        int pausesLeft = TABLE_PARTS.matcher(method + " " + path).lookingAt() ? MOST_PAUSES : 0;
        for (int left = addresses.size(); left > 0; left--) {
            String address = addresses.element();
            try {
                HttpResponse<InputStream> response = await(address, method, path, body);
                if (response.statusCode() == 200)
                    try (var _ = response.body()) {
                        return reader.read(address, response);
                    }
                JsonNode answer = parse(address, response);
                trouble = Screen.clean(answer.path("error").asText("status " + response.statusCode()));
                if (response.statusCode() == 412) throw new StaleVersion(trouble);
                boolean busy = response.statusCode() == 503 || response.statusCode() == 429;
                if (response.statusCode() == 429 && pausesLeft-- > 0) {
                    Thread.sleep(PAUSE_TIME);
                    left++;
                } else if (!busy || !changesNothing(method, path)) throw new MalformedException(trouble);
            } catch (ConnectException | UnknownHostException | HttpConnectTimeoutException _) {
                if (trouble.isEmpty())
                    trouble = "nothing answers at " + String.join(", ", addresses) + "; is the cluster running?";
            } catch (SSLHandshakeException e) {
                trouble = "the TLS handshake with " + address + " failed (" + e.getMessage()
                        + "); its certificate must name that host, and be signed by one in --ca";
            } catch (IOException e) {
                trouble =
                        address + " gave no answer (" + Objects.requireNonNullElse(e.getMessage(), e.toString()) + ")";
                if (!changesNothing(method, path))
                    throw new IOException(trouble + ", so the outcome is open; see `braid status`", e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted", e);
            }
            addresses.add(addresses.remove());
        }
        throw new IOException(trouble);
    }

    private HttpResponse<InputStream> await(String address, String method, String path, Object body)
            throws IOException, InterruptedException {
        if (method.equals("GET") && TABLE_ROWS.matcher(path).lookingAt()) return awaitWhileAlive(address, path);
        Duration time = method.equals("GET") ? READ_TIME : CHANGE_TIME;
        return http.send(request(address, method, path, body, time), HttpResponse.BodyHandlers.ofInputStream());
    }

    /** The node gives up a read that stands still. So only its own silence, to a simple question, ends the wait. */
    private HttpResponse<InputStream> awaitWhileAlive(String address, String path)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<InputStream>> reply = http.sendAsync(
                request(address, "GET", path, "", DOWNLOAD_TIME.multipliedBy(2)),
                HttpResponse.BodyHandlers.ofInputStream());
        try {
            while (true) {
                try {
                    return reply.get(SIGN_OF_LIFE_TIME.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    try {
                        await(address, "GET", "tables", "").body().close();
                    } catch (IOException silence) {
                        if (!reply.isDone()) throw silence;
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } finally {
            if (!reply.isDone()) reply.cancel(true);
        }
    }

    private HttpRequest request(String address, String method, String path, Object body, Duration time)
            throws UnknownHostException {
        return HttpRequest.newBuilder(HttpAddress.of(address + "/v1/" + path))
                .header("Authorization", "Bearer " + token)
                .timeout(time)
                .method(method, HttpRequest.BodyPublishers.ofString(body.toString()))
                .build();
    }

    private static JsonNode parse(String address, HttpResponse<InputStream> response) throws IOException {
        try {
            return JSON.readTree(new WatchedBody(response.body(), SILENCE_TIME));
        } catch (JsonProcessingException _) {
            throw new MalformedException(address + " answered " + response.statusCode()
                    + " with something other than JSON; is it a Braid node?");
        }
    }
}
