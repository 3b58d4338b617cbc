package dev.braid.control.catalog;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Feed;
import dev.braid.catalog.Placement;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.TokenNames;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a state into named sections, so that a change costs only the sections that it touches: a move rewrites a few
 * hundred bytes, not every site and plan.
 *
 * <p>The stored form grows in two ways, and older files open unchanged. A section gains fields at its end, which the
 * reader takes only while bytes remain. A new section is read with {@link Sections#readOr}.
 */
final class StateCodec {
    static final String MEMBERS = "members";
    private static final String HEAD = "head";
    private static final String SITES = "sites";
    private static final String FEEDS = "feeds";
    private static final String STREAMS = "streams";
    private static final String REVOKED = "revoked";
    private static final String HANDOVERS = "handovers";
    private static final String EXPIRED = "expired";
    private static final String SHARED = "shared";
    private static final String SLICE_ORDERS = "slice-orders";
    private static final String KEYED_TABLES = "keyed-tables";
    private static final String BINDINGS = "bindings";
    private static final String HELD_FEEDS = "held-feeds";
    private static final String FAILOVERS = "failovers";
    private static final String RETENTIONS = "retentions";
    private static final String GAINS = "gains";
    private static final String REQUESTS = "requests";
    private static final String SILENCES = "silences";
    private static final String FORCED = "forced";
    private static final String FAILURES = "failures";
    private static final String SCRIPTS = "scripts";
    private static final String PLAN = "plan/";
    private static final String QUERY = "query/";
    private static final String REPLICAS = "replicas/";

    /** A state's sections. Decoded values are shared with earlier versions wherever a section is unchanged. */
    interface Sections {
        <T> T read(String name, Function<WireReader, T> decode);

        boolean has(String name);

        /** For a section that older catalogs lack. */
        default <T> T readOr(String name, Function<WireReader, T> decode, T absent) {
            return has(name) ? read(name, decode) : absent;
        }
    }

    private record Streams(List<StreamDefinition> streams, List<Definitions.Definition> definitions) {}

    private record Members(long id, List<Long> all, List<Long> served) {}

    private record Gain(String trio, String stream, long window) {
        static Stream<Gain> of(Feed feed) {
            return feed.gainedAt().entrySet().stream()
                    .map(gain -> new Gain(feed.trio(), gain.getKey(), gain.getValue()));
        }

        Feed addTo(Feed feed) {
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

    private StateCodec() {}

    static SortedMap<String, WireWriter> write(ClusterState state) {
        var sections = new TreeMap<String, WireWriter>();
        Function<String, WireWriter> section = name -> sections.computeIfAbsent(name, _ -> new WireWriter());
        Catalog catalog = state.catalog();
        writeHead(section.apply(HEAD), state);
        TopologyCodec.write(section.apply(SITES), catalog.topology());
        section.apply(MEMBERS).list(catalog.members(), Fields::writeNode);
        section.apply(FEEDS)
                .list(
                        catalog.feeds(),
                        (out, feed) ->
                                out.text(feed.trio()).varint(feed.firstWindow()).varint(feed.endWindow()));
        if (catalog.feeds().stream().anyMatch(feed -> feed.sealedBefore() > 0))
            for (Feed feed : catalog.feeds()) section.apply(FEEDS).varint(feed.sealedBefore());
        List<Feed> held = catalog.feeds().stream().filter(Feed::isHeld).toList();
        if (!held.isEmpty())
            section.apply(HELD_FEEDS)
                    .list(held, (out, feed) -> out.text(feed.trio()).varint(feed.heldFromWindow()));
        if (catalog.feeds().stream().anyMatch(feed -> !feed.gainedAt().isEmpty()))
            section.apply(GAINS)
                    .list(
                            catalog.feeds().stream().flatMap(Gain::of).toList(),
                            (out, gain) ->
                                    out.text(gain.trio()).text(gain.stream()).varint(gain.window()));
        section.apply(STREAMS)
                .list(catalog.streams(), QueryCodec::writeStream)
                .list(
                        state.definitions().all(),
                        (out, definition) -> out.text(definition.name()).text(definition.sql()));
        if (catalog.streams().stream().anyMatch(stream -> stream.failoverMillis() > 0))
            for (StreamDefinition stream : catalog.streams())
                section.apply(FAILOVERS).varint(stream.failoverMillis());
        if (catalog.streams().stream().anyMatch(stream -> stream.retentionWindows() > 0))
            for (StreamDefinition stream : catalog.streams())
                section.apply(RETENTIONS).varint(stream.retentionWindows()).varint(stream.keptFromWindow());
        section.apply(BINDINGS)
                .list(
                        state.definitions().bindings().entrySet(),
                        (out, binding) -> out.digest(binding.getKey()).varint(binding.getValue()));
        Fields.writeTexts(section.apply(REVOKED), catalog.revokedTokens());
        section.apply(KEYED_TABLES).list(catalog.keyedTables(), TableCodec::writeKeyed);
        section.apply(EXPIRED).varint(state.expiredBeforeWindow());
        section.apply(SLICE_ORDERS).list(state.sliceOrders(), (out, order) -> {
            Fields.writeOptional(out.text(order.query()).varint(order.stage()), order.zone(), WireWriter::text);
            out.varint(order.slices());
        });
        if (!state.servedRequests().isEmpty())
            section.apply(REQUESTS)
                    .list(
                            state.servedRequests(),
                            (out, request) -> out.i64(request.id())
                                    .varint(request.window())
                                    .varint(request.nextQueryId()));
        if (!state.silences().isEmpty())
            section.apply(SILENCES)
                    .list(
                            state.silences(),
                            (out, silence) -> out.text(silence.site()).varint(silence.sinceMillis()));
        if (!state.forcedSites().isEmpty()) Fields.writeTexts(section.apply(FORCED), state.forcedSites());
        if (!state.failures().isEmpty()) PendingCodec.writeFailures(section.apply(FAILURES), state.failures());
        if (!state.scripts().isEmpty()) section.apply(SCRIPTS).list(state.scripts(), PendingCodec::writeScript);
        section.apply(HANDOVERS).list(state.handovers(), PendingCodec::writeHandover);

        section.apply(SHARED)
                .list(
                        catalog.sharedJobs(),
                        (out, job) -> out.varint(job.id())
                                .list(job.members(), WireWriter::varint)
                                .list(job.served(), WireWriter::varint));
        for (Query query : catalog.queriesAndJobs()) {
            QueryCodec.writePlan(section.apply(PLAN + query.id()), query.plan());
            QueryCodec.writeQuery(section.apply(QUERY + query.id()), query);
            section.apply(REPLICAS + query.id()).list(catalog.placement().ofQuery(query.id()), (out, replica) -> {
                writeCopy(out, ReplicaId.of(replica));
                out.bool(replica.serving());
            });
        }
        return sections;
    }

    static ClusterState read(long version, Sections sections) {
        Head head = sections.read(HEAD, StateCodec::readHead);
        var queries = new ArrayList<Query>();
        var replicas = new ArrayList<Placement.Group>();
        for (long id : head.queries()) queries.add(readQuery(id, sections, replicas));
        var jobs = new ArrayList<SharedJob>();
        for (Members job :
                sections.<List<Members>>readOr(SHARED, in -> Fields.readList(in, StateCodec::readMembers), List.of()))
            jobs.add(new SharedJob(readQuery(job.id(), sections, replicas), job.all(), job.served()));
        Streams streams = sections.read(
                STREAMS,
                in -> new Streams(
                        Fields.readList(in, QueryCodec::readStream),
                        Fields.readList(in, _ -> new Definitions.Definition(in.text(), in.text()))));
        var catalog = new Catalog(
                version,
                sections.read(SITES, TopologyCodec::read),
                sections.read(MEMBERS, in -> Fields.readList(in, Fields::readNode)),
                withOptions(streams.streams(), sections),
                List.copyOf(queries),
                readFeeds(sections),
                new Placement(replicas),
                head.keepWindows(),
                head.safeBeforeWindow(),
                sections.read(REVOKED, in -> TokenNames.idsAndNames(Fields.readTexts(in))),
                List.copyOf(jobs),
                sections.readOr(KEYED_TABLES, in -> Fields.readList(in, TableCodec::readKeyed), List.of()));
        PendingCodec.Handovers handovers = sections.read(HANDOVERS, PendingCodec::readHandovers);
        return new ClusterState(
                catalog,
                head.placer(),
                head.nextQueryId(),
                new Definitions(
                        streams.definitions(),
                        sections.readOr(BINDINGS, StateCodec::readBindings, Collections.emptySortedMap())),
                head.draining(),
                head.suspendedSites(),
                head.moves(),
                handovers.all(),
                head.failureScores(),
                sections.readOr(EXPIRED, WireReader::varint, 0L),
                sections.readOr(SLICE_ORDERS, in -> Fields.readList(in, StateCodec::readSliceOrder), List.of()),
                sections.readOr(
                        REQUESTS,
                        in -> Fields.readList(in, _ -> new ServedRequest(in.i64(), in.varint(), in.varint())),
                        List.of()),
                sections.readOr(
                        SILENCES, in -> Fields.readList(in, _ -> new SiteSilence(in.text(), in.varint())), List.of()),
                sections.readOr(FORCED, Fields::readTexts, List.of()),
                sections.readOr(FAILURES, PendingCodec::readFailures, Collections.emptySortedMap()),
                sections.readOr(
                        SCRIPTS, in -> Fields.readList(in, PendingCodec::readScript), handovers.scriptsWithNoText()));
    }

    /** Also adds its replicas to the list. */
    private static Query readQuery(long id, Sections sections, List<Placement.Group> replicas) {
        QueryPlan plan = sections.read(PLAN + id, QueryCodec::readPlan);
        replicas.add(sections.read(
                REPLICAS + id,
                in -> new Placement.Group(in.list(_ -> readCopy(in).serving(in.bool())))));
        return sections.read(QUERY + id, in -> QueryCodec.readQuery(in, plan));
    }

    /** Each section is decoded by itself, since its value is used again when only another has changed. */
    private static List<StreamDefinition> withOptions(List<StreamDefinition> streams, Sections sections) {
        List<Long> failovers =
                sections.readOr(FAILOVERS, StateCodec::readNumbers, Collections.nCopies(streams.size(), 0L));
        List<Long> retentions =
                sections.readOr(RETENTIONS, StateCodec::readNumbers, Collections.nCopies(2 * streams.size(), 0L));
        return IntStream.range(0, streams.size())
                .mapToObj(i -> streams.get(i)
                        .withFailover(Math.toIntExact(failovers.get(i)))
                        .withRetention(retentions.get(2 * i), retentions.get(2 * i + 1)))
                .toList();
    }

    private static List<Long> readNumbers(WireReader in) {
        var numbers = new ArrayList<Long>();
        while (in.remaining() > 0) numbers.add(in.varint());
        return numbers;
    }

    private static List<Feed> readFeeds(Sections sections) {
        List<Feed> feeds = sections.read(FEEDS, StateCodec::readSpans);
        for (Gain gain : sections.<List<Gain>>readOr(
                GAINS, in -> Fields.readList(in, _ -> new Gain(in.text(), in.text(), in.varint())), List.of()))
            feeds = feeds.stream().map(gain::addTo).toList();
        if (!sections.has(HELD_FEEDS)) return feeds;
        Map<String, Long> held = sections.read(
                HELD_FEEDS,
                in -> in.list(_ -> Map.entry(in.text(), in.varint())).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)));
        return feeds.stream()
                .map(feed -> feed.heldFrom(held.getOrDefault(feed.trio(), Query.OPEN)))
                .toList();
    }

    private static List<Feed> readSpans(WireReader in) {
        List<Feed> feeds = Fields.readList(in, _ -> new Feed(in.text(), in.varint(), in.varint()));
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

    private static void writeHead(WireWriter out, ClusterState state) {
        Catalog catalog = state.catalog();
        Fields.writeNode(out, state.placer());
        out.varint(state.nextQueryId()).varint(catalog.keepWindows()).varint(catalog.safeBeforeWindow());
        out.list(catalog.queries(), (_, query) -> out.varint(query.id()));
        out.list(state.draining(), Fields::writeNode);
        Fields.writeTexts(out, state.suspendedSites());
        out.list(
                state.moves(),
                (_, move) -> out.list(move.joiners(), StateCodec::writeCopy)
                        .list(move.leavers(), StateCodec::writeCopy)
                        .varint(move.cause().ordinal())
                        .text(move.reason())
                        .varint(move.sinceMillis()));
        out.list(state.failureScores(), (_, score) -> {
            Fields.writeNode(out, score.node());
            Fields.writeDouble(out, score.score());
            out.varint(score.atMillis());
        });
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
                                Fields.readList(in, StateCodec::readCopy),
                                Fields.readList(in, StateCodec::readCopy),
                                in.oneOf(Move.Cause.values()),
                                in.text(),
                                in.varint())),
                Fields.readList(in, _ -> new FailureScore(Fields.readNode(in), Fields.readDouble(in), in.varint())));
    }

    private static void writeCopy(WireWriter out, ReplicaId copy) {
        Fields.writePartition(out, copy.partition());
        Fields.writeNode(out, copy.node());
    }

    private static ReplicaId readCopy(WireReader in) {
        return new ReplicaId(Fields.readPartition(in), Fields.readNode(in));
    }

    private static SliceOrder readSliceOrder(WireReader in) {
        return new SliceOrder(
                in.text(), Fields.readInt(in), Fields.readOptional(in, WireReader::text), Fields.readInt(in));
    }
}
