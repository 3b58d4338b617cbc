package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.ingest.closing.Forwarded;
import dev.braid.ingest.store.SourceId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch on its way to the trio that is to save it.
 *
 * @param forwarded null at the node that its source sent it to
 * @param hops how often it has been passed to another node
 */
record Offer(
        Kind kind,
        String stream,
        Batch batch,
        Declaration declaration,
        @Nullable Forwarded forwarded,
        int hops) {
    /** Sent by ordinal. */
    enum Kind {
        /** From a source, for whichever trio has its bucket. */
        BATCH,
        /** From a source, for the trio that its bucket has left, because it has met a placeholder. */
        REFERRED_BACK,
        PLACEHOLDER,
        /** A vote on a move of buckets. */
        VOTE
    }

    /** Takes an offer to a trio of the site, on this node or another. */
    interface Carrier {
        void carry(String shard, Offer offer, Consumer<SaveOutcome> reply);
    }

    private static final Schema TIMES = Schema.of(new Field("ts", Type.BIGINT, false));

    static Offer withNoRows(Kind kind, SourceId source, long from, long until, boolean last, Declaration declaration) {
        Batch batch = Batch.of(source.name(), from, until, last, new Rows(TIMES));
        return new Offer(kind, source.stream(), batch, declaration, null, 0);
    }

    SourceId source() {
        return new SourceId(stream, batch.source());
    }

    Offer referredBack() {
        return new Offer(Kind.REFERRED_BACK, stream, batch, declaration, forwarded, hops);
    }

    /** Gets the receipt or refusal that stored batches call for, and is never saved anew. */
    Offer onlyIfSaved() {
        Batch.Kin kin = batch.kin();
        Batch same = batch.with(new Batch.Kin(kin.formerDigests(), kin.savedAs(), kin.rejectedRows(), true));
        return new Offer(kind, stream, same, declaration, forwarded, hops);
    }

    /** A part of a placeholder. */
    Offer between(long from, long until) {
        Batch part = Batch.of(batch.source(), from, until, batch.last() && until == batch.until(), new Rows(TIMES));
        return new Offer(kind, stream, part, declaration, forwarded, hops);
    }
}
