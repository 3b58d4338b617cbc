package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Many sources' batches on one connection to a node. Those that wait together leave together. Any thread may use it. */
final class SharedConnection {
    private record Message(byte[] body, boolean binary, int failoverMillis) {}

    private final WebSocketClient socket;
    private final Queue<Message> unsent = new ArrayDeque<>();
    private final Map<Long, CompletableFuture<JsonNode>> unanswered = new HashMap<>();
    private long nextNumber;
    private @Nullable IOException failure;

    private SharedConnection(WebSocketClient socket) {
        this.socket = socket;
    }

    static SharedConnection over(WebSocketClient socket) {
        var connection = new SharedConnection(socket);
        Thread.startVirtualThread(connection::writeAll);
        Thread.startVirtualThread(connection::readAll);
        return connection;
    }

    /** The reply, which has its {@code status}. If the connection ends first, the result is an IOException. */
    synchronized CompletableFuture<JsonNode> send(byte[] body, boolean binary, int failoverMillis) {
        if (failure != null) return CompletableFuture.failedFuture(failure);
        var reply = new CompletableFuture<JsonNode>();
        unanswered.put(nextNumber++, reply);
        unsent.add(new Message(body, binary, failoverMillis));
        notifyAll();
        return reply;
    }

    synchronized boolean isOpen() {
        return failure == null;
    }

    synchronized void close(IOException cause) {
        if (failure != null) return;
        failure = cause;
        try {
            socket.close();
        } catch (IOException alsoFailed) {
            cause.addSuppressed(alsoFailed);
        }
        unanswered.values().forEach(reply -> reply.completeExceptionally(cause));
        unanswered.clear();
        unsent.clear();
        notifyAll();
    }

    private void writeAll() {
        int declaredMillis = -1;
        try {
            while (isOpen()) {
                for (Message message : takeUnsent()) {
                    if (message.failoverMillis != declaredMillis) declare(message.failoverMillis);
                    declaredMillis = message.failoverMillis;
                    socket.write(message.body, message.binary);
                }
                socket.flush();
            }
        } catch (IOException cause) {
            close(cause);
        } catch (InterruptedException cause) {
            close(new IOException(cause));
        }
    }

    private void declare(int failoverMillis) throws IOException {
        socket.write(("Braid-Failover-Ms: " + failoverMillis).getBytes(StandardCharsets.US_ASCII), false);
    }

    /** Empty once the connection has ended. */
    private synchronized List<Message> takeUnsent() throws InterruptedException {
        while (unsent.isEmpty() && failure == null) wait();
        var messages = new ArrayList<>(unsent);
        unsent.clear();
        return messages;
    }

    private void readAll() {
        try {
            while (true) answer(Replies.JSON.readTree(socket.read()));
        } catch (IOException cause) {
            close(cause);
        }
    }

    private synchronized void answer(JsonNode reply) throws IOException {
        CompletableFuture<JsonNode> asked =
                unanswered.remove(reply.path("batch").asLong(-1));
        if (asked == null) throw new IOException("a reply is for no batch");
        asked.complete(reply);
    }
}
