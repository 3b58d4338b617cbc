package dev.braid.ingest.store;

import dev.braid.platform.DiskFile;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The records that one sync writes, which follow each other in one segment. However many they are, it needs no large array. */
final class Commit {
    private static final int CHUNK_BYTES = 256 << 10;

    private final TreeMap<Integer, byte[]> fullChunks = new TreeMap<>();
    private WireWriter chunk = new WireWriter(4096);
    private long salt;
    private int start;
    private int chunkStart;

    /** Where to write the record that goes to this position. */
    WireWriter next(long segmentSalt, int position) {
        if (size() == 0) {
            salt = segmentSalt;
            start = chunkStart = position;
        } else if (chunk.size() >= CHUNK_BYTES) {
            fullChunks.put(chunkStart, chunk.toBytes());
            chunk.clear();
            chunkStart = position;
        }
        return chunk;
    }

    int size() {
        return chunkStart - start + chunk.size();
    }

    /** What lies from a position to the end of its record, and perhaps more. Null if that is not here. */
    @Nullable
    WireReader from(long segmentSalt, int position) {
        if (segmentSalt != salt || position < start || position >= start + size()) return null;
        if (position >= chunkStart)
            return new WireReader(chunk.array(), position - chunkStart, chunkStart + chunk.size() - position);
        Map.Entry<Integer, byte[]> full = fullChunks.floorEntry(position);
        int offset = position - full.getKey();
        return new WireReader(full.getValue(), offset, full.getValue().length - offset);
    }

    void writeTo(DiskFile file) {
        fullChunks.forEach((position, bytes) -> file.write(position, bytes, 0, bytes.length));
        if (chunk.size() > 0) file.write(chunkStart, chunk.array(), 0, chunk.size());
    }

    void clear() {
        fullChunks.clear();
        chunk = chunk.array().length > 4 * CHUNK_BYTES ? new WireWriter(CHUNK_BYTES) : chunk.clear();
        start = chunkStart = 0;
    }
}
