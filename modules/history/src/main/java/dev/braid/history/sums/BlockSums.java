package dev.braid.history.sums;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;

/**
 * Checksums with which any part of a Parquet file can be verified without reading the rest. They lie before its footer, where
 * no reader looks:
 *
 * <pre>body | a CRC-32 for each block of the body | one for all that follows | the body's length | footer</pre>
 */
public final class BlockSums {
    static final int BLOCK_BYTES = 4096;

    private final WireWriter ofWholeBlocks = new WireWriter();
    private final CRC32 ofLastBlock = new CRC32();
    private long bodyBytes;

    /** Puts them into a file that another writer has just finished. */
    public static void addTo(Path path, CheckedFile written) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            long footerAt = written.footerStart(file::read);
            var sums = new BlockSums();
            for (long at = 0; at < footerAt; at += CheckedFile.STEP_BYTES) {
                byte[] bytes = written.read(file::read, at, Math.min(at + CheckedFile.STEP_BYTES, footerAt));
                sums.add(bytes, bytes.length);
            }
            byte[] end = sums.endWith(written.read(file::read, footerAt, written.size()));
            Channels.newOutputStream(file.position(footerAt)).write(end);
        }
    }

    /** Takes the body's next bytes. */
    public void add(byte[] bytes, int count) {
        for (int at = 0, step; at < count; at += step) {
            step = (int) Math.min(count - at, BLOCK_BYTES - bodyBytes % BLOCK_BYTES);
            ofLastBlock.update(bytes, at, step);
            bodyBytes += step;
            if (bodyBytes % BLOCK_BYTES > 0) continue;
            ofWholeBlocks.i32((int) ofLastBlock.getValue());
            ofLastBlock.reset();
        }
    }

    public long bodyBytes() {
        return bodyBytes;
    }

    /** All that follows the body so far. */
    public byte[] endWith(byte[] footer) {
        var end = new WireWriter().raw(ofWholeBlocks.toBytes());
        if (bodyBytes % BLOCK_BYTES > 0) end.i32((int) ofLastBlock.getValue());
        byte[] rest = new WireWriter().i64(bodyBytes).raw(footer).toBytes();
        return end.i32(sumOf(ByteBuffer.wrap(rest))).raw(rest).toBytes();
    }

    static int sumOf(ByteBuffer bytes) {
        var sum = new CRC32();
        sum.update(bytes.duplicate());
        return (int) sum.getValue();
    }
}
