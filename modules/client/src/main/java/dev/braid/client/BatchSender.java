package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.IOException;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers batches of one stream, in the binary format. Any number of threads and sources may use it. */
public final class BatchSender {
    public static final int DEFAULT_FAILOVER_MILLIS = 500;

    /** What a {@link StreamWriter}'s batches declare, so it must cut them that often. */
    static final int WRITER_SPAN_MILLIS = 250;

    static final int MOST_RELAYED_IN_FLIGHT = 32;
    private static final int MOST_REMEMBERED_SOURCES = 100_000;

    /** Each lane has a schedule of its own, so that a site which turns a backlog away doesn't slow the live batches. */
    private record QueueKey(String source, IngestEndpoint endpoint) {}

    final Nodes nodes;
    final String stream;
    final Schema schema;
    final SiteName siteName;
    final Marks marks = new Marks();

    /** Nor do the lanes share a connection, on which the live batches would queue behind the backlog. */
    private final Map<Backlog.Lane, IngestEndpoint> endpoints = new EnumMap<>(Backlog.Lane.class);

    /** For a program's own batches, whose span is not known. */
    private final IngestEndpoint unpaced;

    private final Map<QueueKey, SourceQueue> bySource = new LinkedHashMap<>(16, 0.75f, true);
    private final SourceQueue relayed;

    /** With no site it asks the nodes, and sending is refused unless they show just one. */
    public BatchSender(Nodes nodes, @Nullable String site, String stream, Schema schema) {
        this(nodes, site, stream, schema, DEFAULT_FAILOVER_MILLIS);
    }

    /**
     * @param failoverMillis what a heads-up asks for. Within this time a second node gets any batch that has no
     *     receipt.
     */
    public BatchSender(Nodes nodes, @Nullable String site, String stream, Schema schema, int failoverMillis) {
        if (failoverMillis < 1 || failoverMillis > SendSchedule.MOST_FAILOVER_MILLIS)
            throw new IllegalArgumentException("the failover time must be from 1 to 5,000 ms");
        this.nodes = nodes;
        this.stream = stream;
        this.schema = schema;
        siteName = new SiteName(nodes, stream, site);
        for (Backlog.Lane lane : Backlog.Lane.values())
            endpoints.put(
                    lane,
                    new IngestEndpoint(
                            nodes, siteName, marks, stream, schema, failoverMillis, WRITER_SPAN_MILLIS, false));
        unpaced = new IngestEndpoint(nodes, siteName, marks, stream, schema, failoverMillis, 0, false);
        relayed = new SourceQueue(
                new IngestEndpoint(nodes, siteName, marks, stream, schema, failoverMillis, 0, true),
                MOST_RELAYED_IN_FLIGHT,
                false);
    }

    /**
     * Sends a batch until it is saved or refused, when and where {@link SendSchedule} says. A refusal of the batch itself
     * is final once most nodes have given it. Any other is final only when every node has, since a node may have left the
     * trio, or not yet know a new secret, stream or column.
     *
     * @param trouble hears of each failed attempt
     */
    public Receipt send(Batch batch, Consumer<IOException> trouble) throws RefusedException, InterruptedException {
        return Objects.requireNonNull(sendUnpaced(() -> true, batch, trouble)).receipt();
    }

    /** The same, but it gives up with null once the batch may no longer leave. */
    @Nullable
    Answer sendUnpaced(BooleanSupplier mayLeave, Batch batch, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        siteName.await(trouble);
        return queueOf(batch.source(), unpaced, true).send(batch, mayLeave, trouble);
    }

    /** The same for a {@link StreamWriter}'s batch, or a carrier's. */
    @Nullable
    Answer sendWhile(BooleanSupplier mayLeave, Backlog.Lane lane, Batch batch, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        siteName.await(trouble);
        // Carriers live for one cut, too briefly to learn which nodes answer.
        return queueOf(LateRows.isCarrier(batch) ? "" : batch.source(), lane).send(batch, mayLeave, trouble);
    }

    /**
     * A stream's columns, as {@link Schema#describe()} gives them. An ingest token can't read the catalog, so this sends an
     * empty batch under columns that no stream has, and reads the refusal.
     */
    public static String columnsOf(
            Nodes nodes, @Nullable String site, String stream, String source, Consumer<IOException> trouble)
            throws IOException, InterruptedException {
        Schema impossible = Schema.parse("? TIMESTAMP NOT NULL");
        try {
            var sender = new BatchSender(nodes, site, stream, impossible);
            sender.siteName.await(trouble);
            sender.queueOf(source, Backlog.Lane.LIVE).ask(Batch.of(source, 0, 1, true, new Rows(impossible)), trouble);
        } catch (RefusedException refusal) {
            if (refusal.knownColumns().isEmpty()) throw refusal;
            return refusal.knownColumns();
        }
        throw new IOException("the nodes don't tell the columns of " + stream + "; a proxy must pass on Braid-Columns");
    }

    /** Sends a batch's rows as a one-off, which overlaps nothing and whose source is never awaited. All share one queue. */
    Receipt relay(Batch batch, Consumer<IOException> trouble) throws RefusedException, InterruptedException {
        siteName.await(trouble);
        return Objects.requireNonNull(relayed.send(batch, () -> true, trouble)).receipt();
    }

    private SourceQueue queueOf(String source, Backlog.Lane lane) {
        return queueOf(source, Objects.requireNonNull(endpoints.get(lane)), lane == Backlog.Lane.LIVE);
    }

    private synchronized SourceQueue queueOf(String source, IngestEndpoint endpoint, boolean isLive) {
        SourceQueue queue = bySource.computeIfAbsent(
                new QueueKey(source, endpoint), _ -> new SourceQueue(endpoint, SendSchedule.MOST_IN_FLIGHT, isLive));
        if (bySource.size() > MOST_REMEMBERED_SOURCES)
            bySource.remove(bySource.keySet().iterator().next());
        return queue;
    }
}
