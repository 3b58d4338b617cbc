package dev.braid.overlay.routing;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells others about itself as a relay. It speaks of regions, not sites or machines, so its size doesn't
 * grow with the cluster.
 */
record Report(long spareBytesPerSecond, List<Report.Leg> legs) {
    /** The direct paths from the node to a region. */
    record Leg(int region, boolean up, boolean congested, int roundTripMillis, int lossPercent, int ageSeconds) {}

    static final int MAX_LEGS = 64;
    static final int MAX_VALUE = 16_000;

    static Report read(WireReader in) {
        return new Report(
                in.bounded(Integer.MAX_VALUE),
                in.list(r -> new Leg(
                        r.i32(), r.bool(), r.bool(), r.bounded(MAX_VALUE), r.bounded(100), r.bounded(MAX_VALUE))));
    }

    WireWriter write(WireWriter out) {
        return out.varint(spareBytesPerSecond)
                .list(
                        legs,
                        (w, leg) -> w.i32(leg.region)
                                .bool(leg.up)
                                .bool(leg.congested)
                                .varint(leg.roundTripMillis)
                                .varint(leg.lossPercent)
                                .varint(leg.ageSeconds));
    }

    @Nullable
    Leg to(String region) {
        for (Leg leg : legs) if (leg.region == region.hashCode()) return leg;
        return null;
    }
}
