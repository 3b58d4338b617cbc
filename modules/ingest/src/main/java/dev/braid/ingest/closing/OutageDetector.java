package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.closing.Tally.Ending;
import dev.braid.ingest.closing.Tally.Silence;
import dev.braid.ingest.store.Page;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.BiPredicate;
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

    /** A queue whose requests time out is a lottery, in which a source may lose many times over. */
    private static final int MOST_TURNS_MISSED = 20;

    /** Shards that wait for one window look at about the same moments, and one count serves them all. */
    private static final long SAME_LOOK_MILLIS = 10;

    /** TCP's and senders' timers don't grow with a stream's grace, so no longer one makes a cut harder to tell. */
    private static final long MOST_GRACE_MILLIS = 500;

    private record Count(long window, long at, Tally tally) {}

    /** The detectors of the trio's other shards at this node, each on its own loop. */
    public interface Siblings {
        void ask(Function<OutageDetector, Tally> question, Consumer<List<Tally>> answers);

        void tell(Consumer<OutageDetector> news);
    }

    private final Roster roster;
    private final Availability availability;
    private final BooleanSupplier indexIsFull;
    private final BiPredicate<String, Long> hasMoved;
    private final Siblings siblings;
    private final Polls polls;
    private @Nullable Count last;
    private Tally ofTheTrio = new Tally();
    private long surveyedAt = ReadThrough.NEVER, askedPastAt = ReadThrough.NEVER;

    public OutageDetector(
            Roster roster,
            Polls polls,
            BooleanSupplier indexIsFull,
            BiPredicate<String, Long> hasMoved,
            Siblings siblings) {
        this.hasMoved = hasMoved;
        this.polls = polls;
        this.siblings = siblings;
        this.roster = roster;
        this.indexIsFull = indexIsFull;
        availability = roster.availability;
    }

    /** Call just after a marker has passed, with the first window that is not judged. */
    void survey(long window, long nowMillis, Runnable done) {
        long at = availability.readThrough.at(), countedAt = availability.nowAt();
        long quietMillis = at - availability.readThrough.requestAt();
        surveyedAt = at;
        Tally own = tally(window, at, nowMillis);
        siblings.ask(sibling -> sibling.tally(window, at, nowMillis), others -> {
            Tally tally = Tally.sum(own, others);
            ofTheTrio = tally;
            long queueMillis = tally.delayOfHalf();
            availability.measuredQueue(queueMillis == 0 ? 0 : queueMillis + availability.nowAt() - countedAt);
            // One whose window is not waiting doesn't look for itself, yet its sources may be backing off too.
            if (tally.isHalf(_ -> true)) {
                Consumer<OutageDetector> finding = shard -> {
                    shard.judge(window, at, tally, quietMillis);
                    if (tally.onlyPromptPeer instanceof NodeId third) shard.askPastQuietPeer(third, at);
                };
                finding.accept(this);
                siblings.tell(finding);
            }
            done.run();
        });
    }

    /** If so, an outage may have begun by then, in which sources with longer spans or graces are not yet overdue. */
    boolean isHalfUnheardSince(long at) {
        return ofTheTrio.isHalfUnheardSince(at);
    }

    /** Half of the sources are overdue, and no request has come to this node for so long. */
    private void judge(long window, long at, Tally tally, long quietMillis) {
        // A shard that is looking at an earlier window goes by its own count, which has those that have finished since.
        if (roster.awaitedCount() == 0 || (roster.judgedBefore() < window && at - surveyedAt <= SURVEY_MILLIS)) return;
        // While requests still come here, a peer's queue or refusals are the likelier cause of a silence.
        boolean refusing = at - availability.refusedAt() < 2 * Availability.RETRY_AFTER_MILLIS;
        if (tally.isHalf(silence -> isCutOff(silence, quietMillis, refusing)))
            availability.cutOff(at - SURVEY_MILLIS, at);
        // A dead source and one whose batch is a little late are no cut.
        else if (tally.isHalfOfTheRest(
                silence -> silence.millis() > Windows.LENGTH_MILLIS,
                silence -> Math.min(silence.millis(), quietMillis) > graceOf(silence) / 5)) availability.doubt(at);
    }

    /** Whether TCP may have given its request up. A cut that began just after it had sent has lasted a batch longer. */
    private static boolean isCutOff(Silence silence, long quietMillis, boolean refusing) {
        long grace = graceOf(silence), millis = silence.millis();
        return millis > (refusing ? silence.stream().failoverGraceMillis() / 2 : 2 * grace)
                || Math.min(millis, quietMillis) > grace - grace / 5
                || (millis > 2 * grace / 5 && quietMillis > grace);
    }

    private static long graceOf(Silence silence) {
        return Math.min(silence.stream().graceMillis(), MOST_GRACE_MILLIS);
    }

    /** Sources that use a peer which is cut off from this member alone look like an outage. The third member hears them. */
    private void askPastQuietPeer(NodeId third, long at) {
        if (availability.nowAt() - askedPastAt < SURVEY_MILLIS) return;
        askedPastAt = availability.nowAt();
        polls.askForNewest(
                third,
                roster.awaited().stream()
                        .filter(source -> source.overdueMillis(at) > 0)
                        .toList());
    }

    private Tally tally(long window, long at, long nowMillis) {
        if (last != null && last.window == window && at - last.at <= SAME_LOOK_MILLIS) return last.tally;
        // Sources that are far ahead may be silent because the wait for this window keeps their batches out.
        long admittedUntil = indexIsFull.getAsBoolean() ? Windows.startMillis(window + Page.WINDOWS) : Long.MAX_VALUE;
        var tally = new Tally();
        tally.onlyPromptPeer = polls.onlyPromptPeer();
        for (Source source : roster.awaited()) {
            if (!source.isRunning()) {
                tally.endings.add(endingOf(source));
                continue;
            }
            long overdueMillis = source.overdueMillis(at);
            if (overdueMillis > 0 && isGone(source, at)) continue;
            tally.running++;
            if (source.newestUntil > admittedUntil) continue;
            if (source.lease.heldRequests == 0) tally.heardAts.add(source.heardAt);
            if (overdueMillis > 0 && at - source.heardAt > source.pauseMillis())
                tally.silences.add(new Silence(
                        overdueMillis, source.stream, source.heardAt, source.newestUntil, source.usualSpanMillis()));
            long delayMillis = delayMillis(source, nowMillis);
            if (delayMillis > 0) tally.delays.add(delayMillis);
        }
        for (Source source : roster.finishedSince(window)) tally.endings.add(endingOf(source));
        last = new Count(window, at, tally);
        return tally;
    }

    private Ending endingOf(Source source) {
        return new Ending(
                source.heardAt,
                source.firstFrom,
                source.stopsUntil,
                hasMoved.test(source.id.name(), source.stopsUntil));
    }

    /** If it is heard often, most of a long delay is a backlog that has yet to be sent, and says nothing of any queue. */
    private long delayMillis(Source source, long nowMillis) {
        long lateMillis = nowMillis - source.newestUntil - source.pauseMillis();
        if (lateMillis <= 0) return 0;
        long usualLagMillis = Math.clamp(source.budget.leastLagMillis, 0, source.stream.graceMillis());
        long turnMillis = Math.max(0, availability.nowAt() - source.heardAt);
        return Math.min(
                lateMillis - usualLagMillis, source.stream.failoverGraceMillis() + MOST_TURNS_MISSED * turnMillis);
    }

    /** A source that has died by itself is no part of a later outage, or deaths would add up to one during a long wait. */
    private boolean isGone(Source source, long at) {
        if (source.goneAt > source.heardAt) return true;
        long waitMillis = source.lease.longMillis();
        if (source.overdueMillis(at) < waitMillis || availability.soundMillis(source.heardAt, at) < waitMillis)
            return false;
        source.goneAt = at;
        return true;
    }
}
