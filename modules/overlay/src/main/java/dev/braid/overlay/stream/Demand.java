package dev.braid.overlay.stream;

import dev.braid.overlay.StreamKey;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * All that a subscriber tells a sender. Each one replaces the last, so any may be lost, and a restarted sender needs
 * nothing else.
 *
 * @param racer the subscriber's number for this subscription at this sender
 * @param strand which symbols are this sender's: even strands start at a block's front, odd ones at its back, and each
 *     has its own repair symbols
 */
record Demand(long racer, long version, StreamKey key, int strand, Terms terms) {
    static final int STRANDS = 4;
    /** However much the subscriber allows. */
    static final int MAX_WINDOWS_AHEAD = 256;

    static final int MAX_KEY_BYTES = 1024;
    private static final Share[] SHARES = Share.values();

    /**
     * The part that changes.
     *
     * @param neededFrom earlier windows travel as catch-up
     * @param hedged whether to send the rest of each frame too, as a spare, because another sender is late with it
     */
    record Terms(long cursor, long limit, long neededFrom, Share share, boolean hedged, boolean isProtected) {}

    static Demand read(WireReader in) {
        long racer = in.varint();
        long version = in.varint();
        var key = new StreamKey(in.text());
        long cursor = in.signedVarint();
        int allowed = in.bounded(MAX_WINDOWS_AHEAD);
        long neededFrom = cursor + in.bounded(allowed);
        Share share = in.oneOf(SHARES);
        int flags = in.bounded(4 * STRANDS - 1);
        var terms = new Terms(cursor, cursor + allowed, neededFrom, share, (flags & 1) != 0, (flags & 2) != 0);
        return new Demand(racer, version, key, flags >> 2, terms);
    }

    Note toNote() {
        WireWriter out = Note.begin(PacketChunk.Type.SUBSCRIBE)
                .varint(racer)
                .varint(version)
                .text(key.name());
        out.signedVarint(terms.cursor).varint(terms.limit - terms.cursor).varint(terms.neededFrom - terms.cursor);
        return new Note(out.u8(terms.share.ordinal())
                .varint(strand << 2 | (terms.isProtected ? 2 : 0) | (terms.hedged ? 1 : 0)));
    }
}
