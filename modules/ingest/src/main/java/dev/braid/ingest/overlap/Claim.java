package dev.braid.ingest.overlap;

/**
 * What one member had done with a batch by the time that it held the batch's rival too. From then on it does nothing more
 * with either. Stored and sent by ordinal, weakest first.
 */
public enum Claim {
    NONE,
    /** It has closed a window with the batch, which is all that a seal without a vote takes. */
    CLOSED_WITH,
    /** It fetched the batch after a start, and so can have confirmed it only on a disk that is now old or damaged. */
    MERGED,
    /** It held the batch first, and has restarted since, so it can't tell whether it confirmed it. */
    FORGOTTEN,
    /** Like {@link #MERGED}, by a member that started on an empty or damaged log, and so may well have lost a disk. */
    WIPED,
    /** It has voted for a seal with the batch, or has lost track of it without a restart. */
    SUSPECTED,
    /** The member has confirmed it to a peer, given its receipt, or seen it in a seal. */
    CONFIRMED,
    /** It has already lost to a third batch. */
    LOST;

    public Claim max(Claim other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
