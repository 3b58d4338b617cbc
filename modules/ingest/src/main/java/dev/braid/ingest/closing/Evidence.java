package dev.braid.ingest.closing;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/**
 * What one member can testify about a source that hasn't covered a window.
 *
 * @param waitedMillis how long the wait has run here, since it started or was last in doubt
 * @param idleMillis the source's {@link IdleTime}
 * @param silentMillis how much of the wait has passed since the source last did anything towards the window
 * @param absentMillis the same over all the time in which this member could have saved its batch, doubtful moments too
 */
record Evidence(Standing standing, long waitedMillis, long idleMillis, long silentMillis, long absentMillis) {
    /** What the member may have done to the batch that is owed. */
    enum Standing {
        /** Nothing: it would have taken it. */
        SOUND,
        /** It has stalled or heard nobody, so the batch may have had to go to another node. */
        UNSURE,
        /** It has refused the source, or all were shut out. The source's offer to a second node may have been lost too. */
        FAILED
    }

    private static final Standing[] STANDINGS = Standing.values();

    static Evidence read(WireReader in) {
        return new Evidence(in.oneOf(STANDINGS), in.varint(), in.varint(), in.varint(), in.varint());
    }

    void write(WireWriter out) {
        out.u8(standing.ordinal())
                .varint(waitedMillis)
                .varint(idleMillis)
                .varint(silentMillis)
                .varint(absentMillis);
    }

    /** The most that either says against the source. */
    Evidence max(Evidence other) {
        return new Evidence(
                standing.compareTo(other.standing) < 0 ? standing : other.standing,
                Math.max(waitedMillis, other.waitedMillis),
                Math.max(idleMillis, other.idleMillis),
                Math.max(silentMillis, other.silentMillis),
                Math.max(absentMillis, other.absentMillis));
    }

    /** How much of its grace the source has used. */
    long usedMillis() {
        return Math.min(waitedMillis, idleMillis);
    }
}
