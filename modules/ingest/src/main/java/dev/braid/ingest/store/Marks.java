package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * How things stood at a member when it stored a batch. Each mark is a window.
 *
 * @param countsFrom the batch is in this member's on-time sets from here on
 * @param ownFrom the member's first open window at the time, and the only mark that a receipt may rest on. It is above
 *     {@code countsFrom} when that was inherited from a peer, or the window was being judged again.
 * @param awaitedFrom the first window in which the batch's source was then awaited, or {@link #NEVER}
 */
public record Marks(long countsFrom, long ownFrom, long awaitedFrom) {
    public static final long NEVER = -1;
    static final Marks NONE = new Marks(0, 0, NEVER);

    public Marks countingFrom(long window) {
        return new Marks(window, ownFrom, awaitedFrom);
    }

    static Marks read(WireReader in, long base) {
        return new Marks(base + in.signedVarint(), base + in.signedVarint(), base + in.signedVarint());
    }

    void write(WireWriter out, long base) {
        out.signedVarint(countsFrom - base).signedVarint(ownFrom - base).signedVarint(awaitedFrom - base);
    }
}
