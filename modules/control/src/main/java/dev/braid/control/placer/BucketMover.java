package dev.braid.control.placer;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.placement.BucketBalance;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans moves of buckets between a site's shards, records what those make of them, and forgets those that no batch can precede. */
final class BucketMover {
    private static final Logger LOG = LoggerFactory.getLogger(BucketMover.class);

    /** Every batch looks through its site's moves. With so many in the retention time, more come only to empty a retired trio or fill a new shard. */
    private static final int MOST_MOVES = 100;

    private final ClusterView view;

    BucketMover(ClusterView view) {
        this.view = view;
    }

    void advance(ClusterState state, Draft draft) {
        for (Site site : state.topology().sites()) {
            if (site.shards().size() < 2) continue;
            Buckets buckets = site.buckets();
            if (buckets.planned() instanceof BucketMove plan) buckets = withOutcome(state, site, plan);
            else if (hasExpiredMove(state, buckets)) buckets = buckets.forgettingOldestMove();
            else buckets = withNextMove(site);
            if (!buckets.equals(site.buckets())) draft.topology = draft.topology.with(site.withBuckets(buckets));
        }
    }

    private Buckets withOutcome(ClusterState state, Site site, BucketMove plan) {
        String trio = Shard.trioOf(plan.oldShard());
        // Only a trio that has lost its disks and given its past up can have let the vote go.
        boolean voteIsLost = Lag.keptFrom(view, state.topology().trio(trio))
                > Math.max(plan.voteWindow(), firstWindowOf(state, trio));
        return news(site)
                .map(NodeReport.BucketNews::decision)
                .filter(decision -> decision != null && decision.move() == plan.window())
                .findFirst()
                .map(decision -> site.buckets().deciding(decision.agreed()))
                .orElse(voteIsLost ? site.buckets().deciding(false) : site.buckets());
    }

    /** Whether both trios refuse a batch from before the oldest move as too old. */
    private boolean hasExpiredMove(ClusterState state, Buckets buckets) {
        if (buckets.moves().isEmpty()) return false;
        BucketMove oldest = buckets.moves().getFirst();
        return Stream.of(oldest.oldShard(), oldest.newShard())
                .map(Shard::trioOf)
                .allMatch(trio ->
                        Lag.keptFrom(view, state.topology().trio(trio)) > oldest.window() + Buckets.REST_WINDOWS);
    }

    private Buckets withNextMove(Site site) {
        Buckets buckets = site.buckets();
        long present = Windows.of(view.millis());
        // The last plan was cancelled if it is no longer listed, and whatever kept a member from it may take a while to
        // pass.
        boolean wasCancelled =
                buckets.moves().isEmpty() || buckets.moves().getLast().window() < buckets.newestPlan();
        if (wasCancelled && present < buckets.newestPlan()) return buckets;
        List<Trio> able = site.trios().stream().filter(this::canAgree).toList();
        for (Trio trio : able) present = Math.max(present, Lag.sealedBefore(view, trio));
        long window = Math.max(present + BucketMove.LEAD_WINDOWS, buckets.newestPlan() + 1);
        boolean isHeavy = Sharding.isHeavy(site, view);
        var balance = new BucketBalance(isHeavy ? site : site.withBuckets(buckets.withoutShards()), loads(site));
        List<String> shards = able.stream()
                .flatMap(trio -> buckets.shardsOf(trio.name()).stream().limit(isHeavy ? ableShards(trio) : 1))
                .toList();
        if (!(balance.next(shards, window) instanceof BucketBalance.Choice choice)) return buckets;
        if (buckets.moves().size() >= MOST_MOVES
                && !balance.isRetired(choice.from())
                && buckets.ownedBy(choice.to()).findAny().isPresent()) return buckets;
        LOG.info(
                "{} buckets are to move from {} to {} at window {}",
                choice.buckets().size(),
                choice.from(),
                choice.to(),
                window);
        return buckets.planning(window, choice.from(), choice.to(), choice.buckets());
    }

    /** It need not seal on time, since one that is overloaded doesn't. */
    private boolean canAgree(Trio trio) {
        return trio.members().stream()
                .allMatch(member -> view.report(member) instanceof NodeReport report
                        && report.sealedBefore().getOrDefault(trio.name(), 0L) > 0
                        && !report.notStoring().contains(member));
    }

    private int ableShards(Trio trio) {
        return trio.members().stream()
                .mapToInt(member -> view.report(member) instanceof NodeReport report
                        ? report.newsOf(trio.name()).ableShards()
                        : 0)
                .min()
                .orElseThrow();
    }

    private long[] loads(Site site) {
        long[] loads = new long[site.buckets().count()];

        news(site).map(NodeReport.BucketNews::loads).forEach(ofMember -> {
            for (int bucket = 0; bucket < Math.min(loads.length, ofMember.size()); bucket++)
                loads[bucket] += ofMember.get(bucket);
        });
        return loads;
    }

    private Stream<NodeReport.BucketNews> news(Site site) {
        return site.trios().stream()
                .flatMap(trio -> trio.members().stream()
                        .map(member -> view.report(member) instanceof NodeReport report
                                ? report.buckets().get(trio.name())
                                : null))
                .filter(Objects::nonNull);
    }

    private static long firstWindowOf(ClusterState state, String trio) {
        return state.catalog().inputs().stream()
                .filter(feed -> feed.trio().equals(trio))
                .findFirst()
                .orElseThrow()
                .firstWindow();
    }
}
