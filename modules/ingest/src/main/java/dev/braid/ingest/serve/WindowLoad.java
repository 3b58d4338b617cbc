package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one window's batches, in stretches of the log. A window that is not in memory is read on all cores. */
final class WindowLoad {
    /** A window is read this much at a time, and if there is more, long batches keep only the window's rows. */
    private static final int STRETCH_BYTES = 8 << 20;

    /** The index has no sizes, so a first stretch shows how many batches the others should have. */
    private static final int FIRST_STRETCH_ENTRIES = 512;

    /** Cuts the long ones among some batches. */
    interface Cutter {
        void cut(List<Batch> batches, Consumer<List<Batch>> done);
    }

    private final Loop loop;
    private final Store store;
    private final List<Entry> entries;
    private final Cutter cutter;
    private final Consumer<@Nullable List<Batch>> done;
    /** By where each begins. */
    private final TreeMap<Integer, List<Batch>> stretches = new TreeMap<>();

    private int begun;
    private int finished;
    private int underWay;
    private long finishedBytes;
    private boolean ended;

    /** {@code done} gets null if a batch is damaged, which the store then knows. */
    WindowLoad(Loop loop, Store store, List<Entry> entries, Cutter cutter, Consumer<@Nullable List<Batch>> done) {
        this.loop = loop;
        this.store = store;
        this.entries = entries;
        this.cutter = cutter;
        this.done = done;
    }

    void start() {
        begin(FIRST_STRETCH_ENTRIES);
    }

    private void begin(long count) {
        int from = begun;
        begun = (int) Math.min(entries.size(), from + count);
        underWay++;
        load(from, begun);
    }

    private void load(int from, int until) {
        store.preload(
                entries.subList(from, until), STRETCH_BYTES, Loop.Priority.PROTECTED_QUERY, () -> decode(from, until));
    }

    private void decode(int from, int until) {
        var batches = new ArrayList<Batch>(until - from);
        boolean anyIsLong = false;
        long bytes = 0;
        int next = from;
        for (; next < until && bytes < STRETCH_BYTES; next++) {
            Content content = ended ? null : store.content(entries.get(next));
            if (content == null) {
                end(null);
                return;
            }
            Batch batch = store.batch(content);
            bytes += batch.size();
            anyIsLong |= WindowRows.isLong(batch);
            if (batch.isRelay() && !batch.isOnDisk()) batches.addAll(batch.parts());
            else batches.add(batch);
        }
        var stretch = new Stretch(from, next, until, bytes);
        boolean isLargeWindow = bytes * entries.size() > (long) STRETCH_BYTES * (next - from);
        if (anyIsLong && isLargeWindow) cutter.cut(batches, shorter -> finish(stretch, shorter));
        else finish(stretch, batches);
    }

    /** @param plannedUntil where it would have ended with smaller batches */
    private record Stretch(int from, int until, int plannedUntil, long bytes) {}

    private void finish(Stretch stretch, List<Batch> batches) {
        stretches.put(stretch.from, batches);
        finished += stretch.until - stretch.from;
        finishedBytes += stretch.bytes;
        if (stretch.until < stretch.plannedUntil) load(stretch.until, stretch.plannedUntil);
        else underWay--;
        while (!ended && begun < entries.size() && underWay < loop.cores())
            begin(1 + STRETCH_BYTES / 2L * finished / finishedBytes);
        if (ended || finished < entries.size()) return;
        var all = new ArrayList<Batch>(finished);
        stretches.values().forEach(all::addAll);
        end(all);
    }

    private void end(@Nullable List<Batch> batches) {
        if (ended) return;
        ended = true;
        done.accept(batches);
    }
}
