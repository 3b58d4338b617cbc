package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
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
    /** So that the single millisecond of a rival, which asks about a batch or ends a run, is never taken for that batch. */
    static final long LEAST_SPAN_MILLIS = 2;

    /** A question that loses a race is refused before the winner is saved, so only a further one learns how far that reaches. */
    static final int MOST_RACES = 3;

    /** Held windows are freed step by step, and yet faster than time passes on the longest path. */
    private static final long MOST_SPAN_MILLIS = 5000;

    /**
     * It says which batch each row belongs in, given only the row's own time.
     *
     * @param lateBefore rows of an earlier time have carriers. Release 0.7 left it out, and so has 0.
     * @param from the start of the source's batch with the rows that were recent. It equals {@code until} if there is none.
     * @param columns how many that batch has
     */
    public record Label(
            String carrier,
            long packedMillis,
            long lateBefore,
            String site,
            String stream,
            String source,
            long from,
            long until,
            int columns) {
        /** For when the site has refused that batch, so that its rival isn't taken for it. */
        Label unsent() {
            return new Label(carrier, packedMillis, lateBefore, site, stream, source, from, from, columns);
        }

        /** The site waits only for the windows from here on, so a recent row that a carrier takes goes no earlier. */
        private long firstRecentMillis() {
            return isOfRelease07() ? 0 : Math.min(from, packedMillis);
        }

        private boolean isOfRelease07() {
            return lateBefore == 0;
        }
    }

    /** As many as release 0.7 took turns with, so that a parcel that it left is finished under the same names. */
    private static final int CARRIERS = 8;

    private final BatchSender sender;
    private final OwnTimes times;
    private final String carrier;
    private final long packedMillis;
    private final long lateBefore;
    private final LateRows late;

    /** It differs from {@link #packedMillis} in a parcel that is packed again. */
    private final long nowMillis;

    private final Map<Long, String> rejectionsByPlace = new ConcurrentHashMap<>();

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
        this.nowMillis = packedMillis = nowMillis;
        lateBefore = Math.min(recent.from(), nowMillis) - OwnTimes.TOLERANCE_MILLIS;
        late = new LateRows(recent.source, sender.schema);
        recentAreSaved = false;
    }

    Parcel(BatchSender sender, OwnTimes times, Label label, boolean recentAreSaved, long nowMillis) {
        this.nowMillis = nowMillis;
        this.sender = sender;
        this.times = times;
        this.label = label;
        this.recentAreSaved = recentAreSaved;
        carrier = label.carrier();
        packedMillis = label.packedMillis();
        lateBefore = label.isOfRelease07() ? packedMillis - OwnTimes.TOLERANCE_MILLIS : label.lateBefore();
        late = new LateRows(label.source(), sender.schema);
        recent = null;
    }

    /**
     * Whether the batch with a parcel's recent rows is saved. If it isn't, an empty one takes its first millisecond, so that it never
     * will be, and its windows still wait for its rows.
     * Ask before any other batch of that source can cover its time.
     */
    static boolean settle(Label label, long nowMillis, BatchSender sender, Consumer<IOException> trouble)
            throws IOException, InterruptedException {
        if (label.from() == label.until()) return false;
        if (label.columns() > sender.schema.size())
            throw new IOException("the last run's rows had " + label.columns() + " columns, so give at least those");
        // Whoever asks must send the very same batch, or an earlier question would pass for the rows.
        var columns = new Schema(sender.schema.fields().subList(0, label.columns()));
        long until = label.isOfRelease07() ? label.until() : label.from() + 1;
        var itsSender = new BatchSender(sender.nodes, label.site(), label.stream(), columns);
        for (int tries = 1; ; tries++)
            try {
                itsSender.send(Batch.of(label.source(), label.from(), until, false, new Rows(columns)), trouble);
                return false;
            } catch (RefusedException refusal) {
                // Its rows are then too old or too new to be saved, which their own batches will report.
                if (refusal.saysExpired() || isOfWrongClock(refusal, label.until(), nowMillis)) return false;
                if (refusal.status() == 409 && refusal.coveredUntil > label.from())
                    return refusal.coveredUntil >= label.until();
                if (refusal.status() != 409 || tries == MOST_RACES) throw refusal;
            }
    }

    /** Whether this clock agrees with the site that a batch is ahead, and so was ahead itself when the batch was packed. */
    private static boolean isOfWrongClock(RefusedException refusal, long until, long nowMillis) {
        return refusal.saysAhead() && until > nowMillis + 2 * OwnTimes.TOLERANCE_MILLIS;
    }

    public long packedMillis() {
        return packedMillis;
    }

    public boolean isLate(long ownMillis) {
        return ownMillis < lateBefore;
    }

    /** Whether it has room for a row that reached the input at this time. */
    public boolean takes(long arrivedMillis) {
        return recent == null
                || (!late.isFull()
                        && !recent.needsCut(recent.from())
                        && Math.min(arrivedMillis, packedMillis) < recent.from() + MOST_SPAN_MILLIS);
    }

    /**
     * Takes a row as {@link StreamWriter#addRowAt} would have when it reached the input, as far as that time is still uncovered. Returns
     * false if the row is known to be saved.
     */
    public boolean add(
            long ownMillis,
            long arrivedMillis,
            List<? extends @Nullable Object> values,
            @Nullable String source,
            @Nullable Object key) {
        OwnTimes.check(ownMillis, packedMillis);
        OpenBatches.checkSource(source);
        boolean isLate = isLate(ownMillis);
        long stamp = OwnTimes.stamp(ownMillis, Math.min(arrivedMillis, packedMillis));
        OwnTimes.Position position = times.next(ownMillis, nowMillis);
        if (!isLate && recent != null) recent.addAt(stamp, values, source, key, position);
        else if (isLate || !recentAreSaved) {
            long millis = isLate ? ownMillis : Math.max(ownMillis, label().firstRecentMillis());
            late.add(
                    carrier + (isLate ? "." : "+") + Windows.of(millis) % CARRIERS,
                    millis,
                    values,
                    source,
                    key,
                    position);
        } else {
            // A bad row must throw again, since it is not among those that are saved.
            var row = new ArrayList<@Nullable Object>(values);
            row.addFirst(stamp);
            RowValues.append(new Rows(sender.schema), row);
            return false;
        }
        return true;
    }

    /** Names the row that was added last. */
    public long lastPlace() {
        return times.lastPlace();
    }

    /** Once the parcel has been sent, why a row can't count as saved. Null if it does. */
    public @Nullable String rejectionOf(long place) {
        return rejectionsByPlace.get(place);
    }

    /** @param readUntil its batch covers the time up to here, and any that its rows need */
    void seal(String site, long readUntil) {
        lateBatches = late.cut();
        if (recent == null) return;
        long from = recent.from();
        long until = Math.max(recent.leastUntil(), Math.min(readUntil, from + MOST_SPAN_MILLIS));
        if (until > from) recentParts = recent.cut(Math.max(until, from + LEAST_SPAN_MILLIS), false);
        label = new Label(
                carrier,
                packedMillis,
                lateBefore,
                site,
                sender.stream,
                recent.source,
                from,
                recent.from(),
                sender.schema.size());
    }

    Label label() {
        return Objects.requireNonNull(label);
    }

    /** Returns once the rows that were recent are saved, or have become older than the site keeps. It gives the receipt's {@code openFrom}. */
    long sendRecent(StreamWriter.Listener listener) throws RefusedException, InterruptedException {
        Batch batch = recentParts.size() == 1 ? recentParts.getFirst() : Batch.relaying(recentParts);
        try {
            Answer answer = Objects.requireNonNull(sender.sendUnpaced(() -> true, batch, listener::delayed));
            tell(listener, recentParts, answer.receiptsOf(recentParts));
            return answer.receipt().openFrom();
        } catch (RefusedException refusal) {
            if (!refusal.saysExpired()) throw refusal;
            tell(listener, recentParts, LateRows.expired(recentParts));
            return Long.MAX_VALUE;
        }
    }

    /** Returns once the others are saved, or rejected as older than the site keeps. */
    void sendLate(StreamWriter.Listener listener) throws IOException, InterruptedException {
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
            if (isOfWrongClock(refusal, parts.getLast().until(), nowMillis)) {
                tell(listener, parts, LateRows.rejected(parts, "its time is ahead of the site's clock"));
                return null;
            }
            // Only another version of this batch can overlap it.
            if (refusal.status() != 409
                    || refusal.coveredUntil <= parts.getLast().from()) throw refusal;
            List<Long> windows = List.of(Windows.of(parts.getLast().from()));
            for (Batch part : parts) listener.saved(part, new Receipt(part.rowCount(), windows, List.of(), 0));
        }
        return null;
    }

    private void tell(StreamWriter.Listener listener, List<Batch> parts, List<Receipt> receipts) {
        for (int part = 0; part < parts.size(); part++) {
            if (!receipts.get(part).rejected().isEmpty()) noteRejection(parts.get(part), receipts.get(part));
            listener.saved(parts.get(part), receipts.get(part));
        }
    }

    /** A receipt needn't list every row that it rejects, so none of that batch counts as saved. */
    private void noteRejection(Batch part, Receipt receipt) {
        var rows = new Rows(sender.schema);
        part.appendTo(rows);
        String reason = (receipt.saved() == 0 ? "" : "the site rejected this row or another of its batch: ")
                + receipt.rejected().getFirst();
        for (int row = 0; row < rows.size(); row++)
            rejectionsByPlace.put(rows.order().place(row), reason);
    }
}
