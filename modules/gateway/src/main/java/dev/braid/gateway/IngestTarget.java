package dev.braid.gateway;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.Refusal;
import dev.braid.ingest.Ingest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream at a site whose batches this node takes. */
record IngestTarget(String site, List<Trio> trios, StreamDefinition stream) {
    static StreamDefinition findStream(Backend backend, String name) {
        StreamDefinition stream = backend.catalog().findStream(name);
        if (stream == null) throw backend.onceReady(new Refusal(404, "there is no stream named " + name));
        return stream;
    }

    /** With no site named, it is this node's own. */
    static IngestTarget find(
            Backend backend, Doorkeeper.Pass pass, StreamDefinition stream, @Nullable String siteName) {
        Site site =
                siteName == null ? backend.site() : backend.catalog().topology().findSite(siteName);
        if (site == null) throw backend.onceReady(new Refusal(404, "there is no site named " + siteName));
        pass.requireSite(site.name());
        if (!site.streams().contains(stream.name()) && site.gainedStreams().containsKey(stream.name()))
            throw new Refusal(
                    503, "the site " + site.name() + " takes " + stream.name() + " once every query reads it there");
        if (!site.streams().contains(stream.name()))
            throw backend.onceReady(new Refusal(404, "the site " + site.name() + " doesn't ingest " + stream.name()));
        for (Trio trio : site.trios())
            if (trio.members().contains(backend.self())) return new IngestTarget(site.name(), site.trios(), stream);
        List<NodeId> members =
                site.trios().stream().flatMap(trio -> trio.members().stream()).toList();
        throw backend.onceReady(new Refusal(421, "the batches of " + site.name() + " are taken by " + members));
    }

    /** The addresses of a source's trio, or none if this node is in it. */
    List<String> otherTrioOf(Backend backend, String source, boolean secure) {
        List<NodeId> members = Ingest.trioOf(trios, source).members();
        if (members.contains(backend.self())) return List.of();
        Topology topology = backend.catalog().topology();
        var addresses = new ArrayList<String>(members.size());
        for (NodeId member : members)
            addresses.add(
                    (secure ? "https://" : "http://") + topology.node(member).http());
        return addresses;
    }
}
