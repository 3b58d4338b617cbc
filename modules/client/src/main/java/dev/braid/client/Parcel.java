package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows of an input that can be read again, and so needs no spool. Their reader stores the parcel's {@link Label} with its place in
 * the input before it sends them. Whoever finds that label can then complete the parcel with no row counted twice, even while its
 * batches are on their way, since a site saves only one of two batches that overlap. See journal/kafka-parcels.md.
 */
public final class Parcel {
    /**
     * It says which batch each row belongs in, given only the row's own time.
     *
     * @param from the start of the source's batch with the rows that were recent. It equals {@code until} if there is none.
     * @param columns how many that batch has
     */
    public record Label(
            String carrier,
            long packedMillis,
            String site,
            String stream,
            String source,
            long from,
            long until,
            int columns) {
        /** For when the site has refused that batch, so that its rival isn't taken for it. */
        public Label unsent() {
            return new Label(carrier, packedMillis, site, stream, source, until, until, columns);
        }
    }

    /** As many as release 0.7 took turns with, so that a parcel that it left is finished under the same names. */
    private static final int CARRIERS = 8;

    private final BatchSender sender;
    private final OwnTimes times;
    private final String carrier;
    private final long packedMillis;
    private final LateRows late;

    /** Null in a parcel that is packed again. */
    private final @Nullable OpenBatches recent;

    private final boolean recentAreSaved;
    private List<Batch> recentParts = List.of();
    private List<List<Batch>> lateBatches = List.of();
    private @Nullable Label label;

    Parcel(BatchSender sender, OwnTimes times, OpenBatches recent, long nowMillis) {
        this.sender = sender;
        this.times = times;
        this.recent = recent;
        carrier = LateRows.newCarrier();
        packedMillis = nowMillis;
        late = new LateRows(recent.source, sender.schema);
        recentAreSaved = false;
    }

    Parcel(BatchSender sender, OwnTimes times, Label label, boolean recentAreSaved) {
        this.sender = sender;
        this.times = times;
        this.label = label;
        this.recentAreSaved = recentAreSaved;
        carrier = label.carrier();
        packedMillis = label.packedMillis();
        late = new LateRows(label.source(), sender.schema);
        recent = null;
    }

    /**
     * Whether the batch with a parcel's recent rows is saved. If it isn't, an empty one takes its place, so that it never will be.
     * Ask before any other batch of that source can cover its time.
     */
    public static boolean settle(Label label, BatchSender sender, Consumer<IOException> trouble)
            throws IOException, InterruptedException {
        if (label.from() == label.until()) return false;
        if (label.columns() > sender.schema.size())
            throw new IOException("the last run's rows had " + label.columns() + " columns, so give at least those");
        // Whoever asks must send the very same batch, or an earlier question would pass for the rows.
        var columns = new Schema(sender.schema.fields().subList(0, label.columns()));
        try {
            new BatchSender(sender.nodes, label.site(), label.stream(), columns)
                    .send(Batch.of(label.source(), label.from(), label.until(), false, new Rows(columns)), trouble);
            return false;
        } catch (RefusedException refusal) {
            // Its rows are then too old to be saved again, which their own batches will report.
            if (refusal.saysExpired()) return false;
            if (refusal.status() == 409 && refusal.coveredUntil >= label.until()) return true;
            throw refusal;
        }
    }

    public long packedMillis() {
        return packedMillis;
    }

    public boolean isFull() {
        return recent != null && (late.isFull() || (!recent.isEmpty() && recent.needsCut(packedMillis)));
    }

    /** Takes a row as {@link StreamWriter#addRowAt} does. Returns false if it is known to be saved. */
    public boolean add(
            long ownMillis, List<? extends @Nullable Object> values, @Nullable String source, @Nullable Object key) {
        boolean isLate = OwnTimes.isLate(ownMillis, packedMillis);
        OwnTimes.Position position = times.next(ownMillis, packedMillis);
        if (!isLate && recent != null) recent.add(packedMillis, values, source, key, position);
        else if (isLate || !recentAreSaved)
            late.add(carrier + (isLate ? "." : "+") + Windows.of(ownMillis) % CARRIERS, values, source, key, position);
        else return false;
        return true;
    }

    void seal(String site) {
        lateBatches = late.cut();
        if (recent == null) return;
        long from = recent.from();
        if (!recent.isEmpty()) recentParts = recent.cut(recent.leastUntil(), false);
        label = new Label(
                carrier, packedMillis, site, sender.stream, recent.source, from, recent.from(), sender.schema.size());
    }

    public Label label() {
        return Objects.requireNonNull(label);
    }

    /** Each is a new source, which the site remembers for a while. */
    public long carriers() {
        return lateBatches.stream()
                .map(parts -> parts.getLast().source())
                .distinct()
                .count();
    }

    /** Returns once the rows that were recent are saved. */
    public void sendRecent(StreamWriter.Listener listener) throws RefusedException, InterruptedException {
        if (recentParts.isEmpty()) return;
        Batch batch = recentParts.size() == 1 ? recentParts.getFirst() : Batch.relaying(recentParts);
        Answer answer = sender.sendWhile(() -> true, Backlog.Lane.LIVE, batch, listener::delayed);
        tell(listener, recentParts, Objects.requireNonNull(answer).receiptsOf(recentParts));
    }

    /** Returns once the others are saved, or rejected as older than the site keeps. */
    public void sendLate(StreamWriter.Listener listener) throws IOException, InterruptedException {
        List<Callable<@Nullable Void>> tasks = lateBatches.stream()
                .<Callable<@Nullable Void>>map(parts -> () -> sendLate(parts, listener))
                .toList();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<@Nullable Void> sent : threads.invokeAll(tasks)) sent.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    private @Nullable Void sendLate(List<Batch> parts, StreamWriter.Listener listener)
            throws RefusedException, InterruptedException {
        try {
            tell(listener, parts, LateRows.send(parts, sender, listener::delayed));
        } catch (RefusedException refusal) {
            // Only another version of this batch can overlap it.
            if (refusal.status() != 409
                    || refusal.coveredUntil <= parts.getLast().from()) throw refusal;
            List<Long> windows = List.of(Windows.of(parts.getLast().from()));
            for (Batch part : parts) listener.saved(part, new Receipt(part.rowCount(), windows, List.of(), 0));
        }
        return null;
    }

    private static void tell(StreamWriter.Listener listener, List<Batch> parts, List<Receipt> receipts) {
        for (int part = 0; part < parts.size(); part++) listener.saved(parts.get(part), receipts.get(part));
    }

    /**
     * Tells the site not to wait for a source that is gone without a word.
     *
     * @param coveredUntil a time that one of its saved batches covers
     */
    public static void endRun(
            BatchSender sender, String site, String source, long coveredUntil, Consumer<IOException> trouble)
            throws InterruptedException {
        var itsSender = new BatchSender(sender.nodes, site, sender.stream, sender.schema);
        for (int tries = 0; tries < 2 && coveredUntil > 0; tries++)
            try {
                itsSender.send(
                        Batch.of(source, coveredUntil, coveredUntil + 1, true, new Rows(sender.schema)), trouble);
                return;
            } catch (RefusedException refusal) {
                coveredUntil = refusal.coveredUntil;
            }
    }
}
