package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.closing.Evidence.Fault;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records how this member treats each source's requests, and gives its {@link Evidence} about a source. */
public final class RequestWitness {
    private static final long NOTABLE_HOLD_MILLIS = 20;

    /** Added to the declaration of a source whose batch was forwarded. */
    private static final int FORWARDED = Ingest.MOST_FAILOVER_MILLIS + 1;

    private final Peers peers;
    private final Ledger ledger;
    private final Roster roster;
    private final Availability availability;
    private final Forwarders forwarders;
    private final PeerWatch peerWatch;

    public RequestWitness(
            Peers peers,
            Ledger ledger,
            Roster roster,
            Availability availability,
            Forwarders forwarders,
            PeerWatch peerWatch) {
        this.peers = peers;
        this.ledger = ledger;
        this.roster = roster;
        this.availability = availability;
        this.forwarders = forwarders;
        this.peerWatch = peerWatch;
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
        availability.heardRequest();
        var id = new SourceId(stream, batch.source());
        if (batch.oneOff() != null || !roster.hasRoomFor(id)) return reply;
        Source source = roster.source(id);
        if (batch.until() >= source.newestUntil) declare(source, failoverMillis, forwarded != null);
        source.heardAt = Math.max(source.heardAt, availability.nowAt());
        if (!source.isNext(batch.from(), batch.until(), ledger.judgedBefore())) return reply;
        boolean isNew = batch.until() > source.progress(ledger.judgedBefore());
        NodeId forwarder = forwarded == null ? null : forwarded.by();
        long forwardingMillis = forwarded == null ? 0 : forwarded.delayMillis();
        source.idle.hold();
        if (isNew) source.idle.credit(forwardingMillis, availability.nowAt());
        if (forwarder != null) source.forwarders.put(forwarder, availability.nowAt());
        long arrivedAt = availability.nowAt() - availability.readThrough.lagNanos() / 1_000_000;
        // A source that declares has offered others whatever it made while this member stood still.
        boolean wasOfferedElsewhere = failoverMillis > 0
                && roster.at(batch.until(), peers.siteMillis()) + failoverMillis < availability.stoppedAt();
        return outcome -> {
            answered(source, outcome, availability.nowAt() - arrivedAt, forwarder);
            // The peers can't see how long the source waited here, and would take that for its own delay.
            long heldMillis = forwardingMillis + availability.uptimeMillisSince(arrivedAt);
            boolean hasFailedOver = (failoverMillis > 0 || forwarded != null) && peerWatch.wasAloneSince(arrivedAt);
            if (isNew
                    && !wasOfferedElsewhere
                    && !hasFailedOver
                    && heldMillis > NOTABLE_HOLD_MILLIS
                    && source.awaited
                    && source.idle.isLagging()) for (Peer peer : peers) share(source, peer, heldMillis);
            reply.accept(outcome);
        };
    }

    /** Notes a request that named its source, and never became a batch. */
    public void glimpsed(SourceId id) {
        if (roster.find(id) instanceof Source source) source.glimpsedAt = availability.nowAt();
    }

    public void receiveSource(Peer peer, WireReader in) {
        SourceId id = SourceId.read(in);
        int declaration = in.bounded(FORWARDED + Ingest.MOST_FAILOVER_MILLIS);
        long heldMillis = in.varint();
        long untilAt = heldMillis > 0 ? roster.at(in.varint(), peers.siteMillis()) : ReadThrough.NEVER;
        if (!roster.hasRoomFor(id)) return;
        Source source = roster.source(id);
        source.declare(declaration % FORWARDED, declaration >= FORWARDED);
        // If another member has taken this batch or a later one since, the source was no longer waiting for that peer.
        if (source.advancedBy != peer.slot()) untilAt = Math.min(untilAt, source.advancedAt);
        if (heldMillis > 0) source.idle.credit(heldMillis, untilAt);
    }

    /** The source is null if this member has never heard of it. */
    Evidence evidence(@Nullable Source source, long window) {
        long endedAt = roster.at(Windows.endMillis(window), peers.siteMillis());
        long throughAt = availability.readThrough.at();
        if (source == null)
            return new Evidence(
                    availability.soundMillis(endedAt, throughAt),
                    availability.countedMillis(endedAt, throughAt),
                    faultSince(endedAt - Windows.LENGTH_MILLIS),
                    false);
        long sinceAt = source.upToDateAt;
        Fault fault = source.refusedAt > sinceAt ? Fault.SHUT_OUT : faultSince(sinceAt);
        boolean dropped = source.answeredLateAt > sinceAt;
        int failedForwarders = 0;
        // A source that declares its time may take its next batch to any node, and costs little to wait for.
        for (NodeId node : source.failoverMillis > 0 ? forwarders.all() : source.forwarders.keySet()) {
            Forwarders.Forwarder forwarder = forwarders.ask(node);
            if (forwarder.failedAt > sinceAt) failedForwarders++;
            else throughAt = Math.min(throughAt, forwarder.throughAt);
        }
        // Both of its offers may have been lost.
        if (source.roams() && failedForwarders > 1) fault = Fault.SHUT_OUT;
        dropped |= failedForwarders > 0;
        long waited = availability.countedMillis(endedAt, throughAt);
        boolean covers = source.covers(window);
        long idle = covers ? availability.soundMillis(endedAt, throughAt) : source.idle.millisDespiteDoubts(throughAt);
        long silent = covers ? waited : Math.min(waited, source.idle.millis(throughAt));
        long gone = goneMillis(source, endedAt, throughAt);
        return new Evidence(
                Math.max(idle, gone),
                Math.max(silent, gone),
                dropped && fault == Fault.NONE ? Fault.DROPPED : fault,
                (source.latelyUsed() & 1 << Roster.SELF) != 0);
    }

    /**
     * How long nothing at all has been seen of a source, once that exceeds failover_grace, and otherwise 0. Refusals stop
     * every source's idle time, but a source that keeps trying has by then shown itself to one of any two members.
     */
    private long goneMillis(Source source, long endedAt, long throughAt) {
        // A forwarder doesn't say whom it has refused.
        if (!source.forwarders.isEmpty() || source.roams()) return 0;
        long unseen = availability.watchedMillis(Math.max(endedAt, source.seenAt() + source.periodMillis), throughAt);
        return unseen >= source.stream.failoverGraceMillis() ? unseen : 0;
    }

    private Fault faultSince(long at) {
        return availability.shutOutAt() > at
                ? Fault.SHUT_OUT
                : Math.max(availability.failedAt(), availability.downAt()) > at ? Fault.DROPPED : Fault.NONE;
    }

    private void declare(Source source, int failoverMillis, boolean forwarded) {
        boolean changed = source.failoverMillis != failoverMillis || source.isForwarded != forwarded;
        source.declare(failoverMillis, forwarded);
        for (int slot = 0; slot < 2; slot++) {
            int session = peerWatch.session(slot);
            if (changed || source.sharedInSession[slot] != session) share(source, peers.get(slot), 0);
            source.sharedInSession[slot] = session;
        }
    }

    private void answered(Source source, SaveOutcome outcome, long heldMillis, @Nullable NodeId forwarder) {
        long now = availability.nowAt();
        source.idle.release();
        source.heardAt = now;
        if (forwarder != null) source.forwarders.put(forwarder, availability.nowAt());
        if (outcome instanceof SaveOutcome.Overloaded || outcome instanceof SaveOutcome.Unavailable) {
            source.refusedAt = now;
            source.heardAt = now + Availability.RETRY_AFTER_MILLIS;
            source.use(1 << Roster.SELF, now);
            source.idle.restart(now);
            availability.noteTrouble();
        } else if (heldMillis > PeerWatch.FAILURE_MILLIS) source.answeredLateAt = now;
    }

    private void share(Source source, Peer peer, long heldMillis) {
        WireWriter out = peer.send(Item.SOURCE);
        source.id.write(out);
        out.varint(source.failoverMillis + (source.isForwarded ? FORWARDED : 0)).varint(heldMillis);
        // Until when, since the message may itself be held up by a cut.
        if (heldMillis > 0) out.varint(peers.siteMillis());
    }
}
