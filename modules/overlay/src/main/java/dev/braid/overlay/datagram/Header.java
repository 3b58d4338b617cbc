package dev.braid.overlay.datagram;

import dev.braid.wire.Formats;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * The part of a datagram that is authenticated but not encrypted. Relays read it and never change it.
 * Every protocol keeps it and its seal, so that a node can tell who it is that it refuses.
 *
 * @param session the sender's random name for its side of the link, from which the key is derived
 * @param echo the low half of the receiver's session, or zero while the sender doesn't know it
 * @param number never repeats within a session, and serves as the nonce
 */
public record Header(int version, Kind kind, int from, int to, Route route, long session, int echo, long number) {
    /** From this version on, the rest of it follows the first byte. */
    private static final int LONG_VERSION = 15;

    public static final int MAX_BYTES = Formats.PROTOCOL < LONG_VERSION ? 35 : 37;

    /** In place of a version, for a datagram that tells an earlier protocol to switch. */
    public static final int SWITCH_NOTICE = 0;

    private static final Kind[] KINDS = Kind.values();

    /** What a datagram is for. Sent by ordinal. */
    public enum Kind {
        URGENT,
        /** The first to be refused by a busy relay. */
        BULK,
        /** The answer to a datagram whose echo is not the current session. */
        CHALLENGE,
        /** Outside any session: asks whether the receiver lists the sender or, with an echo, says that it doesn't. */
        INQUIRY
    }

    public static Header read(WireReader in) {
        int first = in.u8();
        return new Header(
                first >> 4 == LONG_VERSION ? LONG_VERSION + in.bounded(Short.MAX_VALUE) : first >> 4,
                KINDS[first >> 2 & 3],
                in.i32(),
                in.i32(),
                Route.read(in, first & 3),
                in.i64(),
                in.i32(),
                in.varint());
    }

    void write(WireWriter out) {
        out.u8(Math.min(version, LONG_VERSION) << 4 | kind.ordinal() << 2 | route.relays());
        if (version >= LONG_VERSION) out.varint(version - LONG_VERSION);
        out.i32(from).i32(to);
        route.write(out);
        out.i64(session).i32(echo).varint(number);
    }

    /** Where the sender or a relay passes the datagram on to. */
    public int hopAfter(int node) {
        if (node == from) return route.isDirect() ? to : route.first();
        return route.relays() == 2 && node == route.first() ? route.second() : to;
    }
}
