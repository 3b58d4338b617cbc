package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows a RIS Live WebSocket, and connects again whenever it ends or falls silent. */
final class RisSocket {
    private static final Duration HANDSHAKE = Duration.ofSeconds(10);
    private static final Duration SILENCE = Duration.ofSeconds(60);
    private static final Duration RECONNECT_PAUSE = Duration.ofSeconds(2);

    private final URI address;
    private final String filter;
    private final Consumer<String> log;

    /** The filter is the JSON object of a {@code ris_subscribe} message. */
    RisSocket(URI address, String filter, Consumer<String> log) {
        this.address = address;
        this.filter = filter;
        this.log = log;
    }

    void follow(Format format, Format.Sink sink) throws IOException, InterruptedException {
        try (var http = HttpClient.newHttpClient()) {
            while (true) {
                try {
                    followOnce(http, format, sink);
                    log.accept(
                            address.getHost() + " ended the stream, so some changes may be missed; connecting again");
                } catch (ExecutionException e) {
                    log.accept("can't reach " + address.getHost() + " (" + e.getCause() + "); trying again");
                }
                Thread.sleep(RECONNECT_PAUSE);
            }
        }
    }

    private void followOnce(HttpClient http, Format format, Format.Sink sink)
            throws IOException, InterruptedException, ExecutionException {
        var inbox = new Inbox();
        WebSocket socket = http.newWebSocketBuilder()
                .connectTimeout(HANDSHAKE)
                .buildAsync(address, inbox)
                .get();
        try {
            socket.sendText("{\"type\": \"ris_subscribe\", \"data\": " + filter + "}", true)
                    .get();
            while (inbox.messages.poll(SILENCE.toSeconds(), TimeUnit.SECONDS) instanceof String message
                    && !message.isEmpty()) {
                if (message.contains("\"ris_error\"")) log.accept(message);
                try {
                    format.read(new BufferedReader(new StringReader(message)), sink);
                } catch (MalformedException e) {
                    log.accept("skipped a message: " + e.getMessage());
                }
                socket.request(1);
            }
        } finally {
            socket.abort();
        }
    }

    /** Holds one message at a time, and then an empty one for the end. */
    private static final class Inbox implements WebSocket.Listener {
        final BlockingQueue<String> messages = new ArrayBlockingQueue<>(2);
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
