package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Notices when half of the trio's sources are held up together. They don't die that way, so the fault is on their way to
 * the site, and the time counts against none of them.
 */
public final class OutageDetector {
    /** The longest time between two surveys of one outage. */
    private static final long SURVEY_MILLIS = 100;

    /** Fewer sources that are behind may be a dead one, and one that is failing over. */
    private static final int LEAST_QUEUE = 3;

    /** A queue whose requests time out is a lottery, in which a source may lose many times over. */
    private static final int MOST_TURNS_MISSED = 20;

    /** Shards that wait for one window look at about the same moments, and one count serves them all. */
    private static final long SAME_LOOK_MILLIS = 10;

    private record Count(long window, long at, Tally tally) {}

    /** The detectors of the trio's other shards at this node, each on its own loop. */
    public interface Siblings {
        void ask(Function<OutageDetector, Tally> question, Consumer<List<Tally>> answers);

        void tell(Consumer<OutageDetector> news);
    }

    private enum State {
        PUNCTUAL,
        /** It is sending, but has yet to reach the end of a window that has ended. */
        BEHIND,
        /** Its batch is a little overdue, and no request has come to this node meanwhile. */
        HELD_UP,
        /** The same, for so long that TCP may have given its request up. */
        CUT_OFF,
        /** Its batch is long overdue. */
        SILENT
    }

    private final Roster roster;
    private final Availability availability;
    private final BooleanSupplier indexIsFull;
    private final Siblings siblings;
    private final Polls polls;
    private @Nullable Count last;
    private boolean halfMissing;
    private long surveyedAt = ReadThrough.NEVER;
    private long askedPastAt = ReadThrough.NEVER;

    public OutageDetector(Roster roster, Polls polls, BooleanSupplier indexIsFull, Siblings siblings) {
        this.siblings = siblings;
        this.roster = roster;
        this.polls = polls;
        this.indexIsFull = indexIsFull;
        availability = roster.availability;
    }

    /** Whether half of the sources were silent or behind at the last survey. */
    boolean isHalfMissing() {
        return halfMissing;
    }

    /** Call just after a marker has passed, with the first window that is not judged. */
    void survey(long window, long nowMillis, Runnable done) {
        long at = availability.readThrough.at();
        long throughMillis = nowMillis - (availability.nowAt() - at);
        long countedAt = availability.nowAt();
        surveyedAt = at;
        var tally = new Tally();
        tally.add(tally(window, at, throughMillis, nowMillis));
        siblings.ask(sibling -> sibling.recentTally(window, at, throughMillis, nowMillis), others -> {
            others.forEach(tally::add);
            long queueMillis = tally.delayOfHalf(LEAST_QUEUE);
            availability.measuredQueue(queueMillis == 0 ? 0 : queueMillis + availability.nowAt() - countedAt);
            judge(tally, window, at);
            if (tally.onlyPromptPeer instanceof NodeId third && halfOrMore(tally.overdue, tally.awaited))
                askPastQuietPeer(third, at);
            done.run();
        });
    }

    private Tally recentTally(long window, long at, long throughMillis, long nowMillis) {
        return last != null && last.window == window && at - last.at <= SAME_LOOK_MILLIS
                ? last.tally
                : tally(window, at, throughMillis, nowMillis);
    }

    private Tally tally(long window, long at, long throughMillis, long nowMillis) {
        long admittedUntil = admittedUntil(window);
        var tally = new Tally();
        tally.awaited = roster.awaitedCount();
        tally.onlyPromptPeer = polls.onlyPromptPeer();
        for (Source source : roster.awaited()) {
            boolean isGone = isGone(source, at);
            if (!isGone) tally.addDelay(source.newestUntil > admittedUntil ? 0 : delayMillis(source, nowMillis));
            if (!source.isRunning()) {
                tally.addFinished(source);
                continue;
            }
            if (source.overdueMillis(at) > 0) tally.addOverdue(source);
            if (isGone) continue;
            tally.running++;
            if (source.newestUntil > admittedUntil) continue;
            switch (stateOf(source, window, at, throughMillis)) {
                case PUNCTUAL -> {}
                case BEHIND -> tally.behind++;
                case HELD_UP -> tally.heldUp++;
                case CUT_OFF -> tally.cutOff++;
                case SILENT -> tally.silent++;
            }
        }
        roster.finishedSince(window).forEach(tally::addFinished);
        last = new Count(window, at, tally);
        return tally;
    }

    private void judge(Tally tally, long window, long at) {
        int all = tally.running,
                behind = tally.behind,
                heldUp = tally.heldUp,
                cutOff = tally.cutOff,
                silent = tally.silent;
        if (halfOrMore(behind + heldUp + cutOff + silent, all)) all += tally.finishedWitnesses();
        halfMissing = halfOrMore(behind + cutOff + silent, all);
        if (halfOrMore(cutOff + silent, all)) tellEveryShard(shard -> shard.halfAreSilent(window, at));
        else if (halfOrMore(heldUp + cutOff, all - silent)) tellEveryShard(shard -> shard.availability.doubt(at));
        else if (halfMissing) tellEveryShard(shard -> shard.halfAreBehind(window, at));
    }

    /** A shard that is looking at an earlier window goes by its own count, which has the sources that have finished since. */
    private void halfAreSilent(long window, long at) {
        if (roster.judgedBefore() >= window || at - surveyedAt > SURVEY_MILLIS)
            availability.shutOut(at - SURVEY_MILLIS, at);
    }

    /** That says nothing of an earlier window, whose wait would otherwise start again at the end of every later one. */
    private void halfAreBehind(long window, long at) {
        if (roster.judgedBefore() >= window) availability.doubt(at);
    }

    /** One whose window is not waiting doesn't look for itself, yet its sources may be backing off too. */
    private void tellEveryShard(Consumer<OutageDetector> finding) {
        finding.accept(this);
        siblings.tell(finding);
    }

    /** Sources that are far ahead may be silent because the wait for this window keeps their batches out. */
    private long admittedUntil(long window) {
        return indexIsFull.getAsBoolean() ? Windows.startMillis(window + Page.WINDOWS) : Long.MAX_VALUE;
    }

    private State stateOf(Source source, long window, long at, long throughMillis) {
        long grace = source.stream.graceMillis();
        long overdueMillis = source.overdueMillis(at);
        long quietMillis = at - availability.hearing.requestAt();
        // While requests still come here, a peer's queue or refusals are the likelier cause of a silence.
        boolean refusing = at - availability.refusedAt() < 2 * Availability.RETRY_AFTER_MILLIS;
        if (overdueMillis > (refusing ? source.stream.failoverGraceMillis() / 2 : 2 * grace)) return State.SILENT;
        if (Math.min(overdueMillis, quietMillis) > grace - grace / 5) return State.CUT_OFF;
        // A cut that began just after this source had sent has lasted a batch longer than the source is overdue.
        if (overdueMillis > 2 * grace / 5 && quietMillis > grace) return State.CUT_OFF;
        if (Math.min(overdueMillis, quietMillis) > grace / 5) return State.HELD_UP;
        return isBehind(source, window, throughMillis) ? State.BEHIND : State.PUNCTUAL;
    }

    /** Sources that use a peer which is cut off from this member alone look like an outage. The third member hears them. */
    private void askPastQuietPeer(NodeId third, long at) {
        if (availability.nowAt() - askedPastAt < SURVEY_MILLIS) return;
        tellEveryShard(shard -> {
            shard.askedPastAt = shard.availability.nowAt();
            shard.polls.askForNewest(third, shard.overdue(at));
        });
    }

    /** The sources whose next batches are overdue. */
    private List<Source> overdue(long at) {
        var overdue = new ArrayList<Source>();
        for (Source source : roster.awaited()) if (source.overdueMillis(at) > 0) overdue.add(source);
        return overdue;
    }

    /**
     * How much later its next batch is than its habit explains. If it is heard often, most of a long delay is a backlog that has yet to
     * be sent, and says nothing of any queue.
     */
    private long delayMillis(Source source, long nowMillis) {
        if (!source.isRunning() || source.spans.habitualPauseMillis() > 0) return 0;
        long usualLagMillis = Math.clamp(source.lag.leastMillis(), 0, source.stream.graceMillis());
        long dueMillis = source.newestUntil + source.spans.expectedMillis() + usualLagMillis;
        long turnMillis = Math.max(0, availability.nowAt() - source.heardAt);
        return Math.min(nowMillis - dueMillis, source.stream.failoverGraceMillis() + MOST_TURNS_MISSED * turnMillis);
    }

    private static boolean isBehind(Source source, long window, long throughMillis) {
        long dueMillis = source.newestUntil + source.spans.expectedMillis();
        return source.newestUntil < Windows.endMillis(window)
                && throughMillis > Math.max(dueMillis, Windows.endMillis(window)) + source.stream.graceMillis() / 5;
    }

    /** A source that has died by itself is no part of a later outage, or deaths would add up to one during a long wait. */
    private boolean isGone(Source source, long at) {
        if (source.goneAt > source.heardAt && !source.idle.isHeld()) return true;
        long waitMillis = source.longWaitMillis(at);
        if (source.overdueMillis(at) < waitMillis || availability.soundMillis(source.heardAt, at) < waitMillis)
            return false;
        source.goneAt = at;
        return true;
    }

    private static boolean halfOrMore(int some, int all) {
        return some > 0 && 2 * some >= all;
    }
}
