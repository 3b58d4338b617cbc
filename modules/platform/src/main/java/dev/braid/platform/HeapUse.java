package dev.braid.platform;

import java.util.function.LongUnaryOperator;

/**
 * The table of a heap's shares. Each use is assured of some percent of the heap. It may have more, up to its most, while all uses together
 * stay under its rank's line. See journal/heap-shares.md.
 */
public enum HeapUse {
    /** A slice is split at a sixth of the heap. */
    QUERIES(Rank.STATE, 17, heap -> heap / 2),
    ALERTS(Rank.STATE, 1, heap -> heap / 8),

    /** What a full collection has lately found alive beyond all the others, such as users' functions' objects. */
    UNCOUNTED(Rank.STATE, 0, heap -> heap),
    /** It can't be refused, since a member stores what its peers take. Its bounds are those of ingest's HeapShare. */
    INGEST_INDEX(Rank.STATE, 0, heap -> heap),
    /** Bounded by their number. */
    CONNECTIONS(Rank.STATE, 0, heap -> heap / 8),

    BODIES(Rank.LIVE, 3, heap -> Math.max(24 << 20, heap / 8)),
    /** Half-read heads, and pipelined requests that await their turn. */
    UNREAD_REQUESTS(Rank.PATIENT, 1, heap -> heap / 4),
    LARGE_PARSES(Rank.LOAN, 0, heap -> heap / 8 * 5),
    RECEIPTS(Rank.LIVE, 1, _ -> 40 << 20),
    FORWARDING(Rank.LIVE, 1, _ -> 40 << 20),
    PARCELS(Rank.LIVE, 0, _ -> 16 << 20),
    /** Those that other nodes have yet to acknowledge. */
    MESSAGES(Rank.LIVE, 2, _ -> 48 << 20),
    SENT_FRAMES(Rank.LIVE, 1, _ -> 32 << 20),
    RECEIVED_FRAMES(Rank.LIVE, 1, _ -> 48 << 20),
    /** With compactions. The queries count towards its most. */
    SNAPSHOTS(Rank.LIVE, 0, heap -> heap / 3 * 2),
    UNREAD_WINDOWS(Rank.LIVE, 1, heap -> heap / 8),

    UNREAD_REPLIES(Rank.PATIENT, 1, heap -> Math.max(24 << 20, heap / 8)),
    TABLE_CHANGES(Rank.LIVE, 0, _ -> 48 << 20),
    TABLE_READS(Rank.LOAN, 0, heap -> heap / 8 * 3),
    /** Their frames. */
    FETCHED_TABLES(Rank.LOAN, 0, heap -> heap / 5 * 2),
    EXPORTS(Rank.LOAN, 0, heap -> heap / 3),
    POSTGRES_SESSIONS(Rank.PATIENT, 0, _ -> 32 << 20),
    /** No cache, since only its own thread can trim it. */
    REPLAYED_HISTORY(Rank.PATIENT, 0, _ -> 32 << 20),

    /** An open window's batches, which site stages take early. */
    PREVIEWS(Rank.PATIENT, 0, heap -> heap / 16),

    RETAINED_FRAMES(Rank.CACHE, 0, heap -> heap / 8),
    /** The trios' frames that replicas have had. */
    KEPT_INPUTS(Rank.CACHE, 0, heap -> heap / 8),
    /** Twice the largest result. */
    CACHED_WINDOWS(Rank.CACHE, 0, _ -> 32 << 20);

    /** The last fifth of the heap is for the collector, and for what every node holds. */
    enum Rank {
        STATE(80),
        LIVE(75),
        PATIENT(70),
        /** Brief, large tasks. They also take the shares that others are assured of and don't use, or queries would shut them out for good. */
        LOAN(75),
        /** The other ranks take its room as free, and it is then trimmed. */
        CACHE(75);

        final int linePercent;

        Rank(int linePercent) {
            this.linePercent = linePercent;
        }
    }

    final Rank rank;
    private final int assuredPercent;

    @SuppressWarnings("ImmutableEnumChecker") // Pure functions.
    private final LongUnaryOperator most;

    HeapUse(Rank rank, int assuredPercent, LongUnaryOperator most) {
        this.rank = rank;
        this.assuredPercent = assuredPercent;
        this.most = most;
    }

    /** In any heap that a node may have, the bodies' share holds one of the largest size, which queries would otherwise shut out. */
    long assuredBytes(long heapBytes, long onePercent) {
        return Math.max(assuredPercent * onePercent, this == BODIES && heapBytes >= 240 << 20 ? 22 << 20 : 0);
    }

    /** For one buffer of this use, such as one shard's or one peer's. */
    public long mostBytes(long heapBytes) {
        return most.applyAsLong(heapBytes);
    }
}
