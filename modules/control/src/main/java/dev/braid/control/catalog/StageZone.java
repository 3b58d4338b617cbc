package dev.braid.control.catalog;

import dev.braid.catalog.Partition;

/** One zone of a stage, however it is sliced. */
public record StageZone(long query, int stage, String zone) {
    public static StageZone of(Partition partition) {
        return new StageZone(partition.query(), partition.stage(), partition.zone());
    }
}
