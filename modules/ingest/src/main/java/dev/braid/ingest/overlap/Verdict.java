package dev.braid.ingest.overlap;

/** Which of two overlapping batches, named in the order of their keys, never counts. Stored and sent by ordinal. */
public enum Verdict {
    LOW_LOSES,
    HIGH_LOSES,
    /** Release 0.2 stored both, and may have acknowledged both. */
    NEITHER_LOSES;

    /** Judges from the strongest claim that any of two or three members makes on each batch. */
    public static Verdict of(Claim onLow, Claim onHigh) {
        if (onHigh == Claim.LOST) return HIGH_LOSES;
        if (onLow == Claim.LOST) return LOW_LOSES;
        if (onHigh == Claim.NONE) return HIGH_LOSES;
        return onLow == Claim.NONE ? LOW_LOSES : NEITHER_LOSES;
    }
}
