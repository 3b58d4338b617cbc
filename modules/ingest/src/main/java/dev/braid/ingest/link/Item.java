package dev.braid.ingest.link;

import dev.braid.wire.WireReader;

/** What a session carries. Sent by ordinal: add at the end. */
public enum Item {
    /** The sender's frontiers, promises and votes, first in every session. */
    GREETING(true),
    COPY(false),
    /** So many of the copies sent are now on the sender's disk, and it asks for second ones. */
    ASK(true),
    /** A copy is on the sender's disk. */
    STORED(false),
    ACCEPTOR_STATE(false),
    DECIDED(false),
    /** Asks for a window's sets of batches in full. */
    ASK_FOR_KEYS(true),
    /** Asks what more the receiver has from some sources, and perhaps for its evidence of their silence. */
    POLL(true),
    /** A batch of one of those sources that the asker lacks. */
    SPARE(false),
    EVIDENCE(false),
    /** How far the sender has judged, and whether the last of those windows is plain. */
    JUDGED(false),
    /** A source's declared failover time. */
    SOURCE(false),
    /** An operator has said not to wait for silent sources. */
    RELEASE(false),
    /** Nothing but the status that every message begins with. */
    STATUS(false),
    /** Asks for nothing but an answer, at once. */
    PING(true),
    /** Where the sender stands on two overlapping batches. */
    DISPUTE(false),
    /** A copy without its bytes, of a batch that the receiver probably has. */
    REPEAT(false),
    /** The sender lacks the bytes of such a copy. */
    LACKING(false),
    /** How far the sender has come in shutting a dead member out. */
    FENCE(false),
    /** An endorsement of batches that a peer has confirmed. */
    ENDORSE(true),
    /** The endorsement of these batches is on the sender's disk. */
    ENDORSED(false),
    /** The digest of the request body that a batch came from. */
    PARSED(false),
    /** The sender's full disk can make room only if the held windows are sealed, so sources that are gone must not hold them. */
    RELEASE_GONE(false),
    /** What the sender's disk may lack, how far it has closed windows, and how far all three disks have. */
    REACH(false);

    private static final Item[] ALL = values();

    /** Whether the receiver acknowledges it promptly, so that silence means trouble. */
    final boolean demandsAnswer;

    Item(boolean demandsAnswer) {
        this.demandsAnswer = demandsAnswer;
    }

    public static Item read(WireReader in) {
        return in.oneOf(ALL);
    }
}
