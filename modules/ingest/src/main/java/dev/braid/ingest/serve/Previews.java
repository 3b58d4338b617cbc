package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog.Preview;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads a shard's batches of one window before its seal, and keeps them so that they needn't be read again. */
final class Previews {
    /** For its objects and its key. */
    private static final int BYTES_PER_BATCH = 256;

    /** A seal's batches: those that are at hand, and the entries of the others. */
    record Split(List<Batch> previewed, List<Entry> unread) {}

    /** What has been read of one stream. */
    private static final class Shown {
        final Set<Digest> keys = new HashSet<>();
        final List<Batch> batches = new ArrayList<>();

        /** How many of the window's entries it has looked at. */
        int passed;

        boolean isIncomplete;
    }

    private final Loop loop;
    private final Store store;
    private final Roster roster;
    private final Heap.Room room;
    private final Map<String, Shown> streams = new HashMap<>();
    private long window;

    Previews(Loop loop, Store store, Roster roster) {
        this.loop = loop;
        this.store = store;
        this.roster = roster;
        room = loop.heap().room(HeapUse.PREVIEWS);
    }

    void next(long wanted, String stream, Consumer<Preview> reply) {
        forgetBefore(wanted);
        if (wanted < window) return;
        Shown shown = streams.computeIfAbsent(stream, _ -> new Shown());
        if (shown.isIncomplete) return;
        List<Entry> held = store.batchesIn(window);
        var fresh = new ArrayList<Entry>();
        for (; shown.passed < held.size(); shown.passed++) {
            Entry entry = held.get(shown.passed);
            Label label = entry.label();
            if (label.source().stream().equals(stream)
                    && label.marks().countsFrom() <= window
                    && !Placeholder.is(label)) fresh.add(entry);
        }
        Roster.Outlook outlook = roster.outlook(window);
        // Cutting takes the stream's columns, which this member may know too few of until it may read the seal.
        WindowLoad.Cutter uncut = (batches, done) -> done.accept(batches);
        new WindowLoad(loop, store, fresh, uncut, batches -> {
                    if (!shown.equals(streams.get(stream))) return;
                    shown.isIncomplete |= batches == null || !keep(shown, fresh, batches);
                    if (batches != null && !shown.isIncomplete) reply.accept(preview(batches, outlook, stream));
                })
                .start();
    }

    /** What was previewed is of use only if the seal has all of it. */
    Split split(long sealed, String stream, List<Entry> entries) {
        if (sealed != window || !(streams.get(stream) instanceof Shown shown)) return new Split(List.of(), entries);
        List<Entry> unread = entries.stream()
                .filter(entry -> !shown.keys.contains(entry.label().key()))
                .toList();
        return entries.size() - unread.size() == shown.keys.size()
                ? new Split(List.copyOf(shown.batches), unread)
                : new Split(List.of(), entries);
    }

    void forgetBefore(long first) {
        if (first <= window) return;
        window = first;
        streams.clear();
        room.set(0);
    }

    private boolean keep(Shown shown, List<Entry> entries, List<Batch> batches) {
        var keys = new HashSet<Digest>();
        for (Entry entry : entries)
            if (!keys.add(entry.label().key())
                    || shown.keys.contains(entry.label().key())) return false;
        long bytes = 0;
        for (Batch batch : batches) bytes += batch.bytesInMemory().length + BYTES_PER_BATCH;
        if (!room.tryTake(bytes)) return false;
        shown.keys.addAll(keys);
        shown.batches.addAll(batches);
        return true;
    }

    private static Preview preview(List<Batch> batches, Roster.Outlook outlook, String stream) {
        List<String> absent = outlook.awaited().stream()
                .filter(source -> source.countsIn(stream))
                .map(SourceId::name)
                .toList();
        return new Preview(batches, absent, !outlook.awaited().isEmpty(), outlook.dueInMillis());
    }
}
