package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.ingest.KeyedRequests.Counted;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives rows that came with no time the site's, in a window that counts them. A try that turns out late counts nowhere,
 * so it is stamped again. The stamp lies between a request's arrival and its receipt, so requests keep their order.
 *
 * <p>A request with an idempotency key may be under way at several members. Each stamps it only for the first unsealed
 * window, and only if no earlier seal holds it, so one window at most counts it. Within a window all make the same batch,
 * or else rivals. A seal may also have such a request by an id that an earlier release gave it.
 */
final class Stamper {
    /** How long a key is remembered, from when its window was sealed. A seal is kept for at least so long after its window. */
    private static final long KEY_WINDOWS = Ledger.MARGIN_WINDOWS - 1;

    /** Bounds the seals that a request has to wait for after a long outage. */
    private static final long MOST_KEY_WINDOWS = 1800;

    private static final int KEYS_HEAP_DIVISOR = 8;
    private static final int MOST_TIMED_OUT = 16_384;
    private static final long POLL_NANOS = 10_000_000;
    private static final long TIMEOUT_NANOS = 2_800_000_000L;
    private static final long MOST_LEAD_MILLIS = 4000;

    /** Saves a batch that has its time. */
    interface Saver {
        void save(Batch batch, Consumer<SaveOutcome> reply);
    }

    private final Loop loop;
    private final Store store;
    private final TrioPeers peers;
    private final Ledger ledger;
    private final Fetcher fetcher;

    /** It is filled only when a request with a key asks. */
    private final KeyedRequests counted = new KeyedRequests();

    /** The first unsealed window in each of the last seconds, oldest first. */
    private final ArrayDeque<Long> frontiers = new ArrayDeque<>();

    /** The window in which each request with a key first came, if it has timed out. Seals that stay behind reach that one, and never the present. */
    private final LinkedHashMap<Long, Long> firstArrivals = new LinkedHashMap<>();

    private long indexedBefore;
    private boolean awaitsPage;

    Stamper(Loop loop, Store store, TrioPeers peers, Ledger ledger, Fetcher fetcher) {
        this.store = store;
        this.loop = loop;
        this.peers = peers;
        this.ledger = ledger;
        this.fetcher = fetcher;
    }

    /** Call it once a second. A request whose window is held gets no receipt, and may be sent again after a burst of seals. */
    void noteFrontier() {
        frontiers.add(ledger.sealedBefore());
        if (frontiers.size() > KEY_WINDOWS) frontiers.remove();
        counted.forgetBefore(oldestRemembered());
    }

    long heapBytes() {
        return counted.bytes();
    }

    /** A key is never forgotten early, or its request could count twice. So new ones are refused. */
    boolean isFull() {
        return counted.bytes() > store.heapShare().partOfHeap(KEYS_HEAP_DIVISOR);
    }

    void save(String stream, Batch batch, Saver saver, Consumer<SaveOutcome> reply) {
        Saver checked = (stamped, outcome) -> saveStamped(stamped, saver, outcome);
        if (batch.isStampedOnce()) new Keyed(stream, batch, checked, reply).step();
        else if (batch.kin().onlyIfSaved()) reply.accept(new SaveOutcome.Overlaps(0));
        else saveUnkeyed(batch, 0, checked, reply);
    }

    /** The stamp is not the sender's doing, so no fault of it is final. A new site's first window may be minutes away. */
    private void saveStamped(Batch stamped, Saver saver, Consumer<SaveOutcome> reply) {
        if (stamped.rowCount() > 0 && !peers.knowsSiteClock())
            reply.accept(new SaveOutcome.Unavailable("this node can't tell the site's time"));
        else
            saver.save(
                    stamped,
                    outcome -> reply.accept(
                            outcome instanceof SaveOutcome.OutOfTime
                                    ? new SaveOutcome.Unavailable(
                                            "the site has no open window yet for rows with no time")
                                    : outcome));
    }

    /** A further try of a large batch shares the pieces of the first. Each is stamped further ahead, for a trio that is slow. */
    private void saveUnkeyed(Batch batch, long leadMillis, Saver saver, Consumer<SaveOutcome> reply) {
        long stamp = Math.max(peers.siteMillis(), Windows.startMillis(ledger.closedBefore())) + leadMillis;
        saver.save(batch.stampedAt(stamp), outcome -> {
            if (!(outcome instanceof SaveOutcome.Saved saved)) reply.accept(outcome);
            else if (saved.lateWindows().isEmpty()) replyAfter(stamp, () -> reply.accept(outcome));
            else if (leadMillis == MOST_LEAD_MILLIS)
                reply.accept(new SaveOutcome.Unavailable("the trio is too slow to save rows in the present window"));
            else loop.defer(() -> saveUnkeyed(batch, Math.max(MOST_LEAD_MILLIS / 16, 2 * leadMillis), saver, reply));
        });
    }

    private void replyAfter(long stampMillis, Runnable reply) {
        long aheadMillis = stampMillis + 1 - peers.siteMillis();
        if (aheadMillis > 0) loop.schedule(aheadMillis * 1_000_000, reply);
        else reply.run();
    }

    private long oldestRemembered() {
        long remembered = Math.clamp(
                frontiers.isEmpty() ? Long.MAX_VALUE : frontiers.getFirst(),
                ledger.sealedBefore() - MOST_KEY_WINDOWS,
                ledger.sealedBefore() - KEY_WINDOWS);
        return Math.max(Math.max(ledger.firstWindow(), ledger.storedFrom()), remembered);
    }

    /** Reads the seals that it hasn't yet, as far as their page is in memory, and says whether those were all. */
    private boolean indexSeals() {
        indexedBefore = Math.max(indexedBefore, oldestRemembered());
        for (int read = 0; read < Page.WINDOWS && indexedBefore < ledger.sealedBefore(); read++, indexedBefore++) {
            if (!hasPage(Page.of(indexedBefore))) return false;
            Seal seal = ledger.seal(indexedBefore);
            if (seal == null) {
                fetcher.wantSeal(indexedBefore);
                return false;
            }
            counted.add(indexedBefore, seal.batches().keys());
        }
        return indexedBefore == ledger.sealedBefore();
    }

    /** If not, indexing goes on once it has. */
    private boolean hasPage(long page) {
        if (store.oldPages().hasOutline(page)) return true;
        if (awaitsPage) return false;
        awaitsPage = true;
        store.oldPages().withOutlines(page, page, OldPages.FOR_SAVING, () -> {
            awaitsPage = false;
            indexSeals();
        });
        return false;
    }

    private final class Keyed {
        private final Batch batch;
        private final Saver saver;
        private final Consumer<SaveOutcome> reply;
        private final List<Long> ids = new ArrayList<>();
        private final long arrivalWindow = Windows.of(peers.siteMillis());
        private long deadlineNanos = loop.nanos() + TIMEOUT_NANOS;
        private final long earliestWindow;
        private long triedWindow;
        /** No earlier seal has it. */
        private long searchedBefore;
        /** The first try of a large batch takes as long as its pieces do. */
        private boolean copyingPieces;

        private boolean readsPage;
        private boolean answered;

        Keyed(String stream, Batch keyed, Saver saver, Consumer<SaveOutcome> reply) {
            batch = keyed;
            this.saver = saver;
            this.reply = reply;
            Digest streamDigest = Digest.of(stream);
            ids.add(Label.batchKey(Objects.requireNonNull(keyed.oneOff()).id(), streamDigest)
                    .high());
            for (Digest former : keyed.kin().formerDigests())
                ids.add(Label.batchKey(former, streamDigest).high());
            long firstArrival = firstArrivals.getOrDefault(ids.getFirst(), arrivalWindow);
            earliestWindow = arrivalWindow - firstArrival < KEY_WINDOWS ? firstArrival : arrivalWindow;
        }

        void step() {
            if (answered) return;
            if (copyingPieces) deadlineNanos = loop.nanos() + TIMEOUT_NANOS;
            else if (indexSeals()) {
                if (findCounted() instanceof Counted before) answerAs(before);
                else if (!batch.kin().onlyIfSaved()) tryFirstUnsealed();
                else if (ledger.sealedBefore() > arrivalWindow) answer(new SaveOutcome.Overlaps(0));
            }
            if (answered) return;
            if (loop.nanos() - deadlineNanos < 0) loop.schedule(POLL_NANOS, this::step);
            else timeOut();
        }

        private @Nullable Counted findCounted() {
            long oldest = Math.max(searchedBefore, oldestRemembered());
            for (long id : ids) if (counted.find(id, oldest) instanceof Counted before) return before;
            searchedBefore = indexedBefore;
            return null;
        }

        private void timeOut() {
            firstArrivals.putLast(ids.getFirst(), earliestWindow);
            if (firstArrivals.size() > MOST_TIMED_OUT) firstArrivals.pollFirstEntry();
            answer(new SaveOutcome.Unavailable("the site's present window is not sealed yet"));
        }

        private void answerAs(Counted before) {
            var stub = new Stub(store.shard(), before.window(), before.key(), peers.serials);
            var receipt = new SaveOutcome.Saved(List.of(), Windows.endMillis(before.window()), stub);
            if (batch.request() == null) answer(receipt);
            else if (!store.oldPages().hasWhole(Page.of(before.window()))) awaitPage(before);
            else if (store.find(before.window(), before.key()) instanceof Entry entry
                    && store.content(entry) instanceof Content held) answer(receipt.of(store.batch(held), batch));
            else fetcher.want(before.window(), List.of(before.key()));
        }

        private void awaitPage(Counted before) {
            if (readsPage) return;
            readsPage = true;
            store.oldPages().withWhole(Page.of(before.window()), OldPages.FOR_SAVING, () -> {
                readsPage = false;
                if (!answered) answerAs(before);
            });
        }

        private void tryFirstUnsealed() {
            if (triedWindow == 0 && isFull()) {
                answer(new SaveOutcome.Overloaded("too many idempotency keys have come in the last five minutes"));
                return;
            }
            long window = ledger.sealedBefore();
            if (window < earliestWindow || window < ledger.closedBefore() || window == triedWindow) return;
            copyingPieces = triedWindow == 0 && batch.size() > Content.LARGE_BYTES;
            triedWindow = window;
            saver.save(batch.stampedAt(Windows.endMillis(window) - 1), outcome -> {
                copyingPieces = false;
                if (!(outcome instanceof SaveOutcome.Saved)) answer(outcome);
            });
        }

        private void answer(SaveOutcome outcome) {
            if (!answered) reply.accept(outcome);
            answered = true;
        }
    }
}
