package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Shard;
import dev.braid.ingest.copy.Admission;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.serve.SealedWindows;
import dev.braid.ingest.store.Store;
import dev.braid.platform.NodeClock;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drops the oldest windows, by age or to keep within an operator's size limit, but none that a running query still needs. */
final class Retention {
    /** The placer hears what will have to go when the log is this full, so that queries have let go of it in time. */
    private static final double NOTICE_SHARE = 0.85;

    private static final long LONGEST_SEGMENT_WINDOWS = 1800, SEGMENTS_IN_LIMIT = 16, LEAST_DISK_BYTES = 16 << 20;
    private static final long RATE_WINDOWS = 600, LEAST_RATE_WINDOWS = 60;
    private static final long WARNING_WINDOWS = 6 * 3600;

    /** Time for the queries to let go of their input, and for expiry to make room. */
    private static final long STUCK_SECONDS = 300;

    private record Sample(long window, long writtenBytes) {}

    private final NodeClock clock;
    private final Admission admission;
    private final Store store;
    private final Ledger ledger;
    private final SealedWindows sealed;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final LogBudget budget;
    private final long limitBytes;
    private final String trio;
    private long firstShardKeepsFrom;
    private long keepWindows;
    private long stuckAtWindow;
    private long stuckSeconds;
    private long fitsFromWindow;

    /** Whether windows that should have gone are kept for a query. */
    private boolean isHeldBack;

    Retention(
            NodeClock clock, Admission admission, Store store, Ledger ledger, SealedWindows sealed, LogBudget budget) {
        this.clock = clock;
        this.budget = budget;
        limitBytes = budget.limitBytes;
        trio = Shard.trioOf(store.shard());
        firstShardKeepsFrom = trio.equals(store.shard()) ? Long.MAX_VALUE : 0;
        this.sealed = sealed;
        this.admission = admission;
        this.store = store;
        this.ledger = ledger;
    }

    /** A trio's first shard hears what its readers need. The others are told what that one keeps. */
    void keepFrom(long window) {
        firstShardKeepsFrom = window;
    }

    long otherShardsBytes() {
        return budget.bytesOf(
                log -> !log.equals(store.shard()) && Shard.trioOf(log).equals(trio));
    }

    void retire() {
        budget.forget(store.shard());
    }

    /**
     * Call it once a second. It goes by the site's clock rather than by the seals, which a full disk holds up.
     *
     * @param expiredAtAPeerBefore no later window goes for its age. The trio drops what any member has, and one alone may have missed a longer retention.
     */
    void apply(Catalog catalog, long siteMillis, long expiredAtAPeerBefore) {
        long present = Windows.of(siteMillis);
        keepWindows = catalog.keepWindows();
        long unexpired = clock.keptFrom(present, keepWindows);
        long needed = Math.min(
                catalog.safeBeforeWindow(List.of(trio)), ledger.progress().settledBefore() - 1);
        budget.note(store.shard(), new LogBudget.Use(store.freedBefore(), store.bytes(), ownBytesPerWindow()));
        fitsFromWindow = fitsFrom((long) (NOTICE_SHARE * limitBytes), present);
        long wanted = Math.max(Math.min(unexpired, expiredAtAPeerBefore), fitsFrom(limitBytes, present));
        ledger.keepFrom(Math.min(firstShardKeepsFrom, sealed.neededFrom(Math.min(wanted, needed))));
        isHeldBack = wanted - Math.max(ledger.oldestKept(), ledger.firstWindow()) > LEAST_RATE_WINDOWS;
        store.note(ledger.progress());
        ledger.trimMargin(unexpired - Ledger.MARGIN_WINDOWS);
        store.dropBefore(ledger.storedFrom());
        boolean overdue = admission.isFull() && ledger.closedBefore() < wanted - Ledger.MARGIN_WINDOWS;
        stuckSeconds = overdue && stuckAtWindow == ledger.closedBefore() ? stuckSeconds + 1 : 0;
        stuckAtWindow = ledger.closedBefore();
        long roomBytes = Math.min(limitBytes, Math.max(LEAST_DISK_BYTES, store.bytes() + store.freeBytes()));
        store.limitSegment(
                Math.clamp(keepWindows / 8, 30, LONGEST_SEGMENT_WINDOWS), roomBytes / SEGMENTS_IN_LIMIT, present);
        if (!samples.isEmpty() && present < samples.getLast().window) samples.clear();
        samples.add(new Sample(present, store.log().writtenBytes()));
        while (samples.getFirst().window < present - RATE_WINDOWS) samples.remove();
    }

    /** Whether the disk stays full though all is past its time, so that only sealing more windows can make room. */
    boolean isStuck() {
        return stuckSeconds > STUCK_SECONDS;
    }

    /** The log's size will soon leave no room for windows before this one. It is 0 while all fit. */
    long fitsFromWindow() {
        return fitsFromWindow;
    }

    /** How soon the disk will be full at the present rate, if that is within hours and expiry won't prevent it. */
    @Nullable
    Duration untilDiskIsFull() {
        long rate = budget.bytesPerWindow();
        if (rate == 0) return null;
        long free = Math.max(0, admission.spareBytes());
        long steadyBytes = Math.min(limitBytes, rate * (keepWindows + Ledger.MARGIN_WINDOWS));
        boolean fills = isHeldBack || steadyBytes > budget.bytes() + free;
        return fills && free / rate < WARNING_WINDOWS ? Duration.ofSeconds(free / rate) : null;
    }

    /** How long batches will be kept, if the size limit cuts that short now or within hours. */
    @Nullable
    Duration shortenedTo() {
        long rate = budget.bytesPerWindow();
        return rate > 0 && limitBytes / rate < keepWindows && (limitBytes - budget.bytes()) / rate < WARNING_WINDOWS
                ? Duration.ofSeconds(limitBytes / rate)
                : null;
    }

    private long ownBytesPerWindow() {
        long windows = samples.isEmpty() ? 0 : samples.getLast().window - samples.getFirst().window;
        return windows < LEAST_RATE_WINDOWS
                ? 0
                : (samples.getLast().writtenBytes - samples.getFirst().writtenBytes) / windows;
    }

    /** The shortest retention that can be set is kept whatever its size. */
    private long fitsFrom(long bytes, long present) {
        long window = budget.fitsFrom(bytes);
        return window == 0 ? 0 : Math.min(window + Ledger.MARGIN_WINDOWS, present - LEAST_RATE_WINDOWS);
    }
}
