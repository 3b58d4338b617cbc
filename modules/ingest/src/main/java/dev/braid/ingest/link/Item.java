package dev.braid.ingest.link;

import dev.braid.wire.WireReader;

/** What a session carries. Sent by ordinal. */
public enum Item {
    /** The sender's frontiers, promises and votes, first in every session. */
    GREETING(true),
    COPY(true, Pace.WITH_THE_BLOCK),
    /** The copy of a notice. Its batches have waited for a tick already. */
    NOTICE(true),
    /** The answers to the next so many copies, which are on the sender's disk unless it says otherwise. */
    HELD(false, Pace.OVERTAKING),
    /** Whether the next so many copies that were answered have had receipts with no late window. */
    SAVED(false, Pace.WITH_ANYTHING),
    /** The answer to a copy that a dispute or a merge had held up. */
    STORED(false, Pace.OVERTAKING),
    ACCEPTOR_STATE(false),
    DECIDED(false),
    /** Asks for a window's sets of batches in full. */
    ASK_FOR_KEYS(true),
    /** Asks what more the receiver has from some sources, and perhaps how much of their leases is left. */
    POLL(true),
    /** A batch of one of those sources that the asker lacks. */
    SPARE(false),
    LEASES(false),
    /** How far the sender has judged, and whether the last of those windows is plain. */
    JUDGED(false),
    /** A source's declaration. */
    SOURCE(false, Pace.WITH_THE_BLOCK),
    /** The sender has answered a source that is behind, and says how long it held the request. */
    SLOW_ANSWER(false, Pace.WITH_THE_BLOCK),
    /** A source's heads-up. */
    HEADS_UP(false, Pace.OVERTAKING),
    /** The sender has yet to answer a source that a window waits for. */
    HOLDING(false, Pace.OVERTAKING),
    /** An operator has said not to wait for silent sources. */
    RELEASE(false),
    /** Nothing but the status that every message begins with. */
    STATUS(false),
    /** Asks for nothing but an answer, at once. */
    PING(true),
    /** Where the sender stands on two overlapping batches. */
    DISPUTE(false),
    /** A copy without its bytes, of a batch that the receiver probably has. */
    REPEAT(true, Pace.WITH_THE_BLOCK),
    /** Asks for a copy again: the sender lacks the bytes of a repeat, or now has the pieces of a large batch. */
    LACKING(false, Pace.OVERTAKING),
    /** Up to where the sender gives no marks, and the cold starts that it knows of. */
    HIGH_WATER(true),
    /** The serials that the sender skips, and the joint starts that it knows of. */
    OLD_DISKS(false),
    /** Which processes the sender has inherited its log from, and which it has met of the receiver's. */
    LINEAGE(false),
    /** How far the sender has come in shutting a dead member out. */
    FENCE(false),
    /** An endorsement of batches that a peer has confirmed. */
    ENDORSE(true, Pace.OVERTAKING),
    /** The endorsement of these batches is on the sender's disk. */
    ENDORSED(false, Pace.OVERTAKING),
    /** The digest of the request body that a batch came from. */
    PARSED(false, Pace.WITH_THE_BLOCK),
    /** The sender's full disk can make room only if the held windows are sealed, so sources that are gone must not hold them. */
    RELEASE_GONE(false),
    /** What the sender's disk may lack, how far it has closed windows, and how far all three disks have. */
    REACH(false),
    /** The sender has a new disk, so the receiver is to copy what only the third member holds. */
    RECOPY(false),
    /** The sender has done that, and synced it. */
    RECOPIED(false),
    /** The size of the sender's heap. */
    HEAP(false),
    /** Whether the sender's log is a copy, and the runs that it has noted. */
    PROVENANCE(false),
    /** The sender's tick has ended, and it is about to sync. */
    END_OF_BLOCK(false, Pace.WITH_THE_BLOCK);

    /** When an item leaves. */
    enum Pace {
        /** At the next tick, or with the next item that goes at once. */
        WITH_THE_BLOCK,
        /** After all that was sent before it. */
        AT_ONCE,
        /** At once, and it leaves the block to wait for its tick. Copies that came between ticks would each cause a sync. */
        OVERTAKING,
        /** With the next message, whenever that is. */
        WITH_ANYTHING
    }

    private static final Item[] ALL = values();

    /** Whether the receiver acknowledges it promptly, so that silence means trouble. */
    final boolean demandsAnswer;

    final Pace pace;

    Item(boolean demandsAnswer) {
        this(demandsAnswer, Pace.AT_ONCE);
    }

    Item(boolean demandsAnswer, Pace pace) {
        this.pace = pace;
        this.demandsAnswer = demandsAnswer;
    }

    /** Reads the start of the next item, if it is of this kind. */
    public boolean isTakenFrom(WireReader in) {
        boolean isNext = in.remaining() > 0 && in.array()[in.position()] == ordinal();
        if (isNext) in.u8();
        return isNext;
    }

    public static Item read(WireReader in) {
        return in.oneOf(ALL);
    }
}
