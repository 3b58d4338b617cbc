package dev.braid.agent.formats;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Follows the numbers of one target's pings. fping prints no line for a ping that it can't send, and with {@code -l} it prints
 * one for each duplicate reply.
 */
final class FpingSequence {
    /** About fping's longest default timeout, within which a later ping's line may overtake. */
    private static final long OVERTAKING_MILLIS = 1900;

    /** The totals make up for any more. */
    private static final int MOST_SKIPPED = 10_000;

    /** With a longer timeout, the newest of those that were given up may still get a line. */
    private static final int MOST_LATE = 500;

    /** A second mention is the faster one long before it has had so many replies. */
    private static final int MOST_DOUBTED = 100;

    /**
     * A ping's own line.
     *
     * @param time null if it was lost
     * @param mean of the run's replies so far
     * @param lossPercent of the run so far, or -1 if the line has none
     * @param millis its stamp, or else when it was read
     * @param stamp in seconds, if it has a fraction
     */
    record Ping(
            long number,
            @Nullable String time,
            @Nullable String mean,
            int lossPercent,
            long millis,
            @Nullable BigDecimal stamp) {}

    enum Verdict {
        NEW,
        DUPLICATE,
        /** It may be either, and counts as a duplicate unless later lines show otherwise. */
        DOUBTFUL,
        GIVEN_UP
    }

    /** Those whose lines may yet come, each with the time at which it was passed. */
    private final NavigableMap<Long, Long> skipped = new TreeMap<>();

    private final NavigableSet<Long> givenUp = new TreeSet<>();
    private final List<Ping> duplicates = new ArrayList<>();
    private boolean wereMentions;
    private @Nullable Ping last;
    private long next;
    private int linesOfLast;

    /** How often the target is in fping's list, or 0 if the input began after the first ping. */
    private int mentions;

    private boolean mayLackLines;

    private int endedMentions;

    /** @param mayLackLines whether pings before the first line may have had lines too */
    FpingSequence(boolean mayLackLines) {
        this.mayLackLines = mayLackLines;
    }

    /** Takes note of a line of totals, and returns whether each mention has had one. */
    boolean endMention() {
        return ++endedMentions >= Math.max(mentions, linesOfLast);
    }

    boolean isOfNextRun(Ping ping) {
        return endedMentions > 0
                || (ping.number() == 0 && next > 1 && !skipped.containsKey(0L) && !givenUp.contains(0L));
    }

    Verdict take(Ping ping) {
        long number = ping.number();
        if (last != null && last.number() == number) {
            if (!couldRepeat(last, ping)) {
                mentions = Math.max(mentions, number == 0 ? 0 : linesOfLast + 1);
                wereMentions = true;
            } else if (number == 0 && ping.stamp() == null && Objects.equals(last.time(), ping.time())) {
                doubt(ping);
                return Verdict.DOUBTFUL;
            } else if (number == 0 ? isNoFirstReply(last, ping) : (mentions > 0 && linesOfLast >= mentions)) {
                doubt(ping);
                return Verdict.DUPLICATE;
            }
        }
        wereMentions |= number == 0 && ping.time() == null && ping.lossPercent() < 100;
        if (last != null && last.number() == 0 && number == 1 && next > 2) restart();
        if (number == 0) mentions++;
        if (number > next && couldHaveLost(ping))
            for (long each = next; each < number && skipped.size() < MOST_SKIPPED; each++)
                skipped.put(each, ping.millis());
        linesOfLast = last != null && last.number() == number ? linesOfLast + 1 : 1;
        last = ping;
        next = Math.max(next, number + 1);
        mayLackLines = false;
        skipped.remove(number);
        return givenUp.remove(number) && number > 0 ? Verdict.GIVEN_UP : Verdict.NEW;
    }

    private void doubt(Ping ping) {
        if (duplicates.size() == MOST_DOUBTED) duplicates.removeFirst();
        duplicates.add(ping);
    }

    /** Returns how many skipped pings are now known to be lost. */
    int giveUp(long nowMillis) {
        int lost = 0;
        for (; !skipped.isEmpty() && nowMillis - skipped.firstEntry().getValue() >= OVERTAKING_MILLIS; lost++)
            givenUp.add(skipped.pollFirstEntry().getKey());
        while (givenUp.size() > MOST_LATE) givenUp.removeFirst();
        return lost;
    }

    /** A line that couldn't be read may have been this target's. */
    void mayLackLines() {
        mayLackLines = true;
        skipped.clear();
    }

    /** Returns the supposed duplicates that have turned out to be a second mention's replies. */
    List<Ping> takeMistaken() {
        List<Ping> mistaken = wereMentions ? List.copyOf(duplicates) : List.of();
        if (wereMentions) duplicates.clear();
        wereMentions = false;
        return mistaken;
    }

    /** A duplicate is never faster. */
    private static boolean couldRepeat(Ping earlier, Ping ping) {
        return earlier.time() != null
                && ping.time() != null
                && TextValues.plainNumber(ping.time()).compareTo(TextValues.plainNumber(earlier.time())) >= 0;
    }

    /** Each mention's first reply has its own time as the mean, and its ping was sent at least a millisecond after the last. */
    private static boolean isNoFirstReply(Ping earlier, Ping ping) {
        if (ping.mean() == null || ping.time() == null || earlier.time() == null) return false;
        if (!ping.mean().equals(ping.time())) return true;
        if (ping.stamp() == null || earlier.stamp() == null) return false;
        BigDecimal time = TextValues.plainNumber(ping.time());
        BigDecimal slower = time.subtract(TextValues.plainNumber(earlier.time()));
        BigDecimal sentApartMillis =
                ping.stamp().subtract(earlier.stamp()).movePointRight(3).subtract(slower);
        // Times that differ may have been rounded apart. If they are a second mention's, one will soon be faster.
        return sentApartMillis.abs().subtract(slower.min(time.ulp())).doubleValue() < 0.5;
    }

    /** Otherwise it is lines that are missing, as before the input began. */
    private boolean couldHaveLost(Ping ping) {
        long leastPercent = 100 * (ping.number() - next) / (ping.number() + 1);
        return !mayLackLines && ping.lossPercent() >= leastPercent && (last != null || ping.time() != null);
    }

    /** Another run has begun, though the last printed no totals. */
    private void restart() {
        next = 1;
        mentions = linesOfLast;
        skipped.clear();
        givenUp.clear();
    }
}
