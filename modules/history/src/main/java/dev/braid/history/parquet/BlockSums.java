package dev.braid.history.parquet;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.zip.CRC32;

/**
 * Checksums with which any part of a Parquet file can be verified without reading the rest. They lie before its footer, where
 * no reader looks:
 *
 * <pre>body | a CRC-32 for each block of the body | one for all that follows | the body's length | footer</pre>
 */
public final class BlockSums {
    private static final int BLOCK_BYTES = 4096;
    private static final int BLOCKS_IN_A_READ = 64;
    /** A footer ends with its length, less these bytes, and the format's mark. */
    private static final int TAIL_BYTES = 8;

    private final Path path;
    private final BitSet wanted = new BitSet();

    public BlockSums(Path path) {
        this.path = path;
    }

    /** Puts them into a file that has just been written. */
    public static void addTo(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            long bodyBytes = footerStart(file);
            ByteBuffer buffer = ByteBuffer.allocate(BLOCKS_IN_A_READ * BLOCK_BYTES);
            var sums = new WireWriter();
            for (long at = 0; at < bodyBytes; at += buffer.capacity()) {
                fill(file, buffer, at, bodyBytes);
                while (buffer.hasRemaining()) sums.i32(sumOfNext(buffer, BLOCK_BYTES));
            }
            byte[] rest = new WireWriter()
                    .i64(bodyBytes)
                    .raw(read(file, bodyBytes, file.size()).array())
                    .toBytes();
            sums.i32(sumOfNext(ByteBuffer.wrap(rest), rest.length)).raw(rest);
            Channels.newOutputStream(file.position(bodyBytes)).write(sums.array(), 0, sums.size());
        }
    }

    /** Adds some bytes to those that will be verified. */
    public void cover(long at, long bytes) {
        wanted.set(Math.toIntExact(at / BLOCK_BYTES), Math.toIntExact(Math.ceilDiv(at + bytes, BLOCK_BYTES)));
    }

    /** Whether the footer and the covered bytes can be read, and are as they were written. */
    public boolean match() {
        try (FileChannel file = FileChannel.open(path)) {
            ByteBuffer buffer = ByteBuffer.allocate(BLOCKS_IN_A_READ * BLOCK_BYTES);
            long restAt = footerStart(file) - Long.BYTES;
            ByteBuffer head = read(file, restAt - Integer.BYTES, restAt + Long.BYTES);
            var rest = new CRC32();
            for (long at = restAt; at < file.size(); at += buffer.capacity())
                rest.update(fill(file, buffer, at, file.size()));
            return head.getInt() == (int) rest.getValue() && bodyMatches(file, head.getLong(), buffer);
        } catch (IOException _) {
            return false;
        }
    }

    private boolean bodyMatches(FileChannel file, long bodyBytes, ByteBuffer buffer) throws IOException {
        BitSet blocks = wanted.get(0, Math.toIntExact(Math.ceilDiv(bodyBytes, BLOCK_BYTES)));
        for (int first = blocks.nextSetBit(0); first >= 0; ) {
            int end = Math.min(blocks.nextClearBit(first), first + BLOCKS_IN_A_READ);
            ByteBuffer sums =
                    read(file, bodyBytes + (long) first * Integer.BYTES, bodyBytes + (long) end * Integer.BYTES);
            fill(file, buffer, (long) first * BLOCK_BYTES, Math.min((long) end * BLOCK_BYTES, bodyBytes));
            while (sums.hasRemaining()) if (sums.getInt() != sumOfNext(buffer, BLOCK_BYTES)) return false;
            first = blocks.nextSetBit(end);
        }
        return true;
    }

    static long footerStart(FileChannel file) throws IOException {
        long tailAt = file.size() - TAIL_BYTES;
        return tailAt - Integer.toUnsignedLong(read(file, tailAt, file.size()).getInt());
    }

    private static int sumOfNext(ByteBuffer bytes, int most) {
        int count = Math.min(most, bytes.remaining());
        var sum = new CRC32();
        sum.update(bytes.slice(bytes.position(), count));
        bytes.position(bytes.position() + count);
        return (int) sum.getValue();
    }

    static ByteBuffer read(FileChannel file, long from, long to) throws IOException {
        return fill(file, ByteBuffer.allocate(Math.toIntExact(to - from)).order(ByteOrder.LITTLE_ENDIAN), from, to);
    }

    /** Reads as much of a range as the buffer holds. */
    private static ByteBuffer fill(FileChannel file, ByteBuffer buffer, long from, long to) throws IOException {
        buffer.clear().limit((int) Math.min(buffer.capacity(), to - from));
        while (buffer.hasRemaining())
            if (from < 0 || file.read(buffer, from + buffer.position()) < 0) throw new EOFException();
        return buffer.flip();
    }
}
