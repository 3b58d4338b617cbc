package dev.braid.history.rows;

import dev.braid.frame.Field;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.history.parquet.ParquetReader;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the part of a piece of raw rows that arrived in a span, with the notes and in the encodings that replays need. */
final class PieceCutter {
    private PieceCutter() {}

    /** False for a file that no replay can read anyway, as when 0.5 has had an engine cut it. */
    static boolean cut(RowPast past, Piece piece, Path whole, Span span, Path part) throws IOException {
        var reader = new ParquetReader(whole);
        if (!reader.hasNotes() || !(streamWhenWritten(past, piece) instanceof Schema stream)) return false;
        Schema columns = RawColumns.of(stream, piece.version());
        if (reader.columns() != columns.size() + past.place().size()) return false;
        PieceNotes all = PieceNotes.decode(reader.notes());
        var notes = new PieceNotes();
        notes.absences.putAll(all.absences.subMap(span.from(), span.to()));
        try (var writer = new ParquetWriter(part, columns, past.place())) {
            for (int index = 0; index < all.groups.size(); index++) {
                PieceNotes.Group group = all.groups.get(index);
                if (!group.arrivals().overlaps(span)) continue;
                Rows rows = reader.read(index, columns);
                int[] chosen = IntStream.range(0, rows.size())
                        .filter(row -> arrivedIn(span, rows, row))
                        .toArray();
                if (chosen.length == 0) continue;
                writer.write(rows, chosen, chosen.length);
                notes.groups.add(new PieceNotes.Group(group.arrivals().within(span), group.late()));
            }
            writer.note(notes.encode());
            writer.finish();
        }
        return true;
    }

    private static @Nullable Schema streamWhenWritten(RowPast past, Piece piece) {
        List<Field> fields = past.stream().schema().fields();
        return IntStream.rangeClosed(1, fields.size())
                .mapToObj(count -> new Schema(fields.subList(0, count)))
                .filter(schema -> SpoolWriter.shapeOf(schema) == piece.shape())
                .findAny()
                .orElse(null);
    }

    private static boolean arrivedIn(Span span, Rows rows, int row) {
        LongColumn arrivals = rows.longs(rows.schema().size() - 1);
        long window = Windows.of((arrivals.isNull(row) ? rows.longs(0) : arrivals).get(row));
        return span.from() <= window && window < span.to();
    }
}
