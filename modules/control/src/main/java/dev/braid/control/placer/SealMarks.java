package dev.braid.control.placer;

import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.messaging.Seconds;
import dev.braid.wire.Windows;
import org.jspecify.annotations.Nullable;

/**
 * Notes in the catalog how far each trio has sealed, so that one whose disks are lost can't take itself for new. Every
 * version is written on every node, so a mark moves only as it must to stay ahead of an empty disk, and of a member that
 * is away.
 */
final class SealMarks {
    /** Longer than a restart takes. */
    private static final long AWAY_WINDOWS = 10;

    private SealMarks() {}

    static void advance(ClusterState state, Draft draft, ClusterView view) {
        draft.inputs.replaceAll(feed -> advanced(feed, draft.topology.trio(feed.trio()), view));
    }

    private static TrioInput advanced(TrioInput feed, Trio trio, ClusterView view) {
        long sealedAtTwo = trio.members().stream()
                .mapToLong(member -> sealedBefore(view.report(member), trio))
                .sorted()
                .toArray()[1];
        if (sealedAtTwo <= feed.firstWindow()) return feed;
        long missed = 0;
        for (NodeId member : trio.members()) missed = Math.max(missed, missedWindows(member, trio, sealedAtTwo, view));
        boolean due =
                feed.sealedBefore() == 0 || (missed >= AWAY_WINDOWS && sealedAtTwo - feed.sealedBefore() > missed / 2);
        return due ? feed.withSealedBefore(sealedAtTwo) : feed;
    }

    private static long missedWindows(NodeId member, Trio trio, long sealedBefore, ClusterView view) {
        NodeReport report = view.report(member);
        // After a pause of the placer, what it last heard of a member says nothing of where that is now.
        if (view.health(member) == Health.UNKNOWN) return 0;
        if (report == null) return Seconds.toMillis(view.silentNanos(member)) / Windows.LENGTH_MILLIS;
        long own = sealedBefore(report, trio);
        return own == 0
                ? report.upMillis() / Windows.LENGTH_MILLIS
                : sealedBefore - own - Seconds.toMillis(view.reportAgeNanos(member)) / Windows.LENGTH_MILLIS;
    }

    /** 0 unless the member is up and has merged. */
    private static long sealedBefore(@Nullable NodeReport report, Trio trio) {
        return report == null ? 0 : report.sealedBefore().getOrDefault(trio.name(), 0L);
    }
}
