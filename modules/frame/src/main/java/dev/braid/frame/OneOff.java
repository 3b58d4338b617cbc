package dev.braid.frame;

import dev.braid.wire.Digest;

/**
 * Marks a batch that claims no span of its source's time. Nobody waits for its source, and it overlaps no other batch.
 *
 * @param id tells it from another request with the same rows
 */
public record OneOff(Timing timing, Digest id) {
    /** Where the rows get their time. Stored by ordinal: add at the end. */
    public enum Timing {
        /** They came with their own. */
        GIVEN,
        /** The trio stamps them, and every request counts. */
        STAMPED,
        /** The trio stamps them, and of the requests with one id only one counts. */
        STAMPED_ONCE
    }

    /**
     * The mark of rows to be stamped once. Only the high half of an id tells such requests apart, and release 0.3 made it from
     * the rows as they were sent. The low half carries the id that ignores their order, for the trio to choose.
     */
    static OneOff keyed(Digest asSent, Digest inAnyOrder) {
        return new OneOff(Timing.STAMPED_ONCE, new Digest(asSent.high(), inAnyOrder.high()));
    }

    /** A {@linkplain #keyed keyed} mark that is the same for the same rows in any order. */
    public OneOff inAnyOrder() {
        return new OneOff(timing, new Digest(id.low(), id.low()));
    }
}
