package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.platform.Heap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** What a session keeps by name, charged to the memory that all sessions share. */
final class Held<T> {
    /** Smaller things take only from a session's own allowance, so that one client's unread answers don't stop the others. */
    private static final int OWN_BYTES = 256 << 10;

    private static final int ENTRY_BYTES = 200;

    private record Entry<T>(T value, int bytes) {}

    private final String kind;
    private final Heap.Room shared;
    private final Map<String, Entry<T>> entries = new HashMap<>();
    private int heldBytes;

    Held(String kind, Heap.Room shared) {
        this.kind = kind;
        this.shared = shared;
    }

    void put(String name, T value, int bytes) {
        remove(name);
        int weight = bytes + name.length() + ENTRY_BYTES;
        if (!shared.tryTake(borrowed(heldBytes + weight) - borrowed(heldBytes)))
            throw new Unanswered(Cause.BUSY, "this node holds too many statements and unread answers; ask again");
        heldBytes += weight;
        entries.put(name, new Entry<>(value, weight));
    }

    T get(String name) {
        Entry<T> entry = entries.get(name);
        if (entry == null) throw new Unanswered(Cause.BAD_SQL, "there is no " + kind + " named \"" + name + "\"");
        return entry.value();
    }

    void remove(String name) {
        if (entries.remove(name) instanceof Entry<T> entry) release(entry.bytes());
    }

    boolean has(String name) {
        return entries.containsKey(name);
    }

    void removeIf(Predicate<T> unwanted) {
        for (String name : List.copyOf(entries.keySet())) if (unwanted.test(get(name))) remove(name);
    }

    void clear() {
        entries.clear();
        release(heldBytes);
    }

    private void release(int bytes) {
        shared.add(borrowed(heldBytes - bytes) - borrowed(heldBytes));
        heldBytes -= bytes;
    }

    private static long borrowed(int bytes) {
        return Math.max(0, bytes - OWN_BYTES);
    }
}
