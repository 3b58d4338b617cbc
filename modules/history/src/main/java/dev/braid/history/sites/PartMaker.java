package dev.braid.history.sites;

import dev.braid.catalog.Catalog;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Damaged;
import dev.braid.history.job.Effort;
import dev.braid.history.job.EngineProcess;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.OnLoop;
import dev.braid.history.rows.LiveLogs;
import dev.braid.history.rows.RowKeeper;
import dev.braid.history.rows.RowPast;
import dev.braid.history.rows.ShelfWriter;
import dev.braid.history.store.Archives;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a part of a question over the rows that this node has of one trio. */
public record PartMaker(
        LiveCluster cluster, LiveLogs logs, RowKeeper keeper, Archives archives, Engines engines, Caps caps)
        implements OrderServer.Maker {
    private static final long MOST_BYTES = 256 << 20;

    /** Small answers go on when history has no room. */
    static final long LEAST_BYTES = 16 << 20;

    /** A trio that has not sealed the present by then may stay so for minutes. */
    private static final Duration STALL_TIME = Duration.ofSeconds(2);

    /** A batch is taken while its end is kept, and may span five minutes. */
    private static final long LONGEST_BATCH_WINDOWS = 300;

    /** A mate's reading of the site's clock may have let a window expire a moment sooner. */
    private static final long CLOCK_SLACK_WINDOWS = 2;

    private static final long POLL_MILLIS = 20;

    /** Waits until every batch that has a receipt by now is sealed, and returns the first window that is not. */
    private long awaitSeals(PartRequest order, Effort effort) throws IOException, InterruptedException {
        RowPast atFirst = pastOf(order);
        for (long waited = 0; logs.awaitsFormerLateBatches(atFirst); waited += POLL_MILLIS) {
            if (waited > caps.patience().toMillis())
                throw new Unanswered(Cause.UNAVAILABLE, "it is still taking in the late rows of an earlier release");
            Thread.sleep(POLL_MILLIS);
        }
        long present = cluster.presentWindowAt(atFirst.trio().name());
        // Late rows arrive in the first window that is not sealed, which at a new trio lies ahead.
        if (atFirst.kept().to() > present && logs.mayAwaitArrivals(atFirst))
            present = atFirst.kept().to();
        long sinceNanos = System.nanoTime();
        while (true) {
            long sealedBefore = pastOf(order).kept().to();
            if (sealedBefore > present) return sealedBefore;
            long waitedNanos = System.nanoTime() - sinceNanos;
            boolean isOver = waitedNanos > caps.patience().toNanos();
            boolean hasStalled = isOver || waitedNanos > STALL_TIME.toNanos();
            boolean needsOnlyArrivals = order.bounds().to() <= sealedBefore;
            if (hasStalled && needsOnlyArrivals && !logs.mayAwaitArrivals(pastOf(order)))
                return pastOf(order).kept().to();
            if (isOver) {
                Instant first = Instant.ofEpochSecond(sealedBefore);
                throw new Unanswered(
                        Cause.UNSEALED,
                        "it has sealed no window from " + first + " on"
                                + (needsOnlyArrivals
                                        ? ", and late rows wait for that; `braid why-stale` says why"
                                        : ". To do without, add: ts < '" + first + "'"));
            }
            effort.stopIfCancelled();
            Thread.sleep(hasStalled ? 25 * POLL_MILLIS : POLL_MILLIS);
        }
    }

    @Override
    public Path make(WireReader wish, Scratch scratch, Effort effort) throws IOException, InterruptedException {
        PartRequest order = PartRequest.read(wish);
        long sealedBefore = awaitSeals(order, effort);
        requireAllTriosAsked(order);
        var tries = new AtomicInteger();
        return Damaged.avoiding(
                archives, () -> attempt(order, sealedBefore, scratch.inner(tries.getAndIncrement()), effort));
    }

    /** An asker that can't reach the catalog's members may not have heard of a trio. Those that gave it their sources have. */
    private void requireAllTriosAsked(PartRequest order) throws IOException, InterruptedException {
        String site = pastOf(order).site().name();
        if (!order.triosAsked().containsAll(Sites.openTriosOf(site, catalog())))
            throw new Unanswered(Cause.UNAVAILABLE, "its site has a trio that the asking node has yet to hear of");
    }

    private Catalog catalog() throws IOException, InterruptedException {
        return OnLoop.await(
                logs.loop(),
                reply -> reply.complete(Objects.requireNonNull(logs.catalog().get())));
    }

    /** The windows that the trio should have. Its log expires by the site's clock, even while it seals nothing. */
    private Span owedBy(RowPast past) throws IOException, InterruptedException {
        if (past.hasRetention()) return past.kept();
        long unexpired = cluster.presentWindowAt(past.trio().name()) - past.keepWindows() + CLOCK_SLACK_WINDOWS;
        return past.kept().since(Math.min(past.logFrom(), unexpired));
    }

    private Path attempt(PartRequest order, long sealedBefore, Scratch scratch, Effort effort)
            throws IOException, InterruptedException {
        // Files are gathered only with an engine in hand, which bounds how many questions hold copies.
        try (Engines.Turn turn = effort.await(engines::take);
                Scratch input = scratch.inner(0)) {
            var arrivals = new Span(order.bounds().from(), sealedBefore);
            Span needed = arrivals.before(order.bounds().to() + pastOf(order).keepWindows() + LONGEST_BATCH_WINDOWS);
            ShelfWriter writer = keeper.writerOf(order.shelf());
            // These are only a copy of the log, and 0.5 wrote them without the fields that become columns later.
            if (!pastOf(order).hasRetention())
                archives.of(order.shelf()).deleteIf(piece -> piece.version() < RawColumns.LAYOUT);
            copyFromLog(order, writer, needed, effort);
            ShelfWriter.Snapshot snapshot = writer.snapshot(
                    arrivals.within(pastOf(order).kept()), order.bounds().to(), input);
            RowPast past = pastOf(order);
            Span kept = past.kept();
            for (Span gap :
                    needed.within(owedBy(past)).without(snapshot.spans()).reversed())
                throw new Unanswered(
                        Cause.LACKS_A_SPAN,
                        "it lacks the rows that arrived " + gap.inWords() + ". To do without, add: ts >= '"
                                + Instant.ofEpochSecond(gap.to()) + "'");
            var rows = Job.Relation.ofStream(
                    order.shelf().name(),
                    order.columns(),
                    snapshot.files().stream().map(Path::toString).toList(),
                    Span.ALWAYS.since(kept.from()),
                    Map.of());
            return run(
                    turn.engine,
                    new Job.Part(
                            order.text(),
                            scratch.directory() + "/",
                            rows,
                            past.stream().schema().fields().stream()
                                    .map(field -> new Job.Declared(
                                            field.name(), field.type().toString()))
                                    .toList(),
                            scratch.file("part").toString()),
                    effort);
        }
    }

    private void copyFromLog(PartRequest order, ShelfWriter writer, Span needed, Effort effort)
            throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime();
        RowPast past = pastOf(order);
        long all = windowsIn(writer.missing(needed.within(past.inLog())));
        if (past.hasRetention() && all > 2 * past.blockWindows() && !order.insists())
            throw new Unanswered(Cause.BEHIND, "it is still copying rows from its log");
        for (long left = all; left > 0; left = windowsIn(writer.missing(needed.within(past.inLog())))) {
            effort.stopIfCancelled();
            if (all > LONGEST_BATCH_WINDOWS) effort.reached(0.8 * (all - left) / all);
            if (System.nanoTime() - sinceNanos > caps.time().toNanos())
                throw new Unanswered(
                        Cause.TOO_COSTLY,
                        "reading its log took over " + caps.time().toSeconds()
                                + " s. Ask again to go on, or give the stream a retention");
            switch (writer.step(past, needed)) {
                case MORE, DONE -> {}
                case NO_ROOM ->
                    throw new Unanswered(
                            Cause.UNAVAILABLE,
                            "its disk has no room to copy the rows "
                                    + writer.missing(needed.within(past.inLog())).stream()
                                            .reduce(needed.before(0), Span::around)
                                            .inWords()
                                    + " from its log");
                case EXPIRED -> past = pastOf(order);
            }
        }
    }

    private Path run(EngineProcess engine, Job.Part job, Effort effort) throws IOException, InterruptedException {
        long mostBytes = Math.clamp(archives.spareBytes(), LEAST_BYTES, MOST_BYTES);
        Unanswered excess = mostBytes < MOST_BYTES
                ? new Unanswered(Cause.UNAVAILABLE, "its disk has no room for those rows")
                : tooLarge(mostBytes);
        double before = effort.progress();
        Path result = Path.of(job.target());
        effort.on(
                engine,
                () -> engine.run(job, caps.time(), share -> {
                    effort.reached(before + (1 - before) * share);
                    if (result.toFile().length() > mostBytes) engine.kill(excess);
                }));
        if (Files.size(result) > mostBytes) throw excess;
        return result;
    }

    static Unanswered tooLarge(long mostBytes) {
        return tooMuch("over " + (mostBytes >> 20) + " MiB of raw rows would have to be sent");
    }

    static Unanswered tooSlow(long bytes, Duration time) {
        return tooMuch(Math.ceilDiv(bytes, 1 << 20) + " MiB of rows could not be sent in " + time.toSeconds() + " s");
    }

    private static Unanswered tooMuch(String problem) {
        return new Unanswered(
                Cause.TOO_COSTLY, problem + "; filter or sum them in the SELECT whose FROM is just the stream");
    }

    private RowPast pastOf(PartRequest order) throws IOException, InterruptedException {
        if (logs.pasts().get(order.shelf()) instanceof RowPast past) return past;
        throw new Unanswered(Cause.UNAVAILABLE, "it is not ready");
    }

    private static long windowsIn(List<Span> spans) {
        return spans.stream().mapToLong(span -> span.to() - span.from()).sum();
    }
}
