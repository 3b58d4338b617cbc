package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trios;
import dev.braid.ingest.closing.RequestWitness;
import dev.braid.ingest.link.Caller;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.serve.Intake;
import dev.braid.ingest.store.SourceId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's part in the moves of buckets from and to its shard, which acts here as a trio by itself. The catalog only plans a move. The site decides it, so that no
 * batch waits for the catalog: the votes for and against are two overlapping batches in the old trio's log, of which one is saved. A
 * member votes for it once all six know the plan, and against it when time has run out, which is also how it learns the outcome.
 */
final class Moves {
    private static final Logger LOG = LoggerFactory.getLogger(Moves.class);
    private static final long RETRY_NANOS = 200_000_000, ASK_NANOS = 1_000_000_000;

    /** A member's last chance to be prepared comes so long before a batch can reach the move, since members' clocks differ a little. */
    private static final long MARGIN_MILLIS = 1000;

    private record Answer(
            boolean prepared,
            long sealedBefore,
            boolean hearsItsSources,
            boolean holdsNobodyUp,
            boolean holdsARequest) {}

    private final Loop loop;
    private final Pulse pulse;
    private final Caller calls;
    private final Offer.Carrier carrier;

    private final String shard;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final RequestWitness witness;
    private final BooleanSupplier isStoring;

    /** How far the trios that buckets come from are known to have sealed. */
    private final Map<String, Long> sealedBefore = new HashMap<>();

    private Catalog catalog;
    private Buckets buckets;
    private TrioState.@Nullable Decision decision;
    /** How many of the old shard's have said since the last question that they hold nobody up. */
    private int blamelessMembers;

    private boolean voting;
    private long retryAtNanos;

    Moves(
            Loop loop,
            Pulse pulse,
            Caller calls,
            Offer.Carrier carrier,
            String shard,
            Catalog catalog,
            TrioPeers peers,
            Ledger ledger,
            RequestWitness witness,
            BooleanSupplier isStoring) {

        this.isStoring = isStoring;
        this.loop = loop;
        this.pulse = pulse;
        this.calls = calls;
        this.carrier = carrier;
        this.shard = shard;
        this.catalog = catalog;
        this.peers = peers;
        this.ledger = ledger;
        this.witness = witness;
        buckets = bucketsIn(catalog);
        retryAtNanos = loop.nanos();
    }

    void configure(Catalog next) {
        catalog = next;
        buckets = bucketsIn(next);
        if (decision != null && buckets.planned() instanceof BucketMove plan && plan.window() == decision.move())
            buckets = buckets.deciding(decision.agreed());
        else decision = null;
    }

    /** The catalog's buckets, with the outcome of the planned move if this member knows it. */
    Buckets buckets() {
        return buckets;
    }

    /** An outcome that the catalog has yet to record. */
    TrioState.@Nullable Decision decision() {
        return decision;
    }

    /**
     * Whether all sources that are to be awaited in a window have come over. The old trio's seal of the window before a move says so,
     * since each source that it awaited has by then left a placeholder here, or been given up on.
     */
    boolean mayJudge(long window) {
        for (BucketMove move : buckets.moves()) if (move.window() <= window && awaitsSources(move)) return false;
        return true;
    }

    /** Only a member that has merged with its peers may call this. */
    void step() {
        for (BucketMove move : buckets.moves()) {
            if (!isUndecided(move) && !awaitsSources(move) && !awaitsStragglers(move)) continue;
            if (pulse.isDue(retryAtNanos)) retry();
            return;
        }
    }

    /** A member is prepared if the plan is on its disk, which a full one can't promise, and no batch can have reached the move. */
    WireWriter answer(WireReader question) {
        long version = question.varint(), window = question.varint();
        boolean prepared = isStoring.getAsBoolean()
                && peers.knowsSiteClock()
                && catalog.version() >= version
                && millisUntilInReach(window) > MARGIN_MILLIS;
        // If this disk is lost, the peers keep the next start waiting until it knows the plan again.
        for (TrioPeer peer : peers) prepared &= peer.status().newestPlan() >= window;
        return new WireWriter()
                .bool(prepared)
                .varint(ledger.sealedBefore())
                .bool(witness.hearsMostSources())
                .bool(isStoring.getAsBoolean() && witness.isHoldingNobodyUp())
                .bool(witness.holdsARequest());
    }

    private void retry() {
        retryAtNanos = loop.nanos() + RETRY_NANOS;
        pulse.wakeAt(retryAtNanos);
        for (BucketMove move : buckets.moves()) {
            if (awaitsSources(move) && peers.siteMillis() >= move.startMillis()) askForSeal(move);
            if (awaitsStragglers(move)) askAfterSources(move);
            if (!isUndecided(move) || voting) continue;
            if (millisUntilInReach(move.window()) <= 0) vote(move, false);
            else if (move.oldShard().equals(shard)) survey(move);
        }
    }

    private boolean isUndecided(BucketMove move) {
        return !move.agreed() && move.involves(shard);
    }

    private boolean awaitsSources(BucketMove move) {
        if (ledger.sealedBefore() > move.window() || !move.newShard().equals(shard)) return false;
        return !move.agreed() || sealedBefore.getOrDefault(move.oldShard(), 0L) < move.window();
    }

    private boolean awaitsStragglers(BucketMove move) {
        return ledger.judgedBefore() < move.window()
                && move.agreed()
                && move.oldShard().equals(shard)
                && peers.siteMillis() >= Windows.endMillis(move.window());
    }

    /** How long it is until this member could take a batch that reaches a window. */
    private long millisUntilInReach(long window) {
        long present = Math.max(peers.siteMillis(), Windows.startMillis(ledger.closedBefore()));
        return Windows.startMillis(window) - present - Intake.MAX_AHEAD_MILLIS;
    }

    /** The old shard may only be waiting for a dead source. That is no excuse for another's silence here, or the two waits would add up. */
    private void askForSeal(BucketMove move) {
        boolean isDue = peers.siteMillis() >= Windows.endMillis(move.window());
        if (isDue && blamelessMembers < 2) witness.excuseThoseComingOver();
        blamelessMembers = 0;
        ask(move.oldShard(), move, answer -> {
            if (answer.holdsNobodyUp) blamelessMembers++;
            else if (isDue && answer.holdsARequest) witness.excuseThoseComingOver();
            sealedBefore.merge(move.oldShard(), answer.sealedBefore, Math::max);
            pulse.wake();
        });
    }

    /** Otherwise one dead source would be all that the old trio still expects, and pass for an outage. */
    private void askAfterSources(BucketMove move) {
        ask(move.newShard(), move, answer -> {
            if (answer.hearsItsSources) witness.heardOfThoseThatMoved(move.startMillis());
        });
    }

    private void survey(BucketMove plan) {
        int[] prepared = {0};
        for (String asked : List.of(plan.oldShard(), plan.newShard()))
            ask(asked, plan, answer -> {
                if (answer.prepared && ++prepared[0] == 2 * Trios.SIZE) vote(plan, true);
            });
    }

    private void ask(String asked, BucketMove move, Consumer<Answer> answered) {
        for (NodeId member : catalog.topology().trio(Shard.trioOf(asked)).members())
            calls.call(
                    new Calls.Target(member, asked, Messenger.Priority.LIVE, ASK_NANOS),
                    Calls.Request.MOVE,
                    new WireWriter().varint(catalog.version()).varint(move.window()),
                    in -> answered.accept(new Answer(in.bool(), in.varint(), in.bool(), in.bool(), in.bool())),
                    () -> {});
    }

    private void vote(BucketMove plan, boolean inFavour) {
        if (voting || !plan.equals(buckets.planned())) return;
        voting = true;
        long from = Windows.startMillis(plan.voteWindow());
        Offer vote = Offer.withNoRows(
                Offer.Kind.VOTE, SourceId.VOTES, from, from + (inFavour ? 1 : 2), true, Declaration.NONE);
        carrier.carry(plan.oldShard(), vote, outcome -> {
            voting = false;
            if (outcome instanceof SaveOutcome.Saved) decide(plan, inFavour);
            if (outcome instanceof SaveOutcome.Overlaps) decide(plan, !inFavour);
        });
    }

    private void decide(BucketMove plan, boolean agreed) {
        if (!plan.equals(buckets.planned())) return;
        LOG.info(
                "The move of {} buckets from {} to {} at window {} is {}",
                plan.buckets().size(),
                plan.oldShard(),
                plan.newShard(),
                plan.window(),
                agreed ? "agreed" : "cancelled, since a member was not prepared in time");
        decision = new TrioState.Decision(plan.window(), agreed);
        buckets = buckets.deciding(agreed);
        pulse.wake();
    }

    private Buckets bucketsIn(Catalog version) {
        return version.topology()
                .site(version.topology().trio(Shard.trioOf(shard)).site())
                .buckets();
    }
}
