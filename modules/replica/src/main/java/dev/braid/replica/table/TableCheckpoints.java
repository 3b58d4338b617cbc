package dev.braid.replica.table;

import dev.braid.operators.plan.KeyRange;
import dev.braid.platform.Platform;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.store.WindowStore;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The copies of a table on this member's disk, each as it stood when some window began. */
final class TableCheckpoints {
    static final String DIRECTORY = "tables";

    /** Stored after the parts are durable, so a checkpoint that has it was not torn by a crash. */
    private static final int MARKER = SharePart.LEAST_PARTS + 1;

    private static final int FIRST_PART = MARKER + 1;
    /** Up to 0.4, a checkpoint had the widest ranges, as envelopes, and then this. */
    private static final int FORMER_MARKER = SharePart.LEAST_PARTS;

    private final Platform platform;
    private final String directory;
    private final TreeMap<Long, WindowStore> stores = new TreeMap<>();

    TableCheckpoints(Platform platform, TableName name) {
        this.platform = platform;
        directory = directory(name);
        var windows = new TreeSet<Long>();
        for (String file : platform.disk().list(directory))
            windows.add(Long.parseLong(file.substring(directory.length() + 1, file.lastIndexOf('/'))));
        for (long window : windows) {
            WindowStore store = open(window);
            stores.put(window, store);
            if (store.has(MARKER) || store.has(FORMER_MARKER)) store.sync(() -> {});
            else delete(window);
        }
    }

    static String directory(TableName name) {
        return DIRECTORY + "/" + name;
    }

    NavigableSet<Long> windows() {
        return stores.navigableKeySet();
    }

    /** Calls {@code lost} instead if the checkpoint has been deleted, or is found damaged and deleted now. */
    void read(long window, int part, Consumer<SharePart> reply, Runnable lost) {
        WindowStore store = stores.get(window);
        if (store == null) {
            platform.loop().defer(lost);
            return;
        }
        boolean isFormer = store.has(FORMER_MARKER);
        store.read(isFormer ? part : FIRST_PART + part, 1, values -> {
            if (values.isEmpty()) {
                if (store.equals(stores.get(window))) delete(window);
                lost.run();
            } else if (isFormer)
                reply.accept(new SharePart(
                        new KeyRange(part, SharePart.LEAST_PARTS),
                        FrameEnvelope.decode(values.getFirst()).payload()));
            else reply.accept(SharePart.decode(values.getFirst()));
        });
    }

    Writer write(long window) {
        return new Writer(window);
    }

    void delete(long window) {
        WindowStore store = stores.remove(window);
        if (store != null) store.close();
        platform.disk().list(directory + "/" + window).forEach(platform.disk()::delete);
    }

    void close() {
        stores.values().forEach(WindowStore::close);
        stores.clear();
    }

    private WindowStore open(long window) {
        return new WindowStore(platform, directory + "/" + window);
    }

    /** A checkpoint in the making, which counts only once it is whole and durable. */
    final class Writer {
        private final long window;
        private final WindowStore store;
        private int parts;
        private boolean abandoned;

        private Writer(long window) {
            this.window = window;
            store = open(window);
        }

        void add(SharePart part) {
            store.put((long) FIRST_PART + parts++, part.encode());
            store.flush();
        }

        /** If the disk was full, nothing is left of it when {@code done} runs. */
        void commit(Runnable done) {
            store.sync(() -> {
                if (abandoned) return;
                if (IntStream.range(FIRST_PART, FIRST_PART + parts).allMatch(store::has))
                    store.put(MARKER, new byte[1]);
                store.sync(() -> {
                    if (abandoned) return;
                    if (store.has(MARKER)) stores.put(window, store);
                    else abandon();
                    done.run();
                });
            });
        }

        void abandon() {
            abandoned = true;
            store.close();
            delete(window);
        }
    }
}
