package dev.braid.upgrade;

import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Up to 0.2, two different batches of a source could overlap, and both get receipts. Counting both may count rows twice, and dropping one
 * may lose some, so such a log is refused. Each receipt took two of three members, so some member has both.
 */
final class OverlapCheck implements Conversion {
    private static final int HEADER_BYTES = 12, ENTRY = 0;

    @Override
    public void prepare(Path directory, Changes changes) throws IOException {
        if (!Files.isDirectory(directory.resolve("ingest"))) return;
        var logs = new TreeMap<Path, List<Path>>();
        try (var files = Files.walk(directory.resolve("ingest"), 2, FileVisitOption.FOLLOW_LINKS)
                .filter(OverlapCheck::isSegment)) {
            files.sorted()
                    .forEach(file -> logs.computeIfAbsent(file.getParent(), _ -> new ArrayList<>())
                            .add(file));
        }
        for (List<Path> segments : logs.values()) check(directory, segments);
    }

    private static boolean isSegment(Path file) {
        return file.getFileName().toString().matches("\\p{XDigit}{32}\\.v1");
    }

    /** A day's labels don't fit in memory, but the spans that each source has covered do. A batch within one may just be stored twice. */
    private static void check(Path directory, List<Path> segments) throws IOException {
        var covered = new HashMap<SourceId, TreeMap<Long, Long>>();
        var suspects = new HashMap<SourceId, List<Label>>();
        scan(segments, (_, batch) -> {
            if (!cover(covered.computeIfAbsent(batch.source(), _ -> new TreeMap<>()), batch))
                suspects.computeIfAbsent(batch.source(), _ -> new ArrayList<>()).add(batch);
        });
        if (suspects.isEmpty()) return;
        scan(segments, (segment, batch) -> {
            for (Label other : suspects.getOrDefault(batch.source(), List.of()))
                if (!other.key().equals(batch.key()) && other.from() < batch.until() && batch.from() < other.until())
                    throw new Obstacle(
                            directory.relativize(segment) + " has a batch that overlaps another of its source, "
                                    + batch.source()
                                    + ", at " + Instant.ofEpochMilli(Math.max(batch.from(), other.from()))
                                    + ", and release 0.2 may have acknowledged both. Run the earlier release until that time has expired");
        });
    }

    /** False if some of its span was covered already. */
    private static boolean cover(NavigableMap<Long, Long> spans, Label batch) {
        long from = batch.from(), until = batch.until();
        boolean isNew = true;
        for (var span = spans.floorEntry(until);
                span != null && span.getValue() >= from;
                span = spans.floorEntry(until)) {
            isNew &= span.getKey() >= batch.until() || span.getValue() <= batch.from();
            from = Math.min(from, span.getKey());
            until = Math.max(until, span.getValue());
            spans.remove(span.getKey());
        }
        spans.put(from, until);
        return isNew;
    }

    /** Visits the batches of 0.2, which a log begins with. */
    private static void scan(List<Path> segments, BiConsumer<Path, Label> visitor) throws IOException {
        for (Path segment : segments) {
            long salt = HexFormat.fromHexDigitsToLong(segment.getFileName().toString(), 16, 32);
            try (var file = FileChannel.open(segment);
                    var arena = Arena.ofConfined()) {
                ByteBuffer bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                        .asByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN);
                for (int position = 0; position < bytes.limit() - HEADER_BYTES; position++) {
                    if (!(recordAt(bytes, position, salt) instanceof byte[] record)) continue;
                    position += HEADER_BYTES + record.length - 1;
                    var in = new WireReader(record);
                    if (in.u8() != ENTRY) continue;
                    Label label = Label.read(in);
                    if (label.kind() != Label.Kind.BATCH || Placeholder.is(label)) continue;
                    if (label.era() != Label.Era.UNENDORSED) return;
                    visitor.accept(segment, label);
                }
            }
        }
    }

    /** Null if no intact one begins there. */
    private static byte @Nullable [] recordAt(ByteBuffer bytes, int position, long salt) {
        int length = bytes.getInt(position);
        if (length <= 0 || length > bytes.limit() - position - HEADER_BYTES) return null;
        long mixed = (salt ^ ((long) position << 32 | length)) * 0x9E3779B97F4A7C15L;
        if (bytes.getInt(position + 4) != (int) (((mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L) >>> 32)) return null;
        var record = new byte[length];
        bytes.get(position + HEADER_BYTES, record);
        var checksum = new CRC32C();
        checksum.update(record);
        return (int) checksum.getValue() == bytes.getInt(position + 8) ? record : null;
    }
}
