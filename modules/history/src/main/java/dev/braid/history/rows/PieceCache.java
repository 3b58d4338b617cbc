package dev.braid.history.rows;

import dev.braid.frame.Batch;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.history.parquet.ParquetReader;
import dev.braid.history.store.Archive;
import dev.braid.history.store.Piece;
import dev.braid.history.store.RawColumns;
import dev.braid.history.store.SpoolWriter;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What replays have lately decoded of some pieces, so that a row group is read once for all its windows. One thread at a time. */
final class PieceCache {

    /** One piece's notes, and a row group by each index. With less, every window would decode its group again. */
    private static final int LEAST_HELD = 4;

    private static final int BATCH_OVERHEAD_BYTES = 200;
    private static final int CHUNK_DESCRIPTION_BYTES = 600;
    /** The site and the region. */
    private static final int CONSTANT_COLUMNS = 2;

    /** Which rows of a group, and by which window they are found. */
    enum Index {
        ON_TIME,
        LATE_BY_OWN_WINDOW,
        LATE_BY_ARRIVAL
    }

    /** @param stream the columns that the stream had then */
    record Opened(Path path, ParquetReader file, PieceNotes notes, Schema stream, long layout) {}

    private record GroupKey(Path path, int group, Index index) {}

    private record Group(Map<Long, Batch> byWindow) {
        long bytes() {
            return byWindow.values().stream().mapToLong(Batch::size).sum()
                    + BATCH_OVERHEAD_BYTES * (byWindow.size() + 1L);
        }
    }

    private record Held(Object value, long bytes) {}

    /** The least lately used first. */
    private final LinkedHashMap<Object, Held> held = new LinkedHashMap<>(16, 0.75f, true);

    private final Heap.Room room;

    PieceCache(Heap heap) {
        room = heap.room(HeapUse.REPLAYED_HISTORY);
    }

    void clear() {
        held.clear();
        room.set(0);
    }

    /** Null if it is of an earlier stream with that name. */
    @Nullable
    Opened open(Archive archive, Piece piece, Schema stream) throws IOException {
        List<Object> key = List.of(archive, piece);
        if (held.get(key) instanceof Held(Opened opened, long _)) return opened;
        Path path = archive.pathOf(piece);
        var file = new ParquetReader(path);
        int added = RawColumns.of(stream, piece.version()).size() + CONSTANT_COLUMNS - file.columns();
        var then = new Schema(stream.fields().subList(0, stream.size() - Math.max(0, added)));
        if (SpoolWriter.shapeOf(then) != piece.shape()) return null;

        byte[] notes = file.notes();
        var opened = new Opened(path, file, PieceNotes.decode(notes), then, piece.version());
        hold(
                key,
                opened,
                8L * notes.length
                        + (long) CHUNK_DESCRIPTION_BYTES
                                * file.columns()
                                * (1 + opened.notes().groups.size()));
        return opened;
    }

    /** A group's rows of one window, in {@link RawColumns}. */
    @Nullable
    Rows rows(Opened piece, int group, Index index, long window) throws IOException {
        var key = new GroupKey(piece.path(), group, index);
        Group found = held.get(key) instanceof Held(Group known, long _) ? known : decode(piece, key);
        if (!(found.byWindow().get(window) instanceof Batch packed)) return null;
        var rows = new Rows(RawColumns.of(piece.stream(), piece.layout()));
        packed.appendTo(rows);
        return rows;
    }

    private Group decode(Opened piece, GroupKey wanted) throws IOException {
        Rows all = piece.file().read(wanted.group(), RawColumns.of(piece.stream(), piece.layout()));
        var groups = new EnumMap<Index, Group>(Index.class);
        for (Index index : Index.values()) groups.put(index, new Group(byWindow(all, index)));
        groups.forEach(
                (index, group) -> hold(new GroupKey(wanted.path(), wanted.group(), index), group, group.bytes()));
        return Objects.requireNonNull(groups.get(wanted.index()));
    }

    private static Map<Long, Batch> byWindow(Rows all, Index index) {
        LongColumn arrivals = all.longs(all.schema().size() - 1);
        LongColumn times = index == Index.LATE_BY_ARRIVAL ? arrivals : all.longs(0);
        var divided = new HashMap<Long, Rows>();
        for (int row = 0; row < all.size(); row++)
            if (arrivals.isNull(row) == (index == Index.ON_TIME))
                divided.computeIfAbsent(Windows.of(times.get(row)), _ -> new Rows(all.schema()))
                        .addFrom(all, row);
        var packed = new HashMap<Long, Batch>();
        divided.forEach((window, rows) -> packed.put(window, batchOf("history", rows)));
        return packed;
    }

    /** It spans the whole windows that the rows are in. */
    static Batch batchOf(String source, Rows rows) {
        var times = Arrays.stream(rows.longs(0).values(), 0, rows.size()).summaryStatistics();
        return Batch.of(
                source,
                Windows.startMillis(Windows.of(times.getMin())),
                Windows.endMillis(Windows.of(times.getMax())),
                false,
                rows);
    }

    private void hold(Object key, Object value, long size) {
        room.add(size - (held.put(key, new Held(value, size)) instanceof Held old ? old.bytes() : 0));
        while (room.isOver() && held.size() > LEAST_HELD)
            room.add(-Objects.requireNonNull(held.pollFirstEntry()).getValue().bytes());
    }
}
