package dev.braid.replica.recovery;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.StatusPoller;
import dev.braid.replica.run.Assignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the other replicas of a zone say just now.
 *
 * @param settled whether each has answered or had the time to
 * @param next how far the furthest has come, or 0
 * @param servingNext the same among those that consumers read
 * @param holder a twin that has the frame that was asked about
 * @param donor the twin whose snapshot is the shortest way to the front
 * @param answering those that answer at all
 */
public record TwinStatus(
        boolean settled,
        boolean allAnswered,
        long next,
        long servingNext,
        @Nullable NodeId holder,
        @Nullable Donor donor,
        List<NodeId> answering) {
    private static final int MOST_ASKED = 3;

    /** A replica of the very same partition, whose snapshot weighs as much as {@code cost} windows of input. */
    record Donor(NodeId node, long next, int cost) {}

    public static TwinStatus ask(Assignment assignment, long window) {
        StatusPoller poller = assignment.context.poller();
        boolean settled = true;
        NodeId holder = null;
        long next = 0;
        long servingNext = 0;
        Donor donor = null;
        var answering = new ArrayList<NodeId>();
        List<Replica> asked = nearest(assignment);
        for (Replica twin : asked) {
            ReplicaMessage.Status status = poller.ask(twin.node(), twin.partition(), window);
            settled &= !poller.pending(twin.node(), twin.partition());
            if (status == null) continue;
            answering.add(twin.node());
            next = Math.max(next, status.next());
            if (twin.serving()) servingNext = Math.max(servingNext, status.next());
            if (!twin.partition().equals(assignment.partition)) continue;
            if (holder == null && status.holds()) holder = twin.node();
            boolean gives = status.snapshotWindows() != ReplicaMessage.Status.NO_SNAPSHOT;
            if (gives && (donor == null || status.next() > donor.next() + 1))
                donor = new Donor(twin.node(), status.next(), status.snapshotWindows());
        }
        return new TwinStatus(settled, answering.size() == asked.size(), next, servingNext, holder, donor, answering);
    }

    /** The same, for a replica that knows that the silent ones are gone. */
    public TwinStatus withoutTheSilent() {
        return new TwinStatus(true, true, next, servingNext, holder, donor, answering);
    }

    /** While a zone is being sliced anew, the first of the serving slices tells the new ones where the front is. */
    private static List<Replica> nearest(Assignment assignment) {
        Partition own = assignment.partition;
        var twins = new LinkedHashMap<NodeId, Replica>();
        for (Replica replica : assignment.dataflow().replicas(own.query(), own.stage(), own.zone())) {
            Partition other = replica.partition();
            if (other.equals(own)) {
                if (!replica.node().equals(assignment.context.self())) twins.put(replica.node(), replica);
            } else if (replica.serving() && other.slices() != own.slices() && other.slice() == 0) {
                twins.putIfAbsent(replica.node(), replica);
            }
        }
        return assignment.dataflow().nearestFirst(List.copyOf(twins.keySet())).stream()
                .limit(assignment.unbounded() ? twins.size() : MOST_ASKED)
                .map(twins::get)
                .toList();
    }
}
