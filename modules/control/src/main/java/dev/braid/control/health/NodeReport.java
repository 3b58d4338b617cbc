package dev.braid.control.health;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.control.upgrade.Readiness;
import dev.braid.control.witness.Testimony;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Seating;
import dev.braid.ingest.TrioState;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Routes;
import dev.braid.platform.Hardware;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.results.HistoryGaps;
import dev.braid.results.Results;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of itself.
 *
 * @param version the catalog version that all the rest reflects
 * @param settled whether its trios' batches and tables all have their copies
 * @param fenced the members that its trios have fenced off
 * @param logFitsFromWindow its logs are about to outgrow their size unless earlier windows go, or 0
 * @param sealedBefore for each of its trios
 * @param keptCheckpoints see {@link Replicas#keptCheckpoints}
 * @param historyGaps null while it doesn't know
 * @param standings of the versions that run, and of those whose windows its history has yet to save
 * @param details sent less often than the rest
 * @param stallMillis how late its timers have run lately, on average
 * @param upMillis how long its process has run, which is as far back as it remembers for certain
 * @param roomForSiteStages see {@link Replicas#roomForSiteStages}
 * @param notStoring the members of its trios that can't take a copy as far as it knows, itself included
 * @param keptFrom the oldest window that it has of each trio whose log it has merged
 * @param marks see {@link Ingest#marks}
 * @param settledTrios those that are settled, if not all are
 * @param release the version of Braid that it runs
 * @param readiness null unless it has a standby
 * @param buckets for those of its trios that have something to say of theirs
 * @param peersAwayMillis see {@link Ingest#peersAwayMillis}
 */
public record NodeReport(
        long version,
        long wallMillis,
        int loadPercent,
        FrameStreams.Strain strain,
        boolean ready,
        boolean settled,
        List<NodeId> fenced,
        long logFitsFromWindow,
        long freeDiskBytes,
        long resultsSafeBefore,
        SortedMap<String, Long> sealedBefore,
        List<Replicas.Report> replicas,
        List<Replicas.Kept> keptCheckpoints,
        @Nullable HistoryGaps historyGaps,
        List<Results.Standing> standings,
        @Nullable Details details,
        long stallMillis,
        long heapBytes,
        long upMillis,
        List<Testimony> testimonies,
        int roomForSiteStages,
        List<NodeId> notStoring,
        SortedMap<String, Long> keptFrom,
        SortedMap<String, Long> marks,
        List<String> settledTrios,
        String release,
        @Nullable Readiness readiness,
        SortedMap<String, BucketNews> buckets,
        Hardware hardware,
        Ingest.LogSpace logSpace,
        SortedMap<NodeId, Long> peersAwayMillis,
        Seating seating,
        List<Replicas.MissingShare> missingShares,
        List<String> triosAwaitingLeases) {

    /** No version has this id. Its standing is for all that have no replicas, and is there only if the node lacks some of their windows. */
    public static final long ENDED_VERSIONS = 0;

    /** What is wrong here, and what the network looks like from here. */
    public record Details(List<Warning> warnings, List<Routes.Link> links, List<Routes.Flow> detours) {}

    /**
     * See {@link TrioState}.
     *
     * @param heavyMicros the load from which the trio should fill its shards
     */
    public record BucketNews(
            TrioState.@Nullable Decision decision, List<Integer> loads, int ableShards, int heavyMicros) {
        public static final BucketNews NONE = new BucketNews(null, List.of(), 1, Integer.MAX_VALUE);
    }

    public BucketNews newsOf(String trio) {
        return buckets.getOrDefault(trio, BucketNews.NONE);
    }

    /** If so, it would take a seat in that trio for the one that it has, and not merge. */
    public boolean holdsASeatIn(String trio) {
        return sealedBefore.containsKey(trio) || seating.moves().containsKey(trio);
    }

    public boolean isSettled(String trio) {
        return settled || settledTrios.contains(trio);
    }

    /** Of the variant that matters most now. */
    public Replicas.@Nullable Report replica(Partition partition) {
        for (Replicas.Report report : replicas)
            if (report.partition().placed().equals(partition) && report.failure() == null) return report;
        return null;
    }

    /** Whether a checkpoint is on its disk, as a replica's or because the catalog names it. */
    public boolean holds(Partition partition, long window) {
        return replicas.stream()
                        .anyMatch(report -> report.partition().equals(partition)
                                && report.checkpoints().contains(window))
                || keptCheckpoints.contains(new Replicas.Kept(partition, window));
    }

    public Results.@Nullable Standing standing(long query) {
        for (Results.Standing standing : standings) if (standing.query() == query) return standing;
        return null;
    }

    public @Nullable Testimony testimony(NodeId mate) {
        for (Testimony testimony : testimonies) if (testimony.mate().equals(mate)) return testimony;
        return null;
    }
}
