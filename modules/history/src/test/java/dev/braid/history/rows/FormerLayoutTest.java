package dev.braid.history.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.history.parquet.ParquetReader;
import dev.braid.history.parquet.ParquetWriter;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.history.store.SpoolWriter;
import dev.braid.platform.Heap;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files of raw rows that release 0.5 wrote. */
class FormerLayoutTest {
    private static final String COLUMNS = "ts TIMESTAMP NOT NULL, seen TIMESTAMP NOT NULL";

    @Test
    void oneWithASecondTimeIsCutAndReadAsItWasWrittenAndHasNoLaterColumn(@TempDir Path directory) throws IOException {
        var rows = new Rows(Schema.parse(COLUMNS + ", source VARCHAR NOT NULL, arrival_time TIMESTAMP"));
        for (long window : List.of(1L, 2L)) {
            rows.longs(0).add(window * 1000);
            rows.longs(1).add(window * 7);
            rows.texts(2).add("p");
            rows.column(3).addNull();
        }
        Path whole = directory.resolve("whole"), part = directory.resolve("part");
        var span = new Span(1, 3);
        try (var writer = new ParquetWriter(whole, rows.schema(), Map.of("site", "a", "region", "r"))) {
            writer.write(rows, new int[] {0, 1}, 2);
            writer.note(new WireWriter()
                    .list(List.of(span), (out, group) -> Span.NEVER.writeTo(group.writeTo(out)))
                    .toBytes());
            writer.finish();
        }

        var stream = StreamDefinition.withDefaultGraces("s", Schema.parse(COLUMNS));
        var site = new Site("a", "r", null, List.of(), false, List.of(), List.of());
        var past = new RowPast(stream, new Trio("a", "a", List.of()), site, true, span, 3, 60);
        var piece = new Piece(span, 0, SpoolWriter.shapeOf(stream.schema()), 0, Piece.Format.PARQUET);
        assertThat(past.cut(piece, whole, new Span(2, 3), part)).isTrue();
        Rows read = new ParquetReader(part).read(0, RawColumns.of(stream.schema(), 0));
        assertThat(read.size()).isOne();
        assertThat(read.longs(1).get(0)).isEqualTo(14);

        var gained = new ArrayList<>(stream.schema().fields());
        gained.add(new Field("later", Type.BIGINT, true, true));
        var later = new Schema(gained);
        Archive archive = new Archives(directory.resolve("history")).of(new Shelf("s", "a"));
        archive.install(whole, piece, List.of());
        var cache = new PieceCache(new Heap(384 << 20));
        var window = new StoredWindow(cache, later, 2, 0);
        window.add(cache.open(archive, piece, later));
        Batch replayed = window.sealed().batches().getFirst();
        var earlier = new Rows(later);
        replayed.appendTo(earlier, BitSet.valueOf(new long[] {0b100}));
        assertThat(earlier.longs(1).get(0)).isEqualTo(14);
        assertThatThrownBy(() -> replayed.appendTo(new Rows(later)))
                .isInstanceOf(Batch.UnknownColumn.class)
                .hasMessageContaining("reads later");
    }
}
