package dev.braid.history.keep;

import dev.braid.catalog.Query;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Span;
import dev.braid.results.ResultFeed;
import java.util.List;

/**
 * What one query's history should hold at a moment.
 *
 * @param versions those in the catalog that belong to it, oldest first
 * @param firstVersion files of earlier versions belong to a dropped query of the same name
 * @param kept the windows that can be asked about
 * @param readableFrom consoles can read the windows from this one on
 * @param ended whether no more windows will come unless its text is replaced
 */
public record Past(List<Query> versions, long firstVersion, Span kept, long readableFrom, boolean ended) {
    /** A node may hear late that a retention has grown. */
    private static final long EXPIRY_SLACK_WINDOWS = 30;

    /** @param named every version with the name, oldest first */
    public static Past of(List<Query> named, ResultFeed feed, long nowMillis) {
        Query newest = named.getLast();
        long next = feed.nextWindow();
        long readableFrom = feed.oldestKeptFor(next - 1);
        long retention = newest.plan().options().retentionWindows();
        long from = retention == 0
                ? readableFrom
                : Math.max(newest.lineage().fromWindow(), newest.plan().windowAt(nowMillis) - retention);
        // Versions from before 0.5 don't know their lineage.
        long firstVersion = newest.lineage().firstVersion();
        for (Query version : named)
            if (version.endWindow() > from && retention == 0 && version.firstWindow() < next)
                firstVersion = Math.min(firstVersion, version.id());
        long first = firstVersion;
        List<Query> versions =
                named.stream().filter(version -> version.id() >= first).toList();
        return new Past(versions, first, new Span(from, next), readableFrom, feed.endedBecause() != null);
    }

    public Query newest() {
        return versions.getLast();
    }

    public String name() {
        return newest().name();
    }

    public long retentionWindows() {
        return newest().plan().options().retentionWindows();
    }

    /** Without one, files are only a cache of what consoles can read, and are written when a question needs them. */
    public boolean hasRetention() {
        return retentionWindows() > 0;
    }

    public boolean isDropped() {
        return !newest().isOpen() && newest().stoppedBecause() == null;
    }

    /** A clock that jumps ahead deletes nothing of a running query, since its windows don't follow. */
    boolean hasLost(Piece piece) {
        boolean byWindows = hasRetention() && !ended;
        long from = byWindows ? Math.min(kept.from(), kept.to() - retentionWindows()) : kept.from();
        return piece.version() < firstVersion || piece.span().to() <= from - EXPIRY_SLACK_WINDOWS;
    }

    /** The part of a piece that counts. It is less than all if this node ran past the end that the cluster then gave its version. */
    public Span validPart(Piece piece) {
        long end = piece.version() < firstVersion ? 0 : piece.span().to();
        for (Query version : versions) if (version.id() == piece.version()) end = Math.min(end, version.endWindow());
        return new Span(piece.span().from(), end);
    }

    public boolean isValid(Piece piece) {
        return validPart(piece).equals(piece.span());
    }
}
