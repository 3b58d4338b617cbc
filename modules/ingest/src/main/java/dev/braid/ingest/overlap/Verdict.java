package dev.braid.ingest.overlap;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of two overlapping batches, named in the order of their keys, never counts. Stored and sent by ordinal. */
public enum Verdict {
    LOW_LOSES,
    HIGH_LOSES,
    /** Release 0.2 stored both, and may have acknowledged both. */
    NEITHER_LOSES;

    /**
     * Judges from what two or three members say: the most that any knows of each batch, and each one's stances. Null if two
     * can't tell without the third.
     */
    public static @Nullable Verdict of(Claim onLow, Claim onHigh, List<Stance> lowStances, List<Stance> highStances) {
        if (onHigh == Claim.LOST) return HIGH_LOSES;
        if (onLow == Claim.LOST) return LOW_LOSES;
        if (onHigh == Claim.ENDORSED) return onLow == Claim.ENDORSED ? NEITHER_LOSES : LOW_LOSES;
        if (onLow == Claim.ENDORSED || !mayHaveThreeClaims(highStances)) return HIGH_LOSES;
        return mayHaveThreeClaims(lowStances) ? null : LOW_LOSES;
    }

    /** One member's claim may have gone with its disk. */
    private static boolean mayHaveThreeClaims(List<Stance> stances) {
        return !stances.contains(Stance.REFUTES) && Collections.frequency(stances, Stance.NEITHER) <= 1;
    }
}
