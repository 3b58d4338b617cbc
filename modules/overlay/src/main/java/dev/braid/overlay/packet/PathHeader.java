package dev.braid.overlay.packet;

import dev.braid.overlay.datagram.Route;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Starts the body of a packet that must be acknowledged. Each path numbers its own packets, so a gap means loss however
 * the paths overtake each other. The sender chooses the way back too, and so can work round a cut in either direction.
 */
public record PathHeader(int path, long sequence, int sentStamp, AckDelay answer, Route back) {
    static final int MAX_BYTES = 22;
    /** Stands in place of the header in a packet that holds only acknowledgements. */
    public static final int ABSENT = 0;

    // The first byte has the answer's number plus one in its low three bits, then this flag, then the relays of that
    // way.
    private static final int ANSWER_BITS = 7, OWN_WAY_BACK = 8;
    private static final AckDelay[] ANSWERS = AckDelay.values();

    public static @Nullable PathHeader read(WireReader in, Route forward) {
        int flags = in.u8();
        int answer = flags & ANSWER_BITS;
        if (answer == ABSENT) return null;
        if (answer > ANSWERS.length) throw new MalformedException("a packet asks for an unknown kind of answer");
        return new PathHeader(
                in.bounded(Integer.MAX_VALUE),
                in.varint(),
                in.i32(),
                ANSWERS[answer - 1],
                (flags & OWN_WAY_BACK) != 0 ? Route.read(in, flags >> 4) : forward.reversed());
    }

    public void write(WireWriter out, Route forward) {
        boolean ownWayBack = !back.equals(forward.reversed());
        out.u8((answer.ordinal() + 1) | (ownWayBack ? OWN_WAY_BACK | back.relays() << 4 : 0));
        out.varint(path).varint(sequence).i32(sentStamp);
        if (ownWayBack) back.write(out);
    }
}
