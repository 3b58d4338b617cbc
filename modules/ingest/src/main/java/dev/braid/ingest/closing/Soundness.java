package dev.braid.ingest.closing;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What an ingest node knows of its own service to sources.
 *
 * @param throughAt its read-through time
 * @param failedAt when it was last down, paused, cut off from its peers or refusing requests
 * @param deafUntilAt when it last stopped being {@linkplain Hearing deaf}
 * @param quietUntilAt when its last brief silence ended
 * @param resumedAt when its last long silence ended
 * @param requestAt when it last heard from a source
 */
public record Soundness(
        long throughAt, long failedAt, long deafUntilAt, long quietUntilAt, long resumedAt, long requestAt) {
    /** Two clocks, each of which counts whole milliseconds, lie between a batch's time and a request's. */
    private static final long ROUNDING_MILLIS = 2;

    /** TCP sends a segment for the third time after 600 ms. */
    private static final long SECOND_RETRY_MILLIS = 650;

    /** Messages give ages, since two nodes' clocks have nothing in common. Each is read as unfavourably as the trip allows. */
    static Soundness read(WireReader in, long askedAt, long nowAt) {
        return new Soundness(
                askedAt - in.varint(),
                nowAt - in.varint(),
                nowAt - in.varint(),
                nowAt - in.varint(),
                nowAt - in.varint(),
                askedAt - in.varint());
    }

    public WireWriter write(long nowAt) {
        var out = new WireWriter();
        for (long at : new long[] {throughAt, failedAt, deafUntilAt, quietUntilAt, resumedAt, requestAt})
            out.varint(nowAt - at);
        return out;
    }

    /** The same for a node that has also been forwarding, which it has done up to one moment and last failed in at another. */
    public Soundness withForwarding(long forwardedThroughAt, long forwardingFailedAt) {
        return new Soundness(
                Math.min(throughAt, forwardedThroughAt),
                Math.max(failedAt, forwardingFailedAt),
                deafUntilAt,
                quietUntilAt,
                resumedAt,
                requestAt);
    }

    /** Whether the batch that is owed would have got through by now, if its source had sent it to this node. */
    boolean vouchesFor(Owed batch) {
        if (failedAt >= batch.soundSinceAt()) return false;
        if (deafUntilAt >= batch.madeFromAt()) return false;
        if (requestAt < batch.dueAt() - ROUNDING_MILLIS) return false;
        // A node with few senders can be cut off unawares. A long cut may lose the batch, and a brief one holds it up.
        if (resumedAt >= Math.max(batch.madeFromAt(), batch.dueAt()) + Hearing.BRIEF_CUT_MILLIS) return false;
        return quietUntilAt < batch.dueAt() + Hearing.LEAST_CUT_MILLIS
                || throughAt >= batch.dueAt() + SECOND_RETRY_MILLIS;
    }
}
