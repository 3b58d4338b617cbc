package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows a WebSocket feed, pings it, and connects again whenever it ends, fails or stops answering. */
final class LiveSocket {
    private static final Duration HANDSHAKE = Duration.ofSeconds(10);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    /**
     * @param ping a feed that has been silent for this long is pinged, and again after each such time
     * @param pingsBeforeGap after so many unanswered pings, the agent stops covering time
     * @param pingsBeforeLoss and after so many, it gives the connection up
     * @param pause before it connects again. It doubles while the feed refuses.
     */
    record Patience(Duration ping, int pingsBeforeGap, int pingsBeforeLoss, Duration pause) {
        static final Patience USUAL = new Patience(Duration.ofSeconds(1), 1, 14, Duration.ofSeconds(2));
    }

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

    private final URI address;
    private final HttpClient.Builder client;
    private final Dialect dialect;
    private final Patience patience;
    private final Consumer<String> log;
    private boolean hasEverAnswered;

    LiveSocket(URI address, HttpClient.Builder client, Dialect dialect, Patience patience, Consumer<String> log) {
        if (address.getHost() == null)
            throw new MalformedException("the feed's host name may have only letters, digits, dots and hyphens");
        this.address = address;
        this.client = client;
        this.dialect = dialect;
        this.patience = patience;
        this.log = log;
    }

    /** Returns only by throwing, as it does if the feed refuses the very first subscription. */
    void follow(Format format, Format.Sink sink, VouchedInput coverage) throws IOException, InterruptedException {
        // What an earlier run announced may have been withdrawn since.
        coverage.lose();
        try (var http = client.build()) {
            for (Duration pause = patience.pause(); ; Thread.sleep(pause)) {
                var connection = new Connection(sink, coverage);
                try {
                    connection.follow(http, format);
                    log.accept("lost " + address.getHost() + ", so some rows may be missed; connecting again");
                } catch (ExecutionException e) {
                    log.accept("can't reach " + address.getHost() + " (" + e.getCause() + "); trying again");
                }
                coverage.lose();
                pause = connection.state == State.REFUSED
                        ? Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE))
                        : patience.pause();
            }
        }
    }

    private enum State {
        SUBSCRIBING,
        FOLLOWING,
        /** The feed gave an error in place of its first answer. */
        REFUSED,
        FAILED
    }

    /** Passes one connection's rows on, and keeps track of what the feed says of itself. */
    private final class Connection implements Format.Sink {
        private final Format.Sink sink;
        private final VouchedInput coverage;
        private State state = State.SUBSCRIBING;

        Connection(Format.Sink sink, VouchedInput coverage) {
            this.sink = sink;
            this.coverage = coverage;
        }

        void follow(HttpClient http, Format format) throws IOException, InterruptedException, ExecutionException {
            var inbox = new Inbox();
            WebSocket socket = http.newWebSocketBuilder()
                    .connectTimeout(HANDSHAKE)
                    .buildAsync(address, inbox)
                    .get();
            try {
                for (String subscription : dialect.subscriptions())
                    socket.sendText(subscription, true).get();
                listen(socket, inbox, format);
            } finally {
                socket.abort();
            }
            if (state == State.REFUSED && !hasEverAnswered)
                throw new MalformedException(address.getHost() + " refuses the subscription; check --subscribe");
        }

        private void listen(WebSocket socket, Inbox inbox, Format format)
                throws IOException, InterruptedException, ExecutionException {
            for (int unanswered = 0; state == State.SUBSCRIBING || state == State.FOLLOWING; ) {
                String message = inbox.messages.poll(patience.ping().toNanos(), TimeUnit.NANOSECONDS);
                if (message == null) {
                    if (unanswered == patience.pingsBeforeLoss()) return;
                    if (unanswered++ == patience.pingsBeforeGap()) coverage.pause();
                    ping(socket);
                } else if (message.isEmpty()) return;
                else {
                    unanswered = 0;
                    format.read(new BufferedReader(new StringReader(message)), this);
                    if (state == State.FOLLOWING) coverage.resume();
                    socket.request(1);
                }
            }
        }

        private void ping(WebSocket socket) throws InterruptedException, ExecutionException {
            (dialect.ping() instanceof String ping
                            ? socket.sendText(ping, true)
                            : socket.sendPing(ByteBuffer.allocate(0)))
                    .get();
        }

        @Override
        public void feedAnswers() {
            if (state != State.SUBSCRIBING) return;
            state = State.FOLLOWING;
            hasEverAnswered = true;
        }

        @Override
        public void feedFails(String message) throws IOException {
            state = state == State.SUBSCRIBING ? State.REFUSED : State.FAILED;
            sink.feedFails(message);
        }

        @Override
        public void row(List<@Nullable Object> values) throws IOException {
            sink.row(values);
        }

        @Override
        public void change(long millis, Format.Change change) throws IOException {
            sink.change(millis, change);
        }

        @Override
        public boolean isLive() {
            return true;
        }

        @Override
        public void bad(MalformedException cause) {
            sink.bad(cause);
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
