package dev.braid.overlay.packet;

import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.time.Nanos;
import java.util.Comparator;

/** The receiving end of one of a peer's paths: what has come, and when that must be acknowledged. */
public final class AckTracker {
    /** An acknowledgement covers 64 packets, so each packet is named in four. */
    private static final int MAX_UNACKNOWLEDGED = 16;

    public static final Comparator<AckTracker> STALEST_FIRST = (a, b) -> Long.signum(a.newestAt - b.newestAt);

    public final int path;
    public final Route back;
    private long newest;
    private long received;
    private int newestStamp;
    private long newestAt;
    private int unacknowledged;
    private long dueAt;

    public AckTracker(PathHeader first) {
        path = first.path();
        back = first.back();
        newest = first.sequence();
    }

    public void add(PathHeader packet, long now) {
        long ahead = packet.sequence() - newest;
        if (ahead >= 0) {
            received = (ahead < Long.SIZE ? received << ahead : 0) | 1;
            newest = packet.sequence();
            newestStamp = packet.sentStamp();
            newestAt = now;
        } else if (ahead > -Long.SIZE) received |= 1L << -ahead;
        long latest = now + packet.answer().holdNanos;
        dueAt = unacknowledged++ == 0 ? latest : Nanos.earlier(dueAt, latest);
    }

    public boolean owed() {
        return unacknowledged > 0;
    }

    /** Whether the acknowledgement can't wait even for the end of this pass. */
    public boolean full() {
        return unacknowledged >= MAX_UNACKNOWLEDGED;
    }

    public long dueAt() {
        return dueAt;
    }

    public Ack acknowledge(int stallMillis, boolean busy, long now) {
        unacknowledged = 0;
        int arrival = Nanos.stamp(newestAt);
        return new Ack(
                path,
                newest,
                received,
                newestStamp + Nanos.stamp(now) - arrival,
                arrival - newestStamp,
                stallMillis,
                busy);
    }
}
