package dev.braid.history.postgres;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Knows how long what it reads may have lain in the socket, behind the client's earlier statements. */
final class DatedInput extends FilterInputStream {
    private final InputStream socket;
    private long emptyAtNanos = System.nanoTime();
    private long arrivedNanos = emptyAtNanos;

    /** @param socket the same input, beneath any TLS */
    DatedInput(InputStream plain, InputStream socket) {
        super(plain);
        this.socket = socket;
    }

    /** The earliest that the bytes of the last read can have come. */
    long arrivedNanos() {
        return arrivedNanos;
    }

    /** To be called before a reply leaves, so that a client which awaits each is never taken to have sent ahead. */
    void noteIfEmpty() throws IOException {
        if (isEmpty()) emptyAtNanos = System.nanoTime();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        boolean waits = isEmpty();
        int count = in.read(into, offset, length);
        if (waits) emptyAtNanos = System.nanoTime();
        arrivedNanos = emptyAtNanos;
        noteIfEmpty();
        return count;
    }

    private boolean isEmpty() throws IOException {
        return in.available() == 0 && socket.available() == 0;
    }
}
