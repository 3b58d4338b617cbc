package dev.braid.control.health;

import dev.braid.catalog.ResultGap;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Fields;
import dev.braid.control.upgrade.Readiness;
import dev.braid.control.witness.Testimony;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Seating;
import dev.braid.ingest.TrioState;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Routes;
import dev.braid.platform.Hardware;
import dev.braid.platform.Warning;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.results.HistoryGaps;
import dev.braid.results.Results;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Encodes a node's report. */
final class ReportCodec {
    private static final double PARTS = 1000;

    private ReportCodec() {}

    static byte[] write(NodeReport report) {
        var out = new WireWriter()
                .varint(report.version())
                .varint(report.wallMillis())
                .varint(report.loadPercent())
                .u8(report.strain().ordinal());
        out.bool(report.ready())
                .bool(report.settled())
                .list(report.fenced(), (to, node) -> to.text(node.name()))
                .varint(report.logFitsFromWindow())
                .varint(report.freeDiskBytes())
                .varint(report.resultsSafeBefore());
        out.list(
                report.sealedBefore().entrySet(),
                (_, trio) -> out.text(trio.getKey()).varint(trio.getValue()));
        out.list(report.replicas(), ReportCodec::writeReplica);
        out.list(report.keptCheckpoints(), (_, kept) -> {
            Fields.writePartition(out, kept.partition());
            out.varint(kept.window());
        });
        Fields.writeOptional(out, report.historyGaps(), ReportCodec::writeHistory);
        out.list(report.standings(), (_, standing) -> {
            out.varint(standing.query())
                    .varint(standing.nextWindow())
                    .varint(standing.safeBeforeWindow())
                    .bool(standing.held());
            Fields.writeOptional(out, standing.failure(), WireWriter::text);
            Fields.writeOptional(
                    out,
                    standing.gap(),
                    (_, gap) -> out.varint(gap.firstWindow()).varint(gap.endWindow()));
        });
        Fields.writeOptional(out, report.details(), ReportCodec::writeDetails);
        out.varint(report.stallMillis())
                .varint(report.heapBytes())
                .varint(report.upMillis())
                .list(report.testimonies(), Testimony::write)
                .varint(report.roomForSiteStages());
        out.list(report.notStoring(), Fields::writeNode);
        out.list(
                report.keptFrom().entrySet(),
                (_, trio) -> out.text(trio.getKey()).varint(trio.getValue()));
        out.list(report.marks().entrySet(), (_, trio) -> out.text(trio.getKey()).varint(trio.getValue()));
        out.list(report.settledTrios(), WireWriter::text);
        out.text(report.release());
        Fields.writeOptional(out, report.readiness(), Readiness::write);
        out.list(report.buckets().entrySet(), (_, trio) -> writeBuckets(out.text(trio.getKey()), trio.getValue()));
        out.i64(report.hardware().machine())
                .varint(report.hardware().cores())
                .varint(report.hardware().machineCores())
                .bool(report.hardware().isTrial());
        out.varint(report.logSpace().usedBytes()).varint(report.logSpace().spareBytes());
        out.list(report.peersAwayMillis().entrySet(), (_, peer) -> {
            Fields.writeNode(out, peer.getKey());
            out.varint(peer.getValue());
        });
        writeSeating(out, report.seating());
        out.list(
                report.missingShares(),
                (_, share) -> out.text(share.trio())
                        .text(share.key())
                        .varint(share.firstWindow())
                        .varint(share.lostBefore()));
        Fields.writeTexts(out, report.triosAwaitingLeases());
        return out.toBytes();
    }

    static NodeReport read(byte[] bytes) {
        var in = new WireReader(bytes);
        long version = in.varint();
        long wallMillis = in.varint();
        int loadPercent = Fields.readInt(in);
        FrameStreams.Strain strain = in.oneOf(FrameStreams.Strain.values());
        boolean ready = in.bool();
        boolean settled = in.bool();
        List<NodeId> fenced = in.list(name -> new NodeId(name.text()));
        long logFitsFrom = in.varint();
        long freeDiskBytes = in.varint();
        long resultsSafeBefore = in.varint();
        SortedMap<String, Long> sealedBefore = readMap(in, WireReader::text, WireReader::varint);
        List<Replicas.Report> replicas = in.list(ReportCodec::readReplica);
        List<Replicas.Kept> keptCheckpoints = in.list(_ -> new Replicas.Kept(Fields.readPartition(in), in.varint()));
        HistoryGaps historyGaps = Fields.readOptional(
                in,
                _ -> new HistoryGaps(
                        Fields.readOptional(in, ReportCodec::readGaps),
                        readMap(in, WireReader::text, ReportCodec::readGaps)));
        List<Results.Standing> standings = in.list(_ -> new Results.Standing(
                in.varint(),
                in.varint(),
                in.varint(),
                in.bool(),
                Fields.readOptional(in, WireReader::text),
                Fields.readOptional(in, _ -> new ResultGap(in.varint(), in.varint()))));
        NodeReport.Details details = Fields.readOptional(in, ReportCodec::readDetails);
        long stallMillis = in.varint();
        long heapBytes = in.varint();
        long upMillis = in.varint();
        List<Testimony> testimonies = in.list(Testimony::read);
        int room = Fields.readInt(in);
        List<NodeId> notStoring = in.list(Fields::readNode);
        SortedMap<String, Long> keptFrom = readMap(in, WireReader::text, WireReader::varint);
        SortedMap<String, Long> marks = readMap(in, WireReader::text, WireReader::varint);
        List<String> settledTrios = in.list(WireReader::text);
        String release = in.text();
        Readiness readiness = Fields.readOptional(in, Readiness::read);
        SortedMap<String, NodeReport.BucketNews> buckets = readMap(in, WireReader::text, ReportCodec::readBuckets);
        return new NodeReport(
                version,
                wallMillis,
                loadPercent,
                strain,
                ready,
                settled,
                fenced,
                logFitsFrom,
                freeDiskBytes,
                resultsSafeBefore,
                sealedBefore,
                replicas,
                keptCheckpoints,
                historyGaps,
                standings,
                details,
                stallMillis,
                heapBytes,
                upMillis,
                testimonies,
                room,
                notStoring,
                keptFrom,
                marks,
                settledTrios,
                release,
                readiness,
                buckets,
                new Hardware(in.i64(), Fields.readInt(in), Fields.readInt(in), in.bool()),
                new Ingest.LogSpace(in.varint(), in.varint()),
                readMap(in, Fields::readNode, WireReader::varint),
                readSeating(in),
                in.list(_ -> new Replicas.MissingShare(in.text(), in.text(), in.varint(), in.varint())),
                Fields.readTexts(in));
    }

    private static void writeSeating(WireWriter out, Seating seating) {
        out.i64(seating.life())
                .list(
                        seating.moves().entrySet(),
                        (_, move) -> out.text(move.getKey()).u8(move.getValue().ordinal()));
        for (SortedMap<String, NodeId> nodes : List.of(seating.fenced(), seating.lostMates()))
            out.list(nodes.entrySet(), (_, trio) -> Fields.writeNode(out.text(trio.getKey()), trio.getValue()));
        out.list(seating.newDisks(), WireWriter::text).varint(seating.changesLostBefore());
    }

    private static Seating readSeating(WireReader in) {
        return new Seating(
                in.i64(),
                readMap(in, WireReader::text, _ -> in.oneOf(Seating.Step.values())),
                readMap(in, WireReader::text, Fields::readNode),
                readMap(in, WireReader::text, Fields::readNode),
                in.list(WireReader::text),
                in.varint());
    }

    private static void writeBuckets(WireWriter out, NodeReport.BucketNews news) {
        Fields.writeOptional(
                out,
                news.decision(),
                (_, decision) -> out.varint(decision.move()).bool(decision.agreed()));
        out.list(news.loads(), (_, load) -> out.varint(load))
                .varint(news.ableShards())
                .varint(news.heavyMicros());
    }

    private static NodeReport.BucketNews readBuckets(WireReader in) {
        return new NodeReport.BucketNews(
                Fields.readOptional(in, _ -> new TrioState.Decision(in.varint(), in.bool())),
                in.list(Fields::readInt),
                Fields.readInt(in),
                Fields.readInt(in));
    }

    private static void writeHistory(WireWriter out, HistoryGaps history) {
        Fields.writeOptional(out, history.results(), ReportCodec::writeGaps);
        out.list(history.rows().entrySet(), (_, trio) -> writeGaps(out.text(trio.getKey()), trio.getValue()));
    }

    private static void writeGaps(WireWriter out, SortedMap<String, HistoryGaps.Gaps> gaps) {
        out.list(
                gaps.entrySet(),
                (_, each) -> out.text(each.getKey()).list(each.getValue().edges(), WireWriter::varint));
    }

    private static SortedMap<String, HistoryGaps.Gaps> readGaps(WireReader in) {
        return readMap(in, WireReader::text, _ -> new HistoryGaps.Gaps(in.list(WireReader::varint)));
    }

    private static void writeReplica(WireWriter out, Replicas.Report report) {
        Fields.writePartition(out, report.partition());
        out.varint(report.nextWindow()).bool(report.caughtUp());
        out.list(
                report.digests().entrySet(),
                (_, digest) -> out.varint(digest.getKey()).digest(digest.getValue()));
        out.varint(report.workNanosPerWindow())
                .varint(report.inputBytesPerWindow())
                .varint(report.outputBytesPerWindow());
        out.varint(report.stateBytes())
                .varint(report.limitPercent())
                .varint(report.safeBeforeWindow())
                .list(report.checkpoints(), WireWriter::varint);
        Fields.writeOptional(
                out,
                report.failure(),
                (_, failure) -> out.varint(failure.kind().ordinal())
                        .text(failure.reason())
                        .varint(failure.causeWindow()));
    }

    private static Replicas.Report readReplica(WireReader in) {
        return new Replicas.Report(
                Fields.readPartition(in),
                in.varint(),
                in.bool(),
                readMap(in, WireReader::varint, WireReader::digest),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.bounded(100),
                in.varint(),
                in.list(WireReader::varint),
                Fields.readOptional(in, _ -> new Failure(in.oneOf(Failure.Kind.values()), in.text(), in.varint())));
    }

    private static void writeDetails(WireWriter out, NodeReport.Details details) {
        out.list(
                details.warnings(),
                (_, warning) -> out.text(warning.code())
                        .text(warning.problem())
                        .varint(warning.sinceMillis())
                        .text(warning.affects())
                        .text(warning.advice()));
        out.list(
                details.links(),
                (_, link) -> out.text(link.toSite())
                        .bool(link.up())
                        .varint(link.roundTripMicros())
                        .varint(Math.round(link.loss() * PARTS))
                        .varint(link.ageMillis()));
        out.list(
                details.detours(),
                (_, flow) -> out.text(flow.to().name())
                        .list(flow.paths(), (_, path) -> out.list(path, Fields::writeNode))
                        .text(flow.reason())
                        .varint(flow.sinceMillis())
                        .varint(flow.changes())
                        .varint(flow.bytesPerSecond()));
    }

    private static NodeReport.Details readDetails(WireReader in) {
        return new NodeReport.Details(
                in.list(_ -> new Warning(in.text(), in.text(), in.varint(), in.text(), in.text())),
                in.list(_ ->
                        new Routes.Link(in.text(), in.bool(), in.varint(), (double) in.varint() / PARTS, in.varint())),
                in.list(_ -> new Routes.Flow(
                        Fields.readNode(in),
                        in.list(_ -> in.list(Fields::readNode)),
                        in.text(),
                        in.varint(),
                        in.varint(),
                        in.varint())));
    }

    private static <K, V> SortedMap<K, V> readMap(
            WireReader in, Function<WireReader, K> key, Function<WireReader, V> value) {
        var map = new TreeMap<K, V>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) map.put(key.apply(in), value.apply(in));
        return map;
    }
}
