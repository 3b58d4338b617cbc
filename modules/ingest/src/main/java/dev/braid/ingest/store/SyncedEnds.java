package dev.braid.ingest.store;

import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * How far each of a node's logs is synced, which is all that it can have promised. A successor is told, since a log that has lost its last
 * records to zeros looks like one that never had them. All of the node's loops use it.
 */
public final class SyncedEnds {
    private record End(long salt, int position) {}

    /** A line is a salt, a position and a shard. Another release reads it, so that never changes. */
    private static final int SALT_DIGITS = 16, DIGITS = 24;

    private final Map<String, End> ends = new HashMap<>();
    private final Set<String> inherited;

    /** @param inherited the lines that the process before this one handed over */
    public SyncedEnds(Set<String> inherited) {
        this.inherited = inherited;
    }

    /** Call before the log's first sync ends. True if it is all there as a predecessor left it, and has not been opened since. */
    public synchronized boolean follow(Store store) {
        String shard = store.shard();
        store.log().onEachSync(segment -> note(shard, new End(segment.salt, segment.syncedEnd)));
        return ends.put(shard, new End(0, 0)) == null
                && inherited.stream()
                        .anyMatch(line -> line.length() > DIGITS
                                && line.substring(DIGITS).equals(shard)
                                && store.reaches(
                                        HexFormat.fromHexDigitsToLong(line, 0, SALT_DIGITS),
                                        HexFormat.fromHexDigits(line, SALT_DIGITS, DIGITS)));
    }

    /** No later sync counts until the action returns, which it does only if the handover fails. */
    public synchronized void handOver(Collection<String> shards, Consumer<List<String>> action) {
        var hex = HexFormat.of();
        action.accept(ends.entrySet().stream()
                .filter(log -> shards.contains(log.getKey()))
                .map(log ->
                        hex.toHexDigits(log.getValue().salt) + hex.toHexDigits(log.getValue().position) + log.getKey())
                .toList());
    }

    private synchronized void note(String shard, End end) {
        ends.put(shard, end);
    }
}
