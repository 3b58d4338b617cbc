package dev.braid.ingest.closing;

import dev.braid.frame.Batch;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.Stub;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records how this member treats each source's requests, and tells the peers what they need of that. */
public final class RequestWitness {
    /** Time for a source that was refused to try again. */
    private static final long SETTLING_MILLIS = 1500;

    private final TrioPeers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final Availability availability;
    private final PeerWatch peerWatch;

    public RequestWitness(TrioPeers peers, Ledger ledger, Roster roster, PeerWatch peerWatch) {
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.peerWatch = peerWatch;
        availability = roster.availability;
    }

    /**
     * Follows a request from just before its batch is stored.
     *
     * @param failoverMillis what the request declares, or 0
     * @param forwarded null if the source sent it to this member
     * @return what to call with the outcome, in place of {@code reply}
     */
    public Consumer<SaveOutcome> follow(
            String stream,
            Batch batch,
            int failoverMillis,
            @Nullable Forwarded forwarded,
            Consumer<SaveOutcome> reply) {
        var id = new SourceId(stream, batch.source());
        if (batch.oneOff() != null || !roster.hasRoomFor(id)) return reply;
        Source source = roster.source(id);
        long now = availability.nowAt();
        if (batch.until() >= source.newestUntil)
            declare(source, failoverMillis > 0 ? failoverMillis : source.stream.failoverMillis(), forwarded != null);
        source.heardAt = Math.max(source.heardAt, now);
        long forwardingMillis = forwarded == null ? 0 : forwarded.delayMillis();
        long arrivedAt = now - availability.lagMillis();
        long sentMillis = peers.siteMillis() - (now - arrivedAt) - forwardingMillis;
        if (!source.isNext(batch.from(), batch.until(), ledger.judgedBefore())
                && !source.mayHoldUpNext(batch.until(), sentMillis)) return reply;
        source.lease.heldRequests++;
        boolean isNew = batch.until() > source.newestUntil;
        return outcome -> {
            answered(source, outcome, arrivedAt - forwardingMillis, isNew);
            reply.accept(outcome);
        };
    }

    /** Says whether that is news to this member. */
    public boolean hear(HeadsUp headsUp) {
        if (!roster.hasRoomFor(headsUp.source())) return false;
        long until = Math.min(headsUp.until(), peers.siteMillis() + HeadsUp.MOST_AHEAD_MILLIS);
        return roster.source(headsUp.source()).lease.extend(until, headsUp.failoverMillis(), roster.openMillis());
    }

    /** The gateway has refused a source's request unparsed. Returns whether that may have been a live one. */
    public boolean refused(SourceId id) {
        Source source = roster.find(id);
        boolean mayBeLive = source == null || source.awaited;
        if (mayBeLive) availability.refused();
        if (source != null) {
            refused(source);
            // It has been told to wait until then.
            source.lease.renewedAt = source.heardAt;
        }
        return mayBeLive;
    }

    /** The trio that sources are coming over from is held up, so they can't be blamed for their silence. */
    public void excuseThoseComingOver() {
        for (Source source : roster.awaited()) if (source.isComingOver) refused(source);
    }

    /** Whether a source may be waiting for this member. It has abandoned what came while the member stood still. */
    public boolean holdsARequest() {
        return !availability.wasStoppedLately()
                && roster.awaited().stream().anyMatch(source -> source.lease.heldRequests > 0);
    }

    /** Whether no source has lately left for another shard, or been kept from it by this member. */
    public boolean isHoldingNobodyUp() {
        return availability.nowAt() - roster.lastStopAt > SETTLING_MILLIS
                && !availability.heldSourcesUpWithin(SETTLING_MILLIS)
                && roster.awaited().stream().noneMatch(source -> source.lease.heldRequests > 0);
    }

    /** Whether more than half of the awaited sources are at the present. */
    public boolean hearsMostSources() {
        long now = peers.siteMillis();
        return 2
                        * roster.awaited().stream()
                                .filter(source -> source.isCurrent(now - source.spans.expectedMillis()))
                                .count()
                > roster.awaitedCount();
    }

    /** The sources that went to another trio at this time are sending there. */
    public void heardOfThoseThatMoved(long moveMillis) {
        for (Source source : roster.awaited())
            if (!source.isRunning() && source.stopsUntil >= moveMillis) source.heardAt = availability.nowAt();
    }

    /** A source has hung up before its request was parsed, so it is alive. */
    public void brokenOff(SourceId id) {
        if (roster.find(id) instanceof Source source) {
            source.heardAt = Math.max(source.heardAt, availability.nowAt());
            source.lease.renew();
        }
    }

    /** Notes how often a source sent at the shard that it comes from, here and at the peers. */
    public void inheritSpan(SourceId id, int spanMillis) {
        if (roster.hasRoomFor(id)) roster.source(id).spans.inherit(spanMillis);
        for (TrioPeer peer : peers) id.write(peer.send(Item.SPAN).varint(spanMillis));
    }

    public void receiveSpan(WireReader in) {
        long spanMillis = in.varint();
        SourceId id = SourceId.read(in);
        if (roster.hasRoomFor(id)) roster.source(id).spans.inherit(spanMillis);
    }

    public void receiveSource(WireReader in) {
        SourceId id = SourceId.read(in);
        int failoverMillis = in.bounded(Ingest.MOST_FAILOVER_MILLIS);
        boolean forwarded = in.bool();
        if (roster.hasRoomFor(id)) noteDeclaration(roster.source(id).lease, failoverMillis, forwarded);
    }

    /** A member that was cut off may answer a request whose batch has long had its receipt from another. */
    public void receiveSlowAnswer(WireReader in, Store store) {
        long heldMillis = in.varint();
        SourceId id = SourceId.read(in);
        boolean hadItsReceipt =
                in.bool() && store.find(in.varint(), in.digest()) instanceof Entry held && held.isSavedOnTime();
        if (!(roster.find(id) instanceof Source source)) return;
        if (hadItsReceipt) source.budget.excuse(heldMillis, peers.siteMillis());
        else excuse(source, heldMillis);
    }

    private void declare(Source source, int failoverMillis, boolean forwarded) {
        Lease lease = source.lease;
        boolean changed = failoverMillis != lease.declaredMillis || forwarded != lease.isForwarded;
        if (changed) noteDeclaration(lease, failoverMillis, forwarded);
        for (TrioPeer peer : peers) {
            int session = peerWatch.session(peer.slot());
            if (!changed && lease.sharedInSession[peer.slot()] == session) continue;
            lease.sharedInSession[peer.slot()] = session;
            WireWriter out = peer.send(Item.SOURCE);
            source.id.write(out);
            out.varint(failoverMillis).bool(forwarded);
        }
    }

    private void noteDeclaration(Lease lease, int failoverMillis, boolean forwarded) {
        lease.declare(failoverMillis);
        if (lease.isForwarded) lease.forwardedAt = availability.nowAt();
        lease.isForwarded = forwarded;
    }

    private void answered(Source source, SaveOutcome outcome, long sentAt, boolean isNew) {
        long now = availability.nowAt(), heldMillis = now - sentAt, grace = source.stream.graceMillis();
        source.lease.heldRequests--;
        source.heardAt = Math.max(source.heardAt, now);
        if (outcome instanceof SaveOutcome.Overloaded || outcome instanceof SaveOutcome.Unavailable) {
            refused(source);
            availability.noteTrouble();
            return;
        }
        // A stray resend of its newest batch, which is answered at once, says nothing about the next.
        if (heldMillis <= grace / 5 && now - source.triedAt > grace + source.lease.declaredMillis) return;
        source.lease.renew();
        if (source.awaited && peers.siteMillis() - source.newestUntil > grace / 2 && !availability.wasStoppedLately()) {
            // Its next batch may have been waiting for this receipt, and the peers must know that if this member fails.
            excuse(source, heldMillis);
            if (isNew) for (TrioPeer peer : peers) tellOfSlowAnswer(peer, source, heldMillis, outcome);
        }
    }

    private static void tellOfSlowAnswer(TrioPeer peer, Source source, long heldMillis, SaveOutcome outcome) {
        WireWriter out = peer.send(Item.SLOW_ANSWER).varint(heldMillis);
        source.id.write(out);
        if (outcome instanceof SaveOutcome.Saved saved && saved.stub() instanceof Stub stub)
            out.bool(true).varint(stub.window()).digest(stub.key());
        else out.bool(false);
    }

    private void excuse(Source source, long heldMillis) {
        // After its failover time it was waiting for another member too.
        if (heldMillis <= source.lease.failoverMillis(ledger.judgedBefore())) source.lease.renew();
        source.budget.excuse(heldMillis, peers.siteMillis());
    }

    private void refused(Source source) {
        source.triedAt = source.lease.refusedAt = availability.nowAt();
        source.heardAt = source.triedAt + Availability.RETRY_AFTER_MILLIS;
        source.lease.renew();
    }
}
