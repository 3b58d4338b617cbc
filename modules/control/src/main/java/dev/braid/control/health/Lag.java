package dev.braid.control.health;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.replica.Replicas;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads from the reports how far behind things are. Empty means that nobody who would know has reported. */
public final class Lag {
    public static final int ON_TIME_WINDOWS = 2;

    private static final long TOGETHER_NANOS = Seconds.nanos(1);

    private static final long LEAST_FREE_BYTES = 1L << 30;

    private Lag() {}

    /** How many ended windows the trio's foremost member has not sealed. */
    public static OptionalLong sealsBehind(ClusterView view, Trio trio) {
        LongStream.Builder behind = LongStream.builder();
        ToLongFunction<NodeId> sealedBefore = member -> view.report(member) instanceof NodeReport report
                ? report.sealedBefore().getOrDefault(trio.name(), 0L)
                : 0;
        List<NodeId> knowing = trio.members().stream()
                .filter(member -> sealedBefore.applyAsLong(member) > 0)
                .toList();
        for (NodeId member : freshest(view, knowing))
            behind.add(view.windowsBehind(member, sealedBefore.applyAsLong(member)));
        return behind.build().min();
    }

    public static boolean sealsOnTime(ClusterView view, Trio trio) {
        return sealsWithin(view, trio, ON_TIME_WINDOWS);
    }

    /** Whether it is no later than sound probes may make it, by using all the grace that its site's streams give them. */
    public static boolean sealsWithinGrace(ClusterView view, Catalog catalog, Trio trio) {
        List<String> streams = catalog.topology().site(trio.site()).streams();
        long graceMillis = catalog.streams().stream()
                .filter(stream -> streams.contains(stream.name()))
                .mapToLong(StreamDefinition::graceMillis)
                .max()
                .orElse(0);
        return sealsWithin(view, trio, ON_TIME_WINDOWS + graceMillis / Windows.LENGTH_MILLIS);
    }

    private static boolean sealsWithin(ClusterView view, Trio trio, long windows) {
        return !trio.members().stream().allMatch(view::isOverdue)
                && sealsBehind(view, trio).orElse(Long.MAX_VALUE) <= windows;
    }

    /** Whether it could seal, and only gives some sources the time that they were promised. */
    public static boolean awaitsALease(ClusterView view, Trio trio) {
        List<NodeReport> reports = trio.members().stream()
                .filter(member -> !view.isOverdue(member))
                .map(view::report)
                .filter(Objects::nonNull)
                .toList();
        return reports.size() > trio.members().size() / 2
                && reports.stream()
                        .anyMatch(report -> report.triosAwaitingLeases().contains(trio.name()));
    }

    /** Whether so many of its members' disks are full that it refuses batches. */
    public static boolean isFull(ClusterView view, Trio trio) {
        return isSo(trio, member -> view.warns(member, "ingest-disk-full"));
    }

    /** The same, or it soon will. A forecast alone may come from one burst. */
    public static boolean isFillingUp(ClusterView view, Trio trio) {
        return isSo(
                trio,
                member -> view.warns(member, "ingest-disk-full")
                        || (view.warns(member, "ingest-disk-filling")
                                && view.report(member) instanceof NodeReport report
                                && report.freeDiskBytes() < LEAST_FREE_BYTES));
    }

    private static boolean isSo(Trio trio, Predicate<NodeId> holds) {
        return trio.members().stream().filter(holds).count()
                >= Math.min(2, trio.members().size());
    }

    /** For how long the trio is not known to have sealed a window, or 0 while it seals on time. */
    public static long silentMillis(ClusterView view, Trio trio) {
        if (sealsOnTime(view, trio)) return 0;
        long sealedBefore = sealedBefore(view, trio);
        return sealedBefore == 0
                ? Seconds.toMillis(view.watchedNanos())
                : view.millis() - Windows.endMillis(sealedBefore);
    }

    /** The first window that no member has reported as sealed, or 0. */
    public static long sealedBefore(ClusterView view, Trio trio) {
        long window = 0;
        for (NodeId member : trio.members())
            if (view.lastReport(member) instanceof NodeReport report)
                window = Math.max(window, report.sealedBefore().getOrDefault(trio.name(), 0L));
        return window;
    }

    /** The oldest window that some member reports to have, or 0 if none tells. */
    public static long keptFrom(ClusterView view, Trio trio) {
        return trio.members().stream()
                .map(member -> view.report(member) instanceof NodeReport report
                        ? report.keptFrom().get(trio.name())
                        : null)
                .filter(Objects::nonNull)
                .min(Long::compare)
                .orElse(0L);
    }

    /** The first window from which these trios have all their rows for a plan. One may have given windows up, which the catalog doesn't tell. */
    public static long keptFrom(ClusterView view, Catalog catalog, QueryPlan plan, List<String> trios) {
        long kept = 0;
        for (TrioInput feed : catalog.inputs()) {
            if (!trios.contains(feed.trio())) continue;
            long reported = keptFrom(view, catalog.topology().trio(feed.trio()));
            if (reported > feed.firstWindowOf(catalog.topology(), plan)) kept = Math.max(kept, reported);
        }
        return kept;
    }

    /** How many ended windows of a version the site's foremost gateway lacks. */
    public static OptionalLong resultsBehind(ClusterView view, Site site, Query query) {
        LongStream.Builder behind = LongStream.builder();
        for (NodeId node : freshest(view, site.nodes().stream().map(Node::id).toList())) {
            Results.Standing standing =
                    Objects.requireNonNull(view.report(node)).standing(query.id());
            if (standing != null)
                behind.add(
                        standing.nextWindow() >= query.endWindow()
                                ? 0
                                : view.windowsBehind(
                                        node,
                                        standing.nextWindow() + query.plan().latenessWindows()));
        }
        return behind.build().min();
    }

    /** The first window of a version that no console node is known to have. */
    public static long nextResult(ClusterView view, Topology topology, Query version) {
        return topology.sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .mapToLong(node -> view.lastReport(node.id()) instanceof NodeReport report
                                && report.standing(version.id()) instanceof Results.Standing standing
                        ? standing.nextWindow()
                        : 0)
                .reduce(version.firstWindow(), Math::max);
    }

    /** Whether a query has yet to reach the time of its creation, and raw history has what it needs on the way. */
    public static boolean replaysHistory(ClusterView view, ClusterState state, Query version) {
        if (state.catalog().findJob(version.id()) instanceof SharedJob job)
            return job.members().stream()
                    .allMatch(id -> state.findQuery(id) instanceof Query member && replaysHistory(view, state, member));
        long created = version.lineage().createdWindow();
        if (version.firstWindow() >= created) return false;
        long next = nextResult(view, state.topology(), version);
        return next < created
                && state.catalog().oldestHistory(Windows.of(view.millis()), version.plan())
                        <= Math.max(next, state.catalog().safeBeforeWindow());
    }

    /** How many ended windows a replica has not finished. */
    public static OptionalLong replicaBehind(ClusterView view, Query query, ReplicaId copy) {
        return behind(view, query, copy, view.report(copy));
    }

    /** The same by the variants that the query reads, since a shared job's replica may be held up only for another member. */
    public static OptionalLong replicaBehindFor(ClusterView view, Topology topology, Query query, ReplicaId copy) {
        if (!(view.report(copy.node()) instanceof NodeReport node)) return OptionalLong.empty();
        Partition placed = copy.partition();
        List<Partition> read = query.epochs().stream()
                .map(epoch -> placed.inVariant(Zones.variant(topology, epoch, placed.stage(), placed.zone())))
                .toList();
        return behind(
                view,
                query,
                copy,
                node.replicas().stream()
                        .filter(report -> read.contains(report.partition()) && report.failure() == null)
                        .findFirst()
                        .orElse(null));
    }

    private static OptionalLong behind(
            ClusterView view, Query query, ReplicaId copy, Replicas.@Nullable Report report) {
        if (report == null || report.nextWindow() == 0) return OptionalLong.empty();
        return OptionalLong.of(
                report.nextWindow() >= query.endWindow() ? 0 : view.windowsBehind(copy, report.nextWindow()));
    }

    /** An older report that all was well must not hide a newer one that it isn't. */
    private static List<NodeId> freshest(ClusterView view, List<NodeId> nodes) {
        List<NodeId> reporting =
                nodes.stream().filter(node -> view.report(node) != null).toList();
        long least = reporting.stream().mapToLong(view::reportAgeNanos).min().orElse(0);
        return reporting.stream()
                .filter(node -> view.reportAgeNanos(node) <= least + TOGETHER_NANOS)
                .toList();
    }

    /**
     * A version's results before this window have been on the disks of two console nodes, or on one for {@code keepWindows}, after
     * which a second copy is of no use. Without consoles, it is the present.
     */
    public static long resultsSafeBefore(ClusterView view, Topology topology, Query version, long keepWindows) {
        long[] safe = topology.sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .mapToLong(node -> view.lastReport(node.id()) instanceof NodeReport report
                                && report.standing(version.id()) instanceof Results.Standing standing
                        ? standing.safeBeforeWindow()
                        : 0)
                .sorted()
                .toArray();
        long present = view.present(version.plan());
        if (safe.length == 0) return present;
        return Math.max(safe[Math.max(0, safe.length - 2)], Math.min(safe[safe.length - 1], present) - keepWindows);
    }
}
