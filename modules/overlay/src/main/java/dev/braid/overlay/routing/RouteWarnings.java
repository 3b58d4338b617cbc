package dev.braid.overlay.routing;

import dev.braid.overlay.Routes;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.link.Peer;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Warning;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Turns the state of the flows into warnings: one for each place that is hard to reach, however many flows go there. */
public final class RouteWarnings {
    private static final long WORTH_TELLING_NANOS = 3 * Nanos.SECOND;

    private RouteWarnings() {}

    public static List<Warning> of(Links links, Geography geography, long wallMillis) {
        var warnings = new ArrayList<>(links.incompatible().warnings());
        var detoured = new TreeMap<String, List<Routes.Flow>>();
        for (Peer peer : links.peers()) {
            Routes.Flow flow = peer.flow();
            if (flow == null || links.incompatible().contains(peer.id())) continue;
            if (peer.unreachableNanos() > WORTH_TELLING_NANOS)
                warnings.add(new Warning(
                        "node-unreachable",
                        peer.id() + " doesn't answer " + geography.self().id() + " on any path",
                        wallMillis - peer.unreachableNanos() / Nanos.MILLI,
                        "its replicas and copies are out of use from here",
                        "check that it runs, has the same cluster secret, and can be reached over UDP at "
                                + peer.node().peer()));
            else if (!flow.paths().isEmpty() && peer.directIsDown()) {
                String place = peer.reach() == Nearness.WORLD
                        ? geography.region(peer.node())
                        : peer.node().site();
                detoured.computeIfAbsent(place, _ -> new ArrayList<>()).add(flow);
            }
        }
        detoured.forEach((place, flows) -> warnings.add(new Warning(
                "link-cut",
                "the direct path from " + geography.self().site() + " to " + place + " is silent",
                flows.stream().mapToLong(Routes.Flow::sinceMillis).min().orElseThrow(),
                "traffic to " + flows.size() + " of its nodes takes a detour",
                "see `braid routes`; traffic returns by itself once the path has been steady for a while")));
        return warnings;
    }
}
