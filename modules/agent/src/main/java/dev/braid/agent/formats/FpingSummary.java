package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;

/**
 * One target's line in a report of fping's, or in its final summary.
 *
 * @param times the least, the mean and the greatest, if any reply was received
 */
record FpingSummary(Net target, int sent, int received, List<String> times) {
    /** Whether this could be of the other's pings, and perhaps some more. */
    boolean couldInclude(FpingSummary earlier) {
        if (!target.equals(earlier.target)) return false;
        if (received < earlier.received || sent - received < earlier.sent - earlier.received) return false;
        if (earlier.received == 0) return true;
        if (received == earlier.received) return times.equals(earlier.times);
        return least().compareTo(earlier.least()) <= 0 && greatest().compareTo(earlier.greatest()) >= 0;
    }

    /** The pings that are new even if this includes the earlier ones. Only their mean is known. */
    FpingSummary beyond(FpingSummary earlier) {
        int replies = received - earlier.received;
        if (replies == 0 || earlier.received == 0) return new FpingSummary(target, sent - earlier.sent, replies, times);
        BigDecimal mean = sum().subtract(earlier.sum())
                .divide(BigDecimal.valueOf(replies), 3, RoundingMode.HALF_UP)
                .max(least())
                .min(greatest());
        return new FpingSummary(target, sent - earlier.sent, replies, Collections.nCopies(3, mean.toPlainString()));
    }

    private BigDecimal least() {
        return TextValues.plainNumber(times.get(0));
    }

    private BigDecimal sum() {
        return TextValues.plainNumber(times.get(1)).multiply(BigDecimal.valueOf(received));
    }

    private BigDecimal greatest() {
        return TextValues.plainNumber(times.get(2));
    }
}
