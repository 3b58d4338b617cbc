package dev.braid.overlay.link;

import dev.braid.overlay.datagram.Route;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Starts the body of a packet that must be acknowledged. Each path numbers its own packets, so a gap means loss however
 * the paths overtake each other. The sender chooses the way back too, and so can work round a cut in either direction.
 *
 * <p>The upper five bits of the first byte count the relays of a way back of its own. Without one, they hold hints that
 * a receiver may ignore.
 */
record PathHeader(int path, long sequence, int sentStamp, Answer answer, int claim, Route back) {
    static final int MAX_BYTES = 22;

    /** Stands in place of the header in a packet that holds only acknowledgements. */
    static final int ABSENT = 0;

    private static final int PRESENT = 1, ACK_NOW = 2, OWN_WAY_BACK = 4, LEISURELY = 8;

    /** The grade of the {@link Claim} in a body's first byte. */
    static int claim(int flags) {
        return (flags & OWN_WAY_BACK) != 0 ? 0 : flags >> 4 & 15;
    }

    static @Nullable PathHeader read(WireReader in, Route forward) {
        int flags = in.u8();
        if (flags == ABSENT) return null;
        boolean ownWayBack = (flags & OWN_WAY_BACK) != 0;
        Answer later = !ownWayBack && (flags & LEISURELY) != 0 ? Answer.LEISURELY : Answer.SOON;
        return new PathHeader(
                in.bounded(Integer.MAX_VALUE),
                in.varint(),
                in.i32(),
                (flags & ACK_NOW) != 0 ? Answer.NOW : later,
                claim(flags),
                ownWayBack ? Route.read(in, flags >> 3) : forward.reversed());
    }

    void write(WireWriter out, Route forward) {
        boolean ownWayBack = !back.equals(forward.reversed());
        int hints = claim << 4 | (answer == Answer.LEISURELY ? LEISURELY : 0);
        int upper = ownWayBack ? OWN_WAY_BACK | back.relays() << 3 : hints;
        out.u8(PRESENT | (answer == Answer.NOW ? ACK_NOW : 0) | upper);
        out.varint(path).varint(sequence).i32(sentStamp);
        if (ownWayBack) back.write(out);
    }
}
