package dev.braid.ingest.copy;

import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.CopyReconciler.Purpose;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Log;
import dev.braid.ingest.store.Marks;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The one way in for batches and seals, which keeps the store and the roster in step. */
public final class Admission {
    private static final int LEAST_ROOM_BYTES = 32 << 10;

    /** Allows for the label, in the record and in the index of every page. */
    private static final int OVERHEAD_BYTES = 16 << 10;

    /** A trio's logs leave this part of their size free. Results and checkpoints need room before any input can expire. */
    private static final int HEADROOM_DIVISOR = 16;

    /** Five seconds. Ticks don't count a pause of the process against its disk. */
    private static final int STUCK_TICKS = 50;

    private final Store store;
    private final Ledger ledger;
    private final Roster roster;
    private final TrioPeers peers;
    private final Disputes disputes;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long touched;

    private boolean full;
    private boolean isFarBehind;
    private boolean wasRefusing;
    private boolean lendsHeadroom;
    private long otherShardsBytes;
    private long syncsSeen;
    private int ticksInSync;

    /** How much the log will have written when it reaches its headroom. */
    private long writableBytes = Long.MAX_VALUE;

    public Admission(Store store, Ledger ledger, Roster roster, TrioPeers peers, Disputes disputes) {
        this.disputes = disputes;
        this.store = store;
        this.ledger = ledger;
        this.roster = roster;
        this.peers = peers;
    }

    public boolean isFull() {
        return full;
    }

    /** Whether a sync has run for so long, or so much waits for one, that the disk can't be counted on. */
    public boolean isStuck() {
        return ticksInSync >= STUCK_TICKS || isFarBehind;
    }

    public boolean isRefusing() {
        return full || isStuck();
    }

    /** How much more the log may take before it refuses batches. */
    public long spareBytes() {
        return store.freeBytes() - headroomBytes();
    }

    private long headroomBytes() {
        return (store.bytes() + otherShardsBytes) / HEADROOM_DIVISOR;
    }

    /** Call it once a second, since others use the disk too. */
    public void measureRoom(long bytesOfOtherShards) {
        otherShardsBytes = bytesOfOtherShards;
        long spareBytes = spareBytes(), headroomBytes = headroomBytes();
        lendsHeadroom &= spareBytes < headroomBytes;
        writableBytes = store.log().writtenBytes() + spareBytes + (lendsHeadroom ? headroomBytes / 2 : 0);
        if (!leavesHeadroom(0)) full = wasRefusing = true;
    }

    /** Lets batches use half of the headroom until there is room again, so that more windows can be sealed and expire. */
    public void lendHeadroom() {
        lendsHeadroom = true;
    }

    /** Looks at the disk, and says whether it has just become able to take batches again. */
    public boolean tick() {
        Log log = store.log();
        ticksInSync = log.isSyncing() && log.syncs() == syncsSeen ? ticksInSync + 1 : 0;
        syncsSeen = log.syncs();
        isFarBehind &= store.isDiskBehind();
        if (full && leavesHeadroom(LEAST_ROOM_BYTES) && log.hasRoomForBatch(LEAST_ROOM_BYTES)) full = false;
        boolean recovered = wasRefusing && !isRefusing();
        wasRefusing = isRefusing();
        return recovered;
    }

    /** Whether it is worth fetching records for this purpose. */
    boolean takes(Purpose purpose) {
        return !isStuck() && (!full || mayUseHeadroom(purpose));
    }

    private boolean leavesHeadroom(int moreBytes) {
        return store.log().writtenBytes() + moreBytes <= writableBytes;
    }

    /** A start must end, and so must a seal that the peers can't make without this member. */
    private boolean mayUseHeadroom(@Nullable Purpose fetchedFor) {
        return fetchedFor == Purpose.MERGE || (fetchedFor == Purpose.LIVE && !peers.bothStoring());
    }

    /**
     * Stores a batch unless it is here already.
     *
     * @param taker who took it from its source, as the {@link Roster} numbers members
     * @return its entry here, or null if there is no room or the disk is stuck
     */
    public @Nullable Entry keep(Label batch, Content content, int taker) {
        return keep(batch, content, taker, null);
    }

    /** Brings what keeping these batches will need into the processor's cache. */
    void prefetch(List<Label> batches) {
        store.prefetch(batches);
        long sum = 0;
        for (int i = 0; i < batches.size(); i++)
            sum += roster.newestUntil(batches.get(i).source());
        touched = sum;
    }

    /** Like {@link #keep}, for a batch whose bytes the peer has left out. Null also if it isn't here. */
    @Nullable
    Entry keepAgain(Label batch, int taker) {
        Entry held = store.find(batch.firstWindow(), batch.key());
        if (held == null || store.isDamaged(batch.key())) return null;
        Label own = repeat(held.label(), batch, taker);
        if (own.equals(held.label())) return held;
        return store.content(held) instanceof Content content && hasRoom(content.roomBytes(), null)
                ? store.add(own, content)
                : null;
    }

    /** Sends a peer the batches of a window that go beyond where some sources have reached there, but for those that it is getting anyway. */
    public void supply(TrioPeer peer, long window, Map<SourceId, Long> reaches, Set<Digest> copied) {
        reaches.forEach((source, reach) -> {
            for (Entry entry : store.batchesOf(source, window))
                if (entry.label().until() > reach
                        && !copied.contains(entry.label().key())
                        && store.content(entry) instanceof Content content)
                    Copies.send(peer, Item.SPARE, entry.label(), content);
        });
    }

    /** Stores a record fetched from a peer, perhaps with the peer's on-time mark. False if there is no room. */
    boolean adopt(Label label, Content content, Purpose purpose) {
        if (label.lastWindow() < ledger.storedFrom()) return true;
        if (label.kind() == Label.Kind.BATCH) return keep(label, content, Roster.UNKNOWN, purpose) != null;
        byte[] bytes = content.head();
        if (label.kind() == Label.Kind.DISPUTE) return disputes.adopt(label, bytes);
        if (label.kind() == Label.Kind.VOTE) throw new MalformedException("a peer sent its own vote");
        if (label.kind() == Label.Kind.SEAL) Seal.read(new WireReader(bytes));
        if (store.holds(label.firstWindow(), label.key())) return true;
        if (!store.log().hasRoom(bytes.length)) return false;
        store.add(label, bytes);
        return true;
    }

    /** Whether a peer's mark could still put this batch into an on-time set that it isn't in. */
    boolean couldInherit(Label label) {
        long firstUnsealed = Math.max(label.firstWindow(), ledger.sealedBefore());
        return label.lastWindow() >= firstUnsealed && label.marks().countsFrom() > firstUnsealed;
    }

    /** A start forgets the sources of old batches. One that has got no further may still be waiting for its first receipt. */
    private Label repeat(Label held, Label sent, int taker) {
        if (roster.hasForgotten(held)
                && store.overlapping(held.at(held.until())).isEmpty())
            roster.copy(held, Roster.UNKNOWN, peers.siteMillis());
        return roster.repeat(held, sent, taker);
    }

    private @Nullable Entry keep(Label batch, Content content, int taker, @Nullable Purpose fetchedFor) {
        boolean inherit = fetchedFor == Purpose.MERGE;
        Entry held = store.find(batch.firstWindow(), batch.key());
        Label own = held == null ? null : held.label();
        boolean inherits = inherit
                && (own == null
                        || (couldInherit(own)
                                && batch.marks().countsFrom() < own.marks().countsFrom()));
        if (own != null && taker != Roster.UNKNOWN) own = repeat(own, batch, taker);
        if (held != null && held.label().equals(own) && !inherits && !store.isDamaged(batch.key())) return held;
        if (!hasRoom(content.roomBytes(), fetchedFor)) return null;
        if (own == null)
            own = taker == Roster.SELF
                    ? roster.take(batch, () -> store.batch(content).rowCount() == 0, peers.siteMillis())
                    : roster.copy(batch, taker, peers.siteMillis());
        if (inherit) {
            Marks marks = own.marks();
            long countsFrom = Math.min(marks.countsFrom(), batch.marks().countsFrom());
            own = own.with(
                    own.source(),
                    new Marks(
                            countsFrom,
                            marks.ownFrom(),
                            Math.max(
                                    held == null ? Marks.NEVER : marks.awaitedFrom(),
                                    batch.marks().awaitedFrom())));
        }
        Entry entry = store.add(own, content);
        if (held == null) {
            disputes.stored(own);
            recallEnd(own);
        }
        return entry;
    }

    /** A start forgets a source that has finished. A batch that its last one had overtaken would then pass for a newcomer's. */
    private void recallEnd(Label batch) {
        if (batch.lastWindow() >= ledger.sealedBefore()
                || !roster.expectsMoreOf(batch.source())
                || roster.newestUntil(batch.source()) != batch.until()) return;
        var later = new ArrayList<Label>();
        for (Label next = successor(batch); next != null; next = successor(next)) {
            later.add(next);
            if (!next.last()) continue;
            for (Label each : later) roster.copy(each, Roster.UNKNOWN, peers.siteMillis());
            return;
        }
    }

    private @Nullable Label successor(Label batch) {
        for (Label next : store.overlapping(batch.at(batch.until())))
            if (next.kind() == Label.Kind.BATCH && next.from() == batch.until()) return next;
        return null;
    }

    boolean hasRoom(int bytes, @Nullable Purpose fetchedFor) {
        if (store.isDiskFarBehind()) isFarBehind = wasRefusing = true;
        if (isStuck()) return false;
        int needed = bytes + OVERHEAD_BYTES;
        boolean fits = mayUseHeadroom(fetchedFor)
                ? store.log().hasRoomForAwaitedBatch(needed)
                : leavesHeadroom(0) && store.log().hasRoomForBatch(needed);
        if (!fits) full = wasRefusing = true;
        return fits;
    }
}
