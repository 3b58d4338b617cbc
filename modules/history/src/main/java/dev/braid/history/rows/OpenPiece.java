package dev.braid.history.rows;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.ingest.SealedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A piece that is still growing. The log has its rows until it is finished, so it is never synced, and a crash just loses it. */
final class OpenPiece implements AutoCloseable {
    /** About 64 MB of measurements. A question copies the file, and a restart writes it again. */
    private static final long MOST_BATCH_BYTES = 128 << 20;

    private final Schema schema;
    private final Scratch scratch;
    private final Path path;
    private final Map<String, String> place;
    private final ParquetWriter file;
    private final long from;
    private final long blockEnd;
    private final PieceNotes notes = new PieceNotes();
    private RowBuffer buffer;
    private long bufferedFrom;
    private Span bufferedLate = Span.NEVER;
    private long next;
    private long earliest;
    private long batchBytes;

    OpenPiece(RowPast past, long from, Scratch scratch) throws IOException {
        this.scratch = scratch;
        this.from = from;
        schema = past.stream().schema();
        path = scratch.file("open");
        place = past.place();
        file = new ParquetWriter(path, RawColumns.of(schema), place);
        buffer = new RowBuffer(schema);
        blockEnd = past.blockStart(from) + past.blockWindows();
        next = from;
        bufferedFrom = from;
        earliest = from;
    }

    Span span() {
        return new Span(from, next);
    }

    /** The windows that it may still take. Members that began together end together, so they can copy each other's files as they are. */
    Span room() {
        return new Span(next, batchBytes < MOST_BATCH_BYTES ? blockEnd : next);
    }

    /** The stream may have gained a column, or a shorter retention may have shortened the blocks. */
    boolean canGoOnWith(RowPast past, long window) {
        return window == next && schema.equals(past.stream().schema()) && past.blockStart(window) <= from;
    }

    void add(SealedLog.SealedWindow sealed) throws IOException {
        if (sealed.window() != next)
            throw new IllegalArgumentException("window " + sealed.window() + " doesn't follow " + span());
        for (Batch batch : sealed.batches())
            for (Batch part : batch.parts()) {
                if (!buffer.hasRoomFor(part)) flush();
                batchBytes += buffer.add(part, next);
            }
        for (LateRows late : sealed.arrivals())
            for (LateRows part : late.parts()) {
                if (!buffer.hasRoomFor(part.batch())) flush();
                batchBytes += buffer.add(part, next);
                var own = new Span(part.windows().getFirst(), part.windows().getLast() + 1);
                earliest = Math.min(earliest, own.from());
                bufferedLate = bufferedLate.hasWindows() ? bufferedLate.around(own) : own;
            }
        notes.add(next++, sealed.absences());
    }

    /** Writes the rows so far as two files in a directory: the finished groups, and the rest. */
    List<Path> copyInto(Scratch directory) throws IOException {
        Path groups = directory.file(piece(0).name());
        Path rest = directory.file(piece(1).name());
        file.copyTo(groups);
        try (var writer = new ParquetWriter(rest, RawColumns.of(schema), place)) {
            buffer.writeTo(writer);
            writer.finish();
        }
        return List.of(groups, rest);
    }

    void finishInto(Archive archive) throws IOException {
        if (!span().hasWindows()) return;
        flush();
        file.note(notes.encode());
        file.finish();
        archive.install(path, piece(Archive.checksumOf(path)), List.of());
    }

    long earliest() {
        return earliest;
    }

    @Override
    public void close() throws IOException {
        try (scratch) {
            file.close();
        }
    }

    private Piece piece(int checksum) {
        return new Piece(
                span(), RawColumns.LAYOUT, SpoolWriter.shapeOf(schema), checksum, Piece.Format.PARQUET, earliest);
    }

    private void flush() throws IOException {
        buffer.writeTo(file);
        while (notes.groups.size() < file.groups())
            notes.groups.add(new PieceNotes.Group(new Span(bufferedFrom, next + 1), bufferedLate));
        bufferedFrom = next;
        bufferedLate = Span.NEVER;
        if (buffer.isSwollen()) buffer = new RowBuffer(schema);
        else buffer.clear();
    }
}
