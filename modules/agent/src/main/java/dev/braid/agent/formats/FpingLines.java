package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of pings that have lines of their own, and knows the summaries that only repeat those. It goes by target
 * and not by run, since runs may overlap, or be killed before their summary. See journal/connectors-0.6.md.
 */
final class FpingLines {
    /** What has come since the last ping's line. */
    private static final class Summaries {
        final Set<Net> totalled = new HashSet<>();

        /** No blank line vouches for these targets' totals. */
        final Set<Net> supposed = new HashSet<>();

        final Set<FpingSummary> reported = new HashSet<>();
        int headers;
        boolean afterBlankLine;
        boolean inAnotherRun;
        boolean inDoubt;
    }

    private final Format.Sink sink;
    private final Supplier<@Nullable Long> millis;
    private final Map<Net, FpingTally> tallies = new HashMap<>();
    private final Map<Net, FpingSequence> sequences = new HashMap<>();

    /** Their pings' numbers show that lines are missing, so a summary may have more replies than were seen. */
    private final Set<Net> withGaps = new HashSet<>();

    private Summaries since = new Summaries();

    FpingLines(Format.Sink sink, Supplier<@Nullable Long> millis) {
        this.sink = sink;
        this.millis = millis;
    }

    void ping(Net target, FpingSequence.Ping ping) throws IOException {
        // A run that goes on shows that the reports were its own.
        if (ping.number() > 0) since.reported.clear();
        endSummaries();
        FpingSequence sequence = sequences.computeIfAbsent(target, _ -> new FpingSequence());
        FpingTally tally = tallies.computeIfAbsent(target, _ -> new FpingTally());
        if (ping.number() > tally.pings()) withGaps.add(target);
        String time = ping.time();
        FpingSummary one = FpingSummary.ofEach(target, List.of(time == null ? FpingSummary.LOST : time));
        switch (sequence.take(ping)) {
            case NEW -> {
                row(target, time);
                tally.add(one);
            }
            // The totals count it too.
            case DUPLICATE -> tally.add(one);
            case GIVEN_UP -> {
                if (time != null)
                    sink.bad(new MalformedException("a reply came so late that its ping has counted as lost"));
            }
        }
        for (FpingSequence.Ping mistaken : sequence.takeMistaken()) row(target, mistaken.time());
        int unsent = sequence.giveUp(ping.millis());
        Measurements.fromSummary(millis.get(), target, unsent, 0, List.of(), sink);
        tally.losses += unsent;
    }

    private void row(Net target, @Nullable String time) throws IOException {
        sink.row(Measurements.row(millis.get(), target, time == null ? null : TextValues.plainNumber(time)));
    }

    void unreadableLine() {
        sequences.values().forEach(FpingSequence::mayLackLines);
    }

    /** fping prints one before its final summary only if it has a line for each ping. */
    void blankLine() {
        since.afterBlankLine = true;
        since.inAnotherRun = false;
        since.reported.clear();
    }

    void header() {
        since.afterBlankLine = false;
        since.headers++;
    }

    boolean awaitsTotals() {
        return !tallies.isEmpty();
    }

    /** Whether a report's line is of pings that had their own lines, as on SIGQUIT. */
    boolean takesReport(FpingSummary line) {
        if (since.inAnotherRun || !(tallies.get(line.target()) instanceof FpingTally tally)) return false;
        boolean hasNews = since.headers > 1 && line.sent() > 0 && !since.reported.contains(line);
        since.inAnotherRun = hasNews || !(tally.couldHaveRepliesOf(line) || withGaps.contains(line.target()));
        if (!since.inAnotherRun) since.reported.add(line);
        return !since.inAnotherRun;
    }

    /** The same for a line of a final summary. It adds the lost pings, which have no lines before version 5. */
    boolean takesTotal(FpingSummary total) throws IOException {
        Net target = total.target();
        if (since.inAnotherRun || !(tallies.get(target) instanceof FpingTally tally)) return false;
        boolean vouched = since.totalled.add(target) && since.afterBlankLine;
        since.inAnotherRun = !vouched && !tally.couldHaveRepliesOf(total) && !withGaps.contains(target);
        if (since.inAnotherRun) return false;
        if (!vouched) since.supposed.add(target);
        int unseenLosses = Math.max(0, total.lost() - tally.losses);
        if (total.received() > tally.replies) since.inDoubt = true;
        else Measurements.fromSummary(millis.get(), target, unseenLosses, 0, List.of(), sink);
        since.inDoubt |= !vouched && tally.losses > 0 && unseenLosses > 0;
        tally.remove(total);
        sequences.remove(target);
        if (tally.pings() == 0) {
            tallies.remove(target);
            withGaps.remove(target);
        }
        return true;
    }

    /** Complains if a summary that was passed over may have had pings of its own. */
    void endSummaries() {
        boolean doubted = since.inDoubt
                || !since.reported.isEmpty()
                || since.supposed.stream().anyMatch(tallies::containsKey);
        since = new Summaries();
        if (doubted)
            sink.bad(
                    new MalformedException("a summary doesn't match the pings' own lines, so some pings may be missing."
                            + " Lines were lost, or an fping was killed before another began; stop it with SIGINT"));
    }
}
