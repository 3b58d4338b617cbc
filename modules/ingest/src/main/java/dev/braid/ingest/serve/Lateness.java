package dev.braid.ingest.serve;

import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.HeapShare;
import dev.braid.ingest.store.Label;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says in which of its windows a batch doesn't count. The answer is the same at every member, for as long as it's kept. */
public final class Lateness {
    /** 8 MiB, or a minute of a trio that takes 8,000 batches a second. */
    private static final int MOST_CACHED_KEYS = 512 << 10;

    private static final int MOST_CACHED_SEALS = 1024;

    private final Ledger ledger;
    private final Fetcher fetcher;
    private final HeapShare heapShare;

    /** Many sources' backlogs ask about the same old seals, which are large at a busy trio. */
    private final LinkedHashMap<Long, Seal> cached = new LinkedHashMap<>(16, 0.75f, true);

    private long cachedKeys;

    public Lateness(Ledger ledger, Fetcher fetcher, HeapShare heapShare) {
        this.heapShare = heapShare;
        this.ledger = ledger;
        this.fetcher = fetcher;
    }

    /** Grows whenever an answer that was null may have become known. */
    long changes() {
        return ledger.sealedBefore() + fetcher.changes();
    }

    /**
     * Null until the seals that it depends on are here.
     *
     * @param onTimeFrom two members stored the batch before they closed this window, so every later seal will hold it
     */
    @Nullable
    List<Long> of(Label batch, long onTimeFrom) {
        if (batch.firstWindow() >= Math.max(onTimeFrom, ledger.sealedBefore())) return List.of();
        var late = new ArrayList<Long>();
        boolean known = true;
        for (long window = batch.firstWindow(); window <= batch.lastWindow(); window++) {
            if (window < ledger.firstWindow()) late.add(window);
            else if (window >= ledger.sealedBefore()) known &= window >= onTimeFrom;
            else {
                Seal seal = seal(window);
                if (seal == null) {
                    fetcher.wantSeal(window);
                    known = false;
                } else if (!seal.batches().contains(batch.key())) late.add(window);
            }
        }
        return known ? late : null;
    }

    /** Whether the seal of one of a batch's late windows names its source as missing. */
    boolean isMissed(Label batch, List<Long> lateWindows) {
        for (long window : lateWindows)
            if (window >= ledger.firstWindow()
                    && seal(window) instanceof Seal seal
                    && seal.missing().contains(batch.source())) return true;
        return false;
    }

    private @Nullable Seal seal(long window) {
        if (window >= ledger.sealedBefore() - Ledger.LIVE_SEALED_WINDOWS) return ledger.seal(window);
        if (window >= ledger.oldestKept() && cached.get(window) instanceof Seal seal) return seal;
        Seal seal = ledger.seal(window);
        if (seal == null || cached.putIfAbsent(window, seal) != null) return seal;
        cachedKeys += seal.batches().size();
        while (cachedKeys > heapShare.of(MOST_CACHED_KEYS) || cached.size() > MOST_CACHED_SEALS)
            cachedKeys -= cached.pollFirstEntry().getValue().batches().size();
        return seal;
    }
}
