package dev.braid.ingest.copy;

import dev.braid.ingest.copy.CopyReconciler.Purpose;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.store.BatchPiece;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the pieces of large batches from a peer's log into this one, whether as a copy, a repair or a refill. The receiver asks, so
 * no more is under way than its disk and the link take, and no piece comes that it has already.
 */
public final class Transfers {
    private static final int MOST_TRANSFERS = 256;
    private static final int LEAST_ASKED = 2, MOST_ASKED = 64, FIRST_ASKED = 8;
    private static final int MOST_UNSYNCED_BYTES = 16 << 20;
    /** How long pieces may queue on a link, where receipts and votes wait behind them. */
    private static final long QUEUE_NANOS = 25_000_000;
    /** After such a silence, what a peer owes may be asked of the other one. */
    private static final long STALL_NANOS = 150_000_000;

    private static final long TIMEOUT_NANOS = 3_000_000_000L;

    /** The requests to one peer at one priority. */
    private static final class Lane {
        int asked;
        int limit = FIRST_ASKED;
        long heardNanos;
    }

    private final Loop loop;
    private final Pulse pulse;
    private final Calls calls;
    private final String shard;
    private final Store store;
    private final Admission admission;
    private final Lane[] lanes = {new Lane(), new Lane(), new Lane(), new Lane()};
    private final ArrayDeque<Transfer> running = new ArrayDeque<>();
    private final Map<Digest, Lane> askedOf = new HashMap<>();

    public Transfers(Loop loop, Pulse pulse, Calls calls, String shard, Store store, Admission admission) {
        this.loop = loop;
        this.pulse = pulse;
        this.calls = calls;
        this.shard = shard;
        this.store = store;
        this.admission = admission;
    }

    /**
     * Gives the same content with its pieces in this log, or null if the peer or the disk fails.
     *
     * @param fetchedFor null for a copy
     */
    void fetch(
            TrioPeer peer,
            Label label,
            Content theirs,
            @Nullable Purpose fetchedFor,
            Consumer<@Nullable Content> done) {
        if (running.size() == MOST_TRANSFERS) done.accept(null);
        else running.add(new Transfer(peer, label, theirs, fetchedFor, done));
        pulse.wake();
    }

    /** Whether a peer that answers is handing over a batch of this source for this window. */
    public boolean isBringing(SourceId source, long window) {
        for (Transfer transfer : running) {
            Label label = transfer.label;
            boolean touches = label.firstWindow() <= window && window <= label.lastWindow();
            if (touches && label.source().equals(source) && transfer.peer.isStoring()) return true;
        }
        return false;
    }

    public boolean isIdle() {
        return running.isEmpty();
    }

    /** The transfers take turns, so that a short one doesn't wait for a long one. */
    public void step() {
        for (int passedOver = 0; passedOver < running.size(); ) {
            Transfer transfer = running.remove();
            boolean asked = transfer.askNext();
            if (transfer.failed) transfer.done.accept(null);
            else if (transfer.firstLacking == transfer.own.length)
                transfer.done.accept(new Content(transfer.theirs.head(), List.of(transfer.own)));
            else {
                running.add(transfer);
                passedOver = asked ? 0 : passedOver + 1;
            }
        }
    }

    private final class Transfer {
        final TrioPeer peer;
        final Label label;
        final Content theirs;
        final @Nullable Purpose fetchedFor;
        final Consumer<@Nullable Content> done;
        final Lane lane;
        final BatchPiece[] own;
        int firstLacking;
        boolean failed;

        Transfer(
                TrioPeer peer,
                Label label,
                Content theirs,
                @Nullable Purpose fetchedFor,
                Consumer<@Nullable Content> done) {
            this.peer = peer;
            this.label = label;
            this.theirs = theirs;
            this.fetchedFor = fetchedFor;
            this.done = done;
            lane = lanes[peer.slot() + (fetchedFor == Purpose.HISTORY ? 2 : 0)];
            own = new BatchPiece[theirs.pieces().size()];
        }

        /** Takes the pieces that are here, up to the first that nobody is bringing, and says whether it has asked for that. */
        boolean askNext() {
            for (int index = firstLacking; index < own.length && !failed; index++) {
                Digest digest = theirs.pieces().get(index).digest();
                if (own[index] == null && store.pieces().reuse(digest, label) instanceof BatchPiece held)
                    own[index] = held;
                if (own[index] != null) {
                    if (index == firstLacking) firstLacking++;
                } else if (!isComing(digest)) {
                    if (lane.asked >= lane.limit || store.log().unsyncedBytes() > MOST_UNSYNCED_BYTES) return false;
                    ask(index);
                    return true;
                }
            }
            return false;
        }

        private boolean isComing(Digest digest) {
            Lane other = askedOf.get(digest);
            if (other == null) return false;
            return other.equals(lane) || !pulse.isDue(other.heardNanos + STALL_NANOS + 2 * peer.roundTripNanos());
        }

        private void ask(int index) {
            BatchPiece piece = theirs.pieces().get(index);
            long sentNanos = loop.nanos();
            if (lane.asked++ == 0) lane.heardNanos = sentNanos;
            askedOf.put(piece.digest(), lane);
            var priority = fetchedFor == Purpose.HISTORY ? Messenger.Priority.CATCH_UP : Messenger.Priority.LIVE;
            var request = new WireWriter();
            piece.write(request);
            request.varint(label.lastWindow()).digest(label.key());
            calls.call(
                    new Calls.Target(peer.id(), shard, priority, TIMEOUT_NANOS + 4 * peer.roundTripNanos()),
                    Calls.Request.PIECE,
                    request,
                    in -> answered(index, in.bool() ? in.raw(piece.length()) : null, sentNanos),
                    () -> answered(index, null, sentNanos));
        }

        private void answered(int index, byte @Nullable [] bytes, long sentNanos) {
            Digest digest = theirs.pieces().get(index).digest();
            askedOf.remove(digest, lane);
            lane.asked--;
            boolean queued = loop.nanos() - sentNanos > peer.roundTripNanos() + QUEUE_NANOS;
            lane.limit = Math.clamp(lane.limit + (queued ? -1 : 1), LEAST_ASKED, MOST_ASKED);
            pulse.wake();
            if (bytes == null || !admission.hasRoom(bytes.length, fetchedFor)) {
                failed = true;
                return;
            }
            lane.heardNanos = loop.nanos();
            own[index] = store.pieces().reuse(digest, label) instanceof BatchPiece held
                    ? held
                    : store.pieces().add(digest, bytes, label);
            store.log().barrier();
        }
    }
}
