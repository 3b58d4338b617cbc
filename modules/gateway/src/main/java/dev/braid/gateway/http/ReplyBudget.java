package dev.braid.gateway.http;

/** The memory of large replies that their clients have not yet read. One of any size is allowed while there is no other. */
final class ReplyBudget {
    /** Smaller ones are bounded by the number of connections and of pipelined requests. */
    static final int LARGE_BYTES = 4 << 10;

    private final long limitBytes;
    private long usedBytes;

    ReplyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    synchronized boolean tryTake(int bytes) {
        if (usedBytes > 0 && usedBytes + bytes > limitBytes) return false;
        usedBytes += bytes;
        return true;
    }

    /** Takes only what leaves the room far from short. */
    synchronized boolean tryTakeSpare(int bytes) {
        return usedBytes + bytes <= limitBytes / 2 && tryTake(bytes);
    }

    /** For a reply that has had room on another loop. */
    synchronized void takeAgain(int bytes) {
        usedBytes += bytes;
    }

    synchronized void release(int bytes) {
        usedBytes -= bytes;
    }

    synchronized boolean isShort() {
        return usedBytes > limitBytes / 2;
    }
}
