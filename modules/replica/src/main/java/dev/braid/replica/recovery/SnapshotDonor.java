package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.operators.FrozenState;
import dev.braid.operators.StageRunner;
import dev.braid.operators.TooBigException;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.StageRun;
import dev.braid.replica.transfer.SnapshotShelf;
import dev.braid.wire.Rope;

/** Gives a replica's state to a twin, or its share of that to a new slice. The live run only freezes it, and goes on. */
public final class SnapshotDonor {
    private final Assignment assignment;

    /** The last whole snapshot's size over the state's size in memory. */
    private double packing = 0.2;

    public SnapshotDonor(Assignment assignment) {
        this.assignment = assignment;
    }

    /** How many windows of input weigh as much as a snapshot. */
    public int costInWindows(NodeId reader) {
        if (assignment.lacksRoomForSnapshots()) return ReplicaMessage.Status.NO_SNAPSHOT;
        // Over a narrow cable a snapshot would crowd out live frames, and a short history soon fills by itself.
        if (assignment.hasShortHistory() && assignment.context.messenger().narrow(reader))
            return ReplicaMessage.Status.NO_SNAPSHOT;
        return (int)
                Math.min(1e6, packing * (double) assignment.stateBytes() / (double) (1 + assignment.inputBytes.mean()));
    }

    public void serve(NodeId to, ReplicaMessage.AskPiece ask, StageRun live) {
        ReplicaMessage.StateName name = ask.name();
        assignment
                .context
                .shelf()
                .serve(
                        to,
                        ask,
                        entry -> live.freeze(
                                name.window(),
                                StageRunner::freeze,
                                (window, state) -> encode(name, window, state, entry),
                                entry::refuse));
    }

    private void encode(ReplicaMessage.StateName name, long window, FrozenState state, SnapshotShelf.Entry entry) {
        boolean whole = name.slices() == assignment.partition.slices();
        MemoryBudget.Loan loan = assignment.context.memory().lend();
        entry.encoding(loan::close);
        var snapshot = new Rope(bytes -> {
            if (!assignment.borrow(loan, bytes)) throw new TooBigException("the node has no room for a snapshot");
        });
        assignment.encode(
                pause -> {
                    state.write(whole ? 0 : name.slice(), whole ? 1 : name.slices(), pause, snapshot);
                    return snapshot;
                },
                entry::refuse,
                written -> {
                    if (whole) packing = written.size() / (double) (1 + assignment.stateBytes());
                    entry.fill(window, written);
                });
    }
}
