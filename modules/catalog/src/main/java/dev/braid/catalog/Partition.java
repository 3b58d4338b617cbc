package dev.braid.catalog;

import dev.braid.operators.plan.KeyRange;

/**
 * A share of a stage's work. The zone is a trio's name for a site stage, a region's for a region stage, or else empty.
 *
 * @param variant {@linkplain Zones#variant names} the left-out sites whose rows would reach it. The catalog places only variant 0, and each
 *     of those replicas runs the variants that its query's epochs need.
 */
public record Partition(long query, int stage, String zone, int slice, int slices, long variant) {
    public Partition(long query, int stage, String zone, int slice, int slices) {
        this(query, stage, zone, slice, slices, 0);
    }

    public Partition inVariant(long other) {
        return other == variant ? this : new Partition(query, stage, zone, slice, slices, other);
    }

    /** As the catalog has it. */
    public Partition placed() {
        return inVariant(0);
    }

    /** The same share of another query with the same stages: a shared job, or one of its members. */
    public Partition of(long otherQuery) {
        return new Partition(otherQuery, stage, zone, slice, slices, variant);
    }

    /** The same share of another zone. */
    public Partition in(String otherZone) {
        return new Partition(query, stage, otherZone, slice, slices, variant);
    }

    public KeyRange range() {
        return new KeyRange(slice, slices);
    }

    /** Another share of the same zone. */
    public Partition with(KeyRange range) {
        return new Partition(query, stage, zone, range.slice(), range.slices(), variant);
    }

    /** Whether two slices of one zone have keys in common. */
    public boolean overlaps(Partition other) {
        return range().overlaps(other.range());
    }
}
