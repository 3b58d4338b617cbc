package dev.braid.ingest.closing;

import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.wire.Windows;

/**
 * How long a window waits for a source. The lease is the source's grace and its failover time, and starts again whenever the source does
 * something towards the window. It is the same whatever has become of the other nodes.
 */
final class Lease {
    /** Longer than a request waits at a member. */
    private static final long SHORTENING_MILLIS = 5000;

    /** A heads-up is sent 100 ms after its batch, and needs time to arrive. */
    private static final long HEADS_UP_MILLIS = 150;

    /** How much longer this member waits, and under which rule. */
    record Remainder(long millis, Rule rule) {}

    /** By peer, the session in which the declaration was last passed on. */
    final int[] sharedInSession = new int[2];

    /** 0 if it declares nothing, or this member hasn't heard. */
    int declaredMillis;

    /** Whether its newest batch came by way of a node outside the trio. */
    boolean isForwarded;

    int heldRequests;
    long renewedAt = ReadThrough.NEVER, refusedAt = ReadThrough.NEVER, forwardedAt = ReadThrough.NEVER;

    private final Source source;
    private final Availability availability;
    private int formerMillis, headsUpMillis;
    private long formerBindsUntilAt = ReadThrough.NEVER, headsUpUntil;

    Lease(Source source, Availability availability) {
        this.source = source;
        this.availability = availability;
    }

    /** A shorter time binds only after a while, since declarations that different members pass on can overtake each other. */
    void declare(int millis) {
        if (millis > 0 && millis < declaredMillis) {
            formerMillis = bindingMillis();
            formerBindsUntilAt = availability.nowAt() + SHORTENING_MILLIS;
        }
        declaredMillis = millis;
    }

    /** Takes a heads-up, and says whether it is news. It renews nothing, so no number of them holds a window for longer than one. */
    boolean extend(long until, int failoverMillis, long openMillis) {
        if (until <= headsUpUntil && failoverMillis <= headsUpMillis) return false;
        headsUpMillis = headsUpUntil > openMillis ? Math.max(headsUpMillis, failoverMillis) : failoverMillis;
        headsUpUntil = Math.max(headsUpUntil, until);
        return true;
    }

    void renew() {
        renewedAt = Math.max(renewedAt, availability.nowAt());
    }

    /** Its length, unless the source's requests have been refused. */
    long millis(long window) {
        return declaredMillis == 0 ? longMillis() : shortMillis(window);
    }

    /** The same without any heads-up. */
    long millis() {
        return declaredMillis == 0 ? longMillis() : source.stream.graceMillis() + bindingMillis();
    }

    int failoverMillis(long window) {
        return declaredMillis == 0 ? Ingest.MOST_FAILOVER_MILLIS : Math.max(bindingMillis(), askedMillis(window));
    }

    /** Time to try any two members, for a source that has promised nothing, or could not keep its word. */
    long longMillis() {
        return Math.max(source.stream.graceMillis() + bindingMillis(), source.stream.failoverGraceMillis());
    }

    /** No window waits longer than this while the member is up, even in an outage. */
    long longestMillis() {
        return Math.max(longMillis(), source.stream.outageGraceMillis()) + Windows.LENGTH_MILLIS;
    }

    /** When a window begins to wait for the batch that follows some progress, on the site's clock. */
    long startMillis(long window, long progress) {
        return Math.max(Windows.endMillis(window), dueMillis(window, progress) - source.stream.graceMillis() / 2);
    }

    private long dueMillis(long window, long progress) {
        return Math.min(progress, Windows.endMillis(window)) + source.spans.expectedMillis();
    }

    /** The lease must last until a heads-up can have come, by a clock that may be slow by half a grace. */
    private long leastStartMillis(long window, long progress) {
        long slowMillis = Math.min(source.budget.lagMillis(), source.stream.graceMillis() / 2);
        return dueMillis(window, progress) + slowMillis + HEADS_UP_MILLIS - millis();
    }

    Remainder remainder(long window, long nowMillis) {
        long now = availability.nowAt(), throughAt = availability.throughAt(), grace = source.stream.graceMillis();
        long progress = source.newestUntil == 0 ? Windows.startMillis(window) : source.progress(window);
        long startAt = now - nowMillis + Math.max(startMillis(window, progress), leastStartMillis(window, progress));
        // Short waits start again after any doubt. The long one would then never end at a site with many false alarms.
        long shortStartAt = Math.max(startAt, availability.doubtedAt());
        if (source.budget.isSpent())
            return new Remainder(Math.max(shortStartAt, source.budget.spentAt()) + grace - throughAt, Rule.SPENT);

        long signAt = heldRequests > 0 ? now : renewedAt;
        long silentMillis = throughAt - Math.max(shortStartAt, signAt);
        // No node can have lost a batch that is not due.
        if (nowMillis - progress < source.spans.habitualPauseMillis())
            return new Remainder(grace - silentMillis, Rule.GRACE);
        long shortMillis = shortMillis(window);
        if (declaredMillis > 0 && !mayHaveBeenKeptOut(progress, nowMillis))
            return new Remainder(shortMillis - silentMillis, shortMillis > grace + 1 ? Rule.FAILOVER : Rule.GRACE);
        long absentMillis = availability.soundMillis(Math.max(startAt, signAt), throughAt);
        return new Remainder(Math.max(shortMillis - silentMillis, longMillis() - absentMillis), Rule.FAILOVER_GRACE);
    }

    /** Whether the batch that follows some progress was made before requests were last refused or lost, and so has the long lease. */
    boolean mayHaveBeenKeptOut(long progress, long nowMillis) {
        long madeFromAt = availability.nowAt() - Math.min(nowMillis - progress, source.stream.failoverGraceMillis());
        return Math.max(refusedAt, availability.shutOutAt()) >= madeFromAt;
    }

    private long shortMillis(long window) {
        long grace = source.stream.graceMillis();
        return Math.max(grace + bindingMillis(), Math.min(grace + askedMillis(window), HeadsUp.LONGEST_LEASE_MILLIS));
    }

    private int askedMillis(long window) {
        return headsUpUntil > Windows.startMillis(window) ? headsUpMillis : 0;
    }

    private int bindingMillis() {
        return availability.nowAt() < formerBindsUntilAt ? Math.max(formerMillis, declaredMillis) : declaredMillis;
    }
}
