package dev.braid.ingest;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.frame.Batch;
import dev.braid.ingest.closing.RequestWitness;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes sources across the moves of their buckets. A batch belongs to the trio that has its bucket when it begins. One that reaches a
 * move first leaves a {@link Placeholder} at the new trio, so any rival meets one of the two, and the source is awaited there before the
 * old trio lets go of it.
 */
final class Crossings {
    /** Saves a batch in this trio, under its usual label as changed by a function. */
    interface Saver {
        void save(Offer offer, UnaryOperator<Label> relabel, Consumer<SaveOutcome> reply);
    }

    private static final SaveOutcome UNDECIDED =
            new SaveOutcome.Unavailable("the site is deciding whether this source moves to another trio");

    private final String shard;
    private final Moves moves;
    private final BucketLoads loads;
    private final Offer.Carrier carrier;
    private final Saver saver;
    private final TrioPeers peers;
    private final Store store;
    private final Disputes disputes;
    private final Roster roster;
    private final RequestWitness witness;

    Crossings(
            Moves moves,
            BucketLoads loads,
            Offer.Carrier carrier,
            Saver saver,
            TrioPeers peers,
            Store store,
            Disputes disputes,
            Roster roster,
            RequestWitness witness) {
        shard = store.shard();
        this.moves = moves;
        this.loads = loads;
        this.carrier = carrier;
        this.saver = saver;
        this.peers = peers;
        this.store = store;
        this.disputes = disputes;
        this.roster = roster;
        this.witness = witness;
    }

    void save(Offer offer, Consumer<SaveOutcome> reply) {
        switch (offer.kind()) {
            case VOTE -> saver.save(offer, UnaryOperator.identity(), reply);
            case PLACEHOLDER -> hold(offer, followed(offer, reply));
            case REFERRED_BACK -> takeBack(offer, followed(offer, reply));
            case BATCH -> route(offer, reply);
        }
    }

    /** The node that sent the batch here may not have heard of the last moves. This member has, if they concern its trio. */
    private void route(Offer offer, Consumer<SaveOutcome> reply) {
        Batch batch = offer.batch();
        Buckets buckets = moves.buckets();
        int bucket = buckets.bucketOf(batch.source());
        String owner = buckets.ownerAt(bucket, batch.from());
        if (reachesUndecidedMove(bucket, batch.until())) followed(offer, reply).accept(UNDECIDED);
        else if (!owner.equals(shard)) carrier.carry(owner, offer, reply);
        else saveOwn(offer, bucket, followed(offer, reply));
    }

    private void saveOwn(Offer offer, int bucket, Consumer<SaveOutcome> reply) {
        Batch batch = offer.batch();
        loads.add(bucket, batch);
        Consumer<SaveOutcome> answer = outcome -> {
            if (outcome instanceof SaveOutcome.Saved saved) keepPromise(offer, bucket, saved, reply);
            else if (outcome instanceof SaveOutcome.Overlaps && heldFor(offer, bucket) instanceof BucketMove move)
                carrier.carry(move.oldShard(), offer.referredBack(), reply);
            else reply.accept(outcome);
        };
        BucketMove next = moves.buckets().firstMoveAfter(bucket, batch.from());
        boolean tooLong = batch.until() - batch.from() > Label.MAX_SPAN_MILLIS;
        if (next != null && batch.until() >= next.startMillis() && !tooLong) cross(offer, next, answer);
        else saver.save(offer, UnaryOperator.identity(), answer);
    }

    private void takeBack(Offer offer, Consumer<SaveOutcome> reply) {
        Buckets buckets = moves.buckets();
        BucketMove move = buckets.lastMoveBy(
                buckets.bucketOf(offer.batch().source()), offer.batch().from());
        if (move != null && move.oldShard().equals(shard)) cross(offer, move, reply);
        else reply.accept(UNDECIDED);
    }

    /** A batch that is to be refused leaves no placeholder, or neither trio would wait for the one that takes its place. */
    private void cross(Offer offer, BucketMove move, Consumer<SaveOutcome> reply) {
        Label label = labelOf(offer);
        if (store.find(label.firstWindow(), label.key()) != null || disputes.latestRival(label) == null)
            holdAndSave(offer, move, reply);
        else
            saver.save(offer.onlyIfSaved(), Label::asLast, outcome -> {
                boolean rivalHasLost = outcome.equals(new SaveOutcome.Overlaps(label.from()));
                if (rivalHasLost || outcome instanceof SaveOutcome.Saved) holdAndSave(offer, move, reply);
                else reply.accept(outcome);
            });
    }

    /** Saves a batch here, as its source's last, once the new trio holds the time that it has there. */
    private void holdAndSave(Offer offer, BucketMove move, Consumer<SaveOutcome> reply) {
        Batch batch = offer.batch();
        boolean goesOn = !batch.last() && !roster.staysBehind(offer.source(), batch.until(), peers.siteMillis());
        long from = Math.max(batch.from(), move.startMillis());
        carrier.carry(move.newShard(), placeholder(offer, from, batch.until(), goesOn), there -> {
            if (there instanceof SaveOutcome.Saved)
                saver.save(offer, Label::asLast, here -> reply.accept(joined(here, there)));
            else reply.accept(there);
        });
    }

    /**
     * A source that has come too late for the old trio's last window is promised windows of the new one. That must learn of it, and of
     * its end if it stops before the move.
     */
    private void keepPromise(Offer offer, int bucket, SaveOutcome.Saved receipt, Consumer<SaveOutcome> reply) {
        BucketMove next = moves.buckets().firstMoveAfter(bucket, offer.batch().from());
        boolean ends = offer.batch().last() && offer.batch().until() == roster.newestUntil(offer.source());
        if (next == null || receipt.openFromMillis() < next.startMillis()) reply.accept(receipt);
        else if (!ends && !roster.expectsMoreOf(offer.source())) reply.accept(receipt);
        else if (!next.agreed()) reply.accept(UNDECIDED);
        else
            carrier.carry(
                    next.newShard(),
                    placeholder(offer, next.startMillis(), next.startMillis(), !ends),
                    there -> reply.accept(joined(receipt, there)));
    }

    /** Saves placeholders for as much of a span as has none yet, one after another. */
    private void hold(Offer span, Consumer<SaveOutcome> reply) {
        long from = span.batch().from(), until = span.batch().until();
        Label held = firstPlaceholder(span);
        Offer piece;
        if (held == null) piece = span;
        else if (held.from() > from) piece = span.between(from, held.from());
        else piece = placeholder(span, held.from(), held.until(), !held.last());
        saver.save(piece, Placeholder::of, outcome -> {
            long reached = piece.batch().until();
            if (outcome instanceof SaveOutcome.Saved && reached < until) hold(span.between(reached, until), reply);
            else if (outcome instanceof SaveOutcome.Overlaps && !isSame(held, firstPlaceholder(span)))
                hold(span, reply);
            else reply.accept(outcome);
        });
    }

    /** The move for whose old trio some of a batch's time is held. */
    private @Nullable BucketMove heldFor(Offer offer, int bucket) {
        return firstPlaceholder(offer) == null
                ? null
                : moves.buckets().lastMoveBy(bucket, offer.batch().from());
    }

    /** The earliest placeholder that overlaps a batch, and has not lost a dispute. */
    private @Nullable Label firstPlaceholder(Offer offer) {
        return store.overlapping(labelOf(offer)).stream()
                .filter(rival -> Placeholder.is(rival) && disputes.standing(rival) != Disputes.Standing.LOST)
                .min(Comparator.comparingLong(Label::from))
                .orElse(null);
    }

    private boolean reachesUndecidedMove(int bucket, long until) {
        return moves.buckets().planned() instanceof BucketMove plan
                && until >= plan.startMillis()
                && plan.involves(shard)
                && plan.moves(bucket);
    }

    private Consumer<SaveOutcome> followed(Offer offer, Consumer<SaveOutcome> reply) {
        return witness.follow(offer.stream(), offer.batch(), offer.declaration(), offer.forwarded(), reply);
    }

    private static Label labelOf(Offer offer) {
        return Label.of(offer.stream(), Digest.of(offer.stream()), offer.batch());
    }

    private static Offer placeholder(Offer offer, long from, long until, boolean goesOn) {
        return Offer.withNoRows(Offer.Kind.PLACEHOLDER, offer.source(), from, until, !goesOn, offer.declaration());
    }

    private static boolean isSame(@Nullable Label one, @Nullable Label other) {
        return Objects.equals(one == null ? null : one.key(), other == null ? null : other.key());
    }

    /** A batch's receipt promises only the windows that both trios will wait in. */
    private static SaveOutcome joined(SaveOutcome ofBatch, SaveOutcome ofPlaceholder) {
        if (!(ofBatch instanceof SaveOutcome.Saved saved)) return ofBatch;
        if (!(ofPlaceholder instanceof SaveOutcome.Saved held))
            return new SaveOutcome.Unavailable("the trio that this source moves to can't await it yet");
        long openFrom = Math.max(saved.openFromMillis(), held.openFromMillis());
        return new SaveOutcome.Saved(saved.lateWindows(), openFrom, saved.earlierRows(), saved.stub());
    }
}
