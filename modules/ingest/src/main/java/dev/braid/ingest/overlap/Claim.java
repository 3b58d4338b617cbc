package dev.braid.ingest.overlap;

/** What a member that holds two overlapping batches knows of one of them. Stored and sent by ordinal, weakest first. */
public enum Claim {
    NONE,
    /** It may count: an endorsement, a vote or a seal names it. */
    ENDORSED,
    /** It has already lost to a third batch. */
    LOST;

    public Claim max(Claim other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
