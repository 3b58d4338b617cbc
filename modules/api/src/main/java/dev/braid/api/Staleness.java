package dev.braid.api;

import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Tells when a request may have waited for longer than its caller, in a socket or a queue. A change that was given up
 * could undo the ones that were made since. So could one whose token has been revoked since.
 */
final class Staleness {
    private static final long STALL_NANOS = Seconds.nanos(5);

    /** Long enough to read what came during a stall. */
    private static final long WAKING_NANOS = Seconds.nanos(2);

    private static final int NEWS_SPREADS_TICKS = 5;

    private final CatalogStore store;
    private final StallClock stalls;
    private final ArrayDeque<Long> versions = new ArrayDeque<>();
    private List<String> revoked = List.of();
    private long revokedInVersion;

    Staleness(Loop loop, CatalogStore store) {
        this.store = store;
        stalls = new StallClock(loop, STALL_NANOS);
        store.watch(this::noteChanges);
    }

    private void noteChanges() {
        List<String> now = store.state().catalog().revokedTokens();
        if (!now.equals(revoked)) revokedInVersion = store.version();
        revoked = now;
    }

    /** Call every second. */
    void tick() {
        stalls.tick();
        versions.addLast(store.version());
        if (versions.size() > NEWS_SPREADS_TICKS) versions.removeFirst();
    }

    long revokedInVersion() {
        return revokedInVersion;
    }

    boolean hasJustWoken() {
        return stalls.awakeNanos() < WAKING_NANOS;
    }

    /** For a request from a node that had this version. One that still waits asks again, with its newest. */
    boolean mayBeStale(long sendersVersion) {
        return hasJustWoken()
                || sendersVersion < revokedInVersion
                || (!versions.isEmpty() && sendersVersion < versions.getFirst());
    }
}
