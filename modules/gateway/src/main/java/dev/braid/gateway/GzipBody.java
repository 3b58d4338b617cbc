package dev.braid.gateway;

import dev.braid.gateway.http.Body;
import dev.braid.gateway.http.HttpError;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;

/** A gzip body ends with its own size. It gets room and a turn for that size, and is never inflated past it. */
final class GzipBody {
    private static final int LEAST_BYTES = 18;

    /** The JDK goes on to each further member by calling {@code read} again, so many empty ones would overflow the stack. */
    private static final class OneMember extends GZIPInputStream {
        private boolean isReading;

        OneMember(byte[] body) throws IOException {
            super(new ByteArrayInputStream(body), 1 << 14);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (isReading) throw notOneFile();
            isReading = true;
            int count = super.read(into, offset, length);
            isReading = false;
            return count;
        }
    }

    private GzipBody() {}

    private static MalformedException notOneFile() {
        return new MalformedException(
                "the gzip body is cut short, or is several files joined; send one in each request");
    }

    static boolean isGzip(byte[] head) {
        return head.length >= LEAST_BYTES && head[0] == 0x1f && head[1] == (byte) 0x8b;
    }

    static int statedSize(Body body, int mostBytes) {
        if (!isGzip(body.head())) throw new HttpError(400, "Content-Encoding says gzip, but the body is not");
        long size = 0;
        for (int back = 1; back <= Integer.BYTES; back++)
            size = 256 * size + Byte.toUnsignedInt(body.byteAt(body.size() - back));
        if (size > mostBytes)
            throw new HttpError(413, "the body inflates to over " + (mostBytes >> 20) + " MiB, or is cut short");
        return (int) size;
    }

    static byte[] inflate(byte[] body, int statedSize) {
        try (var in = new OneMember(body)) {
            byte[] inflated = new byte[statedSize];
            // The last read also checks the checksum.
            if (in.readNBytes(inflated, 0, statedSize) == statedSize && in.read() < 0) return inflated;
            throw notOneFile();
        } catch (IOException e) {
            throw new MalformedException("the gzip body is damaged: " + e.getMessage());
        }
    }
}
