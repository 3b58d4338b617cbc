package dev.braid.ingest.closing;

import dev.braid.frame.Batch;
import dev.braid.ingest.HeadsUp;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.closing.Evidence.Standing;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records how this member treats each source's requests, and gives its {@link Evidence} about a source. */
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
        long arrivedAt = now - availability.readThrough.lagNanos() / 1_000_000;
        long sentMillis = peers.siteMillis() - (now - arrivedAt) - forwardingMillis;
        if (!source.isNext(batch.from(), batch.until(), ledger.judgedBefore())
                && !source.mayHoldUpNext(batch.until(), sentMillis)) return reply;
        source.idle.hold(forwardingMillis);
        // A hedge's answer comes sooner, and that of a source which is not awaited may wait for a seal.
        boolean isTypical = source.awaited && batch.until() > source.newestUntil;
        return outcome -> {
            long heldMillis = forwardingMillis + availability.nowAt() - arrivedAt;
            if (isTypical) availability.receiptTime.add(heldMillis, availability.nowAt());
            answered(source, outcome, heldMillis);
            reply.accept(outcome);
        };
    }

    /** Says whether that is news to this member. */
    public boolean hear(HeadsUp headsUp) {
        if (!roster.hasRoomFor(headsUp.source())) return false;
        long until = Math.min(headsUp.until(), peers.siteMillis() + HeadsUp.MOST_AHEAD_MILLIS);
        return roster.source(headsUp.source()).declaration.extend(until, headsUp.failoverMillis());
    }

    /** The gateway has refused a source's request unparsed. Returns whether that may have been a live one. */
    public boolean refused(SourceId id) {
        Source source = roster.find(id);
        boolean mayBeLive = source == null || source.awaited;
        if (mayBeLive) availability.refused();
        if (source != null) {
            refused(source);
            // It has been told to wait until then.
            source.idle.restart(source.heardAt);
        }
        return mayBeLive;
    }

    /** The trio that sources are coming over from is held up, so they can't be blamed for their silence. */
    public void excuseThoseComingOver() {
        for (Source source : roster.awaited()) if (source.isComingOver) refused(source);
    }

    /** One member of that trio is in trouble. As at this trio, they then get the time to turn to another, and no more. */
    public void letThoseComingOverFailOver() {
        for (Source source : roster.awaited()) if (source.isComingOver) source.answeredLateAt = availability.nowAt();
    }

    /** Whether a source may be waiting for this member. It has abandoned what came while the member stood still. */
    public boolean holdsARequest() {
        return !availability.wasStoppedLately() && roster.awaited().stream().anyMatch(source -> source.idle.isHeld());
    }

    /** Whether no source has lately left for another shard, or been kept from it by this member. */
    public boolean isHoldingNobodyUp() {
        return availability.nowAt() - roster.lastStopAt > SETTLING_MILLIS
                && !availability.wasTroubledWithin(SETTLING_MILLIS)
                && roster.awaited().stream().noneMatch(source -> source.idle.isHeld());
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
            source.idle.noteTried();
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
        if (roster.hasRoomFor(id)) roster.source(id).declaration.set(failoverMillis, forwarded, availability.nowAt());
    }

    Owed owed(Source source, long window) {
        return Owed.by(source, window, roster.at(0, peers.siteMillis()), availability.nowAt());
    }

    /** Keeps the evidence on which this member gives up on a source. */
    void givesUp(Source source, long window) {
        source.givenUpOn = evidence(source, owed(source, window));
        source.givenUpInWindow = window;
    }

    /** The source is null if this member has never heard of it. */
    Evidence evidence(@Nullable Source source, long window) {
        if (source != null) {
            Evidence present = evidence(source, owed(source, window));
            // Giving up has started its counts again, but the peers have yet to give up too.
            return source.givenUpInWindow == window && source.givenUpOn instanceof Evidence then
                    ? then.max(present)
                    : present;
        }
        long endedAt = roster.at(Windows.endMillis(window), peers.siteMillis());
        long throughAt = availability.throughAt();
        long waited = Math.max(0, throughAt - Math.max(endedAt, availability.doubtedAt()));
        Standing standing =
                availability.shutOutAt() < endedAt - Windows.LENGTH_MILLIS ? Standing.UNSURE : Standing.FAILED;
        return new Evidence(standing, waited, waited, waited, availability.soundMillis(endedAt, throughAt));
    }

    Evidence evidence(Source source, Owed batch) {
        long throughAt = availability.throughAt();
        long startAt = Math.max(batch.waitFromAt(), availability.doubtedAt());
        long activeAt = source.idle.activeAt();
        return new Evidence(
                standing(source, batch),
                Math.max(0, throughAt - startAt),
                Math.max(source.idle.millis(throughAt), source.lag.slowMillis(throughAt)),
                Math.max(0, throughAt - Math.max(startAt, activeAt)),
                availability.soundMillis(Math.max(batch.waitFromAt(), activeAt), throughAt));
    }

    private Standing standing(Source source, Owed batch) {
        if (Math.max(availability.shutOutAt(), source.refusedAt) >= batch.madeFromAt()) return Standing.FAILED;
        if (source.answeredLateAt >= batch.madeFromAt()) return Standing.UNSURE;
        return availability.soundness().vouchesFor(batch) ? Standing.SOUND : Standing.UNSURE;
    }

    private void declare(Source source, int failoverMillis, boolean forwarded) {
        Declaration declaration = source.declaration;
        boolean changed = declaration.set(failoverMillis, forwarded, availability.nowAt());
        for (TrioPeer peer : peers) {
            int session = peerWatch.session(peer.slot());
            if (!changed && declaration.sharedInSession[peer.slot()] == session) continue;
            declaration.sharedInSession[peer.slot()] = session;
            WireWriter out = peer.send(Item.SOURCE);
            source.id.write(out);
            out.varint(failoverMillis).bool(forwarded);
        }
    }

    private void answered(Source source, SaveOutcome outcome, long heldMillis) {
        source.idle.release(heldMillis);
        // A stray resend of its newest batch, which is answered at once, says nothing about the next.
        boolean isRetry = availability.nowAt() - source.triedAt <= source.declaredWaitMillis(availability.nowAt());
        if (isRetry || heldMillis > source.stream.graceMillis() / 5) source.idle.noteTried();
        source.heardAt = Math.max(source.heardAt, availability.nowAt());
        if (outcome instanceof SaveOutcome.Overloaded || outcome instanceof SaveOutcome.Unavailable) {
            refused(source);
            availability.noteTrouble();
        } else if (heldMillis > PeerWatch.FAILURE_MILLIS) source.answeredLateAt = availability.nowAt();
    }

    private void refused(Source source) {
        source.triedAt = source.refusedAt = availability.nowAt();
        source.heardAt = source.refusedAt + Availability.RETRY_AFTER_MILLIS;
        source.idle.restart(source.refusedAt);
    }
}
