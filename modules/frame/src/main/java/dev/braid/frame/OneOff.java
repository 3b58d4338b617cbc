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

    /**
     * The mark of rows to be stamped once. Only the high half of a stored id tells such requests apart. Until the rows are
     * stamped, that half has the id that an earlier release gave the request, and the low half the present one.
     */
    static OneOff keyed(Digest formerId, Digest presentId) {
        return new OneOff(Timing.STAMPED_ONCE, new Digest(formerId.high(), presentId.high()));
    }

    /** A {@linkplain #keyed keyed} mark as it is stored. */
    public OneOff withPresentId() {
        return new OneOff(timing, new Digest(id.low(), id.low()));
    }
}
