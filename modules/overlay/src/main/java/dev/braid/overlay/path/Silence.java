package dev.braid.overlay.path;

import dev.braid.overlay.congestion.SentPacket;
import dev.braid.overlay.time.Nanos;
import java.util.SequencedCollection;

/** The packets that have timed out on a path since its last answer. They tell a cut from a jam. */
final class Silence {
    private static final int CUT_PACKETS = 4;
    private static final long CUT_NANOS = 300 * Nanos.MILLI;

    private int packets;
    private long firstSentAt;
    private long lastSentAt;

    void add(SequencedCollection<SentPacket> timedOut) {
        if (packets == 0) firstSentAt = timedOut.getFirst().sentAt;
        lastSentAt = timedOut.getLast().sentAt;
        packets = Math.min(CUT_PACKETS, packets + timedOut.size());
    }

    void end() {
        packets = 0;
    }

    /** A full queue may drop a whole burst. But it keeps draining, so it passes some of the packets that come over a longer time. */
    boolean isTooLongForAJam() {
        return packets == CUT_PACKETS && lastSentAt - firstSentAt >= CUT_NANOS;
    }
}
