package dev.braid.history.keep;

import dev.braid.catalog.Query;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.results.ResultWindow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies windows into pieces, from the same feed that consoles read. */
public record Spooler(LiveResults live, Archives archives) {
    private static final long MOST_PIECE_BYTES = 32 << 20;
    private static final long STEP_WINDOWS = 60;

    /** For a cluster that keeps results for only a few minutes. */
    private static final long SHORT_STEP_WINDOWS = 10;

    /** Saves what the archive lacks and consoles can still read, up to the last whole step. False if the disk has no room. */
    public boolean save(Past past, long keepWindows) throws IOException, InterruptedException {
        long step = keepWindows >= 10 * STEP_WINDOWS ? STEP_WINDOWS : SHORT_STEP_WINDOWS;
        long end = past.ended() ? past.kept().to() : past.kept().to() / step * step;
        Archive archive = archives.of(past.name());
        for (Span lacking : archive.lacking(past.kept().within(new Span(past.readableFrom(), end))))
            for (long from = lacking.from(); from < lacking.to(); ) {
                if (!archives.hasRoom()) return false;
                try (Scratch scratch = archives.newScratch()) {
                    Piece piece = copy(past, new Span(from, lacking.to()), scratch);
                    if (piece == null) break;
                    archive.install(scratch.file(piece.name()), piece, List.of());
                    from = piece.span().to();
                }
            }
        return true;
    }

    /** Writes the first windows of a span as a piece in a scratch directory. Null if the very first can't be read. */
    public @Nullable Piece copy(Past past, Span wanted, Scratch scratch) throws IOException, InterruptedException {
        long from = wanted.from();
        Query version = past.versions().stream()
                .filter(each -> each.firstWindow() <= from && from < each.endWindow())
                .findFirst()
                .orElse(null);
        if (version == null) return null;
        long end = Math.min(
                Math.min(wanted.to(), version.endWindow()), Blocks.of(past).shortEnd(from));
        Path file = scratch.file("spool");
        long next = from;
        int checksum;
        try (var out = new SpoolWriter(file, version.plan().output())) {
            for (long bytes = 0; next < end && bytes < MOST_PIECE_BYTES; ) {
                List<ResultWindow> windows = live.read(past.name(), next);
                if (windows.isEmpty()) break;
                for (ResultWindow window : windows.subList(0, (int) Math.min(windows.size(), end - next))) {
                    out.write(window);
                    bytes += window.rowsJson().length;
                    next++;
                }
            }
            checksum = out.finish();
        }
        // The feed is found by name, which another version may have taken over for these windows meanwhile.
        Past after =
                live.view(query -> query.name().equals(past.name())).pasts().get(past.name());
        int shape = SpoolWriter.shapeOf(version.plan().output());
        var piece = new Piece(new Span(from, next), version.id(), shape, checksum, Piece.Format.JSONL);
        if (next == from || after == null || !after.isValid(piece)) return null;
        Files.move(file, scratch.file(piece.name()));
        return piece;
    }
}
