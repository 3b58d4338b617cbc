package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A recent state of a table that has no shares. With the trios' logs since, it gives the table at any later window, so no replica
 * holds anything that can't be replaced.
 *
 * @param fromWindow the first in which the table must take changes
 * @param rightFromWindow the first in which all its rows are right, or 0 for the table's beginning
 * @param inputFromWindow the oldest input that those changes depend on
 * @param regional whether each region's checkpoints have just its own keys. Those of a region that is left out stay for its return.
 * @param lackingSites it lacks some of their rows, sorted
 * @param skippedSites those of them whose present absence it has passed. An earlier baseline may still bring those rows back.
 * @param replayable whether its version would come to the same rows from the table's beginning
 * @param rewinds the regions that start earlier than the rest
 * @param missed what its version's first baseline lacked. Later ones keep it, since a frame must never change.
 */
public record Baseline(
        long fromWindow,
        long rightFromWindow,
        long inputFromWindow,
        boolean regional,
        List<Checkpoint> checkpoints,
        List<String> lackingSites,
        List<String> skippedSites,
        boolean replayable,
        List<Rewind> rewinds,
        @Nullable MissedArrivals missed) {
    public Baseline {
        // Release 0.5 stored none.
        rewinds = Objects.requireNonNullElse(rewinds, List.of());
        skippedSites = Objects.requireNonNullElse(skippedSites, lackingSites);
    }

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

    /** A region that was left out takes its changes from where its own checkpoints lie. Only its own trios need to have that input. */
    public record Rewind(String region, long fromWindow, long inputFromWindow) {
        public Rewind replayingMore(long windows, Table table) {
            return new Rewind(
                    region,
                    Math.max(fromWindow - windows, table.firstSeenIn()),
                    Math.max(inputFromWindow - windows, table.inputFromWindow()));
        }
    }

    /** The table while it was empty. */
    public static Baseline beginning(Table table, boolean regional) {
        return new Baseline(
                table.firstSeenIn(),
                0,
                table.inputFromWindow(),
                regional,
                List.of(),
                List.of(),
                List.of(),
                true,
                List.of(),
                null);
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
                fromWindow,
                rightFromWindow,
                inputFromWindow,
                regional,
                changed,
                lackingSites,
                skippedSites,
                replayable,
                rewinds,
                missed);
    }

    /** As a replica in this zone starts from it. */
    public Baseline in(String zone) {
        for (Rewind rewind : rewinds)
            if (rewind.region().equals(zone))
                return new Baseline(
                        rewind.fromWindow(),
                        rightFromWindow,
                        rewind.inputFromWindow(),
                        regional,
                        checkpoints,
                        lackingSites,
                        skippedSites,
                        replayable,
                        List.of(),
                        missed);
        return this;
    }

    /** With a rewind that brings back all that it lacks of these sites. */
    public Baseline rewinding(Rewind added, List<String> sites) {
        long rightFrom = checkpointsFor(List.of(added.region())).stream()
                .mapToLong(Checkpoint::window)
                .reduce(rightFromWindow, Math::max);
        return new Baseline(
                fromWindow,
                rightFrom,
                inputFromWindow,
                regional,
                checkpoints,
                lackingSites.stream().filter(site -> !sites.contains(site)).toList(),
                skippedSites.stream().filter(site -> !sites.contains(site)).toList(),
                false,
                Stream.concat(rewinds.stream().filter(old -> !old.region().equals(added.region())), Stream.of(added))
                        .toList(),
                missed);
    }

    /** For a table that its input would fill with further rows of these sites. */
    public Baseline lacking(List<String> sites) {
        List<String> all = Stream.concat(lackingSites.stream(), sites.stream())
                .distinct()
                .sorted()
                .toList();
        return new Baseline(
                fromWindow,
                rightFromWindow,
                inputFromWindow,
                regional,
                checkpoints,
                all,
                skippedSites,
                false,
                rewinds,
                missed);
    }

    /** Puts first the baseline that gives the most rows of the sites that count. An old gap is no reason to add another. */
    public static Comparator<Baseline> byGapsBesides(Collection<String> leftOut) {
        return Comparator.comparingLong((Baseline baseline) -> countBesides(baseline.skippedSites, leftOut))
                .thenComparingLong(baseline -> countBesides(baseline.lackingSites, leftOut));
    }

    private static long countBesides(List<String> sites, Collection<String> leftOut) {
        return sites.stream().filter(site -> !leftOut.contains(site)).count();
    }

    /** Puts first the baseline that a site's return would go back to, while the other left-out sites stay away. */
    public static Comparator<Baseline> forReturnOf(String site, List<String> leftOut) {
        List<String> away =
                leftOut.stream().filter(other -> !other.equals(site)).toList();
        return Comparator.comparing((Baseline baseline) -> baseline.skippedSites.contains(site))
                .thenComparing(byGapsBesides(away))
                .thenComparingLong(baseline -> -baseline.fromWindow);
    }

    /** For a version that leaves these sites out. What it skips of any other is lost by then. */
    public Baseline asReserve(List<String> leftOut) {
        return new Baseline(
                fromWindow,
                rightFromWindow,
                inputFromWindow,
                regional,
                checkpoints,
                lackingSites,
                skippedSites.stream().filter(leftOut::contains).toList(),
                false,
                rewinds,
                missed);
    }

    /** The same checkpoints, with the changes of so many earlier windows applied again. */
    public Baseline replayingMore(long windows, Table table) {
        return new Baseline(
                fromWindow - windows,
                rightFromWindow,
                Math.max(inputFromWindow - windows, table.inputFromWindow()),
                regional,
                checkpoints,
                lackingSites,
                skippedSites,
                false,
                rewinds.stream()
                        .map(rewind -> rewind.replayingMore(windows, table))
                        .toList(),
                missed);
    }

    /** The first window whose arrivals its checkpoints may lack, if its version has this lateness. */
    public long lacksArrivalsFrom(long latenessWindows) {
        return missed != null && missed.firstWindow() == fromWindow - 1
                ? missed.arrivedFrom()
                : fromWindow - 1 + latenessWindows;
    }

    public Baseline missing(@Nullable MissedArrivals arrivals) {
        return new Baseline(
                fromWindow,
                arrivals == null ? rightFromWindow : Math.max(rightFromWindow, arrivals.takenBy()),
                inputFromWindow,
                regional,
                checkpoints,
                lackingSites,
                skippedSites,
                replayable && arrivals == null,
                rewinds,
                arrivals);
    }
}
