package dev.braid.history.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.BatchParser;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.platform.Heap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredOrderTest {
    private static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, n BIGINT");

    @Test
    void aReplayOfRawRowsHasTheirInputOrderBesideTheirOtherFields(@TempDir Path directory) throws IOException {
        var buffer = new RowBuffer(SCHEMA);
        add(buffer, "[{\"ts\": 1000, \"n\": 0}], \"input_order\": [[1, 1]]");
        buffer.clear();
        add(buffer, "[{\"ts\": 1000, \"n\": 1}]");
        add(buffer, "[{\"ts\": 1001, \"n\": 2}], \"input_order\": [[4000, 9]]");
        add(buffer, "[{\"ts\": 1002, \"n\": 3, \"later\": 8}], \"input_order\": [[5, 9000000]]");
        Path file = directory.resolve("piece");
        var span = new Span(1, 2);
        try (var writer = new ParquetWriter(file, RawColumns.of(SCHEMA), Map.of("site", "a", "region", "r"))) {
            buffer.writeTo(writer);
            var notes = new PieceNotes();
            notes.groups.add(new PieceNotes.Group(span, Span.NEVER));
            writer.note(notes.encode());
            writer.finish();
        }

        var gained = Schema.of(SCHEMA.field(0), SCHEMA.field(1), new Field("later", Type.BIGINT, true, true));
        var piece = new Piece(span, RawColumns.LAYOUT, SpoolWriter.shapeOf(SCHEMA), 0, Piece.Format.PARQUET);
        Archive archive = new Archives(directory.resolve("history")).of(new Shelf("s", "a"));
        archive.install(file, piece, List.of());
        var cache = new PieceCache(new Heap(384 << 20));
        var window = new StoredWindow(cache, gained, 1, 0);
        window.add(cache.open(archive, piece, gained));
        var rows = new Rows(gained);
        window.sealed().batches().forEach(batch -> batch.appendTo(rows));
        assertThat(IntStream.range(0, rows.size())
                        .mapToObj(row -> List.of(
                                        rows.longs(1).get(row),
                                        rows.longs(2).get(row),
                                        rows.order().ownMillis(row),
                                        rows.order().place(row))
                                .toString()))
                .containsExactlyInAnyOrder("[1, 0, 0, 0]", "[2, 0, 4000, 9]", "[3, 8, 5, 9000000]");
    }

    private static void add(RowBuffer buffer, String rows) {
        byte[] body = ("{\"source\": \"p\", \"rows\": " + rows + "}").getBytes(UTF_8);
        buffer.add(new BatchParser(SCHEMA).json(body, 0, body.length, 0).batch(), 1);
    }
}
