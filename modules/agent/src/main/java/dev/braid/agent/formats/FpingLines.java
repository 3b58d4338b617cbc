package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of pings that have lines of their own, and of the losses that only their run's totals show. It goes by target and
 * not by run, since runs may overlap, or be killed before their totals. See journal/fping-reports.md.
 */
final class FpingLines {
    /** A target's lines that no totals have accounted for. */
    private static final class Target {
        final FpingSequence sequence;

        /** An earlier agent may have read its first pings. */
        final boolean beganUnseen;

        long replies;
        long losses;

        /** fping prints a blank line between a run's pings and its totals. */
        boolean mayHaveEnded;

        Target(boolean beganUnseen) {
            this.beganUnseen = beganUnseen;
            sequence = new FpingSequence(beganUnseen);
        }
    }

    private final Format.Sink sink;
    private final Map<Net, Target> targets = new HashMap<>();

    /** Whether any run's first ping has had a line. */
    boolean hasSeenAStart;

    FpingLines(Format.Sink sink) {
        this.sink = sink;
    }

    void ping(@Nullable Long millis, Net address, FpingSequence.Ping ping) throws IOException {
        hasSeenAStart |= ping.number() == 0;
        if (targets.get(address) instanceof Target ended && ended.mayHaveEnded && ended.sequence.isOfNextRun(ping))
            targets.remove(address);
        Target target = targets.computeIfAbsent(address, _ -> new Target(!hasSeenAStart));
        target.mayHaveEnded = false;
        FpingSequence.Verdict verdict = target.sequence.take(ping);
        if (verdict == FpingSequence.Verdict.NEW) row(millis, address, ping.time());
        // The totals count a duplicate too.
        if (verdict != FpingSequence.Verdict.GIVEN_UP && ping.time() == null) target.losses++;
        if (verdict != FpingSequence.Verdict.GIVEN_UP && ping.time() != null) target.replies++;
        for (FpingSequence.Ping mistaken : target.sequence.takeMistaken()) row(millis, address, mistaken.time());
        for (int unsent = target.sequence.giveUp(ping.millis()); unsent > 0; unsent--, target.losses++)
            row(millis, address, null);
        if (verdict == FpingSequence.Verdict.GIVEN_UP && ping.time() != null)
            throw new MalformedException("a reply came so late that its ping has counted as lost");
        if (verdict == FpingSequence.Verdict.DOUBTFUL)
            throw new MalformedException("this is a duplicate reply, or its target is listed twice. Give fping -D");
    }

    private void row(@Nullable Long millis, Net address, @Nullable String time) throws IOException {
        sink.row(Measurements.row(millis, address, time == null ? null : TextValues.plainNumber(time)));
    }

    void unreadableLine() {
        targets.values().forEach(target -> target.sequence.mayLackLines());
    }

    void blankLine() {
        targets.values().forEach(target -> target.mayHaveEnded = true);
    }

    void header() {
        targets.values().forEach(target -> target.mayHaveEnded = false);
    }

    boolean awaitsTotalsOf(Net address) {
        return targets.containsKey(address);
    }

    boolean mayHaveEnded(Net address) {
        return targets.get(address) instanceof Target target && target.mayHaveEnded;
    }

    /** Adds the losses that have no lines: of pings that couldn't be sent, and before fping 5 of all. */
    void totals(@Nullable Long millis, Net address, int sent, int received) throws IOException {
        if (!(targets.get(address) instanceof Target target)) return;
        boolean matches = target.mayHaveEnded && !target.beganUnseen && received <= target.replies;
        for (int lost = sent - received; matches && lost > target.losses; lost--) row(millis, address, null);
        // What is left is of the target's other mentions.
        target.replies = Math.max(0, target.replies - received);
        target.losses = Math.max(0, target.losses - (sent - received));
        if (target.sequence.endMention() || target.replies + target.losses == 0) targets.remove(address);
        if (!matches)
            throw new MalformedException("these totals don't match the pings' own lines, so some pings may be missing."
                    + " Lines were lost, or an fping was killed before another began; stop it with SIGINT");
    }
}
