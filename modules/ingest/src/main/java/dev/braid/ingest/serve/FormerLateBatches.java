package dev.braid.ingest.serve;

import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.arrival.ArrivalIndex;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.Store;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Has the late batches of releases before 0.5 arrive, since those wrote no notices. After a start, it takes each through what a resend would.
 * So it keeps no progress, and every member may do it. See journal/bugs/upgraded-late-rows-missing-from-history.md.
 */
final class FormerLateBatches {
    /** These bound a step's time on the loop. */
    private static final int MOST_PAGES = 512, MOST_ENTRIES = 50_000;

    private static final int MOST_BATCHES = 256, MOST_BYTES = 4 << 20;

    private final Store store;
    private final Ledger ledger;
    private final Receipts receipts;
    private final Lateness lateness;
    private final Arrivals arrivals;
    private final long lastPage;
    private final ArrayDeque<Label> queued = new ArrayDeque<>();
    private long nextPage;
    private int underWay;

    FormerLateBatches(Store store, Ledger ledger, Receipts receipts, Lateness lateness, Arrivals arrivals) {
        this.store = store;
        this.ledger = ledger;
        this.receipts = receipts;
        this.lateness = lateness;
        this.arrivals = arrivals;
        lastPage = Page.of(ledger.sealedBefore());
        nextPage = store.nextPage(0);
    }

    boolean isDone() {
        return nextPage > lastPage && queued.isEmpty() && underWay == 0;
    }

    void step() {
        for (int pages = 0, entries = 0;
                pages < MOST_PAGES && entries < MOST_ENTRIES && queued.size() < MOST_BATCHES && nextPage <= lastPage;
                pages++) {
            long page = store.nextPage(Math.max(nextPage, Page.of(ledger.oldestKept())));
            nextPage = Math.min(page, lastPage) + 1;
            if (page <= lastPage) entries += search(page);
        }
        long bytes = 0;
        for (int left = queued.size();
                left > 0 && underWay < MOST_BATCHES && bytes < MOST_BYTES && !receipts.isOverloaded();
                left--) bytes += resend(queued.remove());
    }

    /** Returns how many entries the page has. */
    private int search(long page) {
        int count = 0;
        for (Entry entry : store.entries(page)) {
            count++;
            Label label = entry.label();
            if (label.kind() != Label.Kind.BATCH
                    || Placeholder.is(label)
                    || Notice.is(label)
                    || hasExpired(label)
                    || Page.of(label.firstWindow()) != page) continue;
            if (label.era() != Label.Era.PRESENT) {
                if (!isOnTime(label)) queued.add(label);
            } else if (nextPage <= lastPage && isOnTime(label))
                nextPage = lastPage + 1; // The earlier release sealed no later page.
        }
        return count;
    }

    /** Returns how many bytes it has read. */
    private long resend(Label label) {
        if (hasExpired(label)
                || isOnTime(label)
                || !(store.find(label.firstWindow(), label.key()) instanceof Entry entry)) return 0;
        if (arrivals.arrivalOf(label, label.firstWindow(), ledger.sealedBefore()) instanceof Long window
                && window != ArrivalIndex.NONE) return 0;
        // Another member has a sound copy, and sends that.
        if (!(store.content(entry) instanceof Content content)) return 0;
        underWay++;
        receipts.await(label, content, false, outcome -> {
            underWay--;
            if (outcome instanceof SaveOutcome.Unavailable || outcome instanceof SaveOutcome.Overloaded)
                queued.add(label);
        });
        return content.size();
    }

    private boolean isOnTime(Label label) {
        return List.of().equals(lateness.of(label, Long.MAX_VALUE));
    }

    private boolean hasExpired(Label label) {
        return label.firstWindow() < ledger.oldestKept();
    }
}
