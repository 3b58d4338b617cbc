package dev.braid.gateway.http;

/** Knows how long a connection's bytes may have lain in its socket, which is not read while a pipelined request waits for its turn. */
final class ReadDates {
    /** A pass that brings less has emptied the socket, even if TLS holds a record back. */
    private static final int SHORT_PASS_BYTES = 32 << 10;

    private long emptyAtNanos;
    private long arrivedNanos;
    private long passBytes;
    private boolean isBehind;

    /** The earliest that the bytes of the last read can have come. */
    long arrivedNanos() {
        return arrivedNanos;
    }

    void read(int bytes, long nowNanos) {
        if (!isBehind) emptyAtNanos = nowNanos;
        arrivedNanos = emptyAtNanos;
        passBytes += bytes;
    }

    void endPass(long nowNanos) {
        if (passBytes > 0 && passBytes < SHORT_PASS_BYTES) emptyAtNanos = nowNanos;
        passBytes = 0;
    }

    /** True from when reading stops, until all that came meanwhile has been read. */
    void setBehind(boolean behind) {
        isBehind = behind;
    }
}
