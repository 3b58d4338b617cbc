package dev.braid.control.lifecycle;

import dev.braid.control.catalog.Handover;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How long handovers may hold their queries before they are given up, and when the next may be tried. A new placer starts afresh. */
final class Patience {
    private static final long USUAL_NANOS = Seconds.nanos(3.5);
    private static final long LONGEST_NANOS = 8 * USUAL_NANOS;
    private static final long PAUSED_NANOS = Seconds.nanos(12);
    private static final long RETRY_NANOS = Seconds.nanos(30);

    /** An end is drafted again if its version is not agreed, and for ever if that can't be placed or stored. */
    private static final int MOST_DRAFTED_ENDS = 20;

    private final Loop loop;
    private final Map<Long, Integer> draftedEnds = new HashMap<>();
    /** By the version that began each group of handovers. */
    private final Map<Long, Long> heldSinceNanos = new HashMap<>();

    private long retryAtNanos;
    /** Doubles with each planned renewal that is given up, or a site would never open where versions travel slowly. */
    private long renewalNanos = USUAL_NANOS;
    /** How many queries the largest of those had. A smaller one travels faster, so its success says nothing. */
    private int givenUpQueries;

    Patience(Loop loop) {
        this.loop = loop;
        retryAtNanos = loop.nanos();
    }

    /** Starts the time of the groups that are new, and forgets those that have ended. */
    void follow(Set<Long> groups) {
        heldSinceNanos.keySet().retainAll(groups);
        draftedEnds.keySet().retainAll(groups);
        for (long group : groups) heldSinceNanos.putIfAbsent(group, loop.nanos());
    }

    boolean hasRunOut(List<Handover> group) {
        return heldNanos(group.getFirst()) > (isPlannedRenewal(group) ? renewalNanos : USUAL_NANOS);
    }

    boolean isFresh(Handover handover) {
        return heldNanos(handover) <= USUAL_NANOS;
    }

    /** The hold on a paused query costs its consoles nothing, but its caller waits for an answer. */
    boolean hasRunOutForPaused(Handover replacement) {
        return heldNanos(replacement) > PAUSED_NANOS;
    }

    void noteGivenUp(List<Handover> group) {
        retryAtNanos = loop.nanos() + RETRY_NANOS;
        if (!isPlannedRenewal(group)) return;
        givenUpQueries = Math.max(group.size(), renewalNanos == USUAL_NANOS ? 0 : givenUpQueries);
        renewalNanos = Math.min(2 * renewalNanos, LONGEST_NANOS);
    }

    boolean hasEndedInVain(List<Handover> group) {
        return draftedEnds.getOrDefault(group.getFirst().sinceVersion(), 0) >= MOST_DRAFTED_ENDS;
    }

    void noteAgreed(List<Handover> group, long openQueries) {
        draftedEnds.merge(group.getFirst().sinceVersion(), 1, Integer::sum);
        if (isPlannedRenewal(group) && group.size() >= Math.min(givenUpQueries, openQueries))
            renewalNanos = USUAL_NANOS;
    }

    /** False for a while after a handover was given up. */
    boolean mayTryAgain() {
        return loop.nanos() - retryAtNanos >= 0;
    }

    /** A planned renewal ends this much further ahead, so that no console is held up for the longer wait. */
    long extraLeadWindows() {
        return Seconds.toMillis(renewalNanos - USUAL_NANOS) / Windows.LENGTH_MILLIS;
    }

    private long heldNanos(Handover handover) {
        return loop.nanos() - heldSinceNanos.getOrDefault(handover.sinceVersion(), loop.nanos());
    }

    private static boolean isPlannedRenewal(List<Handover> group) {
        return group.stream().noneMatch(handover -> handover.urgent() || handover.isReplacement());
    }
}
