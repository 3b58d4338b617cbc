package dev.braid.control.catalog;

import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** Encodes sites, nodes and trios. */
final class TopologyCodec {
    private TopologyCodec() {}

    static void write(WireWriter out, Topology topology) {
        out.list(topology.sites(), TopologyCodec::writeSite);
        for (Site site : topology.sites())
            out.list(
                    site.gainedStreams().entrySet(),
                    (_, gained) -> out.text(gained.getKey()).varint(gained.getValue()));
        if (topology.tableTrio() instanceof Trio trio) out.list(trio.members(), Fields::writeNode);
    }

    static Topology read(WireReader in) {
        try {
            var sites = new ArrayList<>(in.list(TopologyCodec::readSite));
            if (in.remaining() > 0) sites.replaceAll(site -> site.withStreams(site.streams(), readGainedStreams(in)));
            var topology = new Topology(sites);
            return in.remaining() > 0 ? topology.withTableTrio(Fields.readList(in, Fields::readNode)) : topology;
        } catch (IllegalArgumentException clash) {
            throw new MalformedException(String.valueOf(clash.getMessage()));
        }
    }

    private static void writeSite(WireWriter out, Site site) {
        out.text(site.name()).text(site.region());
        Fields.writeOptional(out, site.location(), (_, location) -> {
            Fields.writeDouble(out, location.latitude());
            Fields.writeDouble(out, location.longitude());
        });
        Fields.writeTexts(out, site.streams());
        out.bool(site.consoles());
        out.list(
                site.nodes(),
                (_, node) -> out.text(node.id().name()).text(node.peer()).text(node.http()));
        out.list(site.trios(), (_, trio) -> out.text(trio.name()).list(trio.members(), Fields::writeNode));
    }

    private static Site readSite(WireReader in) {
        String name = in.text();
        return new Site(
                name,
                in.text(),
                Fields.readOptional(in, _ -> new Location(Fields.readDouble(in), Fields.readDouble(in))),
                Fields.readTexts(in),
                in.bool(),
                Fields.readList(in, _ -> new Node(Fields.readNode(in), name, in.text(), in.text())),
                Fields.readList(in, _ -> new Trio(in.text(), name, Fields.readList(in, Fields::readNode))));
    }

    private static SortedMap<String, Long> readGainedStreams(WireReader in) {
        var gained = new TreeMap<String, Long>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) gained.put(in.text(), in.varint());
        return Collections.unmodifiableSortedMap(gained);
    }
}
