package dev.braid.gateway;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.HttpError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream at a site whose batches this node takes. */
record IngestTarget(String site, Buckets buckets, StreamDefinition stream) {
    static StreamDefinition findStream(NodeView backend, String name) {
        StreamDefinition stream = backend.catalog().findStream(name);
        if (stream == null) throw backend.onceReady(new HttpError(404, "there is no stream named " + name));
        return stream;
    }

    /** With no site named, it is this node's own. */
    static IngestTarget find(
            NodeView backend, Doorkeeper.Pass pass, StreamDefinition stream, @Nullable String siteName) {
        Site site =
                siteName == null ? backend.site() : backend.catalog().topology().findSite(siteName);
        if (site == null) throw backend.onceReady(new HttpError(404, "there is no site named " + siteName));
        pass.requireSite(site.name());
        if (!site.streams().contains(stream.name()) && site.gainedStreams().containsKey(stream.name()))
            throw new HttpError(
                    503, "the site " + site.name() + " takes " + stream.name() + " once every query reads it there");
        if (!site.streams().contains(stream.name()))
            throw backend.onceReady(new HttpError(404, "the site " + site.name() + " doesn't ingest " + stream.name()));
        for (Trio trio : site.trios())
            if (trio.uses(backend.self())) return new IngestTarget(site.name(), site.buckets(), stream);
        List<NodeId> members =
                site.trios().stream().flatMap(trio -> trio.members().stream()).toList();
        throw backend.onceReady(new HttpError(421, "the batches of " + site.name() + " are taken by " + members));
    }

    /** The other sites that have nodes of this node's site in their trios, and that the token is for. */
    static List<String> borrowers(NodeView backend, Doorkeeper.Pass pass) {
        Topology topology = backend.catalog().topology();
        String own = backend.site().name();
        return topology.sites().stream()
                .filter(site -> !site.name().equals(own) && pass.token().covers(site.name()))
                .filter(site -> site.trios().stream()
                        .anyMatch(trio -> trio.members().stream()
                                .filter(node -> !trio.guests().contains(node))
                                .anyMatch(node -> topology.node(node).site().equals(own))))
                .map(Site::name)
                .toList();
    }

    private static boolean serves(Topology topology, NodeId node, Site site) {
        return site.trios().stream()
                        .anyMatch(trio ->
                                trio.members().contains(node) && !trio.guests().contains(node))
                || topology.node(node).site().equals(site.name());
    }

    /**
     * The addresses of a source's trio, or none if this node is in it. A node of another site would take a batch that
     * names no site for its own, so only a sender that named the site hears of it.
     */
    List<String> addressesOf(Topology topology, NodeId self, String trio, boolean namedSite, boolean secure) {
        List<NodeId> members = topology.trio(trio).members();
        if (members.contains(self)) return List.of();
        return members.stream()
                .filter(node -> serves(topology, node, topology.site(site)))
                .map(topology::node)
                .filter(node -> namedSite || node.site().equals(site))
                .map(node -> (secure ? "https://" : "http://") + node.http())
                .toList();
    }
}
