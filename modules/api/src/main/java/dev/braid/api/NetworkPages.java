package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.Health;
import dev.braid.control.health.Lag;
import dev.braid.overlay.Routes;
import java.util.List;
import java.util.OptionalLong;

/** The sites, links, detours and replicas, for the console's map and for {@code braid routes}. */
final class NetworkPages {
    /** With more sites than this, sound links are listed only for one site at a time. */
    private static final int MOST_SITES_IN_FULL = 24;

    private static final double NOTABLE_LOSS = 0.01;
    private static final int MOST_LINES = 4000;

    private final ControlParts context;

    NetworkPages(ControlParts context) {
        this.context = context;
    }

    void network(Call call) {
        ClusterState state = context.state();
        var seen = new Observations(context);
        ObjectNode page = routesPage(call, seen);
        ArrayNode sites = page.putArray("sites");
        for (Site site : state.topology().sites()) {
            ObjectNode line = CatalogPages.describe(site)
                    .put("suspended", state.suspendedSites().contains(site.name()))
                    .put("health", ApiJson.word(seen.health(site)));
            for (int i = 0; i < site.nodes().size(); i++)
                ((ObjectNode) line.path("nodes").path(i))
                        .put(
                                "health",
                                ApiJson.word(seen.health(site.nodes().get(i).id())));
            sites.add(line);
        }
        ArrayNode replicas = page.putArray("replicas");
        for (Replica replica : state.catalog().replicas())
            for (Query query : state.servedBy(replica)) {
                int stage = replica.partition().stage();
                ObjectNode line = replicas.addObject()
                        .put("query", query.name())
                        .put("stage", stage)
                        .put(
                                "scope",
                                ApiJson.word(query.plan().stages().get(stage).scope()));
                describe(replica, line)
                        .put("site", state.topology().node(replica.node()).site());
                if (state.catalog().findJob(replica.partition().query()) instanceof SharedJob job)
                    line.put("shared_job", job.query().name());
                ApiJson.putOptional(
                        line,
                        "windows_behind",
                        context.placer().isInCharge()
                                ? Lag.replicaBehindFor(context.view(), state.topology(), query, ReplicaId.of(replica))
                                : OptionalLong.empty());
            }
        call.answer(page);
    }

    void routes(Call call) {
        call.answer(routesPage(call, new Observations(context)));
    }

    /** Every flow of this node as it is right now, the direct ones too. */
    void ownRoutes(Call call) {
        ObjectNode page = ApiJson.object().put("time_ms", context.loop().wallMillis());
        Topology topology = context.state().topology();
        String site = topology.node(context.channel().self()).site();
        Site only = call.parameter("site") instanceof String name ? Call.site(topology, name) : null;
        ArrayNode links = page.putArray("links");
        for (Routes.Link link : context.routes().links())
            if (only == null || only.name().equals(link.toSite())) addLink(links, Observations.Link.of(site, link));
        ArrayNode flows = page.putArray("flows");
        for (Routes.Flow flow : context.routes().flows())
            if (only == null || only.nodes().stream().anyMatch(node -> node.id().equals(flow.to())))
                addFlow(flows, context.channel().self(), flow);
        call.answer(page);
    }

    static ObjectNode describe(Replica replica, ObjectNode line) {
        Partition partition = replica.partition();
        return line.put("zone", partition.zone())
                .put("slice", partition.slice())
                .put("slices", partition.slices())
                .put("node", replica.node().name())
                .put("serving", replica.serving());
    }

    private ObjectNode routesPage(Call call, Observations seen) {
        Topology topology = context.state().topology();
        String only = call.parameter("site");
        List<Site> sites = only == null ? topology.sites() : List.of(Call.site(topology, only));
        ObjectNode page = StatusPages.header(context);
        ArrayNode links = page.putArray("links");
        ArrayNode detours = page.putArray("detours");
        int unknown = 0;
        for (Site site : sites) {
            for (Observations.Link link : seen.linksFrom(site)) {
                if (link.state() == Observations.LinkState.UNKNOWN) unknown++;
                boolean notable = sites.size() <= MOST_SITES_IN_FULL
                        || link.state() == Observations.LinkState.DOWN
                        || link.loss() >= NOTABLE_LOSS;
                if (notable && links.size() < MOST_LINES) addLink(links, link);
            }
            for (Node node : context.placer().isInCharge() ? site.nodes() : List.<Node>of())
                for (Routes.Flow flow : context.view().details(node.id()).detours())
                    // A flow to a dead node tries relays too, and that says nothing about a link.
                    if (detours.size() < MOST_LINES && seen.health(flow.to()) == Health.UP)
                        addFlow(detours, node.id(), flow);
        }
        return page.put("links_unknown", unknown);
    }

    private static void addLink(ArrayNode links, Observations.Link link) {
        links.addObject()
                .put("from", link.from())
                .put("to", link.to())
                .put("state", ApiJson.word(link.state()))
                .put("up", link.state() != Observations.LinkState.DOWN)
                .put("round_trip_ms", (double) Math.round(10 * link.roundTripMillis()) / 10)
                .put("loss", (double) Math.round(1000 * link.loss()) / 1000);
    }

    private static void addFlow(ArrayNode flows, NodeId from, Routes.Flow flow) {
        ObjectNode line =
                flows.addObject().put("from", from.name()).put("to", flow.to().name());
        ArrayNode paths = line.putArray("paths");
        for (List<NodeId> path : flow.paths()) {
            ArrayNode relays = paths.addArray();
            path.forEach(relay -> relays.add(relay.name()));
        }
        line.put("reason", flow.reason())
                .put("since_ms", flow.sinceMillis())
                .put("changes", flow.changes())
                .put("bytes_per_s", flow.bytesPerSecond());
    }
}
