package dev.braid.agent;

import dev.braid.agent.formats.Format;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows a WebSocket feed, pings it, and connects again whenever it ends or stops answering. */
final class LiveSocket {
    static final Duration PING_INTERVAL = Duration.ofSeconds(5);

    private static final int MOST_UNANSWERED_PINGS = 2;
    private static final Duration HANDSHAKE = Duration.ofSeconds(10);
    private static final Duration RECONNECT_PAUSE = Duration.ofSeconds(2);

    /** @param ping the feed's own ping message, or null to use the protocol's */
    record Dialect(List<String> subscriptions, @Nullable String ping) {
        /** A filter by type, prefix or path leaves out the news of sessions, so that is asked for as well. */
        static Dialect ris(@Nullable String filter) {
            List<String> filters = filter == null ? List.of("{}") : List.of(filter, "{\"type\": \"RIS_PEER_STATE\"}");
            return new Dialect(
                    filters.stream()
                            .map(each -> "{\"type\": \"ris_subscribe\", \"data\": " + each + "}")
                            .toList(),
                    "{\"type\": \"ping\"}");
        }

        static Dialect atlas(@Nullable String filter) {
            String chosen = filter == null ? "{\"streamType\": \"result\", \"type\": \"ping\"}" : filter;
            return new Dialect(List.of("[\"atlas_subscribe\", " + chosen + "]"), null);
        }
    }

    /** Hears when the feed's messages start and stop arriving. */
    interface Coverage {
        void connected(boolean isConnected) throws IOException;
    }

    private final URI address;
    private final Dialect dialect;
    private final Duration pingInterval;
    private final Consumer<String> log;

    LiveSocket(URI address, Dialect dialect, Duration pingInterval, Consumer<String> log) {
        this.address = address;
        this.dialect = dialect;
        this.pingInterval = pingInterval;
        this.log = log;
    }

    void follow(Format format, Format.Sink sink, Coverage coverage) throws IOException, InterruptedException {
        try (var http = HttpClient.newHttpClient()) {
            for (coverage.connected(false); ; Thread.sleep(RECONNECT_PAUSE)) {
                try {
                    followOnce(http, format, sink, coverage);
                    log.accept("lost " + address.getHost() + ", so some rows may be missed; connecting again");
                } catch (ExecutionException e) {
                    log.accept("can't reach " + address.getHost() + " (" + e.getCause() + "); trying again");
                }
                coverage.connected(false);
            }
        }
    }

    private void followOnce(HttpClient http, Format format, Format.Sink sink, Coverage coverage)
            throws IOException, InterruptedException, ExecutionException {
        var inbox = new Inbox();
        WebSocket socket = http.newWebSocketBuilder()
                .connectTimeout(HANDSHAKE)
                .buildAsync(address, inbox)
                .get();
        try {
            for (String subscription : dialect.subscriptions())
                socket.sendText(subscription, true).get();
            coverage.connected(true);
            long pingAt = System.nanoTime() + pingInterval.toNanos();
            for (int unanswered = 0; ; ) {
                String message = inbox.messages.poll(pingAt - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (message != null) {
                    if (message.isEmpty()) return;
                    unanswered = 0;
                    format.read(new BufferedReader(new StringReader(message)), sink);
                    socket.request(1);
                }
                if (System.nanoTime() - pingAt < 0) continue;
                if (unanswered++ == MOST_UNANSWERED_PINGS) return;
                (dialect.ping() instanceof String ping
                                ? socket.sendText(ping, true)
                                : socket.sendPing(ByteBuffer.allocate(0)))
                        .get();
                pingAt = System.nanoTime() + pingInterval.toNanos();
            }
        } finally {
            socket.abort();
        }
    }

    /** Holds one message at a time: a blank one for a pong, and an empty one for the end. */
    private static final class Inbox implements WebSocket.Listener {
        final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final StringBuilder parts = new StringBuilder();

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
            parts.append(part);
            if (last) {
                messages.add(parts + "\n");
                parts.setLength(0);
            } else socket.request(1);
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onPong(WebSocket socket, ByteBuffer message) {
            messages.add("\n");
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
            messages.add("");
            return null;
        }

        @Override
        public void onError(WebSocket socket, Throwable error) {
            messages.add("");
        }
    }
}
