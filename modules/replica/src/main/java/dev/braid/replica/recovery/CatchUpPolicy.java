package dev.braid.replica.recovery;

import dev.braid.replica.output.Outlets;
import dev.braid.replica.run.Pace;
import dev.braid.replica.run.StageContext;
import java.util.function.LongSupplier;

/**
 * Judges whether anybody is waiting for a replica that is behind. Getting it wrong one way floods links that carry live
 * windows, and the other way keeps consoles stale. A twin's answer settles it, but may be slow just when it matters, after
 * a pause or a restart. So it also watches the lowest want: if that keeps moving, somebody else is meeting it.
 */
final class CatchUpPolicy {
    /** A lead of fewer windows than this is ordinary jitter. */
    static final int SLACK_WINDOWS = 3;

    /** Work on windows older than this yields to live traffic even if a consumer waits for it. */
    private static final int NEEDED_WINDOWS = 120;

    /** A want that is being met moves on every second. */
    private static final long STUCK_NANOS = 1_300_000_000;

    /** How long wants from before a pause may linger, and paths to a twin take to be proved again. */
    private static final long DOUBT_NANOS = 1_000_000_000;

    private static final long START_ANYWAY_NANOS = 3_000_000_000L;

    private final StageContext context;
    private final LongSupplier liveEdge;
    private long troubleSinceNanos;
    private long observedNanos;
    private long wokenNanos;
    private long wanted = Outlets.NONE;
    private long wantedSinceNanos;
    private boolean wantedIsNeeded;

    CatchUpPolicy(StageContext context, LongSupplier liveEdge) {
        this.liveEdge = liveEdge;
        this.context = context;
        observedNanos = context.loop().nanos() - 2 * DOUBT_NANOS;
        wokenNanos = observedNanos;
    }

    /** The node has been paused, so its wants are old, and a twin has probably met them. */
    void woken() {
        wokenNanos = context.loop().nanos();
    }

    /**
     * Notes the lowest window that a live consumer waits for. A break in these calls starts the judgement afresh.
     *
     * @param needed whether that consumer is in a hurry itself
     */
    void observe(long lowestWanted, boolean needed) {
        wantedIsNeeded = needed;
        long now = context.loop().nanos();
        boolean afresh = now - observedNanos > DOUBT_NANOS;
        if (afresh) troubleSinceNanos = now;
        if (afresh || lowestWanted != wanted) wantedSinceNanos = now;
        wanted = lowestWanted;
        observedNanos = now;
    }

    /** Whether enough is known to choose between replaying and waiting for a twin's snapshot. */
    boolean decided(TwinStatus twins) {
        if (twins.next() > 0 || twins.allAnswered()) return true;
        return stuck() || observedNanos - troubleSinceNanos > START_ANYWAY_NANOS;
    }

    /**
     * The pace for a run that is at {@code next}, and is going to give windows from {@code gives} on.
     *
     * @param easing see {@link CatchUpProgress#eases}
     */
    Pace pace(long next, long gives, TwinStatus twins, boolean easing) {
        // A twin beyond a narrow cable may be ahead and yet of no use to the consumers.
        boolean reliedOn = wantedIsNeeded && wanted == next && observedNanos - wokenNanos > START_ANYWAY_NANOS;
        boolean passed = twins.servingNext() >= next + (easing ? 1 : SLACK_WINDOWS) && !reliedOn;
        boolean holdsUp = next == gives && wanted < next + SLACK_WINDOWS;
        if (holdsUp && observedNanos - troubleSinceNanos < DOUBT_NANOS) {
            if (passed) return Pace.PROBING;
            if (!twins.allAnswered()) return observedNanos - wokenNanos < DOUBT_NANOS ? Pace.PROBING : Pace.LIVE;
        }
        if (!decided(twins) && !holdsUp && next == gives) return Pace.PROBING;
        boolean alone = wanted != Outlets.NONE && twins.allAnswered() && twins.servingNext() == 0;
        boolean recent = gives > liveEdge.getAsLong() - NEEDED_WINDOWS;
        return recent && !passed && (holdsUp || alone || stuck()) ? Pace.URGENT_CATCH_UP : Pace.BACKGROUND_CATCH_UP;
    }

    /**
     * The same for a joiner, which nobody reads yet. Once it is level with the replicas that serve, it is late only if they are, and
     * once it leads them, it is the consoles' quickest way to the front.
     */
    Pace joinersPace(long next, long gives, TwinStatus twins, boolean easing) {
        Pace usual = pace(next, gives, twins, easing);
        if (!usual.background() || twins.servingNext() == 0 || next < twins.servingNext()) return usual;
        return next < twins.servingNext() + SLACK_WINDOWS ? Pace.LIVE : Pace.URGENT_CATCH_UP;
    }

    private boolean stuck() {
        return wanted != Outlets.NONE && observedNanos - wantedSinceNanos > STUCK_NANOS;
    }
}
