package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose time their writer has covered already. They travel as the relayed rows of a <i>carrier</i>: a source with a new name,
 * which no site waits for. It has a batch for each window, from that window's start, so the site saves only one version of each.
 */
final class LateRows {
    private static final String CARRIER = "late-rows-";
    private static final int MOST_BATCHES = 250;

    private record Slot(long window, String carrier) {}

    private record Newest(long ownMillis, long stamp) {}

    private static final class Load {
        final Map<String, Rows> bySource = new LinkedHashMap<>();
        final Map<Object, Newest> newestOfKey = new HashMap<>();
        long until;
    }

    private final String writer;
    private final Schema schema;
    private final Map<Slot, Load> loads =
            new TreeMap<>(Comparator.comparingLong(Slot::window).thenComparing(Slot::carrier));
    private int parts;
    private long bytes;

    LateRows(String writer, Schema schema) {
        this.writer = writer;
        this.schema = schema;
    }

    static String newCarrier() {
        return CARRIER + UUID.randomUUID();
    }

    static boolean isCarrier(Batch batch) {
        return batch.isRelay() && batch.source().startsWith(CARRIER);
    }

    /** Returns a receipt for each part. Rows that are older than the site keeps are rejected. */
    static List<Receipt> send(List<Batch> parts, BatchSender sender, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        try {
            return Objects.requireNonNull(
                            sender.sendWhile(() -> true, Backlog.Lane.LATE, Batch.relaying(parts), trouble))
                    .receiptsOf(parts);
        } catch (RefusedException refusal) {
            if (!refusal.saysExpired()) throw refusal;
            return expired(parts);
        }
    }

    static List<Receipt> expired(List<Batch> parts) {
        return rejected(parts, "its time is older than the site keeps");
    }

    static List<Receipt> rejected(List<Batch> parts, String reason) {
        return parts.stream()
                .map(part -> Collections.nCopies(part.rowCount(), reason))
                .map(rejected -> new Receipt(0, List.of(), rejected, 0))
                .toList();
    }

    boolean isFull() {
        return bytes > OpenBatches.MOST_BYTES || parts == Batch.MAX_RELAYED_SOURCES || loads.size() == MOST_BATCHES;
    }

    /** A key's rows with one time get later milliseconds of their window, for queries that go by {@code ts} alone. */
    void add(
            String carrier,
            long own,
            List<? extends @Nullable Object> values,
            @Nullable String rowSource,
            @Nullable Object key,
            OwnTimes.Position position) {
        long window = Windows.of(own);
        OpenBatches.checkSource(rowSource);
        String source = rowSource == null ? writer : rowSource;
        var slot = new Slot(window, carrier);
        Load load = loads.get(slot) instanceof Load known ? known : new Load();
        Rows rows = load.bySource.get(source) instanceof Rows known ? known : new Rows(schema);
        Newest before = load.newestOfKey.get(key);
        boolean isNewest = before == null || own >= before.ownMillis();
        long stamp =
                before != null && isNewest ? Math.clamp(before.stamp() + 1, own, Windows.endMillis(window) - 1) : own;
        var row = new ArrayList<@Nullable Object>(values);
        row.addFirst(stamp);
        RowValues.append(rows, row);
        position.giveToLast(rows);
        if (key != null && isNewest) load.newestOfKey.put(key, new Newest(own, stamp));
        loads.put(slot, load);
        if (load.bySource.put(source, rows) == null) {
            parts++;
            bytes += 17 + 3L * source.length();
        }
        load.until = Math.max(load.until, stamp + 1);
        bytes += OpenBatches.bytesOf(row);
    }

    /** For each batch its parts, of which the carrier's own is the last, and empty. */
    List<List<Batch>> cut() {
        var batches = new ArrayList<List<Batch>>();
        loads.forEach((slot, load) -> {
            long from = Windows.startMillis(slot.window());
            var its = new ArrayList<Batch>();
            load.bySource.forEach((source, rows) -> its.add(Batch.of(source, from, load.until, true, rows)));
            its.add(Batch.of(slot.carrier(), from, load.until, true, new Rows(schema)));
            batches.add(its);
        });
        loads.clear();
        parts = 0;
        bytes = 0;
        return batches;
    }
}
