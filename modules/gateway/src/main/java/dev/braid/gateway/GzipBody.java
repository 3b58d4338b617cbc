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

    private GzipBody() {}

    static int statedSize(Body body, int mostBytes) {
        byte[] head = body.head();
        if (body.size() < LEAST_BYTES || head[0] != 0x1f || head[1] != (byte) 0x8b)
            throw new HttpError(400, "Content-Encoding says gzip, but the body is not");
        long size = 0;
        for (int back = 1; back <= Integer.BYTES; back++)
            size = 256 * size + Byte.toUnsignedInt(body.byteAt(body.size() - back));
        if (size > mostBytes)
            throw new HttpError(413, "the body inflates to over " + (mostBytes >> 20) + " MiB, or is cut short");
        return (int) size;
    }

    static byte[] inflate(byte[] body, int statedSize) {
        try (var in = new GZIPInputStream(new ByteArrayInputStream(body), 1 << 14)) {
            byte[] inflated = new byte[statedSize];
            // The last read also checks the checksum.
            if (in.readNBytes(inflated, 0, statedSize) == statedSize && in.read() < 0) return inflated;
            throw new MalformedException(
                    "the gzip body is cut short, or is several files joined; send one in each request");
        } catch (IOException e) {
            throw new MalformedException("the gzip body is damaged: " + e.getMessage());
        }
    }
}
