package dev.braid.gateway.live;

import dev.braid.platform.Heap;
import dev.braid.platform.Loop;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of large windows that clients have yet to take. Clients share one copy of each. While the room is half
 * full, reads of such history wait, and clients that take nothing are reset. Very large ones leave the disk one at a
 * time, each for a client that can send it.
 */
public final class LargeWindows {
    /** Smaller ones are bounded by the number of connections. */
    private static final int LARGE_BYTES = 16 << 10;

    /** What a read may bring. One that takes long is waiting for another node, and reserves nothing any more. */
    private static final int READ_BYTES = 4 << 20;

    /** A larger read from disk takes turns, since one connection may ask for 64 at once. */
    private static final int LOAD_BYTES = 256 << 10;

    private static final long READ_NANOS = 1_000_000_000;
    private static final long PATIENCE_NANOS = 3_000_000_000L;

    /** A connection, which sends one large window at a time. */
    public interface Client {
        /** Whether it could send a window now. Once it can again, it calls {@link #release}. */
        boolean ready();

        int unsentBytes();

        void reset();
    }

    /** @param tenant null for a whole window */
    private record Key(
            ResultSeries feed, long window, @Nullable String tenant) {}

    private record Read(Client client, Key key, Consumer<List<ResultWindow>> reply, Runnable gone) {}

    private record SharedRead(long sinceNanos, boolean isLoad, List<Read> reads) {}

    private static final class Copy {
        final ResultWindow window;

        /** How much each had left when it was last looked at. */
        final Map<Client, Integer> clients = new LinkedHashMap<>();

        Copy(ResultWindow window) {
            this.window = window;
        }
    }

    private final Loop loop;
    private final Heap.Room room;
    private final Set<ResultSeries> largeFeeds = Collections.newSetFromMap(new WeakHashMap<>());
    private final SequencedMap<Key, Copy> copies = new LinkedHashMap<>();
    private final Map<Client, Key> held = new HashMap<>();
    private final Map<Key, SharedRead> reading = new HashMap<>();
    private final List<Read> waiting = new ArrayList<>();
    private final Set<Read> loads = new LinkedHashSet<>();

    private boolean loadDue;
    private boolean watching;

    public LargeWindows(Loop loop, Heap.Room room) {
        this.loop = loop;
        this.room = room;
    }

    public long heldBytes() {
        return room.heldBytes();
    }

    /** As {@link ResultSeries#read}. */
    public void read(Client client, ResultSeries feed, long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        var read = new Read(client, new Key(feed, from, null), reply, gone);
        if (!isAtHand(read.key()) && isLoad(read.key())) {
            loads.add(read);
            loadSoon();
            watch();
        } else if (largeFeeds.contains(feed)) {
            admit(read);
        } else {
            feed.read(from, reply, gone);
        }
    }

    private void admit(Read read) {
        Key key = read.key();
        if (key.window() >= key.feed().nextWindow() - 1 || isAtHand(key) || (waiting.isEmpty() && hasRoom())) {
            start(read);
        } else {
            waiting.add(read);
            watch();
        }
    }

    /** The copy of a window that the client must send. It counts until {@link #release}. */
    public ResultWindow hold(Client client, ResultSeries feed, ResultWindow window) {
        return hold(client, new Key(feed, window.window(), null), window, window);
    }

    /** The same for a tenant's part of it. */
    public ResultWindow holdPart(Client client, ResultSeries feed, ResultWindow whole, String tenant) {
        var key = new Key(feed, whole.window(), tenant);
        return hold(client, key, whole, copies.get(key) instanceof Copy copy ? copy.window : whole.partOf(tenant));
    }

    private ResultWindow hold(Client client, Key key, ResultWindow whole, ResultWindow window) {
        if (whole.rowsJson().length > LARGE_BYTES) largeFeeds.add(key.feed());
        if (window.rowsJson().length <= LARGE_BYTES) return window;
        release(client);
        if (!copies.containsKey(key)) room.add(window.rowsJson().length);
        Copy copy = copies.computeIfAbsent(key, _ -> new Copy(window));
        copy.clients.put(client, Integer.MAX_VALUE);
        held.put(client, key);
        if (room.isOver()) loop.defer(this::resetOldest);
        watch();
        return copy.window;
    }

    public void release(Client client) {
        loadSoon();
        Key key = held.remove(client);
        Copy copy = key == null ? null : copies.get(key);
        if (copy == null) return;
        copy.clients.remove(client);
        if (!copy.clients.isEmpty()) return;
        copies.remove(key);
        room.add(-copy.window.rowsJson().length);
        admitSoon();
    }

    public void closed(Client client) {
        waiting.removeIf(read -> read.client().equals(client));
        loads.removeIf(read -> read.client().equals(client));
        release(client);
    }

    private boolean isAtHand(Key key) {
        return copies.containsKey(key) || reading.containsKey(key);
    }

    private static boolean isLoad(Key key) {
        return key.feed().bytesToLoad(key.window()) > LOAD_BYTES;
    }

    private boolean isLoading() {
        return reading.values().stream()
                .anyMatch(read -> read.isLoad() && loop.nanos() - read.sinceNanos() < READ_NANOS);
    }

    private void loadSoon() {
        if (loads.isEmpty() || loadDue) return;
        loadDue = true;
        loop.defer(() -> {
            loadDue = false;
            for (Read read : List.copyOf(loads))
                if (read.client().ready() && (isAtHand(read.key()) || !isLoading()) && loads.remove(read)) admit(read);
        });
    }

    private boolean hasRoom() {
        long reads = reading.values().stream()
                .filter(read -> loop.nanos() - read.sinceNanos() < READ_NANOS)
                .count();
        return heldBytes() + reads * READ_BYTES < room.limitBytes() / 2;
    }

    private void start(Read read) {
        Key key = read.key();
        if (copies.get(key) instanceof Copy copy) {
            read.reply().accept(List.of(copy.window));
        } else if (reading.get(key) instanceof SharedRead shared) {
            shared.reads().add(read);
        } else {
            var shared = new SharedRead(loop.nanos(), isLoad(key), new ArrayList<>(List.of(read)));
            reading.put(key, shared);
            key.feed()
                    .read(
                            key.window(),
                            windows -> finish(key, shared, each -> each.reply().accept(windows)),
                            () -> finish(key, shared, each -> each.gone().run()));
        }
    }

    private void finish(Key key, SharedRead shared, Consumer<Read> answer) {
        reading.remove(key);
        shared.reads().forEach(answer);
        loadSoon();
        admitSoon();
    }

    /** One at a time, so that what each has read is counted before the next. */
    private void admitSoon() {
        if (waiting.isEmpty()) return;
        loop.defer(() -> {
            if (waiting.isEmpty() || !hasRoom()) return;
            start(waiting.removeFirst());
            admitSoon();
        });
    }

    /** Live windows never wait, so clients that take them at a trickle must give way. */
    private void resetOldest() {
        while (room.isOver() && copies.size() > 1)
            List.copyOf(copies.firstEntry().getValue().clients.keySet()).forEach(this::reset);
    }

    private void watch() {
        if (watching) return;
        watching = true;
        loop.schedule(PATIENCE_NANOS, () -> {
            watching = false;
            var stalled = new ArrayList<Client>();
            for (Copy copy : copies.values())
                copy.clients.replaceAll((client, before) -> {
                    if (client.unsentBytes() == before) stalled.add(client);
                    return client.unsentBytes();
                });
            if (heldBytes() >= room.limitBytes() / 2) stalled.forEach(this::reset);
            admitSoon();
            loadSoon();
            if (!copies.isEmpty() || !waiting.isEmpty() || !loads.isEmpty()) watch();
        });
    }

    private void reset(Client client) {
        closed(client);
        client.reset();
    }
}
