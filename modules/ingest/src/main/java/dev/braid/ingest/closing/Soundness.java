package dev.braid.ingest.closing;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What an ingest node knows of its own service to sources.
 *
 * @param throughAt its read-through time
 * @param failedAt when it was last down, paused, cut off from its peers or refusing requests
 * @param deafUntilAt when it last stopped being {@linkplain Hearing deaf}
 * @param resumedAt when it last heard from a source after a long silence
 * @param requestAt when it last heard from a source
 */
public record Soundness(long throughAt, long failedAt, long deafUntilAt, long resumedAt, long requestAt) {
    /** Two clocks, each of which counts whole milliseconds, lie between a batch's time and a request's. */
    private static final long ROUNDING_MILLIS = 2;

    /** Messages give ages, since two nodes' clocks have nothing in common. Each is read as unfavourably as the trip allows. */
    static Soundness read(WireReader in, long askedAt, long nowAt) {
        return new Soundness(
                askedAt - in.varint(),
                nowAt - in.varint(),
                nowAt - in.varint(),
                nowAt - in.varint(),
                askedAt - in.varint());
    }

    public WireWriter write(long nowAt) {
        return new WireWriter()
                .varint(nowAt - throughAt)
                .varint(nowAt - failedAt)
                .varint(nowAt - deafUntilAt)
                .varint(nowAt - resumedAt)
                .varint(nowAt - requestAt);
    }

    /** The same for a node that has also been forwarding, which it has done up to one moment and last failed in at another. */
    public Soundness withForwarding(long forwardedThroughAt, long forwardingFailedAt) {
        return new Soundness(
                Math.min(throughAt, forwardedThroughAt),
                Math.max(failedAt, forwardingFailedAt),
                deafUntilAt,
                resumedAt,
                requestAt);
    }

    /** Whether the batch that is owed would have got through, if its source had sent it to this node. */
    boolean vouchesFor(Owed batch) {
        return failedAt < batch.soundSinceAt()
                && deafUntilAt < batch.madeFromAt()
                && resumedAt < Math.max(batch.madeFromAt(), batch.dueAt()) + Hearing.BRIEF_CUT_MILLIS
                && requestAt >= batch.dueAt() - ROUNDING_MILLIS;
    }
}
