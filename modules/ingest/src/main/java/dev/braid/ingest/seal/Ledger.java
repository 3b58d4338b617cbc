package dev.braid.ingest.seal;

import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Frontiers;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** A member's frontiers and its decided seals. Windows are judged, closed and sealed in order. */
public final class Ledger {
    /** A kept batch may begin this much earlier, and its receipt needs the seals of all its windows. */
    public static final long MARGIN_WINDOWS = Label.MAX_SPAN_MILLIS / Windows.LENGTH_MILLIS + 1;

    /** The newest sealed windows show who is awaited, so a member fetches them at once. Earlier ones are history. */
    public static final int LIVE_SEALED_WINDOWS = 3;

    /** How many sealed windows back a batch may lie that a source is still awaited for. */
    public static final int LOOKBACK_WINDOWS = 16;

    private static final int CACHED_SEALS = 8;

    private final Store store;
    private final long firstWindow;
    private final LinkedHashMap<Long, Seal> recent = new LinkedHashMap<>(16, 0.75f, true);
    private long judgedBefore;
    private long closedAtStartBefore;
    private long closedBefore;
    private long sealedBefore;
    private long settledBefore;
    private long oldestKept;
    private long trimmedBefore = Long.MIN_VALUE;
    private long marginFrom;
    private long syncedSealsBefore;
    private long syncingSealsBefore;
    private long syncingTicket;

    // Every pass tries to advance, and nearly always nothing has changed since the last try.
    private long soughtWindow;
    private long soughtAmongSeals = -1;

    public Ledger(Store store, long firstWindow) {
        this.store = store;
        this.firstWindow = firstWindow;
        Frontiers progress = store.progress();
        sealedBefore = settledBefore = syncedSealsBefore = Math.max(firstWindow, progress.settledBefore());
        closedBefore = Math.max(sealedBefore, progress.closedBefore());
        oldestKept = progress.oldestKept();
    }

    /** The trio seals every window from this one on. Rows before it are late. */
    public long firstWindow() {
        return firstWindow;
    }

    /** The first window that may still wait for a source. */
    public long judgedBefore() {
        return Math.max(judgedBefore, closedBefore > closedAtStartBefore ? closedBefore : sealedBefore);
    }

    public void judged(long window) {
        judgedBefore = window + 1;
    }

    /** Takes the closed windows from this one on for not yet judged, until a later one closes. */
    void judgeAgainFrom(long window) {
        judgedBefore = window;
        closedAtStartBefore = closedBefore;
    }

    /** The first window whose on-time set a new batch joins. Only from {@link #closedBefore} on may a receipt say so. */
    public long countsFrom() {
        return Math.min(closedBefore, judgedBefore());
    }

    public long closedBefore() {
        return closedBefore;
    }

    boolean isClosed(long window) {
        return window < closedBefore;
    }

    public long sealedBefore() {
        return sealedBefore;
    }

    public long settledBefore() {
        return settledBefore;
    }

    public long syncedSealsBefore() {
        return syncedSealsBefore;
    }

    public long oldestKept() {
        return oldestKept;
    }

    /** Earlier records may be deleted, here and at the peers, so nothing may wait for an earlier seal. */
    public long storedFrom() {
        return Math.max(oldestKept - MARGIN_WINDOWS, marginFrom);
    }

    /**
     * Cuts the margin down to what the kept windows need, as far as it lies before {@code expiredBefore}. Otherwise a log
     * whose newest minutes fill its disk could free nothing without new seals, and seal nothing without room.
     */
    public void trimMargin(long expiredBefore) {
        // A longer retention brings back nothing that has gone.
        trimmedBefore = Math.max(trimmedBefore, Math.min(expiredBefore, oldestKept - LOOKBACK_WINDOWS));
        marginFrom = trimmedBefore;
        if (marginFrom <= oldestKept - MARGIN_WINDOWS) return;
        for (Entry entry : store.batchesIn(oldestKept))
            marginFrom = Math.min(marginFrom, entry.label().firstWindow());
    }

    public Frontiers progress() {
        return new Frontiers(closedBefore, Math.min(settledBefore, sealedBefore), oldestKept);
    }

    /** Takes on a peer's frontiers. Seals that are skipped are fetched later. */
    public void skipTo(long settled, long kept) {
        settledBefore = Math.max(settledBefore, settled);
        sealedBefore = Math.max(sealedBefore, settledBefore);
        closedBefore = Math.max(closedBefore, sealedBefore);
        keepFrom(kept);
    }

    public void keepFrom(long window) {
        oldestKept = Math.max(oldestKept, window);
    }

    /** Closes every window below this one, durably with the next sync. */
    public void closeBefore(long window) {
        closedBefore = Math.max(closedBefore, window);
        store.note(progress());
    }

    /** Works out how far the seals are on this member's disk, and on two. */
    public void settle(TrioPeers peers) {
        if (store.log().reached(syncingTicket)) {
            syncedSealsBefore = Math.max(syncedSealsBefore, syncingSealsBefore);
            syncingSealsBefore = sealedBefore;
            syncingTicket = store.log().lazyBarrier();
        }
        for (TrioPeer peer : peers) {
            long onBoth = Math.min(syncedSealsBefore, peer.status().syncedSealsBefore());
            settledBefore =
                    Math.max(settledBefore, Math.max(onBoth, peer.status().settledBefore()));
        }
    }

    /** The seal of a window, or null if it isn't here. */
    public @Nullable Seal seal(long window) {
        Seal seal = recent.get(window);
        if (seal != null) return seal;
        Entry entry = store.find(window, Label.key(Label.Kind.SEAL, window));
        byte[] bytes = entry == null ? null : store.read(entry);
        return bytes == null ? null : remember(window, Seal.read(new WireReader(bytes)));
    }

    /** Stores the decision on the first unsealed window, unless there is no room. */
    void record(Seal seal) {
        var out = new WireWriter();
        seal.write(out, true);
        if (!store.log().hasRoom(out.size())) return;
        store.add(Label.of(Label.Kind.SEAL, sealedBefore), out.toBytes());
        remember(sealedBefore, seal);
    }

    /** Steps over the first unsealed window if its seal is stored, and returns that. */
    @Nullable
    Seal advance() {
        if (soughtWindow == sealedBefore && soughtAmongSeals == store.sealsAdded()) return null;
        soughtWindow = sealedBefore;
        soughtAmongSeals = store.sealsAdded();
        Seal seal = seal(sealedBefore);
        if (seal != null) closedBefore = Math.max(closedBefore, ++sealedBefore);
        return seal;
    }

    private Seal remember(long window, Seal seal) {
        recent.put(window, seal);
        if (recent.size() > CACHED_SEALS) recent.pollFirstEntry();
        return seal;
    }
}
