package dev.braid.control.placer;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the trios of a site that is no longer light all the shards that their machines have room for. {@link BucketMover} fills them once the load is heavy.
 * They stay, so they are there when the load comes back. See journal/shards.md.
 */
final class Sharding {
    private static final Logger LOG = LoggerFactory.getLogger(Sharding.class);

    /** Filing is two fifths of a node's work, so each shard's loop is half idle when the machine is full. */
    private static final double SHARDS_PER_CORE = 0.75;

    private static final int BUSY_PERCENT = 40;

    private Sharding() {}

    static void advance(ClusterState state, Draft draft, ClusterView view) {
        List<Site> busy = state.topology().sites().stream()
                .filter(site -> hasLoad(site, view, BUSY_PERCENT))
                .toList();
        if (busy.isEmpty()) return;
        Map<NodeId, Integer> cores = view.cores(state.topology());
        for (Site site : busy) {
            for (Trio trio : site.activeTrios()) {
                int room = trio.members().stream()
                        .mapToInt(member -> roomAt(member, cores.getOrDefault(member, 1), view))
                        .min()
                        .orElseThrow();
                if (room <= site.buckets().shardsOf(trio.name()).size()
                        || !draft.isOpened(trio.name())
                        || Lag.sealedBefore(view, trio) == 0) continue;
                LOG.info("{} is busy, and is to have {} shards", trio.name(), room);
                Site edited = draft.topology.site(site.name());
                draft.topology = draft.topology.with(edited.withBuckets(
                        edited.buckets().withShards(trio.name(), room, Lag.sealedBefore(view, trio))));
            }
        }
    }

    /** Each shard that has buckets costs a round of syncs and messages in every tick, so they stand empty until this holds. */
    static boolean isHeavy(Site site, ClusterView view) {
        return site.buckets().added().stream().anyMatch(shard -> shard.usedFromWindow() != Shard.UNUSED)
                || hasLoad(site, view, 100);
    }

    /** Whether one of a site's trios has so many percent of a heavy load. */
    private static boolean hasLoad(Site site, ClusterView view, int percent) {
        for (Trio trio : site.trios()) {
            long micros = 0, heavyMicros = Integer.MAX_VALUE;
            for (NodeId member : trio.members())
                if (view.report(member) instanceof NodeReport report) {
                    NodeReport.BucketNews news = report.newsOf(trio.name());
                    for (int load : news.loads()) micros += load;
                    heavyMicros = Math.min(heavyMicros, news.heavyMicros());
                }
            if (micros >= heavyMicros * percent / 100) return true;
        }
        return false;
    }

    private static int roomAt(NodeId member, int cores, ClusterView view) {
        if (!(view.report(member) instanceof NodeReport report)) return 0;
        return Math.clamp(
                Math.min((long) ((double) cores * SHARDS_PER_CORE), report.heapBytes() / Shard.HEAP_BYTES),
                1,
                Shard.MOST);
    }
}
