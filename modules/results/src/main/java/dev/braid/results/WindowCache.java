package dev.braid.results;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/** A few windows in memory. When there are too many or they weigh too much, those added first go. */
final class WindowCache {
    private static final int MOST_BYTES = 1 << 20;

    /** What all of a node's caches share, since each keeps its last window however large that is. */
    static final class Room {

        /** These are not worth a read from disk, and large ones must not push them out. */
        private static final int SMALL_BYTES = 4096;

        private record Held(WindowCache cache, long window) {}

        private final LinkedHashSet<Held> held = new LinkedHashSet<>();
        private final Heap.Room share;

        Room(Loop loop) {
            share = loop.heap().room(HeapUse.CACHED_WINDOWS);
            loop.heap().whenShort(loop, this::trim);
        }

        private void take(WindowCache cache, ResultWindow window) {
            if (window.rowsJson().length <= SMALL_BYTES) return;
            held.add(new Held(cache, window.window()));
            share.add(window.rowsJson().length);
            trim();
        }

        /** The newest stays, since it is being handed out. */
        private void trim() {
            while (share.isOver() && held.size() > 1) {
                Held oldest = held.getFirst();
                oldest.cache().remove(oldest.window());
            }
        }

        private void release(WindowCache cache, ResultWindow window) {
            if (held.remove(new Held(cache, window.window()))) share.add(-window.rowsJson().length);
        }
    }

    private final Room room;
    private final int mostWindows;
    private final LinkedHashMap<Long, ResultWindow> windows = new LinkedHashMap<>();
    private long bytes;

    WindowCache(Room room, int mostWindows) {
        this.room = room;
        this.mostWindows = mostWindows;
    }

    void add(ResultWindow window) {
        if (windows.putIfAbsent(window.window(), window) != null) return;
        bytes += window.rowsJson().length;
        while (windows.size() > mostWindows || (bytes > MOST_BYTES && windows.size() > 1))
            remove(windows.firstEntry().getKey());
        room.take(this, window);
    }

    /** The consecutive windows that it has from {@code from} up to {@code end}. */
    List<ResultWindow> read(long from, long end) {
        var found = new ArrayList<ResultWindow>();
        for (long window = from; window < end && windows.containsKey(window); window++) found.add(windows.get(window));
        return found;
    }

    void clear() {
        List.copyOf(windows.keySet()).forEach(this::remove);
    }

    private void remove(long window) {
        if (!(windows.remove(window) instanceof ResultWindow removed)) return;
        bytes -= removed.rowsJson().length;
        room.release(this, removed);
    }
}
