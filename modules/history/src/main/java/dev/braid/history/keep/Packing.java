package dev.braid.history.keep;

import dev.braid.history.job.Damaged;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Has an engine turn small pieces into large Parquet files. */
public record Packing(Archives archives, Engines engines) {
    private static final Duration MOST_TIME = Duration.ofMinutes(30);

    void packDue(Past past) throws IOException, InterruptedException {
        Archive archive = archives.of(past.name());
        for (Piece piece : archive.pieces()) {
            Span valid = past.validPart(piece);
            if (!valid.hasWindows()) archive.deleteIf(piece::equals);
            else if (!past.isValid(piece)) replace(past, List.of(piece), valid);
        }
        var runs = Blocks.of(past)
                .due(
                        archive.pieces(),
                        past.kept().to(),
                        piece -> archive.pathOf(piece).toFile().length());
        for (List<Piece> run : runs)
            replace(
                    past,
                    run,
                    new Span(run.getFirst().span().from(), run.getLast().span().to()));
    }

    /** Installs the part of some pieces that lies in a span. Their files are in the scratch directory. */
    void pack(Holding holding, Scratch scratch, List<Piece> run, Span span, List<Piece> replaced)
            throws IOException, InterruptedException {
        List<String> files =
                run.stream().map(piece -> scratch.file(piece.name()).toString()).toList();
        Path target = scratch.file("packed");
        if (run.size() > 1 || !holding.cut(run.getFirst(), Path.of(files.getFirst()), span, target))
            run(new Job.Pack(
                    holding.kind(),
                    files,
                    span,
                    holding.keys(),
                    target.toString(),
                    Math.max(archives.spareBytes() / 2, 0)));
        Piece last = run.getLast();
        var packed = new Piece(
                span,
                last.version(),
                last.shape(),
                Archive.checksumOf(target),
                Piece.Format.PARQUET,
                holding.kind() == Job.Kind.RAW_ROWS ? last.earliest() : span.from());
        archives.of(holding.shelf()).install(target, packed, replaced);
    }

    private void run(Job.Pack job) throws IOException, InterruptedException {
        try (Engines.Turn turn = engines.take()) {
            turn.engine.run(job, MOST_TIME, _ -> {});
        } catch (Unanswered failure) {
            throw new IOException("packing failed: " + failure.reason(), failure);
        }
    }

    private void replace(Past past, List<Piece> run, Span span) throws IOException, InterruptedException {
        Archive archive = archives.of(past.name());
        long bytes = 0;
        for (Piece piece : run)
            if (piece.format() == Piece.Format.PARQUET)
                bytes += archive.pathOf(piece).toFile().length();
        if (bytes > 0 && bytes > archives.spareBytes()) return;
        try (Scratch scratch = archives.newScratch()) {
            if (archive.linkInto(scratch.directory(), run::contains).equals(run)) pack(past, scratch, run, span, run);
        } catch (Damaged damage) {
            archives.verify(damage.pieceNames());
            // No piece was at fault, so a disk that goes on misreading must show in the status.
            if (archive.pieces().containsAll(run)) throw new IOException("the disk has misread a file", damage);
        }
    }
}
