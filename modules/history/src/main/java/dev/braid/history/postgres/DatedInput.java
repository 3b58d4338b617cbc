package dev.braid.history.postgres;

import dev.braid.platform.ByteDates;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Knows how long what it gives may have waited behind the client's earlier statements. */
final class DatedInput extends FilterInputStream {
    private final InputStream encrypted;
    private final ByteDates dates = new ByteDates(System.nanoTime());
    private long givenBytes;

    /** @param encrypted the same input beneath TLS, or an empty one */
    DatedInput(InputStream plain, InputStream encrypted) {
        super(new BufferedInputStream(plain));
        this.encrypted = encrypted;
    }

    /** The earliest that the last byte that it gave can have come. */
    long arrivedNanos() {
        return dates.advanceTo(givenBytes - 1);
    }

    /** To be called before a reply leaves, so that what a client sends on getting it is dated no earlier. */
    void noteWhatHasCome() throws IOException {
        long now = System.nanoTime();
        dates.mark(givenBytes + unreadBytes(), now);
    }

    /** Each message begins with this. */
    @Override
    public int read() throws IOException {
        boolean waits = unreadBytes() == 0;
        int value = in.read();
        if (waits) dates.mark(givenBytes, System.nanoTime());
        givenBytes++;
        return value;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = in.read(into, offset, length);
        givenBytes += Math.max(0, count);
        return count;
    }

    private long unreadBytes() throws IOException {
        return (long) in.available() + encrypted.available();
    }
}
