package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** How long a site that queries have left out must keep up before they take it back. Each outage holds their windows, so it grows with each. A new placer starts afresh. */
final class Probations {
    /** After a second outage. There is none after the first. */
    private static final long SHORTEST_MILLIS = 10_000;

    private static final long LONGEST_MILLIS = 600_000;
    /** A site that keeps up for this long has its outages forgotten. */
    private static final long FORGIVEN_MILLIS = 1_800_000;

    private static final class Conduct {
        long probationMillis;
        long soundSinceMillis;
        boolean isOut = true;
    }

    private final ClusterView view;
    private final Map<String, Conduct> sites = new HashMap<>();

    Probations(ClusterView view) {
        this.view = view;
    }

    void review(ClusterState state) {
        Set<String> leftOut = state.catalog().queries().stream()
                .filter(query -> query.isOpen() && query.plan().options().leavesSitesOut())
                .map(Query::leftOutSites)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        // An operator who resumes a site has judged it.
        state.suspendedSites().forEach(leftOut::remove);
        state.suspendedSites().forEach(sites::remove);
        for (Site site : state.topology().sites()) {
            Conduct conduct = sites.get(site.name());
            if (conduct == null && !leftOut.contains(site.name())) continue;
            boolean keepsUp =
                    state.openTrios(site).stream().allMatch(trio -> Lag.sealsWithinGrace(view, state.catalog(), trio));
            if (conduct == null) {
                if (!keepsUp) sites.put(site.name(), new Conduct());
            } else if (keepsUp && conduct.isOut) {
                conduct.isOut = false;
                conduct.soundSinceMillis = view.millis();
            } else if (!keepsUp && !conduct.isOut && leftOut.contains(site.name())) {
                conduct.isOut = true;
                conduct.probationMillis = Math.clamp(2 * conduct.probationMillis, SHORTEST_MILLIS, LONGEST_MILLIS);
            }
        }
        sites.values()
                .removeIf(conduct -> !conduct.isOut && view.millis() - conduct.soundSinceMillis > FORGIVEN_MILLIS);
    }

    boolean lasts(String site) {
        return sites.get(site) instanceof Conduct conduct
                && (conduct.isOut || view.millis() - conduct.soundSinceMillis < conduct.probationMillis);
    }
}
