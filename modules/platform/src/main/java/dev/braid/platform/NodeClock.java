package dev.braid.platform;

import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A node's time. Once held, it follows the system's clock only while that keeps pace with the monotonic one, so a wrong time
 * server seals and deletes nothing. Any thread may read it. See journal/node-time.md.
 */
public final class NodeClock {
    /** Smaller steps are followed at once. A leap second fits. */
    public static final long TOLERANCE_MILLIS = 2000;

    private static final long UNHELD = Long.MIN_VALUE;

    /** Windows that the time has passed over with no monotonic clock to measure them. They may not have gone by at all. */
    public record Skip(long fromWindow, long toWindow) {}

    private final LongSupplier systemMillis;
    private final LongSupplier nanos;
    private volatile long originMillis = UNHELD;
    private volatile List<Skip> skips = List.of();
    private volatile boolean settled = true;

    public NodeClock(LongSupplier systemMillis, LongSupplier nanos) {
        this.systemMillis = systemMillis;
        this.nanos = nanos;
    }

    public long millis() {
        long system = systemMillis.getAsLong(), origin = originMillis;
        if (origin == UNHELD) return system;
        long held = origin + monotonicMillis();
        return Math.abs(system - held) <= TOLERANCE_MILLIS ? system : held;
    }

    /** The first window to keep, of data that is kept for so long. Skipped time doesn't count. Every expiry goes by this. */
    public long keptFrom(long presentWindow, long retentionWindows) {
        long from = presentWindow - retentionWindows;
        for (Skip skip : skips.reversed())
            if (skip.toWindow > from && skip.fromWindow < presentWindow)
                from -= Math.min(skip.toWindow, presentWindow) - skip.fromWindow;
        return from;
    }

    /** The same at this moment. */
    public long keptFrom(long retentionWindows) {
        return keptFrom(Windows.of(millis()), retentionWindows);
    }

    /** False just after a boot, while other nodes may yet show that the system's clock has come up wrong. */
    public boolean isSettled() {
        return settled;
    }

    /** How far the system's clock is ahead of this one. It is 0 while that is followed. */
    public long ignoredMillis() {
        long lead = leadMillis();
        return Math.abs(lead) <= TOLERANCE_MILLIS ? 0 : lead;
    }

    /** How far the system's clock is ahead of where the monotonic one has carried the time. */
    public long leadMillis() {
        long origin = originMillis;
        return origin == UNHELD ? 0 : systemMillis.getAsLong() - origin - monotonicMillis();
    }

    /** Carries the time on from its present value plus so much. Only the node's timekeeper calls this and the next. */
    public void hold(long shiftMillis, List<Skip> oldestFirst) {
        // In this order, so that no thread sees the later time without its skip.
        skips = List.copyOf(oldestFirst);
        long origin = originMillis;
        originMillis = (origin == UNHELD ? systemMillis.getAsLong() - monotonicMillis() : origin) + shiftMillis;
    }

    public void settle(boolean isSettled) {
        settled = isSettled;
    }

    private long monotonicMillis() {
        return Math.floorDiv(nanos.getAsLong(), 1_000_000);
    }
}
