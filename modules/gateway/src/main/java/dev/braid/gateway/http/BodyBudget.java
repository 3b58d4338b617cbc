package dev.braid.gateway.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that all request bodies share, from their first byte until their reply. Each loop has a view with its own spare blocks. */
final class BodyBudget {
    static final int BLOCK_BYTES = 16 << 10;

    /** Bodies over this size leave a quarter of the budget to the smaller ones, which are a site's live batches. */
    private static final int LARGE_BYTES = 256 << 10;

    private final long limitBytes;
    private final Deque<byte[]> idleBlocks = new ArrayDeque<>();
    private int leastIdleBlocks;
    private final AtomicLong usedBytes;
    private long usedHereBytes;

    BodyBudget(long limitBytes) {
        this(limitBytes, new AtomicLong());
    }

    private BodyBudget(long limitBytes, AtomicLong usedBytes) {
        this.limitBytes = limitBytes;
        this.usedBytes = usedBytes;
    }

    BodyBudget forAnotherLoop() {
        return new BodyBudget(limitBytes, usedBytes);
    }

    boolean isUnusedHere() {
        return usedHereBytes == 0;
    }

    boolean tryGrow(int fromBytes, int toBytes) {
        long limit = toBytes > LARGE_BYTES ? limitBytes - limitBytes / 4 : limitBytes;
        usedHereBytes += toBytes - fromBytes;
        if (usedBytes.addAndGet(toBytes - fromBytes) <= limit) return true;
        release(toBytes - fromBytes);
        return false;
    }

    void release(int bytes) {
        usedHereBytes -= bytes;
        usedBytes.addAndGet(-bytes);
    }

    /** It holds what its last body left there. */
    byte[] takeBlock() {
        byte[] block = idleBlocks.pollLast();
        leastIdleBlocks = Math.min(leastIdleBlocks, idleBlocks.size());
        return block != null ? block : new byte[BLOCK_BYTES];
    }

    void giveBack(byte[] block) {
        idleBlocks.add(block);
    }

    /** Lets go of half of the blocks that nothing has needed since the last call. */
    void trim() {
        for (int spare = Math.ceilDiv(leastIdleBlocks, 2); spare > 0; spare--) idleBlocks.remove();
        leastIdleBlocks = idleBlocks.size();
    }

    long usedBytes() {
        return usedBytes.get();
    }
}
