package dev.braid.ingest.store;

import dev.braid.platform.DiskFile;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed records that are read by position. A record's header checks its own length, position and file,
 * so a reader finds the next good record after any damage, and is never fooled by a user's bytes.
 */
final class RecordFile {
    static final int HEADER_BYTES = 12;
    private static final int BLOCK_BYTES = 32 << 10;

    private record Header(int length, int checksum) {}

    private final DiskFile file;
    private final long salt;
    private byte[] block = new byte[0];
    private int blockStart;
    private int blockLength;

    RecordFile(DiskFile file, long salt) {
        this.file = file;
        this.salt = salt;
    }

    /** Adds a record of {@code head} and then {@code tail}, which is to be written at the position. */
    void frame(WireWriter out, int position, WireWriter head, byte[] tail) {
        int length = head.size() + tail.length;
        var crc = new CRC32C();
        crc.update(head.array(), 0, head.size());
        crc.update(tail, 0, tail.length);
        out.i32(length).i32(headerCheck(position, length)).i32((int) crc.getValue());
        out.raw(head.array(), 0, head.size()).raw(tail);
    }

    /** The body of the record at a position, valid until the next call, or null if there is no intact one. */
    @Nullable
    WireReader read(int position) {
        Header header = header(position);
        if (header == null) return null;
        WireReader body = bytes(position + HEADER_BYTES, header.length);
        if (body == null) return null;
        return checksum(body.array(), body.position(), header.length) == header.checksum ? body : null;
    }

    static int checksum(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /** The length that the header at a position gives its body, or 0 if there is none. */
    int length(int position) {
        return header(position) instanceof Header header ? header.length : 0;
    }

    /** The length of the body at a position, or 0 if no intact record is there. It holds only a block at a time. */
    int intactLength(int position) {
        Header header = header(position);
        if (header == null) return 0;
        var crc = new CRC32C();
        for (int done = 0; done < header.length; done += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, header.length - done);
            WireReader part = bytes(position + HEADER_BYTES + done, length);
            if (part == null) return 0;
            crc.update(part.array(), part.position(), length);
        }
        return (int) crc.getValue() == header.checksum ? header.length : 0;
    }

    private @Nullable Header header(int position) {
        WireReader in = bytes(position, HEADER_BYTES);
        if (in == null) return null;
        int length = in.i32();
        return length > 0 && in.i32() == headerCheck(position, length) ? new Header(length, in.i32()) : null;
    }

    /** The first position from this one on that may start a record, or the file's size. */
    int skipZeros(int position) {
        for (WireReader in; (in = bytes(position, HEADER_BYTES)) != null && in.i32() == 0; ) {
            int at = in.position();
            while (at < blockLength && block[at] == 0) at++;
            position = blockStart + at - 3;
        }
        return position;
    }

    @Nullable
    WireReader bytes(int position, int length) {
        if (position < 0) return null;
        if (position < blockStart || (long) position + length > blockStart + blockLength) {
            if ((long) position + length > file.size()) return null;
            // Each open segment would otherwise keep a copy of the last large batch that was read from it.
            if (length > BLOCK_BYTES) {
                var large = new byte[length];
                file.read(position, large, 0, length);
                return new WireReader(large);
            }
            if (block.length == 0) block = new byte[BLOCK_BYTES];
            blockStart = position;
            blockLength = file.read(position, block, 0, BLOCK_BYTES);
        }
        return new WireReader(block, position - blockStart, length);
    }

    void write(int position, byte[] bytes, int length) {
        blockLength = 0;
        file.write(position, bytes, 0, length);
    }

    /** Another thread has written to the file. */
    void dropCache() {
        blockLength = 0;
    }

    DiskFile file() {
        return file;
    }

    private int headerCheck(int position, int length) {
        long mixed = (salt ^ ((long) position << 32 | length)) * 0x9E3779B97F4A7C15L;
        return (int) (((mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L) >>> 32);
    }
}
