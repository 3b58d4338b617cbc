package dev.braid.history.keep;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Inputs;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.frame.Field;
import dev.braid.frame.Type;
import dev.braid.history.job.Job;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.platform.NodeClock;
import dev.braid.results.ResultSeries;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What one query's history should hold at a moment.
 *
 * @param versions those in the catalog that belong to it, oldest first
 * @param firstVersion files of earlier versions belong to a dropped query of the same name
 * @param kept the windows that can be asked about
 * @param readableFrom consoles can read the windows from this one on
 * @param awaited the windows after those that are due. Other nodes may have them.
 * @param ended whether no more windows will come unless its text is replaced
 */
public record Past(
        List<Query> versions,
        long firstVersion,
        Span kept,
        long readableFrom,
        Span awaited,
        boolean ended,
        Catalog catalog)
        implements Holding {
    /** The very oldest windows could expire while a question copies them. */
    private static final long EXPIRING_WINDOWS = 2;

    /** @param named every version with the name, oldest first */
    public static Past of(List<Query> named, ResultSeries feed, Catalog catalog, NodeClock clock, long nowMillis) {
        Query newest = named.getLast();
        long next = feed.nextWindow();
        long readableFrom = feed.oldestKeptFor(next - 1);
        long retention = newest.plan().options().retentionWindows();
        boolean ended = feed.endedBecause() != null;
        long byClock = newest.plan().windowAt(nowMillis);
        // A clock that jumps ahead takes nothing from a running query, since its windows don't follow.
        long present = ended ? byClock : Math.min(byClock, next);
        long first = newest.lineage().firstVersion();
        List<Query> versions =
                named.stream().filter(version -> version.id() >= first).toList();
        long from = retention == 0
                ? Math.max(
                        owedFrom(catalog, readableFrom, next),
                        versions.getFirst().firstWindow())
                : Math.max(newest.lineage().fromWindow(), clock.keptFrom(present, retention));
        var awaited = new Span(Math.max(from, next), byClock);
        return new Past(versions, first, new Span(from, next), readableFrom, awaited, ended, catalog);
    }

    /** Windows that were lost or skipped end what consoles can read. They have not expired, so they are a gap. */
    private static long owedFrom(Catalog catalog, long readableFrom, long next) {
        return readableFrom < next - catalog.keepWindows()
                ? readableFrom
                : catalog.retainedFrom(next + EXPIRING_WINDOWS, readableFrom);
    }

    public Query newest() {
        return versions.getLast();
    }

    public String name() {
        return newest().name();
    }

    /** The windows in which the newest version's tenant column says whose each row is. */
    public Span keptForTenants() {
        Span span = kept.since(newest().lineage().tenantsFromWindow());
        for (Query version : versions)
            if (!Objects.equals(version.tenantColumn(), newest().tenantColumn()))
                span = span.since(Math.min(version.endWindow(), kept.to()));
        return span;
    }

    /** The sites that its windows left out, and when. */
    public List<LeftOutSpan> leftOut() {
        return versions.stream()
                .flatMap(version -> Inputs.of(catalog, version).absences().stream())
                .distinct()
                .toList();
    }

    public long retentionWindows() {
        return newest().plan().options().retentionWindows();
    }

    /** Without one, files are only a cache of what consoles can read, and are written when a question needs them. */
    public boolean hasRetention() {
        return retentionWindows() > 0;
    }

    /** Whether it has just given this node a window. A version that has been dropped or replaced gives none. */
    public boolean isLive() {
        return !ended && awaited.to() - awaited.from() <= Windows.DEADLINE_MILLIS / Windows.LENGTH_MILLIS;
    }

    public boolean isDropped() {
        return !newest().isOpen() && newest().stoppedBecause() == null;
    }

    /** Whether every console node should have all of it in files. */
    public boolean isKept() {
        return hasRetention() && !isDropped();
    }

    @Override
    public Shelf shelf() {
        return new Shelf(name(), null);
    }

    @Override
    public Span onlyFromPeers() {
        return kept.before(readableFrom);
    }

    @Override
    public Job.Kind kind() {
        return Job.Kind.RESULTS;
    }

    /** Questions mostly pick rows by an address or a name. */
    @Override
    public List<String> keys() {
        List<Field> fields = newest().plan().output().fields();
        return Stream.of(Type.CIDR, Type.INET, Type.VARCHAR)
                .flatMap(type -> fields.stream().filter(field -> field.type().equals(type)))
                .map(Field::name)
                .limit(1)
                .toList();
    }

    /** A query that has ended has no windows to check this node's clock by, so the cluster's time must agree. */
    boolean hasLost(Piece piece, long reachedByCluster) {
        long expiredBefore = Math.min(kept.from(), Math.max(kept.to(), reachedByCluster) - retentionWindows());
        return piece.version() < firstVersion || piece.span().to() <= expiredBefore - EXPIRY_SLACK_WINDOWS;
    }

    /** The part of a piece that counts. It is less than all if this node ran past the end that the cluster then gave its version, or past a disputed window. */
    @Override
    public Span validPart(Piece piece) {
        long end = piece.version() < firstVersion ? 0 : piece.span().to();
        for (Query version : versions) if (version.id() == piece.version()) end = Math.min(end, validEnd(version));
        return new Span(piece.span().from(), end);
    }

    private static long validEnd(Query version) {
        return Math.min(version.endWindow(), StopReasons.disputedWindow(version.stoppedBecause()));
    }

    public boolean isValid(Piece piece) {
        return validPart(piece).equals(piece.span());
    }
}
