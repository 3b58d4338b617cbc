package dev.braid.ingest.arrival;

import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Mention;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds when late batches arrived, from the {@linkplain Mention mentions} in their own pages. That none has is harder to know.
 * So this member checks that it holds every notice of an unbroken run of seals, and compares an older page with its peers.
 */
public final class ArrivalIndex {
    /** The arrival of a batch that has none yet. */
    public static final long NONE = Long.MAX_VALUE;
    /** A run that falls further behind the seals begins anew, since this member has been away or a notice is lost. */
    private static final int MOST_LAG_WINDOWS = 64;
    /** An hour of windows. */
    private static final int CACHED_WINDOWS = 4096;

    private static final int MOST_COMPARISONS = 8;
    private static final long COMPARE_AGAIN_NANOS = 200_000_000;

    /** Makes sure that this member has all that any two have of a window's page. */
    public interface Voucher {
        void vouch(long window, Consumer<Boolean> done);
    }

    /** A run of seals whose notices are all here, and the pages that were compared since it began. */
    private final class Run {
        final long from = Math.max(Math.max(ledger.firstWindow(), ledger.oldestKept()), ledger.sealedBefore() - 1);
        final long shrunkPages = store.shrunkPages();
        final Set<Long> comparedPages = new HashSet<>();
        final Set<Long> comparing = new HashSet<>();
        long before = from;
    }

    private final Loop loop;
    private final Store store;
    private final Ledger ledger;
    private final Fetcher fetcher;
    private final Voucher voucher;
    private final Runnable changed;
    /** The ids of each window's sealed notices. A seal is large, and lies in a page that may have to be loaded. */
    private final LinkedHashMap<Long, List<Long>> sealedIds = new LinkedHashMap<>(16, 0.75f, true);

    private Run run;
    private long changes;

    /** @param changed runs when a comparison has ended */
    public ArrivalIndex(Loop loop, Store store, Ledger ledger, Fetcher fetcher, Voucher voucher, Runnable changed) {
        this.loop = loop;
        this.store = store;
        this.ledger = ledger;
        this.fetcher = fetcher;
        this.voucher = voucher;
        this.changed = changed;
        run = new Run();
    }

    /** Follows the seals. */
    public void step() {
        if (run.before < ledger.sealedBefore() - MOST_LAG_WINDOWS || run.before < ledger.oldestKept()) beginAnew();
        for (; run.before < ledger.sealedBefore() && isFiled(run.before); run.before++) changes++;
    }

    private boolean isFiled(long window) {
        if (!(noticesIn(window) instanceof List<Entry> notices)) return false;
        for (Entry notice : notices) if (!store.restoreMentions(notice)) return false;
        return true;
    }

    /** Forgets the comparisons of expired pages. */
    public void tidy() {
        run.comparedPages.removeIf(page -> page < Page.of(ledger.storedFrom()));
    }

    /** Grows whenever an answer that was not known may have become so. */
    public long changes() {
        return changes + fetcher.changes();
    }

    public long checkedBefore() {
        return run.before;
    }

    /** Whether the window's page mentions all of its batches that arrived before {@link #checkedBefore}. If not, it soon will. */
    public boolean isComplete(long window) {
        // Only loading a page shows whether its index is damaged.
        store.mentionsAround(window);
        if (run.shrunkPages != store.shrunkPages()) beginAnew();
        long page = Page.of(window);
        if (!needsComparing(window) || run.comparedPages.contains(page)) return true;
        if (run.comparing.size() < MOST_COMPARISONS && run.comparing.add(page)) compare(run, window);
        return false;
    }

    /** Whether a batch that missed this window may have arrived before the run began. */
    public boolean needsComparing(long window) {
        return Math.max(window + 1, ledger.firstWindow()) < run.from;
    }

    /** The first window before some sealed one that a batch arrived in, or {@link #NONE}. Null until the seals are here. */
    public @Nullable Long arrival(List<Label> mentions, long before) {
        long first = NONE;
        for (Label label : mentions) {
            var mention = Mention.of(label);
            if (mention.window() >= Math.min(before, first)) continue;
            List<Long> ids = sealedIds(mention.window());
            if (ids == null) return null;
            if (ids.contains(mention.noticeId())) first = mention.window();
        }
        return first;
    }

    /** A batch's mentions in the page of one of its windows. */
    public List<Label> mentionsOf(Digest batch, long window) {
        return store.mentionsAround(window).getOrDefault(batch, List.of());
    }

    /** The notices of a sealed window, in the order of their ids. Null until all are here. */
    @Nullable
    List<Entry> noticesIn(long window) {
        List<Long> ids = sealedIds(window);
        if (ids == null) return null;
        List<Digest> keys = ids.stream().map(Notice::key).toList();
        var notices = new ArrayList<Entry>();
        for (Digest key : keys) {
            if (!store.holds(window, key)) {
                fetcher.want(window, keys);
                return null;
            }
            notices.add(store.find(window, key));
        }
        return notices;
    }

    private @Nullable List<Long> sealedIds(long window) {
        List<Long> ids = sealedIds.get(window);
        if (ids != null) return ids;
        Seal seal = ledger.seal(window);
        if (seal == null) {
            fetcher.wantSeal(window);
            return null;
        }
        ids = List.copyOf(seal.batches().lowsOf(Notice.TAG));
        sealedIds.put(window, ids);
        if (sealedIds.size() > CACHED_WINDOWS) sealedIds.pollFirstEntry();
        return ids;
    }

    private void beginAnew() {
        run = new Run();
        changes++;
    }

    private void compare(Run begun, long window) {
        long page = Page.of(window);
        voucher.vouch(window, vouched -> {
            if (vouched) begun.comparedPages.add(page);
            loop.schedule(vouched ? 0 : COMPARE_AGAIN_NANOS, () -> {
                begun.comparing.remove(page);
                changes++;
                changed.run();
            });
        });
    }
}
