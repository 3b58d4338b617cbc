package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.frame.OneOff;
import dev.braid.frame.RowRules;
import dev.braid.frame.SameRows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.Stub;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.Admission;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.recovery.HistoryMerge;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks a source's batch against the site's clock and the source's other batches, and stores it. */
public final class Intake {
    public static final long MAX_AHEAD_MILLIS = 10_000;

    /** A batch that is too far ahead by less is no longer so when its hedge comes, so that refusal can't be final. */
    private static final long HEDGE_MILLIS = 500;

    /** About 70 MB of index. Only while windows are held up does it come to that. */
    private static final int MAX_LIVE_ENTRIES = 400_000;

    /** Each of these asks a peer about old windows. */
    private static final int MAX_VOUCHING = 64;

    /** The score rises while over a third of the requests are repeats. */
    private static final int REPEAT_WEIGHT = 2, HEDGED_SCORE = 100;

    private static final String BEING_REPAIRED = "a batch that this one overlaps is being repaired";

    private static final String TOO_MANY_OLD = "too many old or overlapping batches are being checked";

    /** A batch that a source has sent. */
    private record Offer(Label label, Content content, Batch.Kin kin) {}

    public record Receipt(@Nullable Stub stub, long atMillis) {}

    private final Loop loop;
    private final Pulse pulse;
    private final Disputes disputes;
    private final TrioPeers peers;
    private final Store store;
    private final Ledger ledger;
    private final Roster roster;
    private final Admission admission;
    private final HistoryMerge history;
    private final Receipts receipts;
    private final Map<String, Digest> streamDigests = new HashMap<>();
    private Function<String, @Nullable StreamDefinition> streams = _ -> null;
    private Receipt newest = new Receipt(null, 0);
    private int vouching;
    private int repeatScore;
    /** Comparing a large batch takes as much memory as parsing it, so it is done for one at a time. */
    private boolean comparingLarge;

    public Intake(
            Loop loop,
            Pulse pulse,
            Disputes disputes,
            TrioPeers peers,
            Store store,
            Ledger ledger,
            Roster roster,
            Admission admission,
            HistoryMerge history,
            Receipts receipts) {
        this.loop = loop;
        this.pulse = pulse;
        this.disputes = disputes;
        this.peers = peers;
        this.store = store;
        this.ledger = ledger;
        this.roster = roster;
        this.admission = admission;
        this.history = history;
        this.receipts = receipts;
    }

    public Label labelOf(String stream, Batch batch) {
        return Label.of(stream, streamDigests.computeIfAbsent(stream, Digest::of), batch);
    }

    public void configure(Function<String, @Nullable StreamDefinition> definitions) {
        streams = definitions;
    }

    /** @param relabel changes the label of a batch that has a part in a move of buckets */
    public void save(String stream, Batch batch, UnaryOperator<Label> relabel, Consumer<SaveOutcome> reply) {
        save(stream, batch, relabel, false, reply);
    }

    /** @param hasWaited whether the old pages that it touches have just been read for it */
    private void save(
            String stream, Batch batch, UnaryOperator<Label> relabel, boolean hasWaited, Consumer<SaveOutcome> reply) {
        long now = peers.siteMillis();
        String outOfTime = outOfTime(batch, now);
        if (outOfTime != null && !peers.knowsSiteClock()) {
            reply.accept(new SaveOutcome.Unavailable("this node can't tell the site's time: " + outOfTime));
            return;
        }
        if (outOfTime != null) {
            reply.accept(
                    mayBeInTimeAtAPeer(batch, now)
                            ? new SaveOutcome.Unavailable(outOfTime + ", but another node may yet save it")
                            : new SaveOutcome.OutOfTime(outOfTime, now));
            return;
        }
        if (now < Windows.startMillis(ledger.firstWindow() - 1)
                && batch.from() < Windows.startMillis(ledger.firstWindow())
                && batch.rowCount() > 0) {
            reply.accept(new SaveOutcome.Unavailable(
                    "the site takes rows once every query counts it, from window " + ledger.firstWindow() + " on"));
            return;
        }
        Digest streamDigest = streamDigests.computeIfAbsent(stream, Digest::of);
        Label label = relabel.apply(Label.of(stream, streamDigest, batch));
        OldPages pages = store.oldPages();
        if (hasWaited ? !pages.lacksTooMuchAround(label) : pages.hasAround(label))
            save(label, batch, streamDigest, reply);
        else if (hasWaited || !pages.withAround(label, batch.size(), () -> save(stream, batch, relabel, true, reply)))
            reply.accept(new SaveOutcome.Overloaded(TOO_MANY_OLD));
    }

    private void save(Label label, Batch batch, Digest streamDigest, Consumer<SaveOutcome> reply) {
        Batch.Kin kin = batch.kin();
        // A batch that was exported is on two members, which need not include this one.
        if (kin.isEmpty()) save(new Offer(label, Content.of(batch.bytes()), batch.kin()), false, reply);
        else if (kin.savedAs() != null || history.isInDoubt(label.firstWindow()))
            vouchFirst(label, reply, () -> saveUnlessHeld(label, batch, streamDigest, true, reply));
        else saveUnlessHeld(label, batch, streamDigest, false, reply);
    }

    /** Saves a batch unless one of its kin has its rows, whose receipt then serves for both. */
    private void saveUnlessHeld(
            Label label, Batch batch, Digest streamDigest, boolean vouched, Consumer<SaveOutcome> reply) {
        Label kin = store.find(label.firstWindow(), label.key()) == null ? findKin(label, batch, streamDigest) : null;
        if (kin == null || disputes.standing(kin) == Disputes.Standing.LOST) {
            save(new Offer(label, Content.of(batch.bytes()), batch.kin()), vouched, reply);
            return;
        }
        confirm(kin, (kinContent, outcome) -> {
            Runnable saveAnew = () -> save(new Offer(label, Content.of(batch.bytes()), batch.kin()), vouched, reply);
            if (outcome instanceof SaveOutcome.Overlaps) saveAnew.run();
            else if (outcome instanceof SaveOutcome.Saved saved && isFormer(kin, batch, streamDigest))
                reply.accept(saved.of(store.batch(kinContent), batch));
            else if (outcome instanceof SaveOutcome.Saved saved)
                compare(kin, store.batch(kinContent), batch, reply, () -> reply.accept(saved), saveAnew);
            else reply.accept(outcome);
        });
    }

    /** A stored batch of the kin that may have this one's rows. */
    private @Nullable Label findKin(Label label, Batch batch, Digest streamDigest) {
        var keys = new ArrayList<Digest>();
        Digest savedAs = batch.kin().savedAs();
        if (savedAs != null) keys.add(Label.batchKey(savedAs, streamDigest));
        if (batch.oneOff() instanceof OneOff mark)
            keys.addAll(Label.stampedOnceKeys(
                    mark, savedAs == null ? batch.digest() : savedAs, streamDigest, label.firstWindow()));
        for (Digest former : batch.kin().formerDigests()) keys.add(Label.batchKey(former, streamDigest));
        for (long window = label.firstWindow(); Page.of(window) <= Page.of(label.lastWindow()); window += Page.WINDOWS)
            for (Digest key : keys)
                if (store.find(window, key) instanceof Entry entry) {
                    Label kin = entry.label();
                    if (isFormer(kin, batch, streamDigest)
                            || (kin.from() <= label.from() && kin.until() >= label.until())) return kin;
                }
        return null;
    }

    /** Whether an earlier release made just these bytes of the same request. Its rows may differ, since the columns did. */
    private static boolean isFormer(Label stored, Batch batch, Digest streamDigest) {
        return stored.era() != Label.Era.PRESENT
                && batch.kin().formerDigests().contains(Label.batchKey(stored.key(), streamDigest));
    }

    /** Saves a notice of late batches. Those have passed the limits for it. */
    public void saveNotice(Label notice, Content content, Consumer<SaveOutcome> reply) {
        boolean repeat = store.find(notice.firstWindow(), notice.key()) != null;
        Entry stored = admission.keep(notice, content, Roster.SELF);
        if (stored == null) reply.accept(noRoom());
        else receipts.await(stored.label(), content, repeat, reply);
    }

    /** Of a batch that was new here. */
    public Receipt newestReceipt() {
        return newest;
    }

    /** Whether many of the last requests were for batches that were here already. */
    public boolean isBeingHedged() {
        return repeatScore > HEDGED_SCORE;
    }

    /** Whether some member may be refusing batches that lie far ahead. The three indexes differ a little. */
    public boolean isIndexNearlyFull() {
        return store.liveEntries() > store.heapShare().of(MAX_LIVE_ENTRIES) * 9 / 10;
    }

    private @Nullable String outOfTime(Batch batch, long now) {
        if (batch.until() > now + MAX_AHEAD_MILLIS) return "the batch ends over 10 s ahead of the site's clock";
        if (batch.from() < Windows.startMillis(ledger.oldestKept()))
            return "the batch is older than what the site keeps" + RowRules.unitsHint(batch.from());
        if (batch.until() < batch.from()) return "the batch ends before it begins";
        return batch.until() - batch.from() > Label.MAX_SPAN_MILLIS ? "the batch spans over 5 minutes" : null;
    }

    /** Each member drops old windows by itself. One that is out of touch takes on the others' limit when it returns. */
    private boolean mayBeInTimeAtAPeer(Batch batch, long now) {
        long excessMillis = batch.until() - now - MAX_AHEAD_MILLIS;
        if (excessMillis > 0) return excessMillis < HEDGE_MILLIS;
        if (batch.from() >= Windows.startMillis(ledger.oldestKept())) return false;
        for (TrioPeer peer : peers)
            if (peer.isStoring()
                    && batch.from() >= Windows.startMillis(peer.status().oldestKept())) return true;
        return !peers.anyStoring();
    }

    private void save(Offer offer, boolean vouched, Consumer<SaveOutcome> reply) {
        Label batch = offer.label;
        Content content = offer.content;
        if (admission.isStuck()) {
            reply.accept(noRoom());
            return;
        }
        if (!peers.anyStoring()) {
            reply.accept(
                    new SaveOutcome.Unavailable("no member of the trio on another machine can take a second copy"));
            return;
        }
        if (receipts.isOverloaded() || !roster.hasRoomFor(batch.source())) {
            String what = receipts.isOverloaded()
                    ? "batches are waiting for their receipts"
                    : "sources have sent batches lately";
            reply.accept(new SaveOutcome.Overloaded("too many " + what));
            return;
        }
        if (store.isDiskBehind()) {
            reply.accept(new SaveOutcome.Overloaded("too many batches are waiting for the disk"));
            return;
        }
        boolean repeat = store.find(batch.firstWindow(), batch.key()) != null;
        if (repeat) {
            if (disputes.standing(batch) == Disputes.Standing.LOST) {
                Label rival = disputes.latestRival(batch);
                if (rival != null) yieldTo(rival, offer, reply);
                // A verdict can overtake its winner, which may have the same rows.
                else if (!vouched) vouchFirst(offer, reply);
                else if (batch.source().isOneOff() || Placeholder.is(batch)) refuse(batch, batch.from(), reply);
                else save(new Offer(batch.renewed(), content, offer.kin), true, reply);
                return;
            }
        } else {
            if (batch.firstWindow() > ledger.closedBefore() + Page.WINDOWS
                    && store.liveEntries() > store.heapShare().of(MAX_LIVE_ENTRIES)) {
                reply.accept(new SaveOutcome.Overloaded("the site is far behind, and takes only the oldest batches"));
                return;
            }
            Label overlapped = disputes.latestRival(batch);
            // This very batch may have been saved through another member, or one that it overlaps.
            if (!vouched && (overlapped != null || offer.kin.onlyIfSaved() || history.isInDoubt(batch.firstWindow()))) {
                vouchFirst(offer, reply);
                return;
            }
            if (overlapped != null) {
                yieldTo(overlapped, offer, reply);
                return;
            }
            if (offer.kin.onlyIfSaved()) {
                reply.accept(new SaveOutcome.Overlaps(batch.from()));
                return;
            }
        }
        repeatScore = Math.clamp(repeatScore + (repeat ? REPEAT_WEIGHT : -1), 0, 2 * HEDGED_SCORE);
        Entry stored = admission.keep(batch, content, Roster.SELF);
        if (stored == null) reply.accept(noRoom());
        else if (stored.isSavedOnTime() && roster.isAwaitedSince(batch.source(), batch.firstWindow())) {
            long openFrom = roster.promise(stored.label(), ledger.closedBefore());
            reply.accept(new SaveOutcome.Saved(
                    List.of(), Windows.startMillis(openFrom), Stub.of(store.shard(), batch, peers.serials)));
        } else if (!content.isLarge()) await(stored, offer, repeat, reply);
        else if (store.content(stored) instanceof Content inPieces)
            await(stored, new Offer(batch, inPieces, offer.kin), repeat, reply);
        else reply.accept(new SaveOutcome.Unavailable("this node's copy of the batch is being repaired"));
    }

    private SaveOutcome noRoom() {
        return new SaveOutcome.Unavailable(
                admission.isStuck() ? "this node's disk does not answer" : "the disk is full");
    }

    private void await(Entry stored, Offer offer, boolean repeat, Consumer<SaveOutcome> reply) {
        receipts.await(stored.label(), offer.content, repeat, outcome -> {
            if (outcome instanceof SaveOutcome.Saved saved) {
                if (saved.lateWindows().isEmpty()) stored.noteSavedOnTime();
                noteReceipt(saved.stub(), repeat);
            }
            if (outcome instanceof SaveOutcome.Overlaps) save(offer, false, reply);
            else reply.accept(outcome);
        });
    }

    /** A repeat may be of an old batch, whose stub would show less. But its first request may have had no receipt. */
    private void noteReceipt(@Nullable Stub stub, boolean isRepeat) {
        if (isRepeat && newest.stub() instanceof Stub last)
            stub = new Stub(last.shard(), last.window(), last.key(), peers.serials);
        newest = new Receipt(stub, loop.wallMillis());
    }

    private void vouchFirst(Offer offer, Consumer<SaveOutcome> reply) {
        vouchFirst(offer.label, reply, () -> save(offer, true, reply));
    }

    private void vouchFirst(Label batch, Consumer<SaveOutcome> reply, Runnable then) {
        if (vouching == MAX_VOUCHING) {
            reply.accept(new SaveOutcome.Overloaded(TOO_MANY_OLD));
            return;
        }
        vouching++;
        history.vouch(batch.firstWindow(), batch.lastWindow(), vouched -> {
            vouching--;
            if (vouched) then.run();
            else
                reply.accept(
                        new SaveOutcome.Unavailable("this node can't yet tell whether the batch overlaps another"));
        });
    }

    /**
     * Answers for a batch that a stored one overlaps. The source will skip what that one covers, so it must be safe on two
     * machines first. If it was made of the same request, or has the same rows, its receipt serves for both.
     */
    private void yieldTo(Label rival, Offer offer, Consumer<SaveOutcome> reply) {
        confirm(rival, (rivalContent, outcome) -> {
            if (outcome instanceof SaveOutcome.Overlaps) save(offer, false, reply);
            else if (outcome instanceof SaveOutcome.Saved saved)
                answerByRival(rival, store.batch(rivalContent), saved, offer, reply);
            else reply.accept(outcome);
        });
    }

    /** Takes a stored batch through what a resend of it would. */
    private void confirm(Label stored, BiConsumer<Content, SaveOutcome> done) {
        Entry entry = store.find(stored.firstWindow(), stored.key());
        Content content = entry == null ? null : store.content(entry);
        if (entry == null || content == null) done.accept(Content.EMPTY, new SaveOutcome.Unavailable(BEING_REPAIRED));
        else receipts.await(entry.label(), content, outcome -> done.accept(content, outcome));
    }

    private void answerByRival(
            Label rival, Batch stored, SaveOutcome.Saved receipt, Offer offer, Consumer<SaveOutcome> reply) {
        Label label = offer.label;
        Batch batch = store.batch(offer.content);
        int moreRows = stored.rowCount() - batch.rowCount();
        Runnable refuse = () -> refuse(label, rival.until(), reply);
        boolean sameSpan =
                rival.from() == label.from() && rival.until() == label.until() && rival.last() == label.last();
        if (batch.request() instanceof Digest request && request.equals(stored.request()))
            reply.accept(receipt.of(stored, batch));
        else if (Placeholder.is(rival) || Placeholder.is(label)) refuse.run();
        else if (sameSpan && moreRows >= 0 && moreRows <= offer.kin.rejectedRows())
            compare(rival, stored, batch, reply, () -> reply.accept(receipt.of(stored, batch)), refuse);
        else refuse.run();
    }

    /** Finds out, off the loop, whether a stored batch has all the rows of an offered one. */
    private void compare(
            Label label, Batch stored, Batch offered, Consumer<SaveOutcome> reply, Runnable ifSo, Runnable ifNot) {
        StreamDefinition stream = streams.apply(label.source().stream());
        Runnable cantTell = () ->
                reply.accept(new SaveOutcome.Unavailable("this node has yet to hear of the stream's last columns"));
        if (stream == null) {
            cantTell.run();
            return;
        }
        Schema schema = stream.schema();
        boolean isLarge = Math.max(stored.size(), offered.size()) > Content.LARGE_BYTES;
        if (isLarge && comparingLarge) {
            reply.accept(new SaveOutcome.Overloaded("another large batch is being compared with a saved one"));
            return;
        }
        comparingLarge |= isLarge;
        Supplier<Runnable> comparison = () -> {
            try {
                Batch held = stored.inMemory(), sent = offered.inMemory();
                if (!held.fits(schema) || !sent.fits(schema)) return cantTell;
                return SameRows.areIn(held, label.era() == Label.Era.PRESENT, sent, schema) ? ifSo : ifNot;
            } catch (Batch.Unreadable _) {
                return () -> reply.accept(new SaveOutcome.Unavailable(BEING_REPAIRED));
            }
        };
        loop.offload(Loop.Priority.INGEST, comparison, verdict -> {
            if (isLarge) comparingLarge = false;
            verdict.run();
        });
    }

    /** Tells the source to go on from the end of its newest batch, if that is saved, and otherwise from {@code leastUntil}. */
    private void refuse(Label batch, long leastUntil, Consumer<SaveOutcome> reply) {
        if (batch.source().isOneOff()) {
            reply.accept(new SaveOutcome.Unavailable("another copy of this request is being saved"));
            return;
        }
        long until = roster.newestUntil(batch.source());
        Label newest = until <= leastUntil ? null : disputes.latestRival(batch.at(until - 1));
        if (newest == null) reply.accept(new SaveOutcome.Overlaps(leastUntil));
        else {
            confirm(
                    newest,
                    (_, outcome) -> reply.accept(new SaveOutcome.Overlaps(
                            outcome instanceof SaveOutcome.Saved ? newest.until() : leastUntil)));
            pulse.wake();
        }
    }
}
