package dev.braid.upgrade;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Placement;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Location;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.TokenNames;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.FailureScore;
import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.catalog.Sections;
import dev.braid.control.catalog.ServedRequest;
import dev.braid.control.catalog.SiteSilence;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.catalog.Switchover;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads the catalog as releases up to 0.4 stored it. */
final class WireCatalog {

    private record WireSections(Sections sections) {
        <T> T read(String name, Function<WireReader, T> decode) {
            return sections.read(name, bytes -> decode.apply(new WireReader(bytes)));
        }

        <T> T readOr(String name, Function<WireReader, T> decode, T absent) {
            return sections.has(name) ? read(name, decode) : absent;
        }
    }

    private record Streams(List<StreamDefinition> streams, List<Definitions.Definition> definitions) {}

    private record Members(long id, List<Long> all, List<Long> served) {}

    private record Gain(String trio, String stream, long window) {

        TrioInput addTo(TrioInput feed) {
            return feed.trio().equals(trio) ? feed.gaining(stream, window) : feed;
        }
    }

    private record Head(
            NodeId placer,
            long nextQueryId,
            long keepWindows,
            long safeBeforeWindow,
            List<Long> queries,
            List<NodeId> draining,
            List<String> suspendedSites,
            List<Move> moves,
            List<FailureScore> failureScores) {}

    private WireCatalog() {}

    static ClusterState read(long version, Sections stored) {
        var sections = new WireSections(stored);
        Head head = sections.read("head", WireCatalog::readHead);
        var queries = new ArrayList<Query>();
        var replicas = new ArrayList<Placement.Group>();
        for (long id : head.queries()) queries.add(withLineage(readQuery(id, sections, replicas), queries));
        var jobs = new ArrayList<SharedJob>();
        for (Members job : sections.<List<Members>>readOr(
                "shared", in -> Fields.readList(in, WireCatalog::readMembers), List.of()))
            jobs.add(new SharedJob(readQuery(job.id(), sections, replicas), job.all(), job.served()));
        Streams streams = sections.read(
                "streams",
                in -> new Streams(
                        Fields.readList(in, WireQueries::readStream),
                        Fields.readList(in, _ -> new Definitions.Definition(in.text(), in.text()))));

        long expiredBefore = sections.readOr("expired", WireReader::varint, 0L);
        var catalog = new Catalog(
                version,
                sections.read("sites", WireCatalog::readTopology),
                sections.read("members", in -> Fields.readList(in, Fields::readNode)),
                streams.streams(),
                List.copyOf(queries),
                readFeeds(sections),
                new Placement(replicas),
                head.keepWindows(),
                head.safeBeforeWindow(),
                sections.read("revoked", in -> TokenNames.idsAndNames(Fields.readTexts(in))),
                List.copyOf(jobs),
                List.of(),
                false,
                expiredBefore,
                List.of());
        return new ClusterState(
                catalog,
                head.placer(),
                head.nextQueryId(),
                new Definitions(
                        streams.definitions(),
                        sections.readOr("bindings", WireCatalog::readBindings, Collections.emptySortedMap())),
                head.draining(),
                head.suspendedSites(),
                head.moves(),
                sections.read("handovers", in -> Fields.readList(in, WireQueries::readHandover)),
                head.failureScores(),
                expiredBefore,
                sections.readOr("slice-orders", in -> Fields.readList(in, WireCatalog::readSliceOrder), List.of()),
                sections.readOr(
                        "requests",
                        in -> Fields.readList(in, _ -> new ServedRequest(in.i64(), in.varint(), in.varint())),
                        List.of()),
                sections.readOr(
                        "silences", in -> Fields.readList(in, _ -> new SiteSilence(in.text(), in.varint())), List.of()),
                List.of(),
                Collections.emptySortedMap(),
                List.of(),
                // These releases did not note when a late row came.
                Query.OPEN,
                Switchover.NONE,
                List.of());
    }

    /** These releases stored no lineage. A version that replaced another began just where that one ended. */
    private static Query withLineage(Query version, List<Query> earlier) {
        for (Query before : earlier.reversed())
            if (before.name().equals(version.name()))
                return before.endWindow() == version.firstWindow() ? version.with(before.lineage()) : version;
        return version;
    }

    /** Also adds its replicas to the list. */
    private static Query readQuery(long id, WireSections sections, List<Placement.Group> replicas) {
        QueryPlan plan = sections.read("plan/" + id, WireQueries::readPlan);
        replicas.add(sections.read(
                "replicas/" + id,
                in -> new Placement.Group(in.list(_ -> readCopy(in).serving(in.bool())))));
        return sections.read("query/" + id, in -> WireQueries.readQuery(in, plan));
    }

    private static List<TrioInput> readFeeds(WireSections sections) {
        List<TrioInput> feeds = sections.read("feeds", WireCatalog::readSpans);
        for (Gain gain : sections.<List<Gain>>readOr(
                "gains", in -> Fields.readList(in, _ -> new Gain(in.text(), in.text(), in.varint())), List.of()))
            feeds = feeds.stream().map(gain::addTo).toList();
        Map<String, Long> held = sections.readOr(
                "held-feeds",
                in -> in.list(_ -> Map.entry(in.text(), in.varint())).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)),
                Map.of());
        return feeds.stream()
                .map(feed -> feed.heldFrom(held.getOrDefault(feed.trio(), Query.OPEN)))
                .toList();
    }

    private static List<TrioInput> readSpans(WireReader in) {
        List<TrioInput> feeds = Fields.readList(in, _ -> new TrioInput(in.text(), in.varint(), in.varint()));
        return in.remaining() == 0
                ? feeds
                : feeds.stream().map(feed -> feed.withSealedBefore(in.varint())).toList();
    }

    private static SortedMap<Digest, Integer> readBindings(WireReader in) {
        var bindings = new TreeMap<Digest, Integer>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) bindings.put(in.digest(), Fields.readInt(in));
        return bindings;
    }

    private static Members readMembers(WireReader in) {
        return new Members(
                in.varint(), Fields.readList(in, WireReader::varint), Fields.readList(in, WireReader::varint));
    }

    private static Head readHead(WireReader in) {
        return new Head(
                Fields.readNode(in),
                in.varint(),
                in.varint(),
                in.varint(),
                in.list(WireReader::varint),
                Fields.readList(in, Fields::readNode),
                Fields.readTexts(in),
                Fields.readList(
                        in,
                        _ -> new Move(
                                Fields.readList(in, WireCatalog::readCopy),
                                Fields.readList(in, WireCatalog::readCopy),
                                in.oneOf(Move.Cause.values()),
                                in.text(),
                                in.varint())),
                Fields.readList(in, _ -> new FailureScore(Fields.readNode(in), Fields.readDouble(in), in.varint())));
    }

    private static ReplicaId readCopy(WireReader in) {
        return new ReplicaId(WireTables.readPartition(in), Fields.readNode(in));
    }

    private static SliceOrder readSliceOrder(WireReader in) {
        return new SliceOrder(
                in.text(), Fields.readInt(in), Fields.readOptional(in, WireReader::text), Fields.readInt(in));
    }

    private static Topology readTopology(WireReader in) {
        try {
            var sites = new ArrayList<>(in.list(WireCatalog::readSite));
            if (in.remaining() > 0) sites.replaceAll(site -> site.withStreams(site.streams(), readGainedStreams(in)));
            return new Topology(sites);
        } catch (IllegalArgumentException clash) {
            throw new MalformedException(String.valueOf(clash.getMessage()));
        }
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
