package dev.braid.client;

import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rule for rows that bring their own time: one that is close to the present is moved there, and an older one keeps it.
 * Moves must not change the order of a key's rows, so a late row follows a moved one that came before it.
 */
public final class OwnTimes {
    public static final long TOLERANCE_MILLIS = 5000;

    /** A late row's stamp stays within this many windows, from that of its own time on. */
    static final int MOST_WINDOWS = 8;

    private static final int MOST_REMEMBERED_KEYS = 100_000;

    private record Newest(long ownMillis, long stamp) {}

    private final Map<Object, Newest> newest = new LinkedHashMap<>(16, 0.75f, true);

    /** An earlier run may have moved rows of any key up to here. */
    private long forgottenUntil;

    OwnTimes() {}

    /** It throws {@link MalformedException} for a time that is further ahead than the tolerance. */
    public static boolean isLate(long ownMillis, long nowMillis) {
        if (ownMillis > nowMillis + TOLERANCE_MILLIS)
            throw new MalformedException(
                    "ts: " + Instant.ofEpochMilli(ownMillis) + " is over 5 s ahead of this machine's clock");
        if (ownMillis < 0) throw new MalformedException("ts: " + Instant.ofEpochMilli(ownMillis) + " is before 1970");
        return ownMillis < nowMillis - TOLERANCE_MILLIS;
    }

    void follow(long earlierRunsUntil) {
        forgottenUntil = Math.max(forgottenUntil, earlierRunsUntil);
    }

    long stampOfLate(long ownMillis, @Nullable Object key) {
        if (key == null) return ownMillis;
        Newest before = newest.get(key);
        if (before != null && ownMillis < before.ownMillis()) return ownMillis;
        long stamp = before == null ? ownMillis : Math.max(ownMillis, before.stamp() + 1);
        if (before == null && ownMillis >= forgottenUntil - TOLERANCE_MILLIS) stamp = Math.max(stamp, forgottenUntil);
        if (Windows.of(stamp) - Windows.of(ownMillis) >= MOST_WINDOWS)
            throw new MalformedException("its key has over 1,000 rows a second, which can't keep their order");
        return stamp;
    }

    void note(long ownMillis, long stamp, @Nullable Object key) {
        if (key == null || (newest.get(key) instanceof Newest before && stamp < before.stamp())) return;
        newest.put(key, new Newest(ownMillis, stamp));
        if (newest.size() > MOST_REMEMBERED_KEYS)
            newest.remove(newest.keySet().iterator().next());
    }
}
