package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Marks;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;

/** What a member knows about a source. Times named {@code At} are on the {@link HealthClock}, the others the site's. */
final class Source {
    static final long UNENDING = Long.MAX_VALUE;

    final SourceId id;
    final Coverage coverage = new Coverage();
    StreamDefinition stream;
    long newestUntil;
    long newestSpan;

    /** Where its last batch ends, if it has sent that. */
    long stopsUntil = UNENDING;

    /** The member that took its newest batch. */
    int taker = Roster.UNKNOWN;
    /** The member that it last moved away from, and may go back to. */
    int formerTaker = Roster.UNKNOWN;

    /** The members that it has sent that batch to, one bit each. It may go on with any of them. */
    int members;
    /** Those that it has used since a batch last came on time. Their trouble may be heard of only after it has left. */
    int membersSincePunctual;
    /** The nodes outside the trio that have passed its batches to this member in that time, and are yet to be asked. */
    final List<NodeId> forwarders = new ArrayList<>(0);

    int forwardersBeingAsked;
    long heardAt;
    /** When a batch of it last came after an unusual silence. */
    long heldUpUntilAt;

    boolean awaited;
    boolean wasGivenUpOn;
    long awaitedFromWindow;
    /** The latest window in which any member is known to have awaited it. */
    long markedFromWindow;

    long awaitedAt;

    /** It owes nothing before this time. */
    long since;

    long lapsedInWindow = Marks.NEVER;

    /** An operator has said not to wait for it up to this window. */
    long releasedThroughWindow = Marks.NEVER;

    Excuse excuse = new Excuse();

    Source(SourceId id, StreamDefinition stream) {
        this.id = id;
        this.stream = stream;
    }

    /** How far it has covered time, from the start of a window. */
    long reach(long window) {
        return coverage.reach(Math.max(since, Windows.startMillis(window)));
    }

    /** Notes that a batch has come. Only the gaps between batches count, so a steady lag is no hold-up. */
    void heard(long at) {
        if (at - heardAt > newestSpan + stream.graceMillis() / 5) heldUpUntilAt = at;
        heardAt = at;
    }

    void use(int moreMembers) {
        members |= moreMembers;
        membersSincePunctual |= moreMembers;
    }

    boolean hasUsed(int anyOfMembers) {
        return (membersSincePunctual & anyOfMembers) != 0;
    }

    boolean reliesOn(int anyOfMembers) {
        return (members & anyOfMembers) != 0;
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

    boolean isCurrent(long nowMillis) {
        return newestUntil >= nowMillis - stream.graceMillis();
    }

    /** How long ago its next batch should have come, judging by the length of its newest. */
    long overdueMillis(long nowMillis) {
        return stopsUntil == UNENDING ? nowMillis - newestUntil - newestSpan : 0;
    }
}
