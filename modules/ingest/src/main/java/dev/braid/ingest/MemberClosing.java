package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.closing.Closer;
import dev.braid.ingest.closing.Forwarders;
import dev.braid.ingest.closing.GracePeriod;
import dev.braid.ingest.closing.OutageDetector;
import dev.braid.ingest.closing.PeerWatch;
import dev.braid.ingest.closing.Polls;
import dev.braid.ingest.closing.RequestWitness;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.seal.Seal;
import dev.braid.platform.Metrics;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's part in deciding when each window may close. */
final class MemberClosing {
    private static final Logger LOG = LoggerFactory.getLogger(MemberClosing.class);

    final PeerWatch peerWatch;
    final RequestWitness witness;
    final OutageDetector outages;
    final GracePeriod grace;
    final Closer closer;

    private final MemberCore core;
    private final Forwarders forwarders;
    private final Polls polls;
    private final Metrics.Timing sealDelay;
    private final Metrics.Counter givenUp;

    /**
     * @param mayJudge false for a window that sources are still coming over for, from another shard
     * @param hasMoved whether a source belongs to another shard at a time
     */
    MemberClosing(
            MemberCore core,
            OtherShards others,
            HistoryMerge history,
            Polls.Spares spares,
            BooleanSupplier indexIsFull,
            LongPredicate mayJudge,
            BiPredicate<String, Long> hasMoved) {
        this.core = core;
        peerWatch = new PeerWatch(
                core.loop, core.peers, core.availability, failed -> history.due(core.peers.other(failed)));
        forwarders = new Forwarders(others, core.name, core.readThrough);
        witness = new RequestWitness(core.peers, core.ledger, core.roster, peerWatch);
        polls = new Polls(core.peers, core.pulse, core.roster, forwarders, spares, core.transfers::isBringing);
        outages = new OutageDetector(core.roster, polls, indexIsFull, hasMoved, others);
        grace = new GracePeriod(
                core.loop, core.pulse, core.peers, core.ledger, core.roster, peerWatch, polls, outages, witness);
        closer = new Closer(
                core.loop,
                core.pulse,
                core.peers,
                core.ledger,
                core.roster,
                core.agreement,
                peerWatch,
                polls,
                grace,
                mayJudge);
        Metrics metrics = core.platform.metrics();
        sealDelay = metrics.timing(
                "braid_ingest_seal_delay_seconds", "Time from a window's end to its seal", "trio", core.name);
        givenUp = metrics.counter(
                "braid_ingest_given_up_total", "Sources given up on, over all windows", "trio", core.name);
        metrics.gauge(
                "braid_ingest_awaited_sources",
                "Sources that each window waits for",
                core.roster::awaitedCount,
                "trio",
                core.name);
        metrics.gauge(
                "braid_ingest_sealed_before_window",
                "The first unsealed window",
                core.ledger::sealedBefore,
                "trio",
                core.name);
    }

    void configure(Trio trio, Catalog catalog) {
        List<NodeId> outsiders = catalog.topology().site(trio.site()).trios().stream()
                .flatMap(other -> other.inUse().stream())
                .filter(node ->
                        !trio.members().contains(node) && catalog.topology().contains(node))
                .distinct()
                .toList();
        forwarders.configure(outsiders);
    }

    void receive(TrioPeer peer, Item item, WireReader in) {
        switch (item) {
            case POLL -> polls.receivePoll(peer, in);
            case LEASES -> polls.receiveLeases(peer, in);
            case JUDGED -> closer.receiveJudged(peer, in);
            case SLOW_ANSWER -> witness.receiveSlowAnswer(in, core.store);
            case HEADS_UP -> witness.hear(HeadsUp.read(in));
            case HOLDING -> witness.receiveHolding(in, core.store);
            case SOURCE -> witness.receiveSource(in);
            case RELEASE -> releaseHere();
            case RELEASE_GONE -> releaseGoneHere();
            default -> throw new IllegalArgumentException(item + " is no part of closing");
        }
    }

    void sealed(long window, Seal seal) {
        long now = core.peers.siteMillis();
        if (!seal.missing().isEmpty()) LOG.debug("Window {} is sealed without {}", window, seal.missing());
        core.roster.sealed(
                window,
                seal.missing(),
                () -> seal.batches().keys().stream().allMatch(key -> core.store.holds(window, key)),
                now);
        closer.sealed();
        givenUp.add(seal.missing().size());
        sealDelay.record(Math.max(0, now - Windows.endMillis(window)) * 1_000_000);
    }

    void headsUp(HeadsUp headsUp) {
        if (witness.hear(headsUp)) for (TrioPeer peer : core.peers) headsUp.write(peer.send(Item.HEADS_UP));
        core.pulse.wake();
    }

    boolean hasJustWoken() {
        peerWatch.wake();
        return core.availability.wasStoppedLately();
    }

    /** Stops waiting for silent sources, here and at the peers, and returns how many this member was waiting for. */
    int release() {
        for (TrioPeer peer : core.peers) peer.send(Item.RELEASE);
        return releaseHere();
    }

    /** The last resort for full disks. */
    void sealToMakeRoom() {
        for (TrioPeer peer : core.peers) peer.send(Item.RELEASE_GONE);
        releaseGoneHere();
    }

    /** A member lends its room on a peer's word too, since the window that this closes starts its own count again. */
    private void releaseGoneHere() {
        core.admission.lendHeadroom();
        grace.reconsider();
        core.roster.releaseGone(core.peers.siteMillis());
    }

    private int releaseHere() {
        grace.reconsider();
        return core.roster.releaseSilent(core.peers.siteMillis());
    }
}
