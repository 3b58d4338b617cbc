package dev.braid.replica.output;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's newest frames. A site stage retains as many as its consumers' history, so that a new replica or slice
 * replays those and not the rows.
 */
public final class FrameCache {
    /** Kept whatever the budget, for consumers that ask a little late. */
    static final int NEWEST_FRAMES = 3;

    /** The room for retained frames on one node. Protected queries may take all of it, and the others half. */
    public static final class Budget {
        private static final int HEAP_SHARE = 8;

        private final long limitBytes;
        private long heldBytes;

        public Budget(long heapBytes) {
            limitBytes = heapBytes / HEAP_SHARE;
        }

        public long heldBytes() {
            return heldBytes;
        }
    }

    private final Budget budget;
    private final int mostFrames;
    private final TreeMap<Long, Frame> frames = new TreeMap<>();

    public FrameCache(Budget budget, int mostFrames) {
        this.budget = budget;
        this.mostFrames = Math.max(NEWEST_FRAMES, mostFrames);
    }

    @Nullable
    Frame get(long window) {
        return frames.get(window);
    }

    boolean isAmongNewest(long window) {
        return frames.isEmpty() || window > frames.lastKey() - NEWEST_FRAMES;
    }

    void put(Frame frame, boolean isProtected) {
        Frame replaced = frames.put(frame.window(), frame);
        budget.heldBytes += frame.bytes() - (replaced == null ? 0 : replaced.bytes());
        long limit = isProtected ? budget.limitBytes : budget.limitBytes / 2;
        while (frames.size() > (budget.heldBytes > limit ? NEWEST_FRAMES : mostFrames)) removeOldest();
    }

    void clear() {
        while (!frames.isEmpty()) removeOldest();
    }

    private void removeOldest() {
        budget.heldBytes -= frames.pollFirstEntry().getValue().bytes();
    }
}
