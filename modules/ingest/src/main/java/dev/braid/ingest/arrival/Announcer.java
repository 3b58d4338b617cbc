package dev.braid.ingest.arrival;

import dev.braid.frame.Batch;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Mention;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets each late batch into a {@link Notice} that is on time, before its receipt goes out. So a batch with a receipt is sure to
 * arrive, and no list of those that have yet to must survive a crash: a source with no receipt sends its batch again.
 */
public final class Announcer {
    /** How far a notice may lie beyond the seals that its writer has checked. Readers look back so far, and so much is kept. */
    static final int MOST_UNCHECKED_WINDOWS = Ledger.LOOKBACK_WINDOWS / 2;
    /** What one member puts into one window, whose arrivals a reader holds all at once. */
    private static final int WINDOW_BYTES = 32 << 20;

    /** A notice of several batches is never large, so it is copied in one step. */
    private static final int NOTICE_BYTES = Content.LARGE_BYTES * 3 / 4;
    /** The lines that a notice's mentions add to the index, which must fit into the room that any batch is allowed for that. */
    private static final int NOTICE_LINES = 64;

    private static final long FIRST_LEAD_MILLIS = 125;
    private static final int MOST_DOUBLINGS = 6;
    private static final long TIMEOUT_NANOS = 2_500_000_000L;

    /** Takes a notice through what a one-off goes through. */
    public interface Saver {
        void save(Label notice, Content content, Consumer<SaveOutcome> reply);
    }

    /** Hears null once a batch is sure to arrive, and otherwise what to tell its source. */
    public interface Listener {
        void announced(@Nullable SaveOutcome refusal);
    }

    private static final class Pending {
        final String stream;
        final Notice.Late late;
        final Listener listener;
        final long deadlineNanos;
        /** Each try that misses its window is followed by one that is stamped further ahead. */
        long leadMillis;

        Pending(String stream, Notice.Late late, Listener listener, long deadlineNanos) {
            this.stream = stream;
            this.late = late;
            this.listener = listener;
            this.deadlineNanos = deadlineNanos;
        }

        long lines() {
            return Page.of(Windows.of(late.until())) - Page.of(Windows.of(late.from())) + 1;
        }
    }

    private record Group(String stream, long leadMillis) {}

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Store store;
    private final Ledger ledger;
    private final ArrivalIndex index;
    private final Saver saver;
    /** The batches that wait for each notice under way, by its id. */
    private final Map<Long, List<Pending>> underWay = new HashMap<>();

    private final Map<Long, Long> bytesByWindow = new HashMap<>();
    private final List<Pending> fresh = new ArrayList<>(), stuck = new ArrayList<>();
    private long changesSeen;

    public Announcer(
            Loop loop, Pulse pulse, TrioPeers peers, Store store, Ledger ledger, ArrivalIndex index, Saver saver) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        this.index = index;
        this.saver = saver;
    }

    /** Whether a late batch has rows that should arrive. A late try at stamping has none, since another takes its place. */
    public boolean concerns(Label label, Content content) {
        if (Notice.is(label)) return false;
        Batch batch = store.batch(content);
        return batch.rowCount() > 0 && !batch.isStamped();
    }

    /** Takes a batch that is on two disks, and safe from rivals. */
    public void announce(Label batch, Content content, List<Long> lateWindows, Listener listener) {
        var late = new Notice.Late(batch.key(), batch.from(), batch.until(), lateWindows, content);
        fresh.add(new Pending(batch.source().stream(), late, listener, loop.nanos() + TIMEOUT_NANOS));
        pulse.wake();
    }

    public void step() {
        if (!stuck.isEmpty() && changesSeen != index.changes()) {
            fresh.addAll(0, stuck);
            stuck.clear();
        }
        changesSeen = index.changes();
        if (fresh.isEmpty()) return;
        List<Pending> due = List.copyOf(fresh);
        fresh.clear();
        var groups = new LinkedHashMap<Group, List<Pending>>();
        long checkedBefore = index.checkedBefore();
        for (Pending batch : due)
            if (needsNotice(batch))
                groups.computeIfAbsent(new Group(batch.stream, batch.leadMillis), _ -> new ArrayList<>())
                        .add(batch);
        // Damage that was found meanwhile has set the index back.
        groups.forEach((group, batches) -> write(group, batches, Math.min(checkedBefore, index.checkedBefore())));
    }

    /** Lets go of the batches whose requests have timed out. */
    public void tick() {
        stuck.removeIf(this::hasTimedOut);
    }

    public boolean isIdle() {
        return stuck.isEmpty();
    }

    public void tidy() {
        bytesByWindow.keySet().removeIf(window -> window < ledger.closedBefore());
    }

    private boolean hasTimedOut(Pending batch) {
        return loop.nanos() - batch.deadlineNanos >= 0;
    }

    /** If not, the batch has arrived, or waits for something else. */
    private boolean needsNotice(Pending batch) {
        if (hasTimedOut(batch)) return false;
        long window = batch.late.windows().getLast();
        boolean complete = index.isComplete(window);
        List<Label> mentions = index.mentionsOf(batch.late.key(), window);
        Long arrival = index.arrival(mentions, ledger.sealedBefore());
        if (arrival != null && arrival != ArrivalIndex.NONE) batch.listener.announced(null);
        else if (arrival == null || !complete) stuck.add(batch);
        else if (batch.leadMillis > 0) return true;
        else if (!joinsAnother(batch, mentions)) {
            batch.leadMillis = firstLeadMillis(mentions.size());
            return true;
        }
        return false;
    }

    /** A request may time out before it learns that its notice missed, so a resend goes on from the tries that the log shows. */
    private static long firstLeadMillis(int missed) {
        return missed == 0 ? 0 : FIRST_LEAD_MILLIS << Math.min(missed - 1, MOST_DOUBLINGS);
    }

    /** A batch that was sent twice, or to two members, waits for the notice that it has. */
    private boolean joinsAnother(Pending batch, List<Label> mentions) {
        for (Label label : mentions) {
            var mention = Mention.of(label);
            if (underWay.get(mention.noticeId()) instanceof List<Pending> waiting) return waiting.add(batch);
            if (mention.window() < ledger.sealedBefore()) continue;
            if (store.find(mention.window(), Notice.key(mention.noticeId())) instanceof Entry notice
                    && store.content(notice) instanceof Content content) {
                save(notice.label(), content, List.of(batch));
                return true;
            }
        }
        return false;
    }

    private void write(Group group, List<Pending> batches, long checkedBefore) {
        long latestMillis = Windows.endMillis(checkedBefore + MOST_UNCHECKED_WINDOWS) - 1;
        long openMillis = Windows.startMillis(ledger.closedBefore());
        if (openMillis > latestMillis) {
            stuck.addAll(batches);
            return;
        }
        long stamp = Math.min(Math.max(peers.siteMillis(), openMillis) + group.leadMillis, latestMillis);
        for (int first = 0, end; first < batches.size(); first = end) {
            end = endOfNotice(batches, first);
            write(group.stream, stamp, checkedBefore, batches.subList(first, end));
        }
    }

    private static int endOfNotice(List<Pending> batches, int first) {
        long bytes = 0, lines = 0;
        for (int end = first; end < batches.size(); end++) {
            bytes += batches.get(end).late.content().size();
            lines += batches.get(end).lines();
            if (end > first && (bytes > NOTICE_BYTES || lines > NOTICE_LINES)) return end;
        }
        return batches.size();
    }

    private void write(String stream, long stampMillis, long checkedBefore, List<Pending> due) {
        long window = Windows.of(stampMillis);
        List<Pending> batches =
                bytesByWindow.getOrDefault(window, 0L) < store.heapShare().of(WINDOW_BYTES) ? due : refuseBacklogs(due);
        if (batches.isEmpty()) return;
        Content content = new Notice(
                        checkedBefore, batches.stream().map(batch -> batch.late).toList())
                .encode();
        bytesByWindow.merge(window, (long) content.size(), Long::sum);
        save(Notice.label(stream, loop.random().nextLong(), stampMillis), content, batches);
    }

    /**
     * Waiting for the next window would fill the room for receipts, which live batches need. Returns the batches that are only just
     * late, since a held window may be waiting for their sources to go on.
     */
    private List<Pending> refuseBacklogs(List<Pending> batches) {
        var refusal = new SaveOutcome.Overloaded("this node has taken all the late rows that one window may have");
        var recent = new ArrayList<Pending>();
        for (Pending batch : batches)
            if (Windows.of(batch.late.until()) >= ledger.sealedBefore() - Ledger.LIVE_SEALED_WINDOWS) recent.add(batch);
            else batch.listener.announced(refusal);
        return recent;
    }

    private void save(Label notice, Content content, List<Pending> batches) {
        List<Pending> waiting = new ArrayList<>(batches);
        underWay.put(notice.key().low(), waiting);
        saver.save(notice, content, outcome -> {
            underWay.remove(notice.key().low());
            for (Pending batch : waiting) conclude(batch, notice, outcome);
        });
        pulse.wake();
    }

    private void conclude(Pending batch, Label notice, SaveOutcome outcome) {
        if (!(outcome instanceof SaveOutcome.Saved saved)) batch.listener.announced(outcome);
        else if (saved.lateWindows().isEmpty()) {
            // A batch arrives no later than the window in which its receipt goes out.
            long aheadMillis = Windows.startMillis(notice.firstWindow()) - peers.siteMillis();
            if (aheadMillis <= 0) batch.listener.announced(null);
            else loop.schedule(aheadMillis * 1_000_000, () -> batch.listener.announced(null));
        } else {
            batch.leadMillis = Math.max(FIRST_LEAD_MILLIS, 2 * batch.leadMillis);
            fresh.add(batch);
            pulse.wake();
        }
    }
}
