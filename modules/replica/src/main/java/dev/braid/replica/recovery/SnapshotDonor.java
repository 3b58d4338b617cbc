package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.operators.StageRunner;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.StageRun;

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
        // Over a narrow cable a snapshot would crowd out live frames, and a short history soon fills by itself.
        if (assignment.hasShortHistory() && assignment.context.messenger().narrow(reader))
            return ReplicaMessage.Status.NO_SNAPSHOT;
        return (int)
                Math.min(1e6, packing * (double) assignment.stateBytes() / (double) (1 + assignment.inputBytes.mean()));
    }

    public void serve(NodeId to, ReplicaMessage.AskPiece ask, StageRun live) {
        ReplicaMessage.StateName name = ask.name();
        boolean whole = name.slices() == assignment.partition.slices();
        assignment
                .context
                .shelf()
                .serve(
                        to,
                        ask,
                        entry -> live.freeze(
                                name.window(),
                                StageRunner::freeze,
                                (window, state) -> {
                                    entry.encoding();
                                    assignment.encode(
                                            state,
                                            whole ? 0 : name.slice(),
                                            whole ? 1 : name.slices(),
                                            entry::refuse,
                                            bytes -> {
                                                if (whole)
                                                    packing = bytes.length / (double) (1 + assignment.stateBytes());
                                                entry.fill(window, bytes);
                                            });
                                },
                                entry::refuse));
    }
}
