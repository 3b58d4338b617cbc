package dev.braid.ingest.store;

import java.util.Arrays;

/**
 * The newest small batches' bytes, since the site stages and the peers are about to ask for them. They lie one after another in chunks that
 * are used again, so the collector never moves them.
 */
final class ContentCache {
    static final long NOWHERE = -1;

    private static final byte[] NONE = {};

    /** For a larger batch, reading the file costs no more than the two copies. */
    private static final int MOST_BATCH_BYTES = 8 << 10;

    private static final int CHUNK_BYTES = 64 << 10, MOST_CHUNKS = 384;
    /** A batch's address is its chunk's number, its offset and its length. */
    private static final int CHUNK_SHIFT = 30, OFFSET_SHIFT = 14, LENGTH_MASK = (1 << OFFSET_SHIFT) - 1;

    private final HeapShare heapShare;
    private final byte[][] chunks = new byte[MOST_CHUNKS][];
    private final long[] lastWindows = new long[MOST_CHUNKS];
    private long firstChunk;
    private long lastChunk = -1;
    private int offset = CHUNK_BYTES;

    ContentCache(HeapShare heapShare) {
        this.heapShare = heapShare;
    }

    /** Returns the batch's address. */
    long add(byte[] batch, long lastWindow, long liveFromWindow) {
        if (batch.length > MOST_BATCH_BYTES || lastWindow < liveFromWindow) return NOWHERE;
        if (offset + batch.length >= CHUNK_BYTES) beginChunk(liveFromWindow);
        int slot = slotOf(lastChunk), at = offset;
        System.arraycopy(batch, 0, chunks[slot], at, batch.length);
        lastWindows[slot] = Math.max(lastWindows[slot], lastWindow);
        offset += batch.length;
        return lastChunk << CHUNK_SHIFT | (long) at << OFFSET_SHIFT | batch.length;
    }

    long heapBytes() {
        return (lastChunk - firstChunk + 1) * CHUNK_BYTES;
    }

    boolean has(long address) {
        return address >> CHUNK_SHIFT >= firstChunk;
    }

    byte[] get(long address) {
        int at = (int) (address >> OFFSET_SHIFT) & (CHUNK_BYTES - 1);
        return Arrays.copyOfRange(chunks[slotOf(address >> CHUNK_SHIFT)], at, at + ((int) address & LENGTH_MASK));
    }

    /** Takes the oldest chunk if it must or may, and lets a second one go if that is over too. */
    private void beginChunk(long liveFromWindow) {
        boolean isFull = lastChunk - firstChunk + 1 >= heapShare.of(MOST_CHUNKS);
        byte[] chunk = isFull || oldestIsOver(liveFromWindow) ? takeOldest() : new byte[CHUNK_BYTES];
        if (oldestIsOver(liveFromWindow - 1)) takeOldest();
        chunks[slotOf(++lastChunk)] = chunk;
        lastWindows[slotOf(lastChunk)] = 0;
        offset = 0;
    }

    private boolean oldestIsOver(long window) {
        return firstChunk <= lastChunk && lastWindows[slotOf(firstChunk)] < window;
    }

    private byte[] takeOldest() {
        byte[] chunk = chunks[slotOf(firstChunk)];
        chunks[slotOf(firstChunk++)] = NONE;
        return chunk;
    }

    private static int slotOf(long chunk) {
        return (int) (chunk % MOST_CHUNKS);
    }
}
