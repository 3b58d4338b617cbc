package dev.braid.history.sums;

import static dev.braid.history.sums.BlockSums.BLOCK_BYTES;
import static dev.braid.history.sums.BlockSums.sumOf;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Reads a file's bytes into memory, verifies them there, and gives out just those. A disk that misreads a bit only once would pass any
 * check that reads it again. Whatever doesn't match throws an {@link IOException}. Any thread may use it.
 */
public final class CheckedFile {
    /** A Parquet footer ends with its length, less these bytes, and the format's mark. */
    private static final int TAIL_BYTES = 8;

    static final int STEP_BYTES = 32 * BLOCK_BYTES;

    /** Reads as {@code FileChannel} does, and may err. */
    public interface Disk {
        int read(ByteBuffer into, long at) throws IOException;
    }

    private record Extent(long end, int sum) {}

    /** By their starts. Those of a Parquet file's body are left on the disk, where its {@link BlockSums} are. */
    private final ConcurrentSkipListMap<Long, Extent> extents = new ConcurrentSkipListMap<>();

    private final long bodyBytes;

    private CheckedFile(long bodyBytes) {
        this.bodyBytes = bodyBytes;
    }

    /** A file that is being written. See {@link #wrote}. */
    public static CheckedFile empty() {
        return new CheckedFile(0);
    }

    /** A file that has only a CRC-32C of the whole. */
    public static CheckedFile whole(Disk disk, long size, int checksum) throws IOException {
        return empty().learn(disk, 0, size, new CRC32C(), checksum);
    }

    /** A file with {@link BlockSums}. Their own sum covers both lengths by which it is found. */
    public static CheckedFile parquet(Disk disk, long size) throws IOException {
        long footerAt = footerStart(size, fill(disk, ByteBuffer.allocate(TAIL_BYTES), size - TAIL_BYTES));
        long restAt = footerAt - Long.BYTES;
        ByteBuffer head = fill(disk, ByteBuffer.allocate(Integer.BYTES + Long.BYTES), restAt - Integer.BYTES);
        int checksum = head.getInt();
        long bodyBytes = head.getLong();
        if (bodyBytes + Integer.BYTES * (Math.ceilDiv(bodyBytes, BLOCK_BYTES) + 1) != restAt) throw mismatch();
        return new CheckedFile(bodyBytes).learn(disk, restAt, size, new CRC32(), checksum);
    }

    /** Sums each extent from the same bytes that go into the sum of all. */
    private CheckedFile learn(Disk disk, long from, long to, Checksum ofAll, int expected) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(Math.min(STEP_BYTES, to - from)).asByteBuffer();
            for (long at = from; at < to; at += STEP_BYTES) {
                wrote(fill(disk, buffer.clear().limit((int) Math.min(STEP_BYTES, to - at)), at), at);
                ofAll.update(buffer);
            }
        }
        if ((int) ofAll.getValue() != expected) throw mismatch();
        return this;
    }

    /** What is left of an extent that these bytes overwrite in part can no longer be read. */
    public synchronized void wrote(ByteBuffer bytes, long at) {
        if (extents.lowerEntry(at) instanceof Map.Entry<Long, Extent> before && before.getValue().end > at)
            extents.remove(before.getKey());
        extents.subMap(at, at + bytes.remaining()).clear();
        for (int done = 0, count; done < bytes.remaining(); done += count) {
            count = Math.min(STEP_BYTES, bytes.remaining() - done);
            extents.put(at + done, new Extent(at + done + count, sumOf(bytes.slice(bytes.position() + done, count))));
        }
    }

    public long size() {
        return extents.lastEntry() instanceof Map.Entry<Long, Extent> last ? last.getValue().end : 0;
    }

    /** Only for Parquet. */
    public long footerStart(Disk disk) throws IOException {
        return footerStart(size(), ByteBuffer.wrap(read(disk, size() - TAIL_BYTES, size())));
    }

    public byte[] read(Disk disk, long from, long to) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(to - from));
        read(disk, bytes, from);
        return bytes.array();
    }

    /** Fills what remains of a buffer. */
    public void read(Disk disk, ByteBuffer into, long from) throws IOException {
        long to = from + into.remaining();
        if (from < 0) throw mismatch();
        try (Arena arena = Arena.ofConfined()) {
            long most = to > bodyBytes ? STEP_BYTES : Math.min(STEP_BYTES, to - from + 2 * BLOCK_BYTES);
            ByteBuffer buffer = arena.allocate(most).asByteBuffer();
            for (long at; (at = to - into.remaining()) < to; ) {
                if (at < bodyBytes) readBlocks(disk, buffer.clear(), at, to);
                else readExtent(disk, buffer.clear(), at);
                into.put(buffer.limit((int) Math.min(buffer.limit(), buffer.position() + to - at)));
            }
        }
    }

    /** This and {@link #readExtent} leave the buffer's position at the byte that is wanted. */
    private void readBlocks(Disk disk, ByteBuffer buffer, long at, long to) throws IOException {
        long first = at / BLOCK_BYTES, start = first * BLOCK_BYTES;
        int blocks = (int) Math.ceilDiv(Math.min(Math.min(to, bodyBytes) - start, STEP_BYTES), BLOCK_BYTES);
        ByteBuffer sums = fill(disk, ByteBuffer.allocate(blocks * Integer.BYTES), bodyBytes + first * Integer.BYTES);
        fill(disk, buffer.limit((int) Math.min((long) blocks * BLOCK_BYTES, bodyBytes - start)), start);
        for (int offset = 0; offset < buffer.limit(); offset += BLOCK_BYTES)
            if (sumOf(buffer.slice(offset, Math.min(BLOCK_BYTES, buffer.limit() - offset))) != sums.getInt())
                throw mismatch();
        buffer.position((int) (at - start));
    }

    private void readExtent(Disk disk, ByteBuffer buffer, long at) throws IOException {
        if (bodyBytes > 0 && at < extents.firstKey()) {
            // A reader that guesses the footer's length also asks for the block sums, which have no sum themselves.
            buffer.put(new byte[(int) Math.min(STEP_BYTES, extents.firstKey() - at)])
                    .flip();
            return;
        }
        Map.Entry<Long, Extent> extent = extents.floorEntry(at);
        if (extent == null || extent.getValue().end <= at) throw mismatch();
        long start = extent.getKey();
        fill(disk, buffer.limit((int) (extent.getValue().end - start)), start);
        if (sumOf(buffer) != extent.getValue().sum) throw mismatch();
        buffer.position((int) (at - start));
    }

    private static long footerStart(long size, ByteBuffer tail) {
        return size
                - TAIL_BYTES
                - Integer.toUnsignedLong(tail.order(ByteOrder.LITTLE_ENDIAN).getInt());
    }

    private static ByteBuffer fill(Disk disk, ByteBuffer buffer, long from) throws IOException {
        while (buffer.hasRemaining())
            if (from < 0 || disk.read(buffer, from + buffer.position()) <= 0) throw new EOFException();
        return buffer.flip().order(ByteOrder.LITTLE_ENDIAN);
    }

    private static IOException mismatch() {
        return new IOException("the disk has returned bytes that were not written");
    }
}
