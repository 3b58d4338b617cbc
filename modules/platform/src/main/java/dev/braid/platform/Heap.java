package dev.braid.platform;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts what a node's buffers hold, and gives each its bound from {@link HeapUse}, so that their sum fits. Any thread may call it. */
public final class Heap {
    /** Where a node's heap starts. Only simulated ones are smaller, to make little data fill the queries' half. */
    private static final long LEAST_BYTES = 128 << 20;

    /** Smaller changes are not worth the lock. */
    private static final long STEP_BYTES = 32 << 10;

    /** A loan leaves this much to the collector and to what nobody counts. Above a small heap's line there is less. */
    private static final long LEAST_UNLENT_BYTES = 88 << 20;

    /** Readers borrow none of this, so that queries get their assured share even as the live path takes its own. */
    private static final int QUERIES_PERCENT_BESIDE_READERS = 25;

    private record Queries(Loop loop, LongConsumer giveUp) {}

    private final long bytes;
    private final long leastUncountedBytes;
    private final long onePercent;
    private final Map<HeapUse, AtomicLong> heldByUse = new EnumMap<>(HeapUse.class);
    private final List<Runnable> trims = new ArrayList<>();

    /** What all but the caches hold, or are assured of if that is more. */
    private volatile long claimedBytes;

    /** What all but the caches hold. */
    private volatile long takenBytes;

    private volatile long lentBytes;
    private volatile long cachedBytes;
    private volatile @Nullable Queries queries;

    public Heap(long bytes) {
        this.bytes = bytes;
        onePercent = Math.max(bytes, LEAST_BYTES) / 100;
        leastUncountedBytes = Math.clamp(LEAST_UNLENT_BYTES - bytes / 4, 0, bytes / 10);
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

    /** Whether so much more would fit at all, in the collector's room too. */
    public boolean couldHold(long more) {
        return takenBytes + more <= 90 * onePercent;
    }

    /** Whether a task of a second or so can take so much more, and still leave the queries and the live path their shares. */
    public boolean canSpare(long more) {
        return more <= untakenBytes(HeapUse.Rank.STATE) - keptForQueries();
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

    /** Names what makes the queries let go of so many bytes at once, on its loop. */
    public void takeFromQueriesWith(Loop loop, LongConsumer giveUp) {
        queries = new Queries(loop, giveUp);
    }

    private AtomicLong counterOf(HeapUse use) {
        return Objects.requireNonNull(heldByUse.get(use));
    }

    private long assuredBytes(HeapUse use) {
        return use.assuredBytes(bytes, onePercent);
    }

    private long freeBytes(HeapUse.Rank rank) {
        long free = rank.linePercent * onePercent - claimedBytes;
        return switch (rank) {
            case CACHE -> free - cachedBytes;
            // A loan may lie in shares that are claimed already, and must pause no query while there is room.
            case STATE -> free + lentBytes;
            case LIVE, PATIENT, LOAN -> free;
        };
    }

    /** What nobody holds below a rank's line, whoever may be assured of it. */
    private long untakenBytes(HeapUse.Rank rank) {
        return rank.linePercent * onePercent - takenBytes;
    }

    private long unmeasuredBytes() {
        return Math.max(0, leastUncountedBytes - heldBytes(HeapUse.UNCOUNTED));
    }

    private long keptForQueries() {
        return Math.max(0, QUERIES_PERCENT_BESIDE_READERS * onePercent - heldBytes(HeapUse.QUERIES));
    }

    private long lendableBytes(HeapUse use) {
        return untakenBytes(use.rank) - unmeasuredBytes() - (use == HeapUse.LARGE_PARSES ? 0 : keptForQueries());
    }

    private synchronized void count(Room room) {
        long change = room.held.get() - room.counted;
        room.counted += change;
        long after = room.ofUse.addAndGet(change), assured = assuredBytes(room.use);
        if (room.use.rank == HeapUse.Rank.CACHE) cachedBytes += change;
        else {
            claimedBytes += Math.max(after, assured) - Math.max(after - change, assured);
            takenBytes += change;
        }
        if (room.use.rank == HeapUse.Rank.LOAN) lentBytes += change;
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
            // So a buffer that has filled its use's share leaves a trickle for the others of that use.
            return Math.min(Math.max(counted + spareBytes(), STEP_BYTES), mostBytes);
        }

        private long spareBytes() {
            if (use.rank == HeapUse.Rank.LOAN) return lendableBytes(use);
            long unused = assuredBytes(use) - ofUse.get();
            long spare = Math.max(unused, Math.max(0, unused) + freeBytes(use.rank));
            if (lentBytes == 0) return spare;
            // What has been lent of a share is not there to be had.
            return Math.min(spare, Math.max(unused - lentBytes, untakenBytes(HeapUse.Rank.STATE)));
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

        /** How much more a loan could have if the queries held nothing. */
        public long freeWithoutQueries() {
            return Math.min(mostBytes - heldBytes(), Heap.this.heldBytes(HeapUse.QUERIES) - lackingBytes(0));
        }

        /** Pauses queries to make room for a loan, unless that would not be enough. The answer comes on any thread. */
        public void takeFromQueries(long more, Consumer<Boolean> isTaken) {
            if (!(queries instanceof Queries(Loop loop, LongConsumer giveUp))) {
                isTaken.accept(false);
                return;
            }
            loop.execute(() -> {
                boolean fits = more <= freeWithoutQueries();
                if (fits) {
                    giveUp.accept(lackingBytes(more));
                    add(more);
                }
                isTaken.accept(fits);
            });
        }

        private long lackingBytes(long more) {
            return heldBytes() + more - counted - spareBytes();
        }

        /** An empty buffer takes anything. That suits what has been allocated already, or must never be shut out by its size. */
        public boolean tryTakeOrAlone(long more) {
            if (heldBytes() > 0) return tryTake(more);
            add(more);
            return true;
        }
    }
}
