package dev.braid.client;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stamps and holds a writer's rows until they are cut into batches: its own, and one for each source that it relays. */
final class OpenBatches {
    /** Keeps a batch far below 16 MiB. */
    static final long MOST_BYTES = 8 << 20;

    /** Less than a batch's length, so that one key's rows can't take the stamps ever further ahead of the clock. */
    private static final long MOST_KEY_LEAD_MILLIS = 200;

    private static final long MOST_SPAN_MILLIS = 60_000;

    private static final int MOST_SOURCE_LENGTH = 200;

    final String source;
    private final Schema schema;
    private final int jsonBytesPerRow;
    private final Rows own;
    private final Map<String, Rows> relayed = new LinkedHashMap<>();
    private final Map<Object, Long> newestOfKey = new HashMap<>();
    private long from;
    private long present;
    private long needed;
    private long bytes;

    OpenBatches(String source, Schema schema) {
        this.source = source;
        this.schema = schema;
        own = new Rows(schema);
        jsonBytesPerRow = schema.describe().length();
    }

    long from() {
        return from;
    }

    /** The earliest end that takes in every row. */
    long leastUntil() {
        return needed;
    }

    boolean isEmpty() {
        return own.size() == 0 && relayed.isEmpty();
    }

    /** Whether a row must wait for the next batch: this one is full, or began before a freeze. */
    boolean needsCut(long nowMillis) {
        return nowMillis - from > MOST_SPAN_MILLIS
                || bytes > MOST_BYTES
                || relayed.size() == Batch.MAX_RELAYED_SOURCES
                || needed - present > MOST_KEY_LEAD_MILLIS;
    }

    /** Only while it is empty. */
    void startAt(long millis) {
        from = present = needed = millis;
    }

    /** @param position null for a row that has no time of its own */
    void add(
            long nowMillis,
            List<? extends @Nullable Object> values,
            @Nullable String rowSource,
            @Nullable Object key,
            OwnTimes.@Nullable Position position) {
        addAt(Math.max(nowMillis, present), values, rowSource, key, position);
    }

    /** The same in any order of time. */
    void addAt(
            long millis,
            List<? extends @Nullable Object> values,
            @Nullable String rowSource,
            @Nullable Object key,
            OwnTimes.@Nullable Position position) {
        boolean isOwn = rowSource == null || rowSource.equals(source);
        checkSource(rowSource);
        Rows known = isOwn ? own : relayed.get(rowSource);
        Rows rows = known != null ? known : new Rows(schema);
        long stamp = Math.clamp(millis, from, from + MOST_SPAN_MILLIS);
        present = Math.max(present, stamp);
        if (key != null && newestOfKey.get(key) instanceof Long before) stamp = Math.max(stamp, before + 1);
        var row = new ArrayList<@Nullable Object>(values.size() + 1);
        row.add(stamp);
        row.addAll(values);
        RowValues.append(rows, row);
        if (position != null) position.giveToLast(rows);
        if (known == null && rowSource != null) {
            relayed.put(rowSource, rows);
            bytes += 17 + 3L * rowSource.length();
        }
        if (key != null) newestOfKey.put(key, stamp);
        needed = Math.max(needed, stamp + 1);
        if (!isOwn) bytes += jsonBytesPerRow;
        bytes += bytesOf(row);
    }

    static void checkSource(@Nullable String rowSource) {
        if (rowSource != null && (rowSource.isEmpty() || rowSource.length() > MOST_SOURCE_LENGTH))
            throw new MalformedException("source must have from 1 to " + MOST_SOURCE_LENGTH + " characters");
        if (rowSource != null
                && rowSource
                        .codePoints()
                        .anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE))
            throw new MalformedException("source has a control character, or is not valid Unicode");
    }

    /** At most what a row takes in a batch. */
    static long bytesOf(List<@Nullable Object> row) {
        long bytes = 2 * Long.BYTES;
        for (Object value : row) bytes += value instanceof CharSequence text ? 17 + 3L * text.length() : 17;
        return bytes;
    }

    /** The writer's own batch comes last. */
    List<Batch> cut(long until, boolean last) {
        var batches = new ArrayList<Batch>();
        relayed.forEach((name, rows) -> batches.add(Batch.of(name, from, until, true, rows)));
        batches.add(Batch.of(source, from, until, last, own));
        own.truncate(0);
        relayed.clear();
        newestOfKey.clear();
        bytes = 0;
        startAt(until);
        return batches;
    }
}
