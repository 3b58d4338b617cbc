package dev.braid.overlay.link;

import dev.braid.overlay.link.Chunk.Lane;
import dev.braid.platform.Network;

/** How many bytes a path may have under way: a congestion window, which only backs up the pacing. */
final class FlightLimit {
    private static final long MIN_BYTES = 8L * Network.MAX_DATAGRAM_BYTES;
    private static final long MAX_BYTES = 16 << 20;
    /** Two busy loops take about 12 ms to answer each other, in which a trio's copies can come to this much. */
    private static final long MAX_SITE_BYTES = 2 << 20;

    private static final long URGENT_EXTRA_BYTES = 64 << 10;

    private final Reach reach;
    private final long initialBytes;
    private long limitBytes;

    FlightLimit(Reach reach) {
        this.reach = reach;
        initialBytes = reach == Reach.SITE ? 256 << 10 : 1 << 20;
        limitBytes = initialBytes;
    }

    boolean hasRoom(Lane lane, long flightBytes) {
        if (lane == Lane.URGENT) return flightBytes < limitBytes + URGENT_EXTRA_BYTES;
        return flightBytes < (lane == Lane.BULK ? limitBytes : limitBytes / 2);
    }

    void arrived(Packet packet, long flightBytes, boolean queued) {
        long ceiling = Math.max(initialBytes, 3 * flightBytes);
        if (reach == Reach.SITE) ceiling = packet.lane == Lane.BULK ? Math.min(ceiling, MAX_SITE_BYTES) : initialBytes;
        if (limitBytes < Math.min(ceiling, MAX_BYTES)) limitBytes += packet.bytes / (queued ? 16 : 2);
    }

    /** Inside a site what overflows is the peer's socket, which shows no queue first. */
    void lost() {
        if (reach == Reach.SITE) limitBytes = Math.min(limitBytes, initialBytes);
    }

    void overflowed(long flightBytes) {
        limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, flightBytes) * 7 / 10);
    }
}
