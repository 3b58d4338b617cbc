package dev.braid.overlay.congestion;

import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Lane;

/** How many bytes a path may have under way. It protects the peer's socket, and bounds a burst that nothing paces yet. */
public final class SendWindow {
    private static final long URGENT_EXTRA_BYTES = 64 << 10;

    private final boolean insideSite;
    private final long leastBytes;
    private long limitBytes;

    public SendWindow(Nearness reach) {
        insideSite = reach == Nearness.SITE;
        limitBytes = leastBytes = insideSite ? 256 << 10 : 1 << 20;
    }

    public boolean hasRoom(Lane lane, long flightBytes) {
        if (lane == Lane.URGENT) return flightBytes < limitBytes + URGENT_EXTRA_BYTES;
        return flightBytes < (lane == Lane.CATCH_UP ? limitBytes / 2 : limitBytes);
    }

    public void arrived(int bytes, long flightBytes) {
        if (limitBytes < Math.min(3 * flightBytes, (insideSite ? 8 : 16) * leastBytes)) limitBytes += bytes / 2;
    }

    /** Inside a site what overflows is the peer's socket, which shows no queue first. */
    public void lost(boolean overflow) {
        if (overflow || insideSite) limitBytes = leastBytes;
    }
}
