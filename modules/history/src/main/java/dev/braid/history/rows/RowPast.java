package dev.braid.history.rows;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.job.Job;
import dev.braid.history.keep.Holding;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.ingest.SealedLog;
import dev.braid.platform.NodeClock;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What a member of a trio should hold of a stream at a moment. Spans are of the windows in which rows arrived, which are
 * sealed, and so the same at every member.
 *
 * @param isKeeper whether this member must have every file
 * @param kept the windows that can be asked about
 * @param logFrom this member's log has the windows from this one on
 * @param keepWindows for how long logs are kept, and so how late a row can be
 */
public record RowPast(
        StreamDefinition stream, Trio trio, Site site, boolean isKeeper, Span kept, long logFrom, long keepWindows)
        implements Holding {
    private static final int KEEPERS = 2;
    private static final long[] BLOCK_WINDOWS = {3600, 600};
    private static final long LEAST_BLOCK_WINDOWS = 60;

    static RowPast of(
            Catalog catalog, StreamDefinition stream, Trio trio, boolean isKeeper, SealedLog log, NodeClock clock) {
        long first = catalog.inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .mapToLong(feed -> feed.firstWindowOf(stream.name()))
                .min()
                .orElse(log.sealedBefore());
        // A clock that jumps ahead takes nothing, since the seals don't follow.
        long present = Math.min(Windows.of(clock.millis()), log.sealedBefore());
        long from = stream.retentionWindows() > 0
                ? Math.max(stream.keptFromWindow(), clock.keptFrom(present, stream.retentionWindows()))
                : catalog.retainedFrom(present, log.oldestKept());
        return new RowPast(
                stream,
                trio,
                catalog.topology().site(trio.site()),
                isKeeper,
                new Span(Math.max(first, from), log.sealedBefore()),
                log.oldestKept(),
                catalog.keepWindows());
    }

    /** The members that write every file. The third writes only what one of them lacks, so a guest's short stay costs no copy of the past. */
    public static List<NodeId> keepersOf(Trio trio) {
        return trio.members().stream()
                .sorted(Comparator.comparing(trio.guests()::contains))
                .limit(KEEPERS)
                .toList();
    }

    public boolean hasRetention() {
        return stream.retentionWindows() > 0;
    }

    public Span inLog() {
        return kept.since(logFrom);
    }

    /** No file crosses a multiple of this. It is short enough for files to expire whole, and for the log not to wait for one. */
    public long blockWindows() {
        long most = (hasRetention() ? Math.min(stream.retentionWindows(), keepWindows) : keepWindows) / 4;
        for (long length : BLOCK_WINDOWS) if (length <= most) return length;
        return LEAST_BLOCK_WINDOWS;
    }

    long blockStart(long window) {
        return window / blockWindows() * blockWindows();
    }

    boolean hasLost(Piece piece) {
        return piece.span().to() <= (hasRetention() ? kept : inLog()).from() - EXPIRY_SLACK_WINDOWS;
    }

    @Override
    public Shelf shelf() {
        return new Shelf(stream.name(), trio.name());
    }

    @Override
    public Span onlyFromPeers() {
        return kept.before(logFrom);
    }

    @Override
    public long firstVersion() {
        return 0;
    }

    @Override
    public Span validPart(Piece piece) {
        return piece.span();
    }

    @Override
    public boolean cut(Piece piece, Path whole, Span span, Path part) throws IOException {
        return PieceCutter.cut(this, piece, whole, span, part);
    }

    /** The columns that have one value in all its rows. */
    Map<String, String> place() {
        return Map.of("site", site.name(), "region", site.region());
    }

    @Override
    public Job.Kind kind() {
        return Job.Kind.RAW_ROWS;
    }

    @Override
    public List<String> keys() {
        return List.of();
    }
}
