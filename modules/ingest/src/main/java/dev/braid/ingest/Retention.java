package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.serve.SealedWindows;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Disk;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Drops the oldest windows, by age or to keep the log within its size, but none that a running query still needs. */
final class Retention {
    /** Leaves room for results, checkpoints, and the log's own growth while a query holds it back. */
    static final double DEFAULT_SHARE_OF_DISK = 0.7;

    /** The placer hears what will have to go when the log is this full, so that queries have let go of it in time. */
    private static final double NOTICE_SHARE = 0.85;

    private static final long LONGEST_SEGMENT_WINDOWS = 1800, SEGMENTS_IN_LIMIT = 16;
    private static final long RATE_WINDOWS = 600, LEAST_RATE_WINDOWS = 60;
    private static final long WARNING_WINDOWS = 6 * 3600;

    private record Sample(long window, long writtenBytes) {}

    private final Disk disk;
    private final Store store;
    private final Ledger ledger;
    private final SealedWindows sealed;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long limitBytes = Long.MAX_VALUE;
    private long keepWindows;
    private long fitsFromWindow;

    /** Whether windows that should have gone are kept for a query. */
    private boolean isHeldBack;

    Retention(Disk disk, Store store, Ledger ledger, SealedWindows sealed) {
        this.sealed = sealed;
        this.disk = disk;
        this.store = store;
        this.ledger = ledger;
    }

    void limitTo(long bytes) {
        limitBytes = bytes;
    }

    /** Call it once a second. It goes by the site's clock rather than by the seals, which a full disk holds up. */
    void apply(Catalog catalog, long siteMillis) {
        long present = Windows.of(siteMillis);
        keepWindows = catalog.keepWindows();
        long needed = Math.min(catalog.safeBeforeWindow(), ledger.progress().settledBefore() - 1);
        fitsFromWindow = fitsFrom((long) (NOTICE_SHARE * limitBytes), present);
        long wanted = Math.max(present - keepWindows, fitsFrom(limitBytes, present));
        ledger.keepFrom(sealed.neededFrom(Math.min(wanted, needed)));
        isHeldBack = wanted - Math.max(ledger.oldestKept(), ledger.firstWindow()) > LEAST_RATE_WINDOWS;
        store.note(ledger.progress());
        store.dropBefore(ledger.oldestKept() - Ledger.MARGIN_WINDOWS);
        store.limitSegment(
                Math.clamp(keepWindows / 8, 30, LONGEST_SEGMENT_WINDOWS), limitBytes / SEGMENTS_IN_LIMIT, present);
        if (!samples.isEmpty() && present < samples.getLast().window) samples.clear();
        samples.add(new Sample(present, store.log().writtenBytes()));
        while (samples.getFirst().window < present - RATE_WINDOWS) samples.remove();
    }

    /** The log's size will soon leave no room for windows before this one. It is 0 while all fit. */
    long fitsFromWindow() {
        return fitsFromWindow;
    }

    /** How soon the disk will be full at the present rate, if that is within hours and expiry won't prevent it. */
    @Nullable
    Duration untilDiskIsFull() {
        long rate = bytesPerWindow();
        if (rate == 0) return null;
        long free = disk.freeBytes();
        long steadyBytes = Math.min(limitBytes, rate * (keepWindows + Ledger.MARGIN_WINDOWS));
        boolean fills = isHeldBack || steadyBytes > store.bytes() + free;
        return fills && free / rate < WARNING_WINDOWS ? Duration.ofSeconds(free / rate) : null;
    }

    /** How long batches will be kept, if the size limit cuts that short now or within hours. */
    @Nullable
    Duration shortenedTo() {
        long rate = bytesPerWindow();
        return rate > 0 && limitBytes / rate < keepWindows && (limitBytes - store.bytes()) / rate < WARNING_WINDOWS
                ? Duration.ofSeconds(limitBytes / rate)
                : null;
    }

    private long bytesPerWindow() {
        long windows = samples.isEmpty() ? 0 : samples.getLast().window - samples.getFirst().window;
        return windows < LEAST_RATE_WINDOWS
                ? 0
                : (samples.getLast().writtenBytes - samples.getFirst().writtenBytes) / windows;
    }

    /** The shortest retention that can be set is kept whatever its size. */
    private long fitsFrom(long bytes, long present) {
        long window = store.fitsFrom(bytes);
        return window == 0 ? 0 : Math.min(window + Ledger.MARGIN_WINDOWS, present - LEAST_RATE_WINDOWS);
    }
}
