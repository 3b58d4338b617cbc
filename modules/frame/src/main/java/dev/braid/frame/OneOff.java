package dev.braid.frame;

import dev.braid.wire.Digest;

/**
 * Marks a batch that claims no span of its source's time. Nobody waits for its source, and it overlaps no other request.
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

    /** The mark of rows to be stamped once. Only the high half of its id tells such requests apart. */
    static OneOff keyed(Digest id) {
        return new OneOff(Timing.STAMPED_ONCE, new Digest(id.high(), id.high()));
    }
}
