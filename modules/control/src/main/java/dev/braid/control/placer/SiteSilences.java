package dev.braid.control.placer;

import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.SiteSilence;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.messaging.Seconds;

/** Notes in the catalog since when whole sites have been silent, or the next placer would take a retired site for one that has just failed. */
final class SiteSilences {
    private static final long NOTED_NANOS = Seconds.nanos(30);

    /** The placer's clock moves a little, which is not worth a version. */
    private static final long SLACK_MILLIS = 1000;

    private SiteSilences() {}

    static void advance(ClusterState state, Draft draft, ClusterView view) {
        draft.silences.clear();
        for (Site site : state.topology().sites()) {
            SiteSilence noted = state.findSilence(site.name());
            // Those that have yet to be asked say nothing either way.
            long silentNanos = site.nodes().stream()
                    .filter(node -> noted == null
                            || view.health(node.id()) != Health.UNKNOWN
                            || view.lastReport(node.id()) != null)
                    .mapToLong(node -> view.silentNanos(node.id()))
                    .min()
                    .orElse(Long.MAX_VALUE);
            if (silentNanos < NOTED_NANOS) continue;
            long since = view.millis() - Seconds.toMillis(silentNanos);
            draft.silences.add(
                    noted != null && since <= noted.sinceMillis() + SLACK_MILLIS
                            ? noted
                            : new SiteSilence(site.name(), since));
        }
    }
}
