package dev.braid.ingest.copy;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.wire.WireReader;

/**
 * What a member says of a peer's copies. They are answered in their order, so a run of equal answers takes one item and names
 * no batch. A whole block is nearly always one run.
 */
public final class CopyAnswers {
    /** Sent by ordinal. */
    public enum Holding {
        /** It was not stored, or can't be confirmed yet. */
        NONE,
        /** It is on disk, and no rival can beat it. */
        CONFIRMED,
        /** It is on disk, and came before any rival. */
        CLAIMED
    }

    /** @param onTimeFrom the first window for which the copies came in time */
    public record Run(int count, Holding holding, long onTimeFrom) {
        private static final Holding[] HOLDINGS = Holding.values();

        public static Run read(WireReader in) {
            return new Run(in.bounded(Integer.MAX_VALUE), in.oneOf(HOLDINGS), in.varint());
        }
    }

    private final TrioPeer peer;
    private int count;
    private Holding holding = Holding.NONE;
    private long onTimeFrom;

    CopyAnswers(TrioPeer peer) {
        this.peer = peer;
    }

    void add(Holding next, long nextOnTimeFrom) {
        if (next != holding || nextOnTimeFrom != onTimeFrom) endRun();
        holding = next;
        onTimeFrom = nextOnTimeFrom;
        count++;
    }

    void endRun() {
        if (count > 0) peer.send(Item.HELD).varint(count).u8(holding.ordinal()).varint(onTimeFrom);
        count = 0;
    }
}
