package dev.braid.history.rows;

import dev.braid.catalog.Catalog;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.link.OnLoop;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.SealedLog;
import dev.braid.platform.Heap;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads raw history back as sealed windows. Its thread, and all that it holds, lasts only while somebody reads. */
public final class Replays implements ExpiredWindows, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Replays.class);
    private static final int MOST_FAILURES = 3;
    private static final long IDLE_SECONDS = 30;
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final LiveLogs logs;
    private final RowKeeper keeper;
    private final Archives archives;

    @SuppressWarnings("ThreadLocalUsage") // The threads are this object's own.
    private final ThreadLocal<PieceCache> caches;

    /** Each stage and each compaction asks for one window at a time, which bounds the queue. */
    private final ThreadPoolExecutor thread;

    public Replays(LiveLogs logs, RowKeeper keeper, Archives archives, Heap heap) {
        this.logs = logs;
        this.keeper = keeper;
        this.archives = archives;
        caches = ThreadLocal.withInitial(() -> new PieceCache(heap));
        thread = new ThreadPoolExecutor(
                0,
                1,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> Thread.ofPlatform().daemon().name("rows-replay").unstarted(() -> {
                    logs.yieldToLiveWork().run();
                    work.run();
                    caches.get().clear();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void read(Read read, Consumer<SealedLog.SealedWindow> reply, Runnable lacking) {
        if (!(logs.catalog().get() instanceof Catalog catalog)
                || !(catalog.findStream(read.stream()) instanceof StreamDefinition stream)
                || stream.retentionWindows() == 0) {
            lacking.run();
            return;
        }
        thread.execute(() -> {
            try {
                SealedLog.SealedWindow window = findPatiently(read, stream.schema(), firstWindowOf(catalog, read));
                logs.loop().execute(window == null ? lacking : () -> reply.accept(window));
            } catch (IOException | MalformedException e) {
                LOG.warn(
                        "Window {} of {} can't be read from history: {}", read.window(), read.stream(), e.getMessage());
                logs.loop().execute(lacking);
            } catch (InterruptedException _) {
                // The node is closing.
            }
        });
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    /** A window that is called lacking is skipped for good, so neither a busy node nor one bad read may pass for that. */
    private SealedLog.@Nullable SealedWindow findPatiently(Read read, Schema schema, long firstWindow)
            throws IOException, InterruptedException {
        for (int failures = 0; ; Thread.sleep(PAUSE))
            try {
                return find(read, schema, firstWindow);
            } catch (IOException | MalformedException e) {
                if (!(e instanceof OnLoop.BusyException) && ++failures == MOST_FAILURES) throw e;
            }
    }

    private SealedLog.@Nullable SealedWindow find(Read read, Schema schema, long firstWindow)
            throws IOException, InterruptedException {
        var shelf = new Shelf(read.stream(), read.trio());
        Archive archive = archives.of(shelf);
        // A query that waits reads windows from before the trio began, since their rows can arrive afterwards.
        var arrivals = new Span(Math.max(read.window(), firstWindow), read.window() + read.latenessWindows() + 1);
        if (!arrivals.hasWindows()) return new SealedLog.SealedWindow(read.window(), List.of(), List.of(), 0);
        List<Span> lacking = without(arrivals, archive.piecesIn(arrivals));
        if (!lacking.isEmpty() && lacking.getFirst().from() > arrivals.from()) writeFromLog(shelf, arrivals);
        List<Piece> pieces = archive.piecesIn(arrivals);
        if (pieces.isEmpty() || !without(arrivals, pieces).isEmpty()) return null;

        PieceCache cache = caches.get();
        var window = new StoredWindow(cache, schema, read.window(), read.latenessWindows());
        for (Piece piece : pieces)
            try {
                if (!(cache.open(archive, piece, schema) instanceof PieceCache.Opened opened)) return null;
                window.add(opened);
            } catch (IOException | MalformedException e) {
                archive.verify(piece);
                throw e;
            }
        return window.sealed();
    }

    private static long firstWindowOf(Catalog catalog, Read read) {
        return catalog.inputs().stream()
                .filter(input -> input.trio().equals(read.trio()))
                .mapToLong(input -> input.firstWindowOf(read.stream()))
                .min()
                .orElse(0);
    }

    private static List<Span> without(Span span, List<Piece> pieces) {
        return span.without(pieces.stream().map(Piece::span).toList());
    }

    /** The rows that a window has waited for may have arrived too lately to be in a file. */
    private void writeFromLog(Shelf shelf, Span arrivals) throws IOException, InterruptedException {
        while (logs.isStarting(Objects.requireNonNull(shelf.trio()))) Thread.sleep(PAUSE);
        if (!(logs.pasts().get(shelf) instanceof RowPast past)) return;
        ShelfWriter writer = keeper.writerOf(shelf);
        ShelfWriter.Outcome outcome;
        do outcome = writer.step(past, arrivals);
        while (outcome == ShelfWriter.Outcome.MORE);
        writer.finishIfIdleFor(Duration.ZERO);
    }
}
