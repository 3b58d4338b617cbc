package dev.braid.control.catalog;

import dev.braid.catalog.Partition;
import java.util.List;

/**
 * A change of replicas within one zone of a stage. The joiners catch up without serving; then, in one version, they
 * start to serve and the leavers go.
 */
public record Move(List<ReplicaId> joiners, List<ReplicaId> leavers, Cause cause, String reason, long sinceMillis) {
    /** Stored by ordinal: add at the end. */
    public enum Cause {
        REPAIR,
        IMPROVEMENT,
        RESLICE
    }

    public Partition partition() {
        return joiners.getFirst().partition();
    }

    /** Whether a joiner has some of this slice's keys, but is another slice. No two such may serve. */
    public boolean displaces(Partition slice) {
        return Draft.sameZone(partition(), slice)
                && joiners.stream()
                        .map(ReplicaId::partition)
                        .anyMatch(own -> own.overlaps(slice) && !own.equals(slice));
    }

    /** Whether it splits or merges this slice's keys, or makes this slice by doing so. */
    public boolean reslices(Partition slice) {
        return cause == Cause.RESLICE
                && Draft.sameZone(partition(), slice)
                && joiners.stream().anyMatch(joiner -> joiner.partition().overlaps(slice));
    }

    /** Whether it gives this slice's keys to smaller ones. */
    public boolean splits(Partition slice) {
        return reslices(slice) && partition().slices() > slice.slices();
    }
}
