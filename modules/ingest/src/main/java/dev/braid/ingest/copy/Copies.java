package dev.braid.ingest.copy;

import dev.braid.ingest.copy.CopyAnswers.Holding;
import dev.braid.ingest.copy.CopyReconciler.Purpose;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Log;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Store;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Stores the batches that one peer has taken, for the length of a session, and answers each once it is on disk. */
public final class Copies {
    /** Beyond this the peer gets no answer, and its source sends the batch again. */
    private static final int MAX_WITHHELD = 1024;

    private static final int FILED_TOGETHER = 16;

    /** @param entry null if the copy was not stored */
    private record Owed(@Nullable Entry entry, long ticket) {}

    private final TrioPeer peer;
    private final Admission admission;
    private final Transfers transfers;
    private final Log log;
    private final OldPages oldPages;
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();
    private final Disputes disputes;
    private final ToLongFunction<Label> onTimeFrom;

    /** Copies that are safe here, and can't be confirmed until a dispute or a merge has ended. */
    private final List<Label> withheld = new ArrayList<>();

    private final CopyAnswers answers;

    /** Those whose receipts the peer has yet to tell of. It does within seconds. */
    private final ArrayDeque<Owed> answered = new ArrayDeque<>();

    private boolean ended;

    public Copies(
            TrioPeer peer,
            Admission admission,
            Transfers transfers,
            Store store,
            Disputes disputes,
            ToLongFunction<Label> onTimeFrom) {
        this.onTimeFrom = onTimeFrom;
        this.disputes = disputes;
        this.peer = peer;
        this.admission = admission;
        this.transfers = transfers;
        log = store.log();
        oldPages = store.oldPages();
        answers = new CopyAnswers(peer);
    }

    public static void send(TrioPeer peer, Item item, Label label, Content content) {
        WireWriter out = peer.send(item);
        label.write(out);
        content.write(out);
    }

    /** The session is over, so what the peer said in it may no longer take effect. */
    public void end() {
        ended = true;
    }

    /** Takes a copy and some that follow it, and returns how many. A member that may not store yet fetches them when it merges. */
    public int receive(WireReader in, boolean mayStore) {
        var labels = new ArrayList<Label>(FILED_TOGETHER);
        var contents = new ArrayList<Content>(FILED_TOGETHER);
        do {
            labels.add(readBatch(in));
            contents.add(Content.read(in));
        } while (labels.size() < FILED_TOGETHER && Item.COPY.isTakenFrom(in));
        if (labels.size() > 1) admission.prefetch(labels);
        for (int i = 0; i < labels.size(); i++) {
            if (!mayStore) owe(null);
            else if (awaitsPages(labels.get(i), contents.get(i))) owe(null);
            else if (contents.get(i).isWhole()) owe(admission.keep(labels.get(i), contents.get(i), peer.slot()));
            else receiveLarge(labels.get(i), contents.get(i));
        }
        return labels.size();
    }

    /** Like a large one, a copy whose old pages have to be read first lets others pass, and is then asked for again. */
    private boolean awaitsPages(Label label, Content theirs) {
        if (oldPages.hasAround(label)) return false;
        return oldPages.withAround(label, theirs.head().length, () -> {
            if (ended) return;
            if (theirs.isWhole()) keepAndAskAgain(label, theirs);
            else fetch(label, theirs);
        });
    }

    /** The copies behind it are answered meanwhile. Once its pieces are here, the peer is asked for the copy again. */
    private void receiveLarge(Label label, Content theirs) {
        Entry held = admission.keepAgain(label, peer.slot());
        owe(held);
        if (held == null) fetch(label, theirs);
    }

    private void fetch(Label label, Content theirs) {
        transfers.fetch(peer, label, theirs, null, own -> {
            if (own != null && !ended) keepAndAskAgain(label, own);
        });
    }

    private void keepAndAskAgain(Label label, Content own) {
        if (admission.keep(label, own, peer.slot()) != null)
            peer.send(Item.LACKING).digest(label.key());
    }

    public void receiveSpare(WireReader in, boolean mayStore) {
        Label label = readBatch(in);
        Content content = Content.read(in);
        if (!mayStore) return;
        Runnable keep = () -> keepSpare(label, content);
        if (oldPages.hasAround(label) || !oldPages.withAround(label, content.head().length, keep)) keep.run();
    }

    private void keepSpare(Label label, Content content) {
        if (ended) return;
        if (content.isWhole()) admission.adopt(label, content, Purpose.LIVE);
        else
            transfers.fetch(peer, label, content, Purpose.LIVE, own -> {
                if (own != null && !ended) admission.adopt(label, own, Purpose.LIVE);
            });
    }

    public void receiveRepeat(WireReader in, boolean mayStore) {
        Label label = readBatch(in);
        Runnable askAgain = () -> {
            if (!ended) peer.send(Item.LACKING).digest(label.key());
        };
        if (mayStore && !oldPages.hasAround(label) && oldPages.withAround(label, 0, askAgain)) {
            owe(null);
            return;
        }
        Entry held = mayStore ? admission.keepAgain(label, peer.slot()) : null;
        if (mayStore && held == null) peer.send(Item.LACKING).digest(label.key());
        owe(held);
    }

    private static Label readBatch(WireReader in) {
        Label label = Label.read(in);
        if (label.kind() != Label.Kind.BATCH) throw new MalformedException("a copy is not a batch");
        return label;
    }

    private void owe(@Nullable Entry stored) {
        owed.add(new Owed(stored, stored == null ? 0 : log.barrier()));
    }

    public void receiveSaved(WireReader in) {
        int count = in.bounded(answered.size());
        boolean onTime = in.bool();
        for (; count > 0; count--)
            if (answered.remove().entry instanceof Entry entry && onTime) entry.noteSavedOnTime();
    }

    public void step() {
        if (!withheld.isEmpty())
            withheld.removeIf(label -> confirm(label) || disputes.standing(label) == Disputes.Standing.LOST);
        while (!owed.isEmpty() && log.reached(owed.peek().ticket)) {
            Owed copy = owed.remove();
            answer(copy.entry == null ? null : copy.entry.label());
            answered.add(copy);
        }
        answers.endRun();
    }

    private void answer(@Nullable Label label) {
        if (label != null && disputes.mayConfirm(label)) {
            answers.add(disputes.claims(label) ? Holding.CLAIMED : Holding.CONFIRMED, onTimeFrom.applyAsLong(label));
            return;
        }
        answers.add(Holding.NONE, 0);
        if (label != null && withheld.size() < MAX_WITHHELD) withheld.add(label);
    }

    private boolean confirm(Label label) {
        if (!disputes.mayConfirm(label)) return false;
        peer.send(Item.STORED).digest(label.key()).varint(onTimeFrom.applyAsLong(label));
        return true;
    }
}
