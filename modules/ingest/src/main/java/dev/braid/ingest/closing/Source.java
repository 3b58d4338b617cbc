package dev.braid.ingest.closing;

import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.store.Marks;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;

/** What a member knows about a source. Times named {@code At} are this node's, and the others the site's. */
final class Source {
    static final long UNENDING = Long.MAX_VALUE;

    /** A run is new until its batches have covered so long. */
    static final long NEW_MILLIS = 2000;

    /** What a batch may take on its way, from a source that uses all of a long grace. */
    private static final long TRANSIT_MILLIS = 100;

    final SourceId id;
    final CoveredTime coverage = new CoveredTime();
    final Pace pace = new Pace();
    final Habits habits = new Habits();
    final Lease lease;
    final Budget budget;
    StreamDefinition stream;

    long newestUntil;

    /** Where the first batch that this member knows of ends. */
    long firstUntil;

    /** Where the newest batch ends that came within a grace. */
    long promptUntil;

    /** Where the earliest batch of its present run begins. */
    long firstFrom = Long.MAX_VALUE;

    /** Where its last batch ends, if it has sent that. */
    long stopsUntil = UNENDING;

    /** When a member last took a batch from it, or this one saw it try. A batch that was fetched, or read at a start, is no sign of life. */
    long triedAt = ReadThrough.NEVER;

    /** The same, with those batches too. */
    long heardAt;

    /** Where its gapless coverage ended when a later batch last overtook the one that it owes. */
    long overtakenMillis;

    /** When it was found to have died by itself, while an earlier window waited. */
    long goneAt = ReadThrough.NEVER;

    /** Whether this member took its newest batch. That only decides when copies are sent, and never how long it is waited for. */
    boolean sendsHere;

    /** Whether its newest batch is a placeholder, so that it may still be waiting for its old trio's receipt. */
    boolean isComingOver;

    /** Whether it began at another shard. */
    boolean hasComeOver;

    boolean awaited;
    boolean wasGivenUpOn;
    long awaitedFromWindow;
    /** The latest window in which any member is known to have awaited it. */
    long markedFromWindow;

    /** It owes nothing before this time. */
    long since;

    long lapsedInWindow = Marks.NEVER;

    /** The last window in which its lease ran out here. */
    long givenUpInWindow = Marks.NEVER;

    /** An operator has said not to wait for it up to this window. */
    long releasedThroughWindow = Marks.NEVER;

    Source(SourceId id, StreamDefinition stream, Availability availability) {
        this.id = id;
        this.stream = stream;
        lease = new Lease(this, availability);
        budget = new Budget(this, availability);
        heardAt = availability.nowAt();
    }

    /** How far it has covered time, from the start of a window. */
    long reach(long window) {
        return coverage.reach(Math.max(since, Windows.startMillis(window)));
    }

    /** The same, except that a source which has yet to come to the window is as far as its newest batch. */
    long progress(long window) {
        return Math.min(newestUntil, reach(window));
    }

    /** Whether a batch lies at the end of its gapless coverage, so that the source may be waiting for the receipt. */
    boolean isNext(long from, long until, long window) {
        return !awaited || (from <= reach(window) && until >= progress(window));
    }

    /**
     * Whether a batch is of the backlog that it left behind when it returned, and was sent before its next one was due. With one batch in
     * flight, it then can't send that until it has this receipt.
     */
    boolean mayHoldUpNext(long until, long nowMillis) {
        return until <= since && nowMillis <= newestUntil + lease.spanMillis() + lease.declared.failoverMillis();
    }

    boolean hasSentOnly(long from, long until) {
        return since >= from && newestUntil == until;
    }

    /** Whether an old batch may make it awaited, which any but a new source has to earn by catching up. */
    boolean mayBeAnnounced() {
        return hasJustBegun() && !awaited && !wasGivenUpOn && !budget.isSpent() && isRunning();
    }

    boolean hasJustBegun() {
        return newestUntil - Math.max(firstFrom, firstUntil) < NEW_MILLIS;
    }

    boolean isRunning() {
        return stopsUntil == UNENDING;
    }

    boolean covers(long window) {
        return reach(window) >= Math.min(stopsUntil, Windows.endMillis(window));
    }

    /** Whether it has sent its last batch, and left no gap from a window on. */
    boolean hasFinished(long window) {
        return reach(window) >= stopsUntil;
    }

    boolean isCurrent(long nowMillis) {
        return newestUntil >= nowMillis - stream.graceMillis();
    }

    /** How much longer than usual it has sent nothing. A steady lag doesn't count, and nor does a wait for a receipt. */
    long overdueMillis(long at) {
        return isRunning() && lease.heldRequests == 0 ? at - heardAt - usualSpanMillis() : 0;
    }

    /** A longer time between two batches is a silence. A long grace allows for sources that send seldom. */
    long pauseMillis() {
        long grace = stream.graceMillis();
        return grace > Windows.LENGTH_MILLIS ? grace + TRANSIT_MILLIS : usualSpanMillis();
    }

    /** See {@link Pace}. */
    long usualSpanMillis() {
        return hasJustBegun() ? lease.spanMillis() : Math.min(pace.longestMillis(), lease.spanMillis());
    }
}
