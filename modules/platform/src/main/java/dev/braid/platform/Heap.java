package dev.braid.platform;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what a node's buffers hold, and gives each its bound from {@link HeapUse}, so that their sum fits. Any thread may call it. */
public final class Heap {
    /** Where a node's heap starts. Only simulated ones are smaller, to make little data fill the queries' half. */
    private static final long LEAST_BYTES = 128 << 20;

    /** Smaller changes are not worth the lock. */
    private static final long STEP_BYTES = 32 << 10;

    private final long bytes;
    private final long onePercent;
    private final Map<HeapUse, AtomicLong> heldByUse = new EnumMap<>(HeapUse.class);
    private final List<Runnable> trims = new ArrayList<>();

    /** What all but the caches hold, or are assured of if that is more. */
    private volatile long claimedBytes;

    private volatile long cachedBytes;

    public Heap(long bytes) {
        this.bytes = bytes;
        onePercent = Math.max(bytes, LEAST_BYTES) / 100;
        for (HeapUse use : HeapUse.values()) heldByUse.put(use, new AtomicLong());
        claimedBytes = heldByUse.keySet().stream().mapToLong(this::assuredBytes).sum();
    }

    public long bytes() {
        return bytes;
    }

    public long mostBytes(HeapUse use) {
        return use.mostBytes(bytes);
    }

    public long heldBytes(HeapUse use) {
        return counterOf(use).get();
    }

    public Room room(HeapUse use) {
        return room(use, mostBytes(use));
    }

    public Room room(HeapUse use, long mostBytes) {
        return new Room(use, mostBytes);
    }

    /** Whether what can't be refused has taken the sum past the highest line. */
    public boolean isFull() {
        return freeBytes(HeapUse.Rank.STATE) < 0;
    }

    /** What the buffers hold, less the part of the caches that they should have given up. */
    public long countedBytes() {
        long all = heldByUse.values().stream().mapToLong(AtomicLong::get).sum();
        return all - heldBytes(HeapUse.UNCOUNTED) - Math.clamp(-freeBytes(HeapUse.Rank.CACHE), 0, cachedBytes);
    }

    /** A cache's task runs on its loop when others have taken its room. */
    public synchronized void whenShort(Loop loop, Runnable trim) {
        var isDue = new AtomicBoolean();
        trims.add(() -> {
            if (!isDue.getAndSet(true))
                loop.execute(() -> {
                    isDue.set(false);
                    trim.run();
                });
        });
    }

    private AtomicLong counterOf(HeapUse use) {
        return Objects.requireNonNull(heldByUse.get(use));
    }

    private long assuredBytes(HeapUse use) {
        return use.assuredPercent * onePercent;
    }

    private long freeBytes(HeapUse.Rank rank) {
        return rank.linePercent * onePercent - claimedBytes - (rank == HeapUse.Rank.CACHE ? cachedBytes : 0);
    }

    private synchronized void count(Room room) {
        long change = room.held.get() - room.counted;
        room.counted += change;
        long after = room.ofUse.addAndGet(change), assured = assuredBytes(room.use);
        if (room.use.rank == HeapUse.Rank.CACHE) cachedBytes += change;
        else claimedBytes += Math.max(after, assured) - Math.max(after - change, assured);
        if (change > 0 && cachedBytes > 0 && freeBytes(HeapUse.Rank.CACHE) < 0) trims.forEach(Runnable::run);
    }

    /** One buffer's account. */
    public final class Room {
        private final HeapUse use;
        private final long mostBytes;
        private final AtomicLong ofUse;
        private final AtomicLong held = new AtomicLong();
        private volatile long counted;

        private Room(HeapUse use, long mostBytes) {
            this.use = use;
            this.mostBytes = mostBytes;
            ofUse = counterOf(use);
        }

        public long heldBytes() {
            return held.get();
        }

        public long mostBytes() {
            return mostBytes;
        }

        /** What it may hold now, which can be less than it does. */
        public long limitBytes() {
            long unused = assuredBytes(use) - ofUse.get();
            long spare = Math.max(unused, Math.max(0, unused) + freeBytes(use.rank));
            // So a buffer that has filled its use's share leaves a trickle for the others of that use.
            return Math.min(Math.max(counted + spare, STEP_BYTES), mostBytes);
        }

        /** The limit for a brief, large task, which borrows the shares that others are assured of and don't use. Queries would otherwise shut it out for good. */
        public long briefLimitBytes() {
            long used = heldByUse.values().stream().mapToLong(AtomicLong::get).sum() - cachedBytes;
            return Math.clamp(counted + HeapUse.Rank.STATE.linePercent * onePercent - used, limitBytes(), mostBytes);
        }

        /** Whether other buffers have taken some of its most. */
        public boolean isShort() {
            return limitBytes() < mostBytes;
        }

        public boolean isOver() {
            return heldBytes() > limitBytes();
        }

        /** Counts bytes whether or not there is room, or gives them back. */
        public void add(long change) {
            long now = held.addAndGet(change);
            if (Math.abs(now - counted) >= STEP_BYTES || (now == 0 && counted != 0)) count(this);
        }

        /** Only for a buffer that one thread at a time changes. */
        public void set(long total) {
            add(total - heldBytes());
        }

        public boolean tryTake(long more) {
            add(more);
            if (more <= 0 || !isOver()) return true;
            add(-more);
            return false;
        }

        /** An empty buffer takes anything. That suits what has been allocated already, or must never be shut out by its size. */
        public boolean tryTakeOrAlone(long more) {
            if (heldBytes() > 0) return tryTake(more);
            add(more);
            return true;
        }
    }
}
