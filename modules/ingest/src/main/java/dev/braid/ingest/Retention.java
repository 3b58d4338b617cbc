package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.serve.SealedWindows;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Windows;

/** Drops windows that are older than the catalog keeps, and that no running query still needs. */
final class Retention {
    private static final long LONGEST_SEGMENT_WINDOWS = 1800;

    private final Store store;
    private final Ledger ledger;
    private final SealedWindows sealed;

    Retention(Store store, Ledger ledger, SealedWindows sealed) {
        this.sealed = sealed;
        this.store = store;
        this.ledger = ledger;
    }

    /** Goes by the site's clock rather than by the seals, which a full disk holds up. */
    void apply(Catalog catalog, long siteMillis) {
        long present = Windows.of(siteMillis);
        long needed = Math.min(catalog.safeBeforeWindow(), ledger.progress().settledBefore() - 1);
        ledger.keepFrom(sealed.neededFrom(Math.min(present - catalog.keepWindows(), needed)));
        store.note(ledger.progress());
        store.dropBefore(ledger.oldestKept() - Ledger.MARGIN_WINDOWS);
        store.limitSegment(Math.clamp(catalog.keepWindows() / 8, 30, LONGEST_SEGMENT_WINDOWS), present);
    }
}
