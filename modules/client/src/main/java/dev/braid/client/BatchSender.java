package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Delivers batches of one stream, in the binary format. Any number of threads may use it. */
public final class BatchSender {
    private static final long HEDGE_MILLIS = 50;
    private static final long LONGEST_WAIT_MILLIS = 500;

    private record Attempt(
            int node, @Nullable Receipt receipt, @Nullable IOException failure) {}

    private final Nodes nodes;
    private final String path;
    private final String columns;
    private volatile int preferred;

    /** The site is needed only when some of the nodes are at another. */
    public BatchSender(Nodes nodes, @Nullable String site, String stream, Schema schema) {
        this.nodes = nodes;
        path = "/v1/streams/" + URLEncoder.encode(stream, StandardCharsets.UTF_8) + "/batches"
                + (site == null ? "" : "?site=" + URLEncoder.encode(site, StandardCharsets.UTF_8));
        columns = schema.describe();
        preferred = RandomGenerator.getDefault().nextInt(nodes.count());
    }

    /**
     * Sends a batch until it is saved or refused. A second node gets it too if the first takes over 50 ms. One
     * node's word is enough about the batch itself. Any other refusal is final only when every node has given it, since a
     * node may have left the trio, or not yet know a new secret or stream.
     *
     * @param trouble hears of each failed attempt
     */
    public Receipt send(Batch batch, Consumer<IOException> trouble) throws RefusedException, InterruptedException {
        BlockingQueue<Attempt> finished = new LinkedBlockingQueue<>();
        var busy = new BitSet();
        var refusing = new BitSet();
        int next = preferred;
        for (long wait = HEDGE_MILLIS; ; wait = Math.min(2 * wait, LONGEST_WAIT_MILLIS)) {
            if (busy.cardinality() < Math.min(2, nodes.count())) {
                int node = busy.nextClearBit(next) < nodes.count() ? busy.nextClearBit(next) : busy.nextClearBit(0);
                busy.set(node);
                next = (node + 1) % nodes.count();
                Thread.startVirtualThread(() -> finished.add(attempt(node, batch)));
            }
            long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(wait);
            while (finished.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS) instanceof Attempt attempt) {
                if (attempt.receipt() instanceof Receipt receipt) {
                    preferred = attempt.node();
                    return receipt;
                }
                if (attempt.failure() instanceof RefusedException refusal) {
                    refusing.set(attempt.node());
                    if (refusal.blamesContent() || refusing.cardinality() == nodes.count()) throw refusal;
                }
                trouble.accept(Objects.requireNonNull(attempt.failure()));
                busy.clear(attempt.node());
            }
        }
    }

    private Attempt attempt(int node, Batch batch) {
        try {
            HttpURLConnection connection = nodes.open(node, path);
            connection.setRequestProperty("Content-Type", "application/vnd.braid.batch");
            connection.setRequestProperty("Braid-Columns", columns);
            connection.setDoOutput(true);
            connection.getOutputStream().write(batch.bytes());
            try (InputStream body = Replies.bodyOf(connection)) {
                return new Attempt(node, receiptOf(Replies.JSON.readTree(body)), null);
            }
        } catch (IOException failure) {
            return new Attempt(node, null, failure);
        }
    }

    private static Receipt receiptOf(JsonNode reply) throws IOException {
        if (!reply.path("saved").isNumber()) throw new IOException("the reply is not a receipt");
        return new Receipt(
                reply.path("saved").asInt(),
                reply.path("late_windows").valueStream().map(JsonNode::asLong).toList(),
                reply.path("rejected")
                        .valueStream()
                        .map(row -> row.path("error").asText())
                        .toList());
    }
}
