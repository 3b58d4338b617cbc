package dev.braid.admin;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A reply's body whose reads fail after a silence. A request's timeout ends with the headers, and a node may freeze after them. */
final class WatchedBody extends FilterInputStream {
    private final Duration longestSilence;
    private volatile boolean fellSilent;

    WatchedBody(InputStream body, Duration longestSilence) {
        super(body);
        this.longestSilence = longestSilence;
    }

    @Override
    public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        Future<?> alarm =
                ForkJoinPool.commonPool().schedule(this::giveUp, longestSilence.toMillis(), TimeUnit.MILLISECONDS);
        try {
            return in.read(bytes, offset, length);
        } catch (IOException e) {
            throw fellSilent ? new HttpTimeoutException("silent for " + longestSilence.toSeconds() + " s") : e;
        } finally {
            alarm.cancel(false);
        }
    }

    private boolean giveUp() throws IOException {
        fellSilent = true;
        close();
        return true;
    }
}
