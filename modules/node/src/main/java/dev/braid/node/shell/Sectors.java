package dev.braid.node.shell;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** Reads a file with zeros in place of its unreadable sectors. Every store has checksums, and so takes those for damage. */
final class Sectors {
    static final int BYTES = 4096;

    /** A file system with checksums fails a whole record of up to this size. */
    static final int LARGEST_RECORD_BYTES = 128 << 10;

    /** A read by position that may end early, like a channel's. */
    interface Source {
        int read(ByteBuffer into, long position) throws IOException;
    }

    /** Throws unless the device takes a write, which no cache can answer for. */
    interface Probe {
        void run() throws IOException;
    }

    private Sectors() {}

    /** Throws if the whole disk seems to be out, since a store would discard all that it took for damaged. */
    static int read(Source file, Probe disk, long size, ByteBuffer into, long position) throws IOException {
        try {
            return file.read(into, position);
        } catch (IOException _) {
            return readOne(file, disk, size, into, position);
        }
    }

    private static int readOne(Source file, Probe disk, long size, ByteBuffer into, long position) throws IOException {
        if (position >= size) return -1;
        int length = (int) Math.min(Math.min(into.remaining(), BYTES - position % BYTES), size - position);
        int from = into.position();
        try {
            return file.read(into.limit(from + length), position);
        } catch (IOException cause) {
            if (cause instanceof ClosedChannelException) throw cause;
            if (!isReadable(file, 0) && !isReadable(file, size - 1)) {
                if (size > LARGEST_RECORD_BYTES) throw cause;
                disk.run();
            }
            // The disk answers now, which it may not have done a moment ago.
            if (isReadable(file, position)) return file.read(into.position(from), position);
            into.put(from, new byte[length]);
            return length;
        }
    }

    private static boolean isReadable(Source file, long position) {
        try {
            return file.read(ByteBuffer.allocate(1), position) > 0;
        } catch (IOException _) {
            return false;
        }
    }
}
