package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import java.util.Collection;
import java.util.List;

/**
 * A recent state of a table that has no shares. With the trios' logs since, it gives the table at any later window, so no replica
 * holds anything that can't be replaced. Applying a change to a LATEST again does no harm, so only those of panes have checkpoints of one window.
 *
 * @param fromWindow the first in which the table must take changes
 * @param rightFromWindow the first in which all its rows are right, or 0 for the table's beginning
 * @param inputFromWindow the oldest input that those changes depend on
 * @param regional whether each region's checkpoints have just its own keys. Those of a region that is left out stay for its return.
 * @param absentSites it has none of their rows, sorted
 * @param lackingSites it lacks some of their rows, sorted
 * @param replayable whether its version would come to the same rows from the table's beginning
 */
public record Baseline(
        long fromWindow,
        long rightFromWindow,
        long inputFromWindow,
        boolean regional,
        List<Checkpoint> checkpoints,
        List<String> absentSites,
        List<String> lackingSites,
        boolean replayable) {
    /**
     * A partition's state before a window, and the nodes that keep it on disk.
     *
     * @param operator the one in that state that has the table's rows
     */
    public record Checkpoint(Partition partition, int operator, long window, List<NodeId> holders) {
        public String zone() {
            return partition.zone();
        }

        public Checkpoint heldBy(List<NodeId> nodes) {
            return new Checkpoint(partition, operator, window, nodes);
        }
    }

    /** The table while it was empty. */
    public static Baseline beginning(Table table, boolean regional) {
        return new Baseline(
                table.firstSeenIn(), 0, table.inputFromWindow(), regional, List.of(), List.of(), List.of(), true);
    }

    public boolean isBeginning() {
        return rightFromWindow == 0;
    }

    /** Those that a table in these regions takes its rows from. */
    public List<Checkpoint> checkpointsFor(Collection<String> regions) {
        return checkpoints.stream()
                .filter(checkpoint -> !regional || regions.contains(checkpoint.zone()))
                .toList();
    }

    public Baseline with(List<Checkpoint> changed) {
        return new Baseline(
                fromWindow, rightFromWindow, inputFromWindow, regional, changed, absentSites, lackingSites, replayable);
    }

    public Baseline replayable(boolean changed) {
        return new Baseline(
                fromWindow,
                rightFromWindow,
                inputFromWindow,
                regional,
                checkpoints,
                absentSites,
                lackingSites,
                changed);
    }

    /** The same checkpoints, with the changes of so many earlier windows applied again. */
    public Baseline replayingMore(long windows, Table table) {
        return new Baseline(
                fromWindow - windows,
                rightFromWindow,
                Math.max(inputFromWindow - windows, table.inputFromWindow()),
                regional,
                checkpoints,
                absentSites,
                lackingSites,
                false);
    }
}
