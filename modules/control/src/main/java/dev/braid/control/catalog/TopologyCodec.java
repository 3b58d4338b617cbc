package dev.braid.control.catalog;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Encodes sites, nodes and trios. */
final class TopologyCodec {
    private TopologyCodec() {}

    static void write(WireWriter out, Topology topology) {
        out.list(topology.sites(), TopologyCodec::writeSite);
        for (Site site : topology.sites())
            out.list(
                    site.gainedStreams().entrySet(),
                    (_, gained) -> out.text(gained.getKey()).varint(gained.getValue()));
        List<Site> changed =
                topology.sites().stream().filter(site -> !site.isAsFounded()).toList();
        List<NodeId> tableTrio = topology.tableTrio() instanceof Trio trio ? trio.members() : List.of();
        if (!tableTrio.isEmpty() || !changed.isEmpty()) out.list(tableTrio, Fields::writeNode);
        for (Site site : changed) writeChanges(out.text(site.name()), site);
    }

    static Topology read(WireReader in) {
        try {
            var sites = new ArrayList<>(in.list(TopologyCodec::readSite));
            if (in.remaining() > 0) sites.replaceAll(site -> site.withStreams(site.streams(), readGainedStreams(in)));
            var topology = new Topology(sites);
            List<NodeId> tableTrio = in.remaining() > 0 ? Fields.readList(in, Fields::readNode) : List.of();
            while (in.remaining() > 0) {
                Site site = topology.findSite(in.text());
                if (site == null) throw new MalformedException("the trios of an unknown site have changed");
                topology = topology.with(readChanges(in, site));
            }
            return tableTrio.isEmpty() ? topology : topology.withTableTrio(tableTrio);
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

    /** What has become of a site's trios and buckets since it began. A trio is written as its place in the site's list. */
    private static void writeChanges(WireWriter out, Site site) {
        for (Trio trio : site.trios())
            out.list(trio.listed(), Fields::writeNode).bool(trio.retired()).list(trio.before(), Fields::writeNode);
        List<String> names = site.shards();
        Buckets buckets = site.buckets();
        out.list(
                buckets.added(),
                (_, shard) -> out.text(shard.trio())
                        .varint(shard.number())
                        .varint(shard.firstWindow())
                        .varint(shard.usedFromWindow()));
        out.varint(buckets.founders().size()).list(buckets.owners(), (_, owner) -> out.varint(names.indexOf(owner)));
        out.list(
                buckets.moves(),
                (_, move) -> out.varint(move.window())
                        .varint(names.indexOf(move.oldTrio()))
                        .varint(names.indexOf(move.newTrio()))
                        .list(move.buckets(), (_, bucket) -> out.varint(bucket))
                        .bool(move.agreed()));
        out.varint(buckets.newestPlan());
    }

    private static Site readChanges(WireReader in, Site site) {
        var trios = new ArrayList<>(site.trios());
        trios.replaceAll(trio -> new Trio(
                trio.name(),
                trio.site(),
                trio.members(),
                Fields.readList(in, Fields::readNode),
                in.bool(),
                Fields.readList(in, Fields::readNode)));
        List<Shard> added =
                Fields.readList(in, _ -> new Shard(in.text(), Fields.readInt(in), in.varint(), in.varint()));
        String[] names = Stream.concat(
                        trios.stream().map(Trio::name), added.stream().map(Shard::name))
                .toArray(String[]::new);
        return site.withTrios(trios)
                .withBuckets(new Buckets(
                        List.of(names).subList(0, in.bounded(names.length)),
                        Fields.readList(in, _ -> names[in.bounded(names.length - 1)]),
                        Fields.readList(
                                in,
                                _ -> new BucketMove(
                                        in.varint(),
                                        names[in.bounded(names.length - 1)],
                                        names[in.bounded(names.length - 1)],
                                        Fields.readList(in, Fields::readInt),
                                        in.bool())),
                        in.varint(),
                        added));
    }
}
