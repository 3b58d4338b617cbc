package dev.braid.ingest.store;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a member notes about the trio's disks. It follows each note of progress, where release 0.3 passes over it.
 *
 * @param lacksBefore this disk may lack batches of earlier windows that its member once acknowledged
 * @param closedByAllBefore each of the three members has had every earlier window closed on its disk
 * @param lostBefore two disks that are gone may have sealed any earlier window
 * @param origin where this member last knew its log to be current
 * @param stoppedRun names the process that wrote this, if that had been told to end, or is 0
 * @param resealedBefore the trio has gone on from old disks, and so may lack batches of any earlier window
 */
public record Reach(
        long lacksBefore,
        long closedByAllBefore,
        long lostBefore,
        Origin origin,
        int stoppedRun,
        long resealedBefore,
        ColdStarts coldStarts,
        JointStarts jointStarts) {
    /** A segment's number, and its file's {@linkplain dev.braid.platform.Disk#birth birth}. */
    public record Origin(long segment, long birth) {
        public static final Origin UNKNOWN = new Origin(0, 0);
    }

    static @Nullable Reach readIfAny(WireReader in) {
        if (in.remaining() == 0) return null;
        long lacksBefore = in.varint(), closedByAllBefore = in.varint();
        // Release 0.5 wrote no more.
        if (in.remaining() == 0)
            return new Reach(
                    lacksBefore, closedByAllBefore, 0, Origin.UNKNOWN, 0, 0, ColdStarts.NONE, JointStarts.NONE);
        return new Reach(
                lacksBefore,
                closedByAllBefore,
                in.varint(),
                new Origin(in.varint(), in.i64()),
                in.remaining() == 0 ? 0 : in.i32(),
                in.remaining() == 0 ? 0 : in.varint(),
                in.remaining() == 0 ? ColdStarts.NONE : ColdStarts.read(in),
                in.remaining() == 0 ? JointStarts.NONE : JointStarts.read(in));
    }

    void write(WireWriter out) {
        out.varint(lacksBefore)
                .varint(closedByAllBefore)
                .varint(lostBefore)
                .varint(origin.segment)
                .i64(origin.birth);
        coldStarts.write(out.i32(stoppedRun).varint(resealedBefore));
        jointStarts.write(out);
    }
}
