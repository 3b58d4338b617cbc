package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.Snapshot;
import dev.braid.wire.MalformedException;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a twin's snapshot a few pieces at a time, so that no queue on the way ever holds much of it. What the catch-up
 * lane hasn't brought by a deadline comes as live traffic.
 */
final class SnapshotFetch {
    static final int PIECE_BYTES = 48 << 10;

    private static final int PIECES_UNDER_WAY = 8;
    private static final long ASK_AGAIN_NANOS = 4_000_000_000L;
    private static final long GIVE_UP_NANOS = 10_000_000_000L;

    final NodeId donor;

    private final Assignment assignment;
    private final Loop loop;
    private final TreeSet<Integer> awaited = new TreeSet<>();
    private final long startNanos;
    private byte[] bytes = new byte[0];
    private long id;
    private long window;
    private long askedUpTo;
    private long progressNanos;
    private long askedNanos;
    private boolean hurried;

    SnapshotFetch(Assignment assignment, NodeId donor) {
        this.assignment = assignment;
        this.donor = donor;
        loop = assignment.context.loop();
        startNanos = loop.nanos();
        progressNanos = startNanos;
        awaited.add(0);
        ask(0);
    }

    /** The snapshot, if this piece completes it. */
    @Nullable
    Snapshot receive(NodeId from, ReplicaMessage.Piece piece) {
        if (!from.equals(donor)) return null;
        // Asking twice for the first piece can make the twin drop its snapshot for a newer one.
        if (piece.offset() == 0 && (id == 0 || piece.window() > window)) begin(piece);
        if (piece.snapshotId() != id || !awaited.contains(piece.offset())) return null;
        if (piece.bytes().length != Math.min(PIECE_BYTES, bytes.length - piece.offset()))
            throw new MalformedException("a piece of a snapshot has the wrong length");
        System.arraycopy(piece.bytes(), 0, bytes, piece.offset(), piece.bytes().length);
        awaited.remove(piece.offset());
        progressNanos = loop.nanos();
        for (; awaited.size() < PIECES_UNDER_WAY && askedUpTo < bytes.length; askedUpTo += PIECE_BYTES) {
            awaited.add((int) askedUpTo);
            ask((int) askedUpTo);
        }
        return awaited.isEmpty() ? new Snapshot(piece.window(), bytes) : null;
    }

    /** Asks again for what seems lost. False once it is not worth waiting any longer. */
    boolean persist() {
        long now = loop.nanos();
        boolean overdue = !hurried && now - startNanos > CatchUpProgress.PATIENCE_NANOS;
        hurried |= overdue;
        if (overdue || (now - progressNanos > ASK_AGAIN_NANOS && now - askedNanos > ASK_AGAIN_NANOS))
            awaited.forEach(this::ask);
        return now - progressNanos < GIVE_UP_NANOS;
    }

    boolean hurried() {
        return hurried;
    }

    private void begin(ReplicaMessage.Piece first) {
        id = first.snapshotId();
        window = first.window();
        bytes = new byte[first.totalBytes()];
        awaited.clear();
        awaited.add(0);
        askedUpTo = PIECE_BYTES;
    }

    private void ask(int offset) {
        askedNanos = loop.nanos();
        assignment.context.send(
                donor,
                Messenger.Priority.CONTROL,
                new ReplicaMessage.AskPiece(assignment.partition, id, offset, hurried));
    }
}
