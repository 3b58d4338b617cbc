package dev.braid.replica.output;

import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
        private final Heap.Room room;

        /** Those with frames to spare. */
        private final Set<FrameCache> retaining = new LinkedHashSet<>();

        public Budget(Loop loop) {
            room = loop.heap().room(HeapUse.RETAINED_FRAMES);
            loop.heap().whenShort(loop, () -> List.copyOf(retaining).forEach(FrameCache::trim));
        }

        public long heldBytes() {
            return room.heldBytes();
        }
    }

    private final Budget budget;
    private final int mostFrames;
    private final TreeMap<Long, Frame> frames = new TreeMap<>();
    private boolean isProtected;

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
        budget.room.add(frame.bytes() - (replaced == null ? 0 : replaced.bytes()));
        this.isProtected = isProtected;
        trim();
    }

    private void trim() {
        long limit = budget.room.limitBytes() / (isProtected ? 1 : 2);
        while (frames.size() > (budget.heldBytes() > limit ? NEWEST_FRAMES : mostFrames)) removeOldest();
        if (frames.size() > NEWEST_FRAMES) budget.retaining.add(this);
        else budget.retaining.remove(this);
    }

    void clear() {
        budget.retaining.remove(this);
        while (!frames.isEmpty()) removeOldest();
    }

    private void removeOldest() {
        budget.room.add(-frames.pollFirstEntry().getValue().bytes());
    }
}
