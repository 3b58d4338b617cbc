package dev.braid.history.rows;

import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.history.job.Effort;
import dev.braid.history.link.OnLoop;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.ingest.SealedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies one stream's windows from a trio's log into its archive. Any thread may use it. */
public final class ShelfWriter {
    /** What came of a step. */
    public enum Outcome {
        MORE,
        DONE,
        NO_ROOM,
        EXPIRED
    }

    /** Files for one question, and the windows that they cover, in order. */
    public record Snapshot(List<Path> files, List<Span> spans) {}

    private record Read(long from, CompletableFuture<List<SealedLog.SealedWindow>> windows) {}

    private static final long LIVE_WINDOWS = 10;
    private static final Duration LONG_READ = Duration.ofMillis(20);
    private static final long MOST_REST_MILLIS = 400;

    private final LiveLogs logs;
    private final Archives archives;
    private final Archive archive;

    /** Fair, so that a long backlog keeps no question out. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private @Nullable OpenPiece open;
    private long grewAtNanos;

    /** One that had no reply in time. The log still works on it, so it is not asked again. */
    private @Nullable Read unanswered;

    ShelfWriter(LiveLogs logs, Archives archives, Archive archive) {
        this.logs = logs;
        this.archives = archives;
        this.archive = archive;
    }

    /**
     * Copies a few of the wanted windows that the log has and the files lack. The newest gap is filled first. A busy trio's old
     * windows take the loop long to read, so it then rests for a multiple of that time.
     */
    public Outcome step(RowPast past, Span wanted) throws IOException, InterruptedException {
        return locked(() -> {
            List<Span> missing = missing(wanted.within(past.inLog()));
            if (missing.isEmpty()) return Outcome.DONE;
            if (!archives.hasRoom()) {
                finish();
                return Outcome.NO_ROOM;
            }
            Span gap = missing.getLast();
            if (open != null && !open.canGoOnWith(past, gap.from())) finish();
            if (open == null) open = new OpenPiece(past, gap.from(), archives.newScratch());
            OpenPiece piece = open;
            List<SealedLog.SealedWindow> windows = read(past, gap.within(piece.room()));
            checkColumns(windows, past.stream().schema());
            append(piece, windows, gap);
            if (windows.isEmpty() || !piece.room().hasWindows()) finish();
            return windows.isEmpty() ? Outcome.EXPIRED : Outcome.MORE;
        });
    }

    /** What neither the archive nor the open piece has. */
    public List<Span> missing(Span wanted) throws IOException, InterruptedException {
        return locked(() -> {
            List<Span> growing = open == null ? List.of() : List.of(open.span());
            return archive.lacking(wanted).stream()
                    .flatMap(gap -> gap.without(growing).stream())
                    .toList();
        });
    }

    /** Puts into a directory the rows that arrived in a span, or at least those that belong before some window. */
    public Snapshot snapshot(Span arrivals, long ownBefore, Scratch directory)
            throws IOException, InterruptedException {
        var files = new ArrayList<Path>();
        var spans = new ArrayList<Span>();
        Span copied = locked(() -> {
            if (open == null || !open.span().overlaps(arrivals)) return Span.NEVER;
            if (open.earliest() < ownBefore) files.addAll(copy(open, directory));
            spans.add(open.span());
            return open.span();
        });
        // The open piece may have been finished meanwhile.
        for (Piece piece : archive.linkInto(
                directory.directory(),
                each -> each.span().overlaps(arrivals)
                        && each.earliest() < ownBefore
                        && !each.span().overlaps(copied))) {
            files.add(directory.file(piece.name()));
            spans.add(piece.span());
        }
        for (Piece piece : archive.pieces()) if (piece.earliest() >= ownBefore) spans.add(piece.span());
        spans.sort(Comparator.comparingLong(Span::from));
        return new Snapshot(files, spans);
    }

    /** Finishes the open piece, which frees its memory, unless it has grown within this time. */
    void finishIfIdleFor(Duration time) throws IOException, InterruptedException {
        locked(() -> System.nanoTime() - grewAtNanos >= time.toNanos() && finish());
    }

    private List<SealedLog.SealedWindow> read(RowPast past, Span span) throws IOException, InterruptedException {
        long sinceNanos = System.nanoTime();
        if (unanswered == null || unanswered.from != span.from())
            unanswered = new Read(span.from(), logs.read(past, span));
        List<SealedLog.SealedWindow> windows = OnLoop.await(unanswered.windows);
        unanswered = null;
        Duration took = Duration.ofNanos(System.nanoTime() - sinceNanos);
        if (span.from() < past.kept().to() - LIVE_WINDOWS && took.compareTo(LONG_READ) > 0)
            Thread.sleep(Math.min(took.toMillis() * (logs.isSealing(past) ? 3 : 1), MOST_REST_MILLIS));
        return windows;
    }

    /** Another member may hear of a new column first, and a file that is written meanwhile would lack its values. */
    private static void checkColumns(List<SealedLog.SealedWindow> windows, Schema known) throws IOException {
        for (SealedLog.SealedWindow window : windows)
            if (!Stream.concat(
                            window.batches().stream(),
                            window.arrivals().stream().map(LateRows::batch))
                    .allMatch(batch -> batch.fits(known)))
                throw new IOException("the stream has gained a column that this node has yet to hear of");
    }

    private void append(OpenPiece piece, List<SealedLog.SealedWindow> windows, Span gap) throws IOException {
        // A failure may leave a part of a window in it.
        open = null;
        try {
            for (SealedLog.SealedWindow window : windows) if (piece.room().overlaps(gap)) piece.add(window);
            open = piece;
            grewAtNanos = System.nanoTime();
        } finally {
            if (open == null) piece.close();
        }
    }

    /** One that can't be copied may be damaged, and is written again from the log. */
    private List<Path> copy(OpenPiece piece, Scratch directory) throws IOException {
        try {
            return piece.copyInto(directory);
        } catch (IOException e) {
            open = null;
            piece.close();
            throw e;
        }
    }

    private boolean finish() throws IOException {
        if (open == null) return false;
        try (OpenPiece piece = open) {
            open = null;
            piece.finishInto(archive);
        }
        return true;
    }

    private <T> T locked(Effort.Step<T> step) throws IOException, InterruptedException {
        lock.lockInterruptibly();
        try {
            return step.run();
        } finally {
            lock.unlock();
        }
    }
}
