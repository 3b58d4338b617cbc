package dev.braid.api;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.LinkHistory;
import dev.braid.overlay.Routes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the answering node can truthfully say of nodes, sites and links. Silence is never taken for health, and a failure
 * is put down to a link only if no dead node explains it. Without the placer's reports, a node knows only its own group.
 */
final class Observations {
    enum SiteHealth {
        UP,
        DEGRADED,
        UNREACHABLE,
        UNKNOWN
    }

    enum LinkState {
        UP,
        DOWN,
        UNKNOWN
    }

    record Link(String from, String to, LinkState state, double roundTripMillis, double loss) {
        static Link of(String from, Routes.Link sample) {
            return new Link(
                    from,
                    sample.toSite(),
                    sample.up() ? LinkState.UP : LinkState.DOWN,
                    sample.roundTripMicros() / 1000.0,
                    sample.loss());
        }
    }

    private final ControlParts context;
    private final ClusterView view;
    private final Topology topology;
    private final boolean wholeCluster;
    private final Map<String, SiteHealth> sites = new HashMap<>();

    Observations(ControlParts context) {
        this.context = context;
        view = context.view();
        topology = context.state().topology();
        wholeCluster = context.placer().isInCharge();
    }

    /** Why this node can't speak for the cluster, or null if it can. */
    @Nullable
    String blindBecause() {
        if (wholeCluster) return null;
        NodeId self = context.channel().self();
        List<Routes.Link> own = context.routes().links();
        String cause = !own.isEmpty() && own.stream().noneMatch(Routes.Link::up)
                ? " reaches none of the sites that it measures, so its own site seems to be cut off"
                : self.equals(context.state().placer())
                        ? " is out of touch with most of the catalog's members"
                        : " gets no answer from the placer, " + context.state().placer();
        return self + cause + ", and can't see the rest of the cluster";
    }

    Health health(NodeId node) {
        if (!wholeCluster) return context.reporter().hears(node) ? Health.UP : Health.UNKNOWN;
        return view.isUp(node) && view.isOverdue(node) ? Health.UNKNOWN : view.health(node);
    }

    SiteHealth health(Site site) {
        return sites.computeIfAbsent(site.name(), _ -> {
            List<Health> nodes =
                    site.nodes().stream().map(node -> health(node.id())).toList();
            if (nodes.stream().allMatch(Health.UP::equals)) return SiteHealth.UP;
            if (nodes.contains(Health.UP)) return SiteHealth.DEGRADED;
            return nodes.contains(Health.UNKNOWN) ? SiteHealth.UNKNOWN : SiteHealth.UNREACHABLE;
        });
    }

    /** One for every other site. */
    List<Link> linksFrom(Site from) {
        return topology.sites().stream()
                .filter(to -> !to.name().equals(from.name()))
                .map(to -> wholeCluster ? reported(from, to) : measuredHere(from, to))
                .toList();
    }

    private Link measuredHere(Site from, Site to) {
        if (from.nodes().stream()
                .anyMatch(node -> node.id().equals(context.channel().self())))
            for (Routes.Link link : context.routes().links())
                if (link.toSite().equals(to.name())) return Link.of(from.name(), link);
        return new Link(from.name(), to.name(), LinkState.UNKNOWN, 0, 0);
    }

    /** A sample is a round trip, so either end's will do. */
    private Link reported(Site from, Site to) {
        LinkHistory.Link there = sample(from, to);
        LinkHistory.Link back = sample(to, from);
        LinkHistory.Link shown = there != null && (there.isUp() || back == null) ? there : back;
        LinkState state = state(from, to, there, back);
        return shown == null
                ? new Link(from.name(), to.name(), state, 0, 0)
                : new Link(
                        from.name(),
                        to.name(),
                        state,
                        shown.roundTripMillis(),
                        state == LinkState.UP ? shown.loss() : 0);
    }

    private LinkState state(Site from, Site to, LinkHistory.@Nullable Link there, LinkHistory.@Nullable Link back) {
        if (health(from) == SiteHealth.UNREACHABLE || health(to) == SiteHealth.UNREACHABLE) return LinkState.DOWN;
        if (health(from) == SiteHealth.UNKNOWN || health(to) == SiteHealth.UNKNOWN) return LinkState.UNKNOWN;
        if (there == null || back == null)
            return there != null ? alone(there, to) : back != null ? alone(back, from) : LinkState.UNKNOWN;
        if (there.isUp() && back.isUp()) return LinkState.UP;
        if (!there.isUp() && !back.isUp())
            return isExplained(there, to) && isExplained(back, from) ? LinkState.UNKNOWN : LinkState.DOWN;
        LinkHistory.Link failed = there.isUp() ? back : there;
        LinkHistory.Link passed = there.isUp() ? there : back;
        Site target = there.isUp() ? from : to;
        return isExplained(failed, target) || passed.sampleNanos() - failed.sampleNanos() > 0
                ? LinkState.UP
                : alone(failed, target);
    }

    /** One failure may be of a node that has only just died, and is not known to be dead yet. */
    private LinkState alone(LinkHistory.Link link, Site target) {
        if (link.isUp()) return LinkState.UP;
        return link.failuresInARow() > 1 && !isExplained(link, target) ? LinkState.DOWN : LinkState.UNKNOWN;
    }

    private boolean isExplained(LinkHistory.Link failed, Site target) {
        return failed.failuresInARow()
                <= target.nodes().stream()
                        .filter(node -> health(node.id()) != Health.UP)
                        .count();
    }

    /** Null unless a node that still reports has measured it. */
    private LinkHistory.@Nullable Link sample(Site from, Site to) {
        LinkHistory.Link link = view.links().from(from.name()).get(to.name());
        return link != null && health(link.measuredBy()) == Health.UP ? link : null;
    }
}
