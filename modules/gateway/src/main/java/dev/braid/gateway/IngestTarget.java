package dev.braid.gateway;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.HttpError;
import dev.braid.ingest.Ingest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A stream at a site whose batches this node takes. */
record IngestTarget(String site, Buckets buckets, StreamDefinition stream) {
    /** Keeps a reply's headers within what proxies take. */
    private static final int MOST_NAMED_NODES = 48;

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
            if (trio.inUse().contains(backend.self())) return new IngestTarget(site.name(), site.buckets(), stream);
        List<NodeId> members =
                site.trios().stream().flatMap(trio -> trio.members().stream()).toList();
        throw backend.onceReady(new HttpError(421, "the batches of " + site.name() + " are taken by " + members));
    }

    /**
     * The site of a sender that names none, from the addresses that it was given. A node that sits in a neighbour's trio
     * can't take it for its own, and gives null unless only one site fits. So no two nodes choose different sites.
     */
    static @Nullable String siteOfNodes(
            NodeView backend, Doorkeeper.Pass pass, StreamDefinition stream, String addresses) {
        Topology topology = backend.catalog().topology();
        Set<String> given =
                Set.copyOf(Arrays.asList(addresses.toLowerCase(Locale.ROOT).split(" *, *", -1)));
        List<Node> known = topology.nodes().stream()
                .filter(node -> given.contains(node.http().toLowerCase(Locale.ROOT)))
                .toList();
        String own = backend.site().name();
        if (known.size() == given.size()
                && known.stream().allMatch(node -> node.site().equals(own))) return own;
        List<Site> fitting = topology.sites().stream()
                .filter(site -> serves(topology, backend.self(), site))
                .filter(site -> known.stream().allMatch(node -> serves(topology, node.id(), site)))
                .toList();
        if (fitting.size() > 1)
            fitting = fitting.stream()
                    .filter(site -> pass.token().covers(site.name()))
                    .filter(site -> site.streams().contains(stream.name())
                            || site.gainedStreams().containsKey(stream.name()))
                    .toList();
        return fitting.size() == 1 ? fitting.getFirst().name() : null;
    }

    /** The ingest nodes of the sites that this node serves, for a sender that knows them by other names. */
    static String addressesNearby(NodeView backend) {
        Topology topology = backend.catalog().topology();
        return topology.sites().stream()
                .filter(site -> serves(topology, backend.self(), site))
                .flatMap(site -> site.trios().stream()
                        .flatMap(trio -> trio.members().stream())
                        .filter(node -> serves(topology, node, site)))
                .distinct()
                .limit(MOST_NAMED_NODES)
                .map(node -> topology.node(node).http())
                .collect(Collectors.joining(","));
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
    List<String> otherTrioOf(Topology topology, NodeId self, Batch batch, boolean namedSite, boolean secure) {
        List<NodeId> members =
                topology.trio(Shard.trioOf(Ingest.shardOf(buckets, batch))).members();
        if (members.contains(self)) return List.of();
        return members.stream()
                .filter(node -> serves(topology, node, topology.site(site)))
                .map(topology::node)
                .filter(node -> namedSite || node.site().equals(site))
                .map(node -> (secure ? "https://" : "http://") + node.http())
                .toList();
    }
}
