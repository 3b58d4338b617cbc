package dev.braid.catalog;

/** A share of a stage's work. The zone is a trio's name for a site stage, a region's for a region stage, or else empty. */
public record Partition(long query, int stage, String zone, int slice, int slices) {
    /** The same share of another query with the same stages: a shared job, or one of its members. */
    public Partition of(long otherQuery) {
        return new Partition(otherQuery, stage, zone, slice, slices);
    }

    /** Whether two slices of one zone have keys in common. Each is a range of the keys' hash. */
    public boolean overlaps(Partition other) {
        return slice * other.slices < (other.slice + 1) * slices && other.slice * slices < (slice + 1) * other.slices;
    }
}
