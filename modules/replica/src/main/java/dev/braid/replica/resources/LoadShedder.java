package dev.braid.replica.resources;

import dev.braid.platform.Loop;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Chooses which queries a node pauses for want of CPU. The scheduler already lets protected work go first, but the rest still
 * costs the loop, the collector and any other node on the machine. Every node goes by the same order, so they mostly agree.
 */
public final class LoadShedder {
    private static final double OVERLOAD = 0.9;
    private static final double ROOMY_LOAD = 0.75;

    /** A few hops that each take this long use up the deadline. */
    private static final long SLOW_NANOS = 400_000_000;

    /** Pausing less work than this each second would help nobody. */
    private static final long LEAST_WORK_NANOS = 50_000_000;

    /** Nor would less than this part of what the node uses, with its compilers and its ingest. */
    private static final int LEAST_WORK_SHARE = 8;

    /** One slow second may be the collector's doing, or a pause. */
    private static final int SLOW_SECONDS = 2;

    /** Most overloads pass, so queries come back soon. The wait doubles each time that their return has brought the overload back. */
    private static final int LEAST_CALM_SECONDS = 3, MOST_CALM_SECONDS = 30;

    /** An overload that comes later than this after a return is a new one. */
    private static final int RELAPSE_SECONDS = 30;

    /** Until then the compilers and the backlog fill the cores, which says nothing of what the queries cost. */
    private static final int COLD_SECONDS = 60;

    private final Loop loop;
    private final List<QueryCode> paused = new ArrayList<>();
    private int slowSeconds;
    private int calmSeconds;
    private int neededCalmSeconds = LEAST_CALM_SECONDS;
    private int stride;
    private long second;
    private long changeSecond;

    /** When queries last came back, or 0 if some have been paused since. */
    private long returnSecond;

    public LoadShedder(Loop loop) {
        this.loop = loop;
    }

    public List<QueryCode> paused() {
        return paused;
    }

    /** Call when the catalog changes. */
    public void forgetAllBut(Collection<QueryCode> running) {
        paused.removeIf(code -> code.isProtected() || !running.contains(code));
    }

    /** Call once a second. True if {@link #paused} has changed. */
    public boolean review(WorkMeter.Sample sample, long ingestLagNanos, Collection<QueryCode> running) {
        long slowestNanos = Math.max(sample.slowestNanos(), ingestLagNanos);
        boolean overloaded = loop.load() >= OVERLOAD && slowestNanos > SLOW_NANOS;
        slowSeconds = overloaded ? slowSeconds + 1 : 0;
        calmSeconds = slowestNanos > SLOW_NANOS / 2 && loop.load() >= ROOMY_LOAD ? 0 : calmSeconds + 1;
        second++;
        if (slowSeconds >= SLOW_SECONDS && pauseHalf(sample, running)) return true;
        boolean lastReturnLeftRoom = returnSecond > 0 && loop.load() < ROOMY_LOAD;
        boolean isCalm = calmSeconds >= (lastReturnLeftRoom ? LEAST_CALM_SECONDS : neededCalmSeconds);
        // Slowness that outlasts a pause may have another cause, and would otherwise keep the queries out for good.
        boolean isTrialDue = second - changeSecond >= (returnSecond > 0 ? neededCalmSeconds : MOST_CALM_SECONDS);
        if (paused.isEmpty() || !(isCalm || isTrialDue)) return false;
        paused.sort(QueryCode.LEAST_IMPORTANT_FIRST);
        for (int left = stride; left > 0 && !paused.isEmpty(); left--) paused.removeLast();
        stride *= 2;
        calmSeconds = 0;
        returnSecond = changeSecond = second;
        return true;
    }

    /** Pauses the less important half of the unprotected queries, by their work and by number, since many may have got no turn. */
    private boolean pauseHalf(WorkMeter.Sample sample, Collection<QueryCode> running) {
        List<QueryCode> candidates = running.stream()
                .filter(code -> !code.isProtected() && !paused.contains(code))
                .sorted(QueryCode.LEAST_IMPORTANT_FIRST)
                .toList();
        long total = candidates.stream().mapToLong(code -> nanos(sample, code)).sum();
        if (total < Math.max(LEAST_WORK_NANOS, loop.ownCpuNanos() / LEAST_WORK_SHARE)) return false;
        long freed = 0;
        for (int i = 0; freed < total / 2 || i < candidates.size() / 2; i++) {
            paused.add(candidates.get(i));
            freed += nanos(sample, candidates.get(i));
        }
        planReturn();
        return true;
    }

    private void planReturn() {
        changeSecond = second;
        if (returnSecond > 0) {
            boolean isRelapse = returnSecond > COLD_SECONDS && second - returnSecond <= RELAPSE_SECONDS;
            neededCalmSeconds = isRelapse ? Math.min(2 * neededCalmSeconds, MOST_CALM_SECONDS) : LEAST_CALM_SECONDS;
            returnSecond = 0;
        }
        stride = neededCalmSeconds == LEAST_CALM_SECONDS ? Math.ceilDiv(paused.size(), 4) : 1;
    }

    private static long nanos(WorkMeter.Sample sample, QueryCode code) {
        return sample.nanosByQuery().getOrDefault(code.query().id(), 0L);
    }
}
