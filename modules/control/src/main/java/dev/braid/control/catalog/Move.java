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

    /** Whether it changes the number of slices of this slice's zone. */
    public boolean reslices(Partition slice) {
        return cause == Cause.RESLICE && Draft.sameZone(partition(), slice);
    }

    /** Whether it gives this slice's zone more slices. */
    public boolean splits(Partition slice) {
        return reslices(slice) && partition().slices() > slice.slices();
    }
}
