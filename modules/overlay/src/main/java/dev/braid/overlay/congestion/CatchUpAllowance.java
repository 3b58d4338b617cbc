package dev.braid.overlay.congestion;

import dev.braid.overlay.packet.Chunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;

/**
 * How much catch-up joins each second's live burst, behind the needed frames. A replica's own input may be most of a
 * link's traffic, and then the gaps between bursts are too short for it to gain. The allowance grows until the bursts
 * take nearly the whole second.
 */
final class CatchUpAllowance {
    private static final double AIM_NANOS = 860 * Nanos.MILLI;
    private static final long BEGINS_MILLIS = 30;
    private static final long ENDS_EARLY_MILLIS = 25;
    private static final long FORGET_SECONDS = 10;
    private static final double FIRST_WINDOWS = 0.7, LEAST_WINDOWS = 0.1, STEP_WINDOWS = 0.15;

    private final Loop loop;
    private long second = Long.MIN_VALUE;
    /** Counted in windows, so that all the inputs of a replica advance together. */
    private double windows;

    private long bytes;
    private long leftBytes;

    CatchUpAllowance(Loop loop) {
        this.loop = loop;
    }

    /** Starts a new second if one is due, and returns the present one. */
    long renew(long bytesPerWindow, long spreadNanos, boolean narrow) {
        long present = Windows.of(loop.wallMillis() - BEGINS_MILLIS);
        if (present == second) return second;
        windows = present > second + FORGET_SECONDS
                ? FIRST_WINDOWS
                : next(bytesPerWindow, spreadNanos / AIM_NANOS, narrow);
        bytes = (long) (windows * bytesPerWindow);
        leftBytes = Math.min(leftBytes, 0) + bytes;
        second = present;
        return second;
    }

    private double next(long bytesPerWindow, double fullness, boolean narrow) {
        if (!narrow && fullness < 0.25) return Math.min(2 * windows, 64);
        boolean cutShort = leftBytes > bytes / 6 + Chunk.MAX_BYTES && fullness > 0.75;
        double next = fullness > 1 || cutShort
                ? windows * Math.clamp(1 / fullness, 0.7, cutShort ? 0.97 : 1)
                : windows + STEP_WINDOWS * (1.05 - fullness);
        // An allowance that was not used up has shown nothing about the link.
        if (narrow && leftBytes > 2 * Chunk.MAX_BYTES) next = Math.min(next, windows);
        // A flow that loses one of its paths must not bring that path's part here at once.
        return Math.clamp(
                Math.min(next, (1.08 * bytes + Chunk.MAX_BYTES / 2.0) / bytesPerWindow),
                LEAST_WINDOWS,
                narrow ? 2 : 64);
    }

    boolean active() {
        return Windows.of(loop.wallMillis()) <= second + 2;
    }

    /** Whether some is left, and a packet that meets this queue would be through before the next small frames come. */
    boolean permits(long queueNanos) {
        long leftMillis = Windows.endMillis(second) - ENDS_EARLY_MILLIS - loop.wallMillis();
        return leftBytes > 0 && leftMillis * Nanos.MILLI > queueNanos * 5 / 4;
    }

    long leftBytes() {
        return Math.max(0, leftBytes);
    }

    void spend(int packetBytes) {
        leftBytes -= packetBytes;
    }

    long renewsAt(long now) {
        return now + Math.max(1, Windows.endMillis(second) + BEGINS_MILLIS - loop.wallMillis()) * Nanos.MILLI;
    }
}
