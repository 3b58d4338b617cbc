package dev.braid.ingest.closing;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.wire.Windows;
import org.jspecify.annotations.Nullable;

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

    Declaration declared = Declaration.NONE;

    /** Whether its newest batch came by way of a node outside the trio. */
    boolean isForwarded;

    int heldRequests;

    /** The batch of the last of those. */
    @Nullable
    Batch heldBatch;

    long renewedAt = ReadThrough.NEVER, refusedAt = ReadThrough.NEVER, forwardedAt = ReadThrough.NEVER;

    private final Source source;
    private final Availability availability;
    private boolean hasDeclared;
    private Declaration former = Declaration.NONE;
    private int headsUpMillis;
    private long formerBindsUntilAt = ReadThrough.NEVER, headsUpUntil;

    Lease(Source source, Availability availability) {
        this.source = source;
        this.availability = availability;
    }

    /** A shorter time binds only after a while, since declarations that different members pass on can overtake each other. */
    void declare(Declaration next) {
        boolean isShorter = (next.failoverMillis() > 0 && next.failoverMillis() < declared.failoverMillis())
                || next.spanMillis() < declared.spanMillis();
        if (hasDeclared && isShorter) {
            former = new Declaration(bindingMillis(), bindingSpanMillis());
            formerBindsUntilAt = availability.nowAt() + SHORTENING_MILLIS;
        }
        hasDeclared = true;
        declared = next;
    }

    /** Takes a peer's word, unless this member has heard a declaration since its start. None is stored. */
    void recall(Declaration atAPeer) {
        if (!hasDeclared && !atAPeer.equals(Declaration.NONE)) declare(atAPeer);
    }

    boolean hasFailoverTime() {
        return declared.failoverMillis() > 0;
    }

    /** The time that it may take between two batches. A program that has just started is still loading its code. */
    int spanMillis() {
        return source.hasJustBegun() && !source.hasComeOver ? Declaration.MOST_SPAN_MILLIS : bindingSpanMillis();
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
        return hasFailoverTime() ? shortMillis(window) : longMillis();
    }

    /** The same without any heads-up. */
    long millis() {
        return hasFailoverTime() ? source.stream.graceMillis() + bindingMillis() : longMillis();
    }

    int failoverMillis(long window) {
        return hasFailoverTime() ? Math.max(bindingMillis(), askedMillis(window)) : Ingest.MOST_FAILOVER_MILLIS;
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

    long dueMillis(long window, long progress) {
        return Math.min(progress, Windows.endMillis(window)) + spanMillis();
    }

    /** The lease must last until a heads-up can have come, by a clock that may be slow by half a grace. */
    private long leastStartMillis(long window, long progress) {
        long slowMillis = Math.min(source.budget.lagMillis(), source.stream.graceMillis() / 2);
        return dueMillis(window, progress) + slowMillis + HEADS_UP_MILLIS - millis();
    }

    /** Since when it has owed a batch for a window, if it uses all of a long grace. */
    long owedSinceAt(long window, long nowMillis) {
        long pauseMillis = Math.max(
                spanMillis(), source.stream.graceMillis() > Windows.LENGTH_MILLIS ? source.stream.graceMillis() : 0);
        long dueAt =
                availability.nowAt() - nowMillis + Math.max(source.progress(window), newestIn(window)) + pauseMillis;
        return source.budget.isSpent() ? dueAt : Math.max(dueAt, renewedAt);
    }

    Remainder remainder(long window, long nowMillis) {
        long now = availability.nowAt(), throughAt = availability.throughAt(), grace = source.stream.graceMillis();
        long progress = source.newestUntil == 0 ? Windows.startMillis(window) : source.progress(window);
        long reached = Math.max(progress, newestIn(window));
        long startAt = now - nowMillis + Math.max(startMillis(window, reached), leastStartMillis(window, reached));
        // Short waits start again after any doubt. The long one would then never end at a site with many false alarms.
        long shortStartAt = Math.max(startAt, availability.doubtedAt());
        if (source.budget.isSpent())
            return new Remainder(Math.max(shortStartAt, source.budget.spentAt()) + grace - throughAt, Rule.SPENT);

        long signAt = heldRequests > 0 ? now : renewedAt;
        long silentMillis = throughAt - Math.max(shortStartAt, signAt);
        long shortMillis = shortMillis(window);
        if (hasFailoverTime() && !mayHaveBeenKeptOut(progress, nowMillis))
            return new Remainder(shortMillis - silentMillis, shortMillis > grace + 1 ? Rule.FAILOVER : Rule.GRACE);
        long absentMillis = availability.soundMillis(Math.max(startAt, signAt), throughAt);
        return new Remainder(Math.max(shortMillis - silentMillis, longMillis() - absentMillis), Rule.FAILOVER_GRACE);
    }

    /** Whether the batch that follows some progress was made before requests were last refused or lost, and so has the long lease. */
    boolean mayHaveBeenKeptOut(long progress, long nowMillis) {
        long madeFromAt = availability.nowAt() - Math.min(nowMillis - progress, source.stream.failoverGraceMillis());
        return Math.max(refusedAt, availability.shutOutAt()) >= madeFromAt;
    }

    /** A run that has begun behind a gap owes the rest of the window, and has a lease for that. 0 if it has covered the end. */
    private long newestIn(long window) {
        return source.newestUntil < Windows.endMillis(window) ? source.newestUntil : 0;
    }

    private long shortMillis(long window) {
        long grace = source.stream.graceMillis();
        return Math.max(grace + bindingMillis(), Math.min(grace + askedMillis(window), HeadsUp.LONGEST_LEASE_MILLIS));
    }

    private int askedMillis(long window) {
        return headsUpUntil > Windows.startMillis(window) ? headsUpMillis : 0;
    }

    private int bindingMillis() {
        return Math.max(declared.failoverMillis(), formerBinds() ? former.failoverMillis() : 0);
    }

    private int bindingSpanMillis() {
        return Math.max(declared.spanMillis(), formerBinds() ? former.spanMillis() : 0);
    }

    private boolean formerBinds() {
        return availability.nowAt() < formerBindsUntilAt;
    }
}
