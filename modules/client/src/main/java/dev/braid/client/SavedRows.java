package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a site has from writers which are gone with their spools, for the writer that reads their input again. Rows are stamped as they
 * are sent, so those that differ only in {@code ts} stand for each other. See journal/kafka-take-over.md.
 */
public final class SavedRows {
    private static final long LONGEST_BATCH_MILLIS = 300_000;
    private static final int WINDOWS_AT_ONCE = 4;
    private static final long RETRY_MILLIS = 200;

    /** A writer that is alive saves a batch within this time. */
    private static final long SIGN_OF_LIFE_MILLIS = 1000;

    /** A source's batches from the end of a saved one on. */
    public record Tail(String source, long fromMillis) {}

    private record Saved(long until, List<Digest> rows) {}

    private final BatchSender sender;
    private final Nodes readers;
    private final Schema schema;
    private final Consumer<IOException> trouble;
    private final Set<String> writers = new HashSet<>();
    private final Map<Digest, Integer> counts = new HashMap<>();

    /** @param readers the writer's nodes, with a token that may export its stream */
    public SavedRows(StreamWriter writer, Nodes readers, Schema schema, Consumer<IOException> trouble) {
        sender = writer.sender;
        this.readers = readers;
        this.schema = schema;
        this.trouble = trouble;
    }

    /** Starts afresh with these rows. It fills the tails' gaps with empty batches, so that none that is still on its way can add to them. */
    public void collect(List<Tail> tails, long untilMillis) throws IOException, InterruptedException {
        counts.clear();
        tails.forEach(tail -> writers.add(tail.source()));
        Thread.sleep(SIGN_OF_LIFE_MILLIS);
        for (Tail tail : tails) {
            if (export(tail.source(), tail.fromMillis() - 1).values().stream()
                    .noneMatch(batch -> batch.until() == tail.fromMillis()))
                throw new IOException("this stream and site lack the last batches of " + tail.source());
            if (export(tail.source(), untilMillis).values().stream().anyMatch(batch -> batch.until() > untilMillis))
                throw new IOException(tail.source() + " is still sending");
        }
        for (Tail tail : tails) collect(tail, untilMillis);
    }

    /** Whether a row, as {@link StreamWriter#addRow} takes it, is one of them. Each answers so once. */
    public boolean strikeOff(List<? extends @Nullable Object> values, @Nullable String source) throws IOException {
        if (counts.isEmpty()) return false;
        var stamped = new ArrayList<@Nullable Object>(values);
        stamped.addFirst(0L);
        var row = new Rows(schema);
        RowValues.append(row, stamped);
        Digest identity = identity(Replies.JSON.readTree(JsonRows.object(row, 0)), source);
        if (!(counts.remove(identity) instanceof Integer count)) return false;
        if (count > 1) counts.put(identity, count - 1);
        return true;
    }

    public boolean isEmpty() {
        return counts.isEmpty();
    }

    /** Returns how many were left. */
    public long clear() {
        long left = counts.values().stream().mapToLong(Integer::longValue).sum();
        counts.clear();
        return left;
    }

    private void collect(Tail tail, long untilMillis) throws IOException, InterruptedException {
        NavigableMap<Long, Saved> known = export(tail.source(), tail.fromMillis());
        for (long time = tail.fromMillis(); time < untilMillis; ) {
            if (known.get(time) instanceof Saved batch) {
                batch.rows().forEach(row -> counts.merge(row, 1, Integer::sum));
                time = batch.until();
                if (known.ceilingKey(time) == null) known = export(tail.source(), time);
                continue;
            }
            long next = known.higherKey(time) instanceof Long start ? Math.min(start, untilMillis) : untilMillis;
            long filled = fill(tail.source(), time, next);
            if (filled == time) {
                Thread.sleep(RETRY_MILLIS);
                known = export(tail.source(), time);
            }
            time = filled;
        }
    }

    /** Returns how far it got. An export has every source's rows, so a refusal is the cheaper way to find the next batch. */
    private long fill(String source, long from, long until) throws IOException, InterruptedException {
        for (long span = Math.min(until - from, LONGEST_BATCH_MILLIS); ; span /= 4)
            try {
                sender.send(Batch.of(source, from, from + span, true, new Rows(schema)), trouble);
                return from + span;
            } catch (RefusedException refusal) {
                if (refusal.status() != 409) throw refusal;
                if (span <= Windows.LENGTH_MILLIS) return from;
            }
    }

    /** A source's batches in a few windows from that time, by their starts. */
    private NavigableMap<Long, Saved> export(String source, long millis) throws IOException, InterruptedException {
        for (int attempt = 0, refusals = 0; ; attempt++) {
            URI node = readers.addresses().get(attempt % readers.count());
            long first = Windows.of(millis);
            try (InputStream body = sender.export(readers, node, first, first + WINDOWS_AT_ONCE - 1)) {
                return batchesOf(source, Replies.JSON.readerFor(JsonNode.class).readValues(body));
            } catch (IOException failure) {
                if (failure instanceof RefusedException && ++refusals == Nodes.REFUSALS_IN_A_ROW) throw failure;
                trouble.accept(failure);
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    /** The lines of a relay's other sources come just before its own. */
    private NavigableMap<Long, Saved> batchesOf(String source, MappingIterator<JsonNode> lines) throws IOException {
        var batches = new TreeMap<Long, Saved>();
        var rows = new ArrayList<Digest>();
        String whole = "";
        while (lines.hasNextValue()) {
            JsonNode line = lines.nextValue();
            if (line.has("error")) throw new IOException(line.path("error").asText());
            if (whole.isEmpty() || !whole.equals(line.path("saved_as").asText())) rows = new ArrayList<>();
            whole = line.path("saved_as").asText();
            String name = line.path("source").asText();
            boolean isOwn = name.equals(source) && !line.has("one_off");
            if (isOwn || !whole.isEmpty()) for (JsonNode row : line.path("rows")) rows.add(identity(row, name));
            if (isOwn)
                batches.put(
                        line.path("from").asLong(), new Saved(line.path("until").asLong(), rows));
        }
        return batches;
    }

    private Digest identity(JsonNode row, @Nullable String source) {
        return Digest.of(row.valueStream().limit(schema.size()).skip(1).toList()
                + (source == null || writers.contains(source) ? "" : source));
    }
}
