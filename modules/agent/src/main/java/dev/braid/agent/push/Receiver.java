package dev.braid.agent.push;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.formats.WholeGzip;
import dev.braid.wire.Digest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/** Takes requests by HTTP, unpacks them within a bound on memory, and answers each when it has an outcome. */
public final class Receiver implements AutoCloseable {
    private static final int MOST_BYTES = 8 << 20;

    /** A body, and what it unpacks to while that is being copied. */
    private static final int UNPACKING_BYTES = 3 * MOST_BYTES;

    private static final int LEAST_BYTES = 16 << 10;

    /** Within the 10 s after which OTLP's exporters give a request up. */
    private static final long PATIENCE_SECONDS = 4;

    private static final class Refusal extends Exception {
        final int status;

        Refusal(int status, String reason) {
            super(reason, null, false, false);
            this.status = status;
        }
    }

    private final InetSocketAddress address;
    private final Protocol protocol;
    private final byte[] token;
    private final @Nullable String snappyProblem;
    private final HttpServer server;
    private final Semaphore room = new Semaphore(96 << 20, true);
    private final Uploads uploads = new Uploads(32 << 20);
    private final Map<Digest, Request> unanswered = new ConcurrentHashMap<>();

    /** @param token what senders must show */
    public Receiver(InetSocketAddress address, Protocol protocol, String token) throws IOException {
        this.address = address;
        this.protocol = protocol;
        this.token = token.getBytes(StandardCharsets.UTF_8);
        // A sender that stalls gives its room back, and a reply's head and body don't wait for each other.
        System.setProperty("sun.net.httpserver.maxReqTime", "30");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("jdk.httpserver.maxConnections", "1000");
        snappyProblem = loadSnappy();
        // Remote write has no other compression.
        if (snappyProblem != null && protocol == Protocol.REMOTE_WRITE) throw new IOException(snappyProblem);
        server = HttpServer.create();
    }

    /** Returns why it can't, or null. */
    private static @Nullable String loadSnappy() {
        try {
            Snappy.getNativeLibraryVersion();
            return null;
        } catch (LinkageError | SnappyError e) {
            return "the agent can't run snappy's library from " + System.getProperty("java.io.tmpdir") + " ("
                    + e.getMessage()
                    + "). Give it a folder that is not mounted noexec, with BRAID_JAVA_OPTS=-Djava.io.tmpdir=DIR";
        }
    }

    void start(ParcelInput.Feed feed, Consumer<Request> inbox) throws IOException {
        try {
            server.bind(address, 0);
        } catch (IOException e) {
            throw new IOException(
                    "can't listen on " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> serve(exchange, feed, inbox));
        server.start();
        feed.log("listening at http://" + address.getHostString() + ":" + address.getPort() + protocol.path);
    }

    @Override
    public void close() {
        server.stop(1);
    }

    private void serve(HttpExchange exchange, ParcelInput.Feed feed, Consumer<Request> inbox) throws IOException {
        try (exchange) {
            try {
                admit(exchange);
                Request.Outcome outcome = take(exchange, feed, inbox).awaitOutcome(PATIENCE_SECONDS);
                if (outcome.isReadable()) protocol.acknowledge(exchange, outcome);
                else protocol.refuse(exchange, 400, outcome.problem());
            } catch (Refusal refusal) {
                feed.log("a request got " + refusal.status + ": " + refusal.getMessage());
                protocol.refuse(exchange, refusal.status, String.valueOf(refusal.getMessage()));
            } catch (TimeoutException | ExecutionException | InterruptedException _) {
                protocol.refuse(exchange, 503, "the rows are not saved yet; send the request again");
            }
        }
    }

    private void admit(HttpExchange exchange) throws Refusal {
        String shown = header(exchange, "Authorization").replaceFirst("(?i)^bearer +", "");
        if (!MessageDigest.isEqual(token, shown.getBytes(StandardCharsets.UTF_8)))
            throw new Refusal(401, "send the agent's own token, as Authorization: Bearer TOKEN");
        if (!exchange.getRequestMethod().equals("POST")
                || !exchange.getRequestURI().getPath().equals(protocol.path))
            throw new Refusal(404, "POST to " + protocol.path);
        if (!header(exchange, "Content-Type")
                .matches("(?i)" + Protocol.PROTOBUF + "( *; *proto=prometheus\\.WriteRequest)?"))
            throw new Refusal(415, "send " + Protocol.PROTOBUF + ", and of remote write its version 1.0");
    }

    /** A request that is here already is not passed on again. */
    private Request take(HttpExchange exchange, ParcelInput.Feed feed, Consumer<Request> inbox)
            throws Refusal, IOException, InterruptedException, TimeoutException {
        int freed = 0;
        try (var upload = uploads.new Upload()) {
            upload.read(exchange.getRequestBody(), MOST_BYTES);
            if (upload.size() > MOST_BYTES) throw tooLarge();
            if (!room.tryAcquire(UNPACKING_BYTES, PATIENCE_SECONDS, TimeUnit.SECONDS)) throw new TimeoutException();
            freed = UNPACKING_BYTES;
            var request = new Request(unpack(upload.toBytes(), exchange), feed);
            if (unanswered.putIfAbsent(request.digest, request) instanceof Request earlier) return earlier;
            int kept = Math.max(LEAST_BYTES, request.message.length);
            freed -= kept;
            request.outcome.thenRun(() -> {
                unanswered.remove(request.digest);
                room.release(kept);
            });
            inbox.accept(request);
            return request;
        } finally {
            room.release(freed);
        }
    }

    private byte[] unpack(byte[] body, HttpExchange exchange) throws Refusal {
        String encoding = header(exchange, "Content-Encoding").toLowerCase(Locale.ROOT);
        try {
            return switch (encoding) {
                case "", "identity" -> body;
                case "gzip" -> bounded(new WholeGzip(new ByteArrayInputStream(body)));
                case "snappy" -> {
                    if (snappyProblem != null) throw new Refusal(415, snappyProblem);
                    if (Integer.toUnsignedLong(Snappy.uncompressedLength(body)) > MOST_BYTES) throw tooLarge();
                    yield Snappy.uncompress(body);
                }
                default -> throw new Refusal(415, "compress with snappy or gzip");
            };
        } catch (IOException e) {
            throw new Refusal(400, "the body is not " + encoding + ": " + e.getMessage());
        }
    }

    private static byte[] bounded(InputStream stream) throws Refusal, IOException {
        try (stream) {
            byte[] bytes = stream.readNBytes(MOST_BYTES + 1);
            if (bytes.length > MOST_BYTES) throw tooLarge();
            return bytes;
        }
    }

    private static Refusal tooLarge() {
        return new Refusal(413, "a request may have 8 MiB, also once it is unpacked");
    }

    private static String header(HttpExchange exchange, String name) {
        return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
    }
}
