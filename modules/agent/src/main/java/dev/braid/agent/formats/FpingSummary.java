package dev.braid.agent.formats;

import dev.braid.frame.Net;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * One target's line in a report of fping's, or in its final summary.
 *
 * @param times the least, the mean and the greatest, if any reply was received
 */
record FpingSummary(Net target, int sent, int received, List<String> times) {
    static final String LOST = "-";

    /** Of pings whose times are all known, or {@link #LOST}. */
    static FpingSummary ofEach(Net target, List<String> times) {
        List<BigDecimal> replies = times.stream()
                .filter(time -> !time.equals(LOST))
                .map(TextValues::plainNumber)
                .sorted()
                .toList();
        if (replies.isEmpty()) return new FpingSummary(target, times.size(), 0, List.of());
        BigDecimal mean = replies.stream()
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .divide(BigDecimal.valueOf(replies.size()), 3, RoundingMode.HALF_UP);
        return new FpingSummary(
                target,
                times.size(),
                replies.size(),
                Stream.of(replies.getFirst(), mean, replies.getLast())
                        .map(BigDecimal::toPlainString)
                        .toList());
    }

    int lost() {
        return sent - received;
    }

    /** Then other pings would hardly give the very same line. */
    boolean hasSpread() {
        return received > 0 && least().compareTo(greatest()) < 0;
    }

    /** Whether this could be of the other's pings, and perhaps some more. */
    boolean couldInclude(FpingSummary earlier) {
        if (!target.equals(earlier.target)) return false;
        if (received < earlier.received || lost() < earlier.lost()) return false;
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

    /** As many of the last replies and of the last losses as this has. A ping is reported when it ends, so those needn't adjoin. */
    List<String> newestOf(List<String> everyTime) {
        var newest = new ArrayList<String>();
        int replies = received;
        int losses = lost();
        for (String time : everyTime.reversed()) if (time.equals(LOST) ? losses-- > 0 : replies-- > 0) newest.add(time);
        return newest.reversed();
    }

    BigDecimal least() {
        return TextValues.plainNumber(times.get(0));
    }

    private BigDecimal sum() {
        return TextValues.plainNumber(times.get(1)).multiply(BigDecimal.valueOf(received));
    }

    BigDecimal greatest() {
        return TextValues.plainNumber(times.get(2));
    }
}
