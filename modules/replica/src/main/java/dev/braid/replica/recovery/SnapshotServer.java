package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.Snapshot;
import dev.braid.replica.run.StageRun;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes a snapshot when a twin asks, and keeps that one for as long as pieces of it are being fetched. */
public final class SnapshotServer {
    private static final long KEEP_NANOS = 6_000_000_000L;

    private static final int FRESH_WINDOWS = 3;
    private static final int SHORT_HISTORY_WINDOWS = 120;

    /** The live run stands still for up to 15 ms a megabyte, and has half a second between two windows. */
    private static final long MOST_STATE_BYTES = 32 << 20;

    private final Assignment assignment;
    private final Loop loop;
    private final Map<NodeId, ReplicaMessage.AskPiece> waiting = new TreeMap<>();
    private @Nullable Snapshot shelved;
    private @Nullable StageRun takingFrom;
    private @Nullable NodeId lastReader;
    private long id;
    private long usedNanos;

    /** The last snapshot's size over the state's size in memory. */
    private double packing = 0.2;

    public SnapshotServer(Assignment assignment) {
        this.assignment = assignment;
        loop = assignment.context.loop();
    }

    /** How many windows of input weigh as much as a snapshot. None is offered that would make this replica late. */
    public int costInWindows(NodeId reader) {
        // Over a narrow cable a replay can be rationed, and a snapshot would crowd out live frames.
        boolean shortHistory = !assignment.unbounded() && assignment.stage.historyWindows() <= SHORT_HISTORY_WINDOWS;
        if (shortHistory && assignment.context.messenger().narrow(reader)) return ReplicaMessage.Status.NO_SNAPSHOT;
        if (assignment.stateBytes() > MOST_STATE_BYTES && !assignment.unbounded())
            return ReplicaMessage.Status.NO_SNAPSHOT;
        return (int)
                Math.min(1e6, packing * (double) assignment.stateBytes() / (double) (1 + assignment.inputBytes.mean()));
    }

    public void serve(NodeId to, ReplicaMessage.AskPiece ask, StageRun live) {
        boolean stale = shelved != null && shelved.window() < live.next() - FRESH_WINDOWS;
        if (ask.snapshotId() == 0 && stale && to.equals(lastReader)) shelved = null;
        if (shelved != null) {
            if (ask.snapshotId() == id || ask.snapshotId() == 0) send(to, shelved, ask);
        } else if (ask.snapshotId() == 0) {
            waiting.put(to, ask);
            if (!live.equals(takingFrom)) live.snapshot(this::shelve);
            takingFrom = live;
        }
    }

    /** Frees a snapshot that nobody is fetching. */
    public void tidy() {
        if (loop.nanos() - usedNanos > KEEP_NANOS) shelved = null;
    }

    private void shelve(Snapshot snapshot) {
        takingFrom = null;
        shelved = snapshot;
        id = loop.random().nextLong() | 1;
        packing = Objects.requireNonNull(snapshot.bytes()).length / (double) (1 + assignment.stateBytes());
        waiting.forEach((twin, ask) -> send(twin, snapshot, ask));
        waiting.clear();
    }

    private void send(NodeId to, Snapshot snapshot, ReplicaMessage.AskPiece ask) {
        int offset = ask.offset();
        byte[] bytes = Objects.requireNonNull(snapshot.bytes());
        if (offset > bytes.length) return;
        usedNanos = loop.nanos();
        lastReader = to;
        byte[] part =
                Arrays.copyOfRange(bytes, offset, offset + Math.min(SnapshotFetch.PIECE_BYTES, bytes.length - offset));
        var piece = new ReplicaMessage.Piece(assignment.partition, id, snapshot.window(), bytes.length, offset, part);
        Messenger.Priority priority = ask.hurried() ? Messenger.Priority.LIVE : Messenger.Priority.CATCH_UP;
        assignment.context.send(to, priority, piece);
    }
}
