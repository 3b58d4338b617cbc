package dev.braid.ingest.overlap;

import java.util.Collections;
import java.util.List;

/** Which of two overlapping batches, named in the order of their keys, never counts. Stored and sent by ordinal. */
public enum Verdict {
    LOW_LOSES,
    HIGH_LOSES,
    /** Each may have been acknowledged or sealed, as far as anybody can tell, so neither may be dropped. */
    NEITHER_LOSES;

    private static final int MEMBERS = 3;

    /** Judges from the claims of two or three members on each batch. */
    public static Verdict of(List<Claim> onLow, List<Claim> onHigh) {
        if (onHigh.contains(Claim.LOST)) return HIGH_LOSES;
        if (onLow.contains(Claim.LOST)) return LOW_LOSES;
        // Two members held a confirmed batch first, so no two can have held its rival first.
        boolean low = onLow.contains(Claim.CONFIRMED);
        boolean high = onHigh.contains(Claim.CONFIRMED);
        if (!low && !high) {
            low = mayHaveCounted(onLow);
            high = mayHaveCounted(onHigh);
        }
        // It takes a lost disk for both to be possible. With no sign of one, only a batch that two held first can
        // count.
        if (low && high && onLow.size() == MEMBERS && isAtMostForgotten(onLow) && isAtMostForgotten(onHigh))
            return unsure(onHigh) >= 2 ? LOW_LOSES : HIGH_LOSES;
        return !high ? HIGH_LOSES : low ? NEITHER_LOSES : LOW_LOSES;
    }

    /** A receipt or a vote takes two members that know of it, and a seal without a vote three that closed with it. */
    private static boolean mayHaveCounted(List<Claim> claims) {
        int unheard = MEMBERS - claims.size();
        int merged = Collections.frequency(claims, Claim.MERGED) + Collections.frequency(claims, Claim.WIPED);
        // Only one disk may have been lost.
        return unheard + unsure(claims) + Math.min(merged, 1) >= 2 || (merged <= 1 && !claims.contains(Claim.NONE));
    }

    private static boolean isAtMostForgotten(List<Claim> claims) {
        return Collections.max(claims).compareTo(Claim.FORGOTTEN) <= 0;
    }

    private static int unsure(List<Claim> claims) {
        return Collections.frequency(claims, Claim.FORGOTTEN) + Collections.frequency(claims, Claim.SUSPECTED);
    }
}
