package dev.braid.gateway.http;

import dev.braid.platform.Heap;
import java.util.ArrayDeque;
import java.util.Deque;

/** The memory that all request bodies share, from their first byte until their reply. Each loop has a view with its own spare blocks. */
final class BodyBudget {
    static final int BLOCK_BYTES = 16 << 10;

    /** Bodies over this size leave a quarter of the budget to the smaller ones, which are a site's live batches. */
    private static final int LARGE_BYTES = 256 << 10;

    private final Heap.Room room;
    private final Deque<byte[]> idleBlocks = new ArrayDeque<>();
    private int leastIdleBlocks;

    private long usedHereBytes;

    BodyBudget(Heap.Room room) {
        this.room = room;
    }

    BodyBudget forAnotherLoop() {
        return new BodyBudget(room);
    }

    boolean isUnusedHere() {
        return usedHereBytes == 0;
    }

    boolean tryGrow(int fromBytes, int toBytes) {
        long limitBytes = room.limitBytes();
        long limit = toBytes > LARGE_BYTES ? limitBytes - limitBytes / 4 : limitBytes;
        usedHereBytes += toBytes - fromBytes;
        room.add((long) toBytes - fromBytes);
        if (room.heldBytes() <= limit) return true;
        release(toBytes - fromBytes);
        return false;
    }

    void release(int bytes) {
        usedHereBytes -= bytes;
        room.add(-bytes);
    }

    /** It holds what its last body left there. */
    byte[] takeBlock() {
        byte[] block = idleBlocks.pollLast();
        leastIdleBlocks = Math.min(leastIdleBlocks, idleBlocks.size());
        return block != null ? block : new byte[BLOCK_BYTES];
    }

    void giveBack(byte[] block) {
        if (!room.isShort()) idleBlocks.add(block);
    }

    /** Lets go of half of the blocks that nothing has needed since the last call. */
    void trim() {
        if (room.isShort()) idleBlocks.clear();
        else for (int spare = Math.ceilDiv(leastIdleBlocks, 2); spare > 0; spare--) idleBlocks.remove();
        leastIdleBlocks = idleBlocks.size();
    }

    long usedBytes() {
        return room.heldBytes();
    }
}
