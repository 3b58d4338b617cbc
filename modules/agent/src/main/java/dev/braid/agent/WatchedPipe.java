package dev.braid.agent;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Knows when a pipe was last empty. Its reader asks an empty pipe for more only once it has passed on all that it got. */
final class WatchedPipe extends FilterInputStream {
    private long drainedAt = System.currentTimeMillis();
    private long askedAt;
    private boolean isWaiting;
    private boolean wasWaitingWhenAsked;

    WatchedPipe(InputStream pipe) {
        super(pipe);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        long now = System.currentTimeMillis();
        if (available() == 0) beginWait(now);
        try {
            return super.read(buffer, offset, length);
        } finally {
            endWait();
        }
    }

    private synchronized void beginWait(long nowMillis) {
        drainedAt = nowMillis;
        isWaiting = true;
    }

    private synchronized void endWait() {
        isWaiting = wasWaitingWhenAsked = false;
    }

    /** Just after a freeze, the reader seems to wait though the pipe is full. So a wait counts only up to the call before. */
    synchronized long drainedAt() {
        if (wasWaitingWhenAsked) drainedAt = askedAt;
        wasWaitingWhenAsked = isWaiting;
        askedAt = System.currentTimeMillis();
        return drainedAt;
    }
}
