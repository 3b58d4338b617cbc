package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Marks;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a member knows about a source. Times named {@code At} are this node's, and the others the site's. */
final class Source {
    static final long UNENDING = Long.MAX_VALUE;

    /** Longer than a request waits at a member. */
    private static final long SHORTENING_MILLIS = 5000;

    final SourceId id;
    final CoveredTime coverage = new CoveredTime();
    final IdleTime idle;
    StreamDefinition stream;
    /** How many nodes of its site take batches. */
    int siteNodes;

    long newestUntil;

    /** Where the earliest batch of its present run begins. */
    long firstFrom = Long.MAX_VALUE;

    /** The usual time between its batches. */
    long periodMillis;

    /** Where its last batch ends, if it has sent that. */
    long stopsUntil = UNENDING;

    /** What it has declared, or 0. */
    int failoverMillis;
    /** By peer, the session in which that was last passed on. */
    final int[] sharedInSession = new int[2];

    /** The members that it has sent its newest batch to, one bit each. */
    int members;
    /** The nodes outside the trio that have lately passed its batches to this member, and when each last did. */
    final Map<NodeId, Long> forwarders = new LinkedHashMap<>();

    /** Whether its newest batch came through such a node, to any member. */
    boolean isForwarded;

    /** When its gapless coverage last grew, and who had taken that batch. */
    long advancedAt = ReadThrough.NEVER;

    int advancedBy = Roster.UNKNOWN;

    long heardAt;
    /** When a request of its own was last refused unparsed, or broken off. */
    long glimpsedAt = ReadThrough.NEVER;

    /** When a member last took a batch from it. One that was fetched, or read at a start, is no sign of life. */
    long sentAt = ReadThrough.NEVER;

    /** It has delivered all that it made until then, so earlier failures can't be holding it up. */
    long upToDateAt = ReadThrough.NEVER;

    /** The least that its coverage has lagged behind the present, which is mostly its clock's error. */
    long usualLagMillis;

    /** Whether all its batches so far were fetched. They say nothing of its clock, which passes for right meanwhile. */
    boolean lagIsUnmeasured;

    long refusedAt = ReadThrough.NEVER;
    long answeredLateAt = ReadThrough.NEVER;

    boolean awaited;
    boolean wasGivenUpOn;
    long awaitedFromWindow;
    /** The latest window in which any member is known to have awaited it. */
    long markedFromWindow;

    /** It owes nothing before this time. */
    long since;

    long lapsedInWindow = Marks.NEVER;

    /** An operator has said not to wait for it up to this window. */
    long releasedThroughWindow = Marks.NEVER;

    private final Availability availability;
    private long goneAt = ReadThrough.NEVER;
    private long forwardedAt = ReadThrough.NEVER;
    private int formerFailoverMillis;
    private long formerBindsUntilAt = ReadThrough.NEVER;
    private final long[] usedAt = {ReadThrough.NEVER, ReadThrough.NEVER, ReadThrough.NEVER};

    Source(SourceId id, StreamDefinition stream, int siteNodes, Availability availability) {
        this.id = id;
        this.stream = stream;
        this.siteNodes = siteNodes;
        this.availability = availability;
        idle = new IdleTime(availability);
        heardAt = availability.nowAt();
    }

    void declare(int millis, boolean forwarded) {
        if (isForwarded || forwarded) forwardedAt = availability.nowAt();
        isForwarded = forwarded;
        if (millis > 0 && millis < failoverMillis) {
            formerFailoverMillis = bindingFailoverMillis();
            formerBindsUntilAt = availability.nowAt() + SHORTENING_MILLIS;
        }
        failoverMillis = millis;
    }

    /** Whether it declares a failover time, but may offer its batches to any two nodes of the site, members or not. */
    boolean roams() {
        return failoverMillis > 0 && wasLatelyForwarded();
    }

    /** A shorter time binds it only after a while, since declarations that different members pass on can overtake each other. */
    int bindingFailoverMillis() {
        return availability.nowAt() < formerBindsUntilAt
                ? Math.max(formerFailoverMillis, failoverMillis)
                : failoverMillis;
    }

    /** The idle time that it is allowed however the members have failed. */
    long mostIdleMillis() {
        return Math.max(stream.graceMillis() + bindingFailoverMillis(), stream.failoverGraceMillis());
    }

    /**
     * Notes if it has used that up in silence, so that only the wait of an earlier window keeps it awaited.
     *
     * @param longestPeriodMillis how much later than its own another source's silence might show
     */
    void checkIfGone(long at, long longestPeriodMillis) {
        if (!isGone() && at - seenAt() - longestPeriodMillis > mostIdleMillis() && idle.millis(at) > mostIdleMillis())
            goneAt = at;
    }

    boolean isGone() {
        return goneAt > seenAt();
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

    void use(int moreMembers, long at) {
        members |= moreMembers;
        for (int member = 0; member < usedAt.length; member++)
            if ((moreMembers & 1 << member) != 0) usedAt[member] = at;
    }

    /** The members that it has used since it was last up to date, or just before. A forwarder's receipt invites it to any. */
    int latelyUsed() {
        if (wasLatelyForwarded()) return Roster.EVERY_MEMBER;
        long sinceAt = latelyAt();
        int used = members;
        for (int member = 0; member < usedAt.length; member++)
            if (usedAt[member] != ReadThrough.NEVER && usedAt[member] >= sinceAt) used |= 1 << member;
        return used;
    }

    /** Its batch was held up, perhaps at a failed node that it goes back to. Nobody else sees it use that one. */
    void renewUses(long at) {
        long sinceAt = latelyAt();
        for (int member = 0; member < usedAt.length; member++)
            if (usedAt[member] != ReadThrough.NEVER && usedAt[member] >= sinceAt) usedAt[member] = at;
        if (wasLatelyForwarded()) forwardedAt = at;
        forwarders.replaceAll((_, last) -> last >= sinceAt ? at : last);
    }

    void forgetOldForwarders() {
        if (!forwarders.isEmpty()) forwarders.values().removeIf(at -> at < latelyAt());
    }

    boolean wasLatelyForwarded() {
        return isForwarded || (forwardedAt != ReadThrough.NEVER && forwardedAt >= latelyAt());
    }

    /** A source that takes the site's nodes in turn comes back to one within as many batches, and a second. */
    private long latelyAt() {
        return upToDateAt - siteNodes * periodMillis - Windows.LENGTH_MILLIS;
    }

    boolean reliesOn(int member) {
        return (members & 1 << member) != 0;
    }

    boolean hasSentOnly(Label batch) {
        return since >= batch.from() && newestUntil == batch.until();
    }

    /** Whether an old batch may make it awaited, which one that was given up on has to earn by catching up. */
    boolean mayBeAnnounced() {
        return !awaited && !wasGivenUpOn && stopsUntil == UNENDING;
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

    /** The last sign of life. */
    long seenAt() {
        return idle.isHeld() ? availability.nowAt() : Math.max(heardAt, glimpsedAt);
    }

    /** How much longer than usual it has sent nothing. A steady lag doesn't count, and nor does a wait for a receipt. */
    long overdueMillis(long at) {
        return stopsUntil == UNENDING && !idle.isHeld() ? at - heardAt - periodMillis : 0;
    }
}
