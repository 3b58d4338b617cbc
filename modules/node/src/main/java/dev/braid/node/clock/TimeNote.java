package dev.braid.node.clock;

import dev.braid.platform.NodeClock.Skip;
import dev.braid.platform.Uptime;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a node keeps on disk about its time.
 *
 * @param millis its time as it wrote this
 * @param anchors its own machine's and its witnesses'. Any of those that stays up can carry the time on.
 */
record TimeNote(long millis, List<Anchor> anchors, List<Skip> skips, boolean isProvisional) {
    private static final int VERSION = 1;

    /** A machine's uptime, and this node's time at that moment. */
    record Anchor(Uptime uptime, long millis) {}

    /** The node's time by a machine's present uptime, unless that has booted since. */
    OptionalLong carriedTo(Uptime now) {
        return anchors.stream()
                .filter(anchor -> now.follows(anchor.uptime))
                .mapToLong(anchor -> anchor.millis + now.millis() - anchor.uptime.millis())
                .findFirst();
    }

    static TimeNote read(WireReader in) {
        if (in.u8() != VERSION) throw new MalformedException("the note of the time needs a newer release of Braid");
        long millis = in.i64();
        var anchors = new ArrayList<Anchor>();
        for (long left = in.varint(); left > 0; left--)
            anchors.add(new Anchor(new Uptime(in.i64(), in.i64()), in.i64()));
        var skips = new ArrayList<Skip>();
        for (long left = in.varint(); left > 0; left--) skips.add(new Skip(in.i64(), in.i64()));
        return new TimeNote(millis, anchors, skips, in.bool());
    }

    void write(WireWriter out) {
        out.u8(VERSION).i64(millis).varint(anchors.size());
        for (Anchor anchor : anchors)
            out.i64(anchor.uptime.boot()).i64(anchor.uptime.millis()).i64(anchor.millis);
        out.varint(skips.size());
        for (Skip skip : skips) out.i64(skip.fromWindow()).i64(skip.toWindow());
        out.bool(isProvisional);
    }
}
