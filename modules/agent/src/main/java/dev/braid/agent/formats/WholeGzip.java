package dev.braid.agent.formats;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** The JDK takes joined files that are cut within a later header for whole ones. A whole one ends with the size of its last part. */
public final class WholeGzip extends GZIPInputStream {
    private final Tail tail;
    private boolean isReading;

    private static final class Tail extends FilterInputStream {
        int lastFourBytes;

        Tail(InputStream bytes) {
            super(bytes);
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = in.read(into, offset, length);
            for (int i = Math.max(0, count - Integer.BYTES); i < count; i++)
                lastFourBytes = lastFourBytes >>> 8 | into[offset + i] << 24;
            return count;
        }
    }

    public WholeGzip(InputStream bytes) throws IOException {
        this(new Tail(bytes));
    }

    private WholeGzip(Tail tail) throws IOException {
        super(tail);
        this.tail = tail;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        // The JDK calls this again for each further part, so many empty ones would overflow the stack.
        if (isReading) return 0;
        int count;
        isReading = true;
        try {
            do count = super.read(into, offset, length);
            while (count == 0 && length > 0);
        } finally {
            isReading = false;
        }
        if (count < 0 && tail.lastFourBytes != (int) inf.getBytesWritten()) throw new EOFException();
        return count;
    }
}
