package dev.braid.results;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/** A few windows in memory. When there are too many or they weigh too much, those added first go. */
final class WindowCache {
    private static final int MOST_BYTES = 1 << 20;

    /** What all of a node's caches share, since each keeps its last window however large that is. */
    static final class Room {
        /** Twice the largest result, so the one that is being handed out always fits. */
        private static final long ROOM_BYTES = 32 << 20;

        /** These are not worth a read from disk, and large ones must not push them out. */
        private static final int SMALL_BYTES = 4096;

        private record Held(WindowCache cache, long window) {}

        private final LinkedHashSet<Held> held = new LinkedHashSet<>();
        private long bytes;

        private void take(WindowCache cache, ResultWindow window) {
            if (window.rowsJson().length <= SMALL_BYTES) return;
            held.add(new Held(cache, window.window()));
            bytes += window.rowsJson().length;
            while (bytes > ROOM_BYTES) {
                Held oldest = held.getFirst();
                oldest.cache().remove(oldest.window());
            }
        }

        private void release(WindowCache cache, ResultWindow window) {
            if (held.remove(new Held(cache, window.window()))) bytes -= window.rowsJson().length;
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
