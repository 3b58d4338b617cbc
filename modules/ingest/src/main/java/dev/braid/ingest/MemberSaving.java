package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Buckets;
import dev.braid.frame.Batch;
import dev.braid.ingest.arrival.Announcer;
import dev.braid.ingest.arrival.ArrivalIndex;
import dev.braid.ingest.closing.GracePeriod;
import dev.braid.ingest.closing.RequestWitness;
import dev.braid.ingest.copy.Copies;
import dev.braid.ingest.copy.ParsedBodies;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.overlap.Endorsements;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.recovery.Recovery;
import dev.braid.ingest.serve.Intake;
import dev.braid.ingest.serve.Lateness;
import dev.braid.ingest.serve.Receipts;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Label;
import dev.braid.wire.WireReader;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A member's part in saving batches: those that it takes, and its peers' copies. */
final class MemberSaving {
    final Ticker ticker;
    final ParsedBodies parsedBodies;
    final Moves moves;
    final BucketLoads loads;
    final Lateness lateness;
    final ArrivalIndex arrivalIndex;
    final Announcer announcer;
    final Receipts receipts;
    final Intake intake;
    final Stamper stamper;

    private final MemberCore core;
    private final Recovery recovery;
    private final RequestWitness witness;
    private final GracePeriod grace;
    private final Endorsements endorsements;
    private final Crossings crossings;
    private final Copies[] copies = new Copies[2];

    MemberSaving(
            MemberCore core, OtherShards others, Catalog catalog, MemberRecovery recovering, MemberClosing closing) {
        this.core = core;
        recovery = recovering.recovery;
        witness = closing.witness;
        grace = closing.grace;
        HistoryMerge history = recovering.history;
        ticker = new Ticker(core.loop, core.pulse, core.peers, core.store.log());
        parsedBodies = new ParsedBodies(core.store, core.peers);
        endorsements = new Endorsements(core.store, core.peers, core.disputes);
        moves = new Moves(
                core.loop,
                core.pulse,
                others,
                others,
                core.name,
                catalog,
                core.peers,
                core.ledger,
                witness,
                recovering::isStoring);
        loads = new BucketLoads(core.loop, moves.buckets().count());
        crossings = new Crossings(
                moves,
                loads,
                others,
                (offer, relabel, reply) -> saveTimed(offer.stream(), offer.batch(), relabel, reply),
                core.peers,
                core.store,
                core.disputes,
                core.roster,
                witness);
        lateness = new Lateness(core.ledger, core.fetcher, core.store.heapShare());
        arrivalIndex = new ArrivalIndex(
                core.loop,
                core.store,
                core.ledger,
                core.fetcher,
                (window, done) -> history.vouch(window, window, done),
                core.pulse::wake);
        announcer = new Announcer(
                core.loop, core.pulse, core.peers, core.store, core.ledger, arrivalIndex, this::saveNotice);
        receipts = new Receipts(
                core.platform,
                core.name,
                core.pulse,
                core.peers,
                core.store.log(),
                core.store.heapShare(),
                lateness,
                core.disputes,
                endorsements,
                core.roster,
                core.agreement,
                announcer);
        intake = new Intake(
                core.loop,
                core.pulse,
                core.disputes,
                core.peers,
                core.store,
                core.ledger,
                core.roster,
                core.admission,
                history,
                receipts);
        stamper = new Stamper(core.loop, core.store, core.peers, core.ledger, core.fetcher);
    }

    /** Only for a member that has merged with its peers. */
    void save(Offer offer, Consumer<SaveOutcome> reply) {
        // A source that declares 0 sends a heads-up first, and only after several ticks.
        if (offer.declaration().failoverMillis() != Ingest.LEAST_FAILOVER_MILLIS) ticker.mayBeHedged();
        if (offer.batch().isStamped())
            stamper.save(
                    offer.stream(),
                    offer.batch(),
                    (stamped, outcome) -> saveTimed(offer.stream(), stamped, UnaryOperator.identity(), outcome),
                    reply);
        else if (mayHaveComeTooEarly(offer)) {
            witness.refused(offer.source());
            reply.accept(new SaveOutcome.Unavailable(
                    "this node stood still, and can't tell whether the batch came over 10 s early"));
        } else if (offer.kind() == Offer.Kind.BATCH && staysHere(offer.batch()))
            saveTimed(
                    offer.stream(),
                    offer.batch(),
                    UnaryOperator.identity(),
                    witness.follow(offer.stream(), offer.batch(), offer.declaration(), offer.forwarded(), reply));
        else crossings.save(offer, reply);
    }

    void opened(TrioPeer peer) {
        copies[peer.slot()] =
                new Copies(peer, core.admission, core.transfers, core.store, core.disputes, core.agreement::onTimeFrom);
    }

    void endCopies(TrioPeer peer) {
        copies[peer.slot()].end();
    }

    void forget(TrioPeer peer) {
        endorsements.forget(peer);
        receipts.forget(peer);
    }

    void receive(TrioPeer peer, Item item, WireReader in) {
        switch (item) {
            case COPY ->
                core.loop.atOneMoment(() -> ticker.copied(copies[peer.slot()].receive(in, recovery.mayStore())));
            case NOTICE -> {
                copies[peer.slot()].receive(in, recovery.mayStore());
                core.store.log().urgentBarrier();
            }
            case REPEAT -> copiesFrom(peer).receiveRepeat(in, recovery.mayStore());
            case END_OF_BLOCK -> ticker.tickEndedAt(peer);
            case SAVED -> copies[peer.slot()].receiveSaved(in);
            case HELD -> receipts.receiveHeld(peer, in);
            case LACKING -> receipts.receiveLacking(peer, in);
            case PARSED -> parsedBodies.receive(in);
            case STORED -> receipts.receiveStored(peer, in);
            case SPARE -> copies[peer.slot()].receiveSpare(in, recovery.isReady());
            case ENDORSE -> endorsements.receive(peer, in, recovery.mayStore());
            case ENDORSED -> receipts.receiveEndorsed(peer, in);
            default -> throw new IllegalArgumentException(item + " is no part of saving");
        }
    }

    void step() {
        core.transfers.step();
        for (TrioPeer peer : core.peers) if (peer.isOpen()) copies[peer.slot()].step();
        endorsements.step();
    }

    /** Whether a batch's bucket is this shard's, and has no move that the catalog still knows of. If so, it counts the load. */
    private boolean staysHere(Batch batch) {
        Buckets buckets = moves.buckets();
        if (buckets.isUndivided()) {
            loads.sample(buckets, batch);
            return true;
        }
        if (batch.oneOff() != null) return true;
        int bucket = buckets.bucketOf(batch.source());
        boolean stays = buckets.firstMoveAfter(bucket, Long.MIN_VALUE) == null
                && buckets.finalOwner(bucket).equals(core.name);
        if (stays) loads.add(bucket, batch);
        return stays;
    }

    /** Another node may then have refused it for good, though it is within the limit by now. */
    private boolean mayHaveComeTooEarly(Offer offer) {
        long stalledMillis = core.readThrough.stalledMillis()
                + (offer.forwarded() == null ? 0 : offer.forwarded().stalledMillis());
        if (stalledMillis == 0) return false;
        long spareMillis = core.peers.siteMillis()
                + Intake.MAX_AHEAD_MILLIS
                - offer.batch().until();
        return spareMillis >= 0 && spareMillis < stalledMillis;
    }

    private void saveTimed(String stream, Batch batch, UnaryOperator<Label> relabel, Consumer<SaveOutcome> reply) {
        intake.save(stream, batch, relabel, reply);
        ticker.took();
        if (grace.isRunning()) core.pulse.wake();
    }

    private void saveNotice(Label notice, Content content, Consumer<SaveOutcome> reply) {
        intake.saveNotice(notice, content, reply);
        core.store.log().urgentBarrier();
    }

    private Copies copiesFrom(TrioPeer peer) {
        ticker.copied(1);
        return copies[peer.slot()];
    }
}
