package dev.braid.replica.transfer;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.ReplicaMessage.StateName;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * Pulls snapshots a few pieces at a time, so that no queue on the way ever holds much of one. What the catch-up lane hasn't
 * brought by a deadline takes all the room that live frames leave.
 */
public final class SnapshotFetches {
    private static final int PIECES_UNDER_WAY = 8;

    /** Long enough for the catch-up lane to gather speed across an ocean. */
    private static final long HURRY_NANOS = 3_000_000_000L;

    private static final long ANSWER_NANOS = 1_500_000_000;
    private static final long ASK_AGAIN_NANOS = 4_000_000_000L;
    private static final long GIVE_UP_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final Messenger messenger;
    private final List<Fetch> fetches = new ArrayList<>();

    public SnapshotFetches(Loop loop, Messenger messenger) {
        this.loop = loop;
        this.messenger = messenger;
    }

    /** {@code ended} runs once the snapshot is whole, or the donor has refused it. */
    public Fetch start(NodeId donor, StateName name, boolean hurried, Runnable ended) {
        return start(donor, name, hurried, _ -> true, ended);
    }

    /** It also ends, as if refused, if {@code room} says no to the snapshot's size. */
    public Fetch start(NodeId donor, StateName name, boolean hurried, LongPredicate room, Runnable ended) {
        var fetch = new Fetch(donor, name, hurried, room, ended);
        fetches.add(fetch);
        fetch.awaited.add(0);
        fetch.ask(0);
        return fetch;
    }

    public void receive(NodeId from, ReplicaMessage.OfState answer) {
        for (Fetch fetch : List.copyOf(fetches)) {
            if (!fetch.donor.equals(from) || !fetch.name.equals(answer.name()) || !fetches.contains(fetch)) continue;
            if (answer instanceof ReplicaMessage.Piece piece) fetch.receive(piece);
            else if (answer instanceof ReplicaMessage.NoPiece none) fetch.receive(none);
        }
    }

    /** One snapshot from one node. */
    public final class Fetch {
        public final NodeId donor;

        private final StateName name;
        private final LongPredicate room;
        private final Runnable ended;
        private final TreeSet<Integer> awaited = new TreeSet<>();
        private final long startNanos = loop.nanos();
        private byte[] bytes = new byte[0];
        private long id;
        private long window;
        private long askedUpTo = SnapshotShelf.PIECE_BYTES;
        private long progressNanos = startNanos;
        private long askedNanos;
        private boolean hurried;
        private boolean refused;

        private Fetch(NodeId donor, StateName name, boolean hurried, LongPredicate room, Runnable ended) {
            this.room = room;
            this.donor = donor;
            this.name = name;
            this.hurried = hurried;
            this.ended = ended;
        }

        public boolean isWhole() {
            return awaited.isEmpty();
        }

        public boolean isRefused() {
            return refused;
        }

        /** Whether the donor has been silent for so long that another had better be asked, if there is one. */
        public boolean isUnanswered() {
            return window == 0 && loop.nanos() - startNanos >= ANSWER_NANOS;
        }

        public long window() {
            return window;
        }

        public byte[] bytes() {
            return bytes;
        }

        /** Asks again for what seems lost. False once it is not worth waiting any longer. */
        public boolean persist() {
            if (isWhole() || refused) return !refused;
            long now = loop.nanos();
            boolean overdue = !hurried && now - startNanos > HURRY_NANOS;
            hurried |= overdue;
            if (overdue || (now - progressNanos > ASK_AGAIN_NANOS && now - askedNanos > ASK_AGAIN_NANOS))
                awaited.forEach(this::ask);
            return now - progressNanos < GIVE_UP_NANOS;
        }

        public void close() {
            fetches.remove(this);
        }

        private void receive(ReplicaMessage.Piece piece) {
            if (id == 0 && piece.offset() == 0) {
                if (!room.test(piece.totalBytes())) {
                    refused = true;
                    end();
                    return;
                }
                id = piece.snapshotId();
                window = piece.window();
                bytes = new byte[piece.totalBytes()];
            }
            if (piece.snapshotId() != id || !awaited.contains(piece.offset())) return;
            if (piece.bytes().length != Math.min(SnapshotShelf.PIECE_BYTES, bytes.length - piece.offset()))
                throw new MalformedException("a piece of a snapshot has the wrong length");
            System.arraycopy(piece.bytes(), 0, bytes, piece.offset(), piece.bytes().length);
            awaited.remove(piece.offset());
            progressNanos = loop.nanos();
            for (;
                    awaited.size() < PIECES_UNDER_WAY && askedUpTo < bytes.length;
                    askedUpTo += SnapshotShelf.PIECE_BYTES) {
                awaited.add((int) askedUpTo);
                ask((int) askedUpTo);
            }
            if (isWhole()) end();
        }

        private void receive(ReplicaMessage.NoPiece none) {
            progressNanos = loop.nanos();
            refused = !none.coming();
            if (refused) end();
        }

        private void end() {
            close();
            ended.run();
        }

        private void ask(int offset) {
            askedNanos = loop.nanos();
            byte[] question = new ReplicaMessage.AskPiece(name, offset, hurried).encode();
            messenger.send(donor, Messenger.Channel.REPLICA, Messenger.Priority.CONTROL, question);
        }
    }
}
