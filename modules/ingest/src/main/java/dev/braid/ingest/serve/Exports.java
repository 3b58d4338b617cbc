package dev.braid.ingest.serve;

import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.arrival.Announcer;
import dev.braid.ingest.arrival.ArrivalIndex;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a stream's saved batches back, once this member can vouch for the range. */
public final class Exports {
    /** A large batch ends its page. */
    static final int PAGE_BYTES = Content.LARGE_BYTES, PAGE_BATCHES = 512;

    private static final int MAX_UNSEALED_BATCHES = 4096;
    static final long RETRY_NANOS = 20_000_000, GIVE_UP_NANOS = 10_000_000_000L;

    /** Windows that aren't held up are sealed by then. */
    private static final long ARRIVAL_NANOS = 2_000_000_000;

    private record Request(String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {}

    private final Loop loop;
    private final Store store;
    private final Ledger ledger;
    private final HistoryMerge history;
    private final Receipts receipts;
    private final Lateness lateness;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Disputes disputes;
    private final SealedWindows sealed;
    private final Arrivals arrivals;
    private final Announcer announcer;
    private final FormerLateBatches formerLateBatches;

    public Exports(
            Loop loop,
            Pulse pulse,
            TrioPeers peers,
            Store store,
            Ledger ledger,
            HistoryMerge history,
            Receipts receipts,
            Lateness lateness,
            Disputes disputes,
            SealedWindows sealed,
            Arrivals arrivals,
            Announcer announcer) {
        this.announcer = announcer;
        this.arrivals = arrivals;
        formerLateBatches = new FormerLateBatches(store, ledger, receipts, lateness, arrivals);
        this.sealed = sealed;
        this.disputes = disputes;
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        this.history = history;
        this.receipts = receipts;
        this.lateness = lateness;
    }

    /** @param withArrivals whether earlier batches follow, if they arrived in the range */
    public void open(String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        open(new Request(stream, first, Math.min(last, CopyReconciler.ALL_LATER), withArrivals, reply), null);
    }

    /**
     * A sealed range waits a moment for the late batches that are about to arrive. Those that come meanwhile are left out, or
     * a source that is always late would keep it from ever being sealed.
     *
     * @param awaited the batches that it has waited for, or null if it has yet to
     */
    private void open(Request request, @Nullable Set<Digest> awaited) {
        long first = request.first, end = request.last;
        Consumer<ExportOutcome> reply = request.reply;
        if (first < ledger.oldestKept()) {
            reply.accept(new ExportOutcome.Gone(ledger.oldestKept()));
            return;
        }
        long shrunkPages = store.shrunkPages();
        // A window that is sealed after the comparison may have a batch that this member still lacks.
        long wholeBefore = ledger.sealedBefore();
        Consumer<Boolean> compared = vouched -> {
            List<Entry> notices = noticesFrom(wholeBefore, request.stream);
            Map<Digest, Long> pending = vouched ? aboutToArrive(notices, request, awaited) : null;
            if (pending == null)
                reply.accept(new ExportOutcome.NotYet("this node has not yet compared the range with its peers"));
            else if (awaited == null && !pending.isEmpty() && end < wholeBefore && !expiresSoon(first))
                awaitSeals(notices, loop.nanos(), () -> open(request, pending.keySet()));
            else new Export(request, shrunkPages, wholeBefore, pending).confirmUnsealed(reply);
        };
        // The open windows have the notices of the range's newest late batches.
        if (Page.of(end) >= Page.of(wholeBefore))
            history.vouch(Math.min(first, wholeBefore), CopyReconciler.ALL_LATER, compared);
        else
            history.vouch(Math.min(first, end), end, vouched -> {
                if (vouched) history.vouch(wholeBefore, CopyReconciler.ALL_LATER, compared);
                else compared.accept(false);
            });
    }

    private boolean expiresSoon(long window) {
        return window <= ledger.oldestKept() + ARRIVAL_NANOS / 1_000_000 / Windows.LENGTH_MILLIS;
    }

    private void awaitSeals(List<Entry> notices, long sinceNanos, Runnable then) {
        if (loop.nanos() - sinceNanos > ARRIVAL_NANOS
                || notices.stream().allMatch(notice -> notice.label().lastWindow() < ledger.sealedBefore())) then.run();
        else loop.schedule(RETRY_NANOS, () -> awaitSeals(notices, sinceNanos, then));
    }

    /** The late batches that an export must have and these notices name, with the first window of each. Null if a notice is damaged. */
    private @Nullable Map<Digest, Long> aboutToArrive(
            List<Entry> notices, Request request, @Nullable Set<Digest> awaited) {
        var batches = new HashMap<Digest, Long>();
        for (Entry notice : notices) {
            if (!(store.content(notice) instanceof Content content)) return null;
            for (Notice.Late late : Notice.decode(content).batches()) {
                long first = Windows.of(late.from()), last = Windows.of(late.until() - 1);
                boolean isInASeal = late.windows().size() <= last - first;
                if (first <= request.last
                        && last >= request.first
                        && (awaited == null || isInASeal || awaited.contains(late.key())))
                    batches.put(late.key(), first);
            }
        }
        return batches;
    }

    /** Call at each upkeep, once the member is ready. */
    public void announceFormerLateBatches() {
        formerLateBatches.step();
    }

    public boolean awaitsFormerLateBatches() {
        return !formerLateBatches.isDone();
    }

    /** A notice that led to a receipt is on two members, so it is here after a comparison with one. */
    public void mayAwaitArrivals(String stream, Consumer<Boolean> reply) {
        history.vouch(
                ledger.sealedBefore(),
                CopyReconciler.ALL_LATER,
                vouched -> reply.accept(
                        !vouched || !noticesFrom(ledger.sealedBefore(), stream).isEmpty()));
    }

    private List<Entry> noticesFrom(long window, String stream) {
        var notices = new ArrayList<Entry>();
        for (long page = store.nextPage(Page.of(window));
                page <= Page.of(CopyReconciler.ALL_LATER);
                page = store.nextPage(page + 1))
            for (Entry entry : store.entries(page))
                if (Notice.is(entry.label())
                        && entry.label().lastWindow() >= window
                        && entry.label().source().stream().equals(Notice.streamOf(stream))) notices.add(entry);
        return notices;
    }

    private final class Export implements ExportOutcome.Pages {
        private final String stream;
        private final long first;
        private final long last;
        private final long shrunkPages;
        private final long wholeBefore;
        private final Map<Digest, Long> aboutToArrive;
        private final long sealedBefore = ledger.sealedBefore();
        private final Map<Digest, List<Long>> unsealedLateness = new HashMap<>();
        private final ArrayDeque<Label> queued = new ArrayDeque<>();
        private final EarlierBatches earlier;
        private long nextPage;
        private long checkedBefore;
        private int unconfirmed;
        private boolean hasEndedOwnBatches;

        /** Whether a batch that it has waited for has yet to arrive. It waits for no other once that has taken too long. */
        private boolean isAwaiting;

        private long awaitedNanos;

        Export(Request request, long shrunkPages, long wholeBefore, Map<Digest, Long> aboutToArrive) {
            stream = request.stream;
            first = request.first;
            last = request.last;
            this.aboutToArrive = aboutToArrive;
            earlier = new EarlierBatches(
                    loop,
                    ledger,
                    arrivals,
                    stream,
                    first,
                    request.withArrivals ? Math.min(last + 1, wholeBefore) : first);
            this.wholeBefore = wholeBefore;
            this.shrunkPages = shrunkPages;
            nextPage = Page.of(first);
            checkedBefore = Math.max(first, ledger.firstWindow());
        }

        /** Batches that reach into open windows go through what a resend would, which settles their late windows. */
        void confirmUnsealed(Consumer<ExportOutcome> reply) {
            var unsealed = new LinkedHashMap<Digest, Entry>();
            long lastPage = Page.of(Math.max(last, sealedBefore));
            for (long page = store.nextPage(Page.of(Math.max(first, sealedBefore)));
                    page <= lastPage;
                    page = store.nextPage(page + 1))
                for (Entry entry : store.entries(page))
                    if (isInRange(entry.label())
                            && entry.label().lastWindow() >= sealedBefore
                            && disputes.standing(entry.label()) != Disputes.Standing.LOST)
                        unsealed.put(entry.label().key(), entry);
            if (unsealed.isEmpty()) {
                reply.accept(this);
                return;
            }
            var notYet = new ExportOutcome.NotYet("the range has windows that are not sealed yet");
            if (unsealed.size() > MAX_UNSEALED_BATCHES) {
                reply.accept(notYet);
                return;
            }
            unconfirmed = unsealed.size();
            for (Entry entry : unsealed.values()) {
                Consumer<SaveOutcome> confirmed = outcome -> {
                    if (outcome instanceof SaveOutcome.Saved saved)
                        unsealedLateness.put(entry.label().key(), saved.lateWindows());
                    if (--unconfirmed == 0) reply.accept(unsealedLateness.size() == unsealed.size() ? this : notYet);
                };
                Content content = receipts.isOverloaded() ? null : store.content(entry);
                if (content == null) confirmed.accept(new SaveOutcome.Unavailable(notYet.reason()));
                else receipts.await(entry.label(), content, confirmed);
            }
            pulse.wake();
        }

        @Override
        public long sealedBefore() {
            return aboutToArrive.values().stream().reduce(wholeBefore, Math::min);
        }

        @Override
        public long openFrom() {
            return wholeBefore;
        }

        @Override
        public long siteMillis() {
            return peers.siteMillis();
        }

        @Override
        public void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed) {
            if (hasEndedOwnBatches) earlier.next(page, failed);
            else load(page, failed, loop.nanos());
        }

        private void load(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed, long sinceNanos) {
            long number = queued.isEmpty() ? store.nextPage(nextPage) : nextPage - 1;
            if (number > Page.of(last)) {
                loop.defer(() -> fill(page, failed, sinceNanos));
                return;
            }
            OldPages pages = store.oldPages();
            Runnable unpin = pages.pin(number);
            pages.withWhole(number, Loop.Priority.EXPORT, () -> {
                if (queued.isEmpty()) queueNextPage();
                List<Label> next = queued.stream().limit(PAGE_BATCHES).toList();
                withPagesOf(
                        next,
                        number,
                        () -> preload(next, () -> {
                            fill(page, failed, sinceNanos);
                            unpin.run();
                        }));
            });
        }

        /** A batch's other pages say where it was late. Most reach into the next at most, which is about to be wanted whole. */
        private void withPagesOf(List<Label> batches, long number, Runnable then) {
            long from =
                    Page.of(batches.stream().mapToLong(Label::firstWindow).reduce(number * Page.WINDOWS, Math::min));
            long through = Page.of(batches.stream().mapToLong(Label::lastWindow).reduce(0, Math::max));
            Runnable rest = () -> store.oldPages().withOutlines(from, through, Loop.Priority.EXPORT, then);
            if (through > number && !store.oldPages().hasOutline(number + 1))
                store.oldPages().withWhole(number + 1, Loop.Priority.EXPORT, rest);
            else rest.run();
        }

        private void preload(List<Label> batches, Runnable then) {
            var entries = new ArrayList<Entry>();
            for (Label label : batches)
                if (store.find(Math.max(first, label.firstWindow()), label.key()) instanceof Entry entry)
                    entries.add(entry);
            loop.defer(() -> store.preload(entries, PAGE_BYTES, Loop.Priority.EXPORT, then));
        }

        private void fill(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed, long sinceNanos) {
            if ((nextPage + 1) * Page.WINDOWS < ledger.oldestKept() - Page.WINDOWS) {
                failed.accept("the range expired during the export");
                return;
            }
            boolean ended = queued.isEmpty() && store.nextPage(nextPage) > Page.of(last);
            boolean whole = matchesSeals(ended ? last : Math.min(last, nextPage * Page.WINDOWS - 1));
            if (store.shrunkPages() != shrunkPages) {
                failed.accept("this node has found damage in its log, and must fetch batches from a peer");
                return;
            }
            if (!whole) {
                // A peer may yet supply what is missing, so the page is listed again.
                queued.clear();
                nextPage = Page.of(checkedBefore);
                retry(
                        page,
                        failed,
                        sinceNanos,
                        "no member at hand has all of window " + checkedBefore
                                + "; it may have been lost with two disks");
                return;
            }
            if (ended) {
                hasEndedOwnBatches = true;
                earlier.next(page, failed);
                return;
            }

            boolean idle = queued.isEmpty();
            List<ExportOutcome.SavedBatch> batches = read();
            if (!batches.isEmpty()) page.accept(batches);
            else if (idle) next(page, failed);
            else retry(page, failed, sinceNanos, "a batch or seal could not be fetched from a peer");
        }

        private void retry(
                Consumer<List<ExportOutcome.SavedBatch>> page,
                Consumer<String> failed,
                long sinceNanos,
                String reason) {
            if (loop.nanos() - sinceNanos > GIVE_UP_NANOS) failed.accept(reason);
            else loop.schedule(RETRY_NANOS, () -> load(page, failed, sinceNanos));
        }

        /** Peers that agree may all lack the same batches, so only the seals can show that some are gone. */
        private boolean matchesSeals(long through) {
            for (; checkedBefore <= through && checkedBefore < wholeBefore; checkedBefore++)
                if (!sealed.isWhole(checkedBefore, stream)) return false;
            return true;
        }

        private List<ExportOutcome.SavedBatch> read() {
            var batches = new ArrayList<ExportOutcome.SavedBatch>();
            for (int size = 0;
                    !queued.isEmpty() && size < PAGE_BYTES && batches.size() < PAGE_BATCHES;
                    queued.remove()) {
                Label label = queued.peek();
                List<Long> late = label.lastWindow() < sealedBefore
                        ? lateness.of(label, Long.MAX_VALUE)
                        : unsealedLateness.get(label.key());
                Entry entry = store.find(Math.max(first, label.firstWindow()), label.key());
                Content content = late == null || entry == null ? null : store.checkedContent(entry);
                Disputes.Standing standing = disputes.standing(label);
                Long arrived = arrivals.arrivalOf(label, Math.max(first, label.firstWindow()), wholeBefore);
                if (late == null || content == null || arrived == null || standing == Disputes.Standing.DISPUTED) break;
                // Whatever counts in a window is exported, so that a replay gives the same results.
                boolean countsNowhere = late.size() > label.lastWindow() - label.firstWindow();
                if (countsNowhere
                        && (standing == Disputes.Standing.LOST
                                || (arrived == ArrivalIndex.NONE && isUnsettled(label, content)))) continue;
                if (arrived == ArrivalIndex.NONE
                        && !late.isEmpty()
                        && sealedBefore() > last
                        && announcer.concerns(label, content)) {
                    arrived = arrivals.arrivalSoFar(label, Math.max(first, label.firstWindow()));
                    if (arrived != ArrivalIndex.NONE) isAwaiting = false;
                    else if (awaitsArrival(label, content, late, countsNowhere)) break;
                }
                batches.add(new ExportOutcome.SavedBatch(
                        store.batch(content),
                        late,
                        arrived == ArrivalIndex.NONE ? OptionalLong.empty() : OptionalLong.of(arrived)));
                size += content.size();
            }
            return batches;
        }

        /**
         * A batch that counts in one window can't be left out, though its rows for another had no notice when the export began.
         * Its source may never send it again, so they get one now. A batch that counts is on two disks, and has no rival.
         */
        private boolean awaitsArrival(Label batch, Content content, List<Long> late, boolean countsNowhere) {
            if (!isAwaiting) {
                isAwaiting = true;
                awaitedNanos = loop.nanos();
                if (!countsNowhere) announcer.announce(batch, content, late, _ -> {});
            }
            return loop.nanos() - awaitedNanos < ARRIVAL_NANOS;
        }

        /** Whether a late batch that has not arrived had no receipt when the export began, so that a rival may yet beat it. */
        private boolean isUnsettled(Label batch, Content content) {
            return batch.era() == Label.Era.PRESENT
                    && announcer.concerns(batch, content)
                    && !aboutToArrive.containsKey(batch.key())
                    && !unsealedLateness.containsKey(batch.key());
        }

        /** Queues the batches that begin in the next page. */
        private void queueNextPage() {
            long page = store.nextPage(nextPage);
            if (page > Page.of(last)) return;
            nextPage = page + 1;
            for (Entry entry : store.entries(page)) {
                Label label = entry.label();
                boolean settled = label.lastWindow() < sealedBefore || unsealedLateness.containsKey(label.key());
                if (isInRange(label) && settled && Page.of(Math.max(first, label.firstWindow())) == page)
                    queued.add(label);
            }
        }

        private boolean isInRange(Label label) {
            return label.kind() == Label.Kind.BATCH
                    && !Placeholder.is(label)
                    && label.firstWindow() <= last
                    && label.lastWindow() >= first
                    && label.source().stream().equals(stream);
        }
    }
}
