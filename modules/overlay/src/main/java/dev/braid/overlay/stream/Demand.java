package dev.braid.overlay.stream;

import dev.braid.overlay.StreamKey;
import dev.braid.overlay.link.Chunk;
import dev.braid.overlay.link.Note;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * All that a subscriber tells a sender. Each one replaces the last, so any may be lost, and a restarted sender needs
 * nothing else.
 *
 * @param feed the subscriber's number for this subscription at this sender
 * @param need for the windows before {@code neededFrom}
 * @param strand which symbols are this sender's: even strands start at a block's front, odd ones at its back, and each
 *     has its own repair symbols
 */
record Demand(
        long feed,
        long version,
        StreamKey key,
        long cursor,
        long limit,
        long neededFrom,
        Need need,
        Share share,
        int strand) {
    static final int STRANDS = 4;
    /** However much the subscriber allows. */
    static final int MAX_WINDOWS_AHEAD = 256;

    static final int MAX_KEY_BYTES = 1024;
    private static final Need[] NEEDS = Need.values();
    private static final Share[] SHARES = Share.values();

    static Demand read(WireReader in) {
        long feed = in.varint();
        long version = in.varint();
        var key = new StreamKey(in.text());
        long cursor = in.signedVarint();
        long limit = cursor + in.bounded(MAX_WINDOWS_AHEAD);
        long neededFrom = cursor + in.bounded(MAX_WINDOWS_AHEAD);
        return new Demand(
                feed,
                version,
                key,
                cursor,
                limit,
                Math.min(neededFrom, limit),
                in.oneOf(NEEDS),
                in.oneOf(SHARES),
                in.bounded(STRANDS - 1));
    }

    Note toNote() {
        WireWriter out =
                Note.begin(Chunk.Type.SUBSCRIBE).varint(feed).varint(version).text(key.name());
        out.signedVarint(cursor).varint(limit - cursor).varint(neededFrom - cursor);
        return new Note(out.u8(need.ordinal()).u8(share.ordinal()).u8(strand));
    }

    boolean asksTheSameAs(Demand other) {
        return cursor == other.cursor
                && limit == other.limit
                && neededFrom == other.neededFrom
                && need == other.need
                && share == other.share;
    }
}
