package dev.braid.ingest.closing;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.Stub;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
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
     * @param forwarded null if the source sent it to this member
     * @return what to call with the outcome, in place of {@code reply}
     */
    public Consumer<SaveOutcome> follow(
            String stream,
            Batch batch,
            Declaration declaration,
            @Nullable Forwarded forwarded,
            Consumer<SaveOutcome> reply) {
        var id = new SourceId(stream, batch.source());
        if (batch.oneOff() != null || !roster.keeps(id)) return reply;
        Source source = roster.source(id);
        long now = availability.nowAt();
        if (batch.until() >= source.newestUntil)
            declare(
                    source,
                    declaration.failoverMillis() > 0
                            ? declaration
                            : new Declaration(source.stream.failoverMillis(), declaration.spanMillis()),
                    forwarded != null);
        source.heardAt = Math.max(source.heardAt, now);
        long forwardingMillis = forwarded == null ? 0 : forwarded.delayMillis();
        long arrivedAt = now - availability.lagMillis();
        long sentMillis = peers.siteMillis() - (now - arrivedAt) - forwardingMillis;
        if (!source.isNext(batch.from(), batch.until(), ledger.judgedBefore())
                && !source.mayHoldUpNext(batch.until(), sentMillis)) return reply;
        source.lease.heldRequests++;
        source.lease.heldBatch = batch;
        boolean isNew = batch.until() > source.newestUntil;
        return outcome -> {
            answered(source, outcome, arrivedAt - forwardingMillis, isNew);
            reply.accept(outcome);
        };
    }

    /** Says whether that is news to this member. */
    public boolean hear(HeadsUp headsUp) {
        if (!roster.keeps(headsUp.source())) return false;
        long until = Math.min(headsUp.until(), peers.siteMillis() + HeadsUp.MOST_AHEAD_MILLIS);
        return roster.source(headsUp.source()).lease.extend(until, headsUp.failoverMillis(), roster.openMillis());
    }

    /** The gateway has refused a source's request unparsed. Returns whether that may have been a live one. */
    public boolean refused(SourceId id) {
        Source source = roster.find(id);
        boolean mayBeLive = source == null ? !id.isCarrier() : source.awaited;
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
                                .filter(source -> source.isCurrent(now - source.usualSpanMillis()))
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
        showedLife(id);
    }

    private void showedLife(SourceId id) {
        if (roster.find(id) instanceof Source source) {
            source.heardAt = Math.max(source.heardAt, availability.nowAt());
            source.lease.renew();
        }
    }

    /** Tells the peers which of these sources may be waiting for this member, so that a slow disk doesn't pass for their silence. */
    void tellOfHeldRequests(List<Source> sources) {
        if (availability.wasStoppedLately()) return;
        for (Source source : sources) {
            if (!(source.lease.heldBatch instanceof Batch batch)) continue;
            Digest key = Label.batchKey(batch.digest(), Digest.of(source.id.stream()));
            for (TrioPeer peer : peers)
                if (peer.isPrompt())
                    source.id.write(peer.send(Item.HOLDING)
                            .varint(Windows.of(batch.from()))
                            .digest(key));
        }
    }

    /** A source that has had the batch's receipt from another member is not waiting. */
    public void receiveHolding(WireReader in, Store store) {
        boolean hadItsReceipt = store.find(in.varint(), in.digest()) instanceof Entry held && held.isSavedOnTime();
        SourceId id = SourceId.read(in);
        if (!hadItsReceipt) showedLife(id);
    }

    public void receiveSource(WireReader in) {
        SourceId id = SourceId.read(in);
        Declaration declaration = Declaration.read(in);
        boolean forwarded = in.bool();
        if (roster.keeps(id)) noteDeclaration(roster.source(id).lease, declaration, forwarded);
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

    private void declare(Source source, Declaration declaration, boolean forwarded) {
        Lease lease = source.lease;
        boolean changed = !declaration.equals(lease.declared) || forwarded != lease.isForwarded;
        noteDeclaration(lease, declaration, forwarded);
        for (TrioPeer peer : peers) {
            int session = peerWatch.session(peer.slot());
            if (!changed && lease.sharedInSession[peer.slot()] == session) continue;
            lease.sharedInSession[peer.slot()] = session;
            WireWriter out = peer.send(Item.SOURCE);
            source.id.write(out);
            declaration.write(out).bool(forwarded);
        }
    }

    private void noteDeclaration(Lease lease, Declaration declaration, boolean forwarded) {
        lease.declare(declaration);
        if (lease.isForwarded) lease.forwardedAt = availability.nowAt();
        lease.isForwarded = forwarded;
    }

    private void answered(Source source, SaveOutcome outcome, long sentAt, boolean isNew) {
        long now = availability.nowAt(), heldMillis = now - sentAt, grace = source.stream.graceMillis();
        if (--source.lease.heldRequests == 0) source.lease.heldBatch = null;
        source.heardAt = Math.max(source.heardAt, now);
        if (outcome instanceof SaveOutcome.Overloaded || outcome instanceof SaveOutcome.Unavailable) {
            refused(source);
            availability.noteTrouble();
            return;
        }
        // A stray resend of its newest batch, which is answered at once, says nothing about the next.
        if (heldMillis <= grace / 5 && now - source.triedAt > grace + source.lease.declared.failoverMillis()) return;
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
