package dev.braid.replica.recovery;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.StatusPoller;
import dev.braid.replica.run.Assignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the other replicas of a zone say just now.
 *
 * @param settled whether each has answered or had the time to
 * @param next how far the furthest has come, or 0
 * @param servingNext the same among those that consumers read
 * @param holder a twin that has the frame that was asked about
 * @param donors those whose snapshots together are the shortest way to the front: a twin, some other slices, or none
 * @param slicesWillGive whether some serving slice with this replica's keys has state to give, if not just now
 * @param twinWillGive the same of a serving twin
 * @param answering those that answer at all
 */
public record TwinStatus(
        boolean settled,
        boolean allAnswered,
        long next,
        long servingNext,
        @Nullable NodeId holder,
        List<Donor> donors,
        boolean slicesWillGive,
        boolean twinWillGive,
        List<NodeId> answering) {
    private static final int MOST_ASKED = 3;

    /** A replica whose snapshot weighs as much as {@code cost} windows of input. */
    record Donor(NodeId node, Partition partition, long next, int cost) {}

    public static TwinStatus ask(Assignment assignment, long window) {
        StatusPoller poller = assignment.context.poller();
        boolean settled = true;
        boolean slicesWillGive = false;
        boolean twinWillGive = false;
        NodeId holder = null;
        long next = 0;
        long servingNext = 0;
        var best = new HashMap<Partition, Donor>();
        var answering = new ArrayList<NodeId>();
        List<Replica> asked = nearest(assignment);
        for (Replica twin : asked) {
            ReplicaMessage.Status status = poller.ask(twin.node(), twin.partition(), window);
            settled &= !poller.pending(twin.node(), twin.partition());
            if (status == null) continue;
            answering.add(twin.node());
            next = Math.max(next, status.next());
            if (twin.serving()) servingNext = Math.max(servingNext, status.next());
            boolean same = twin.partition().equals(assignment.partition);
            slicesWillGive |= !same && status.divides();
            twinWillGive |= same && twin.serving() && status.divides();
            if (same && holder == null && status.holds()) holder = twin.node();
            if (status.snapshotWindows() != ReplicaMessage.Status.NO_SNAPSHOT && (same || status.divides()))
                best.merge(
                        twin.partition(),
                        new Donor(twin.node(), twin.partition(), status.next(), status.snapshotWindows()),
                        (nearer, other) -> other.next() > nearer.next() + 1 ? other : nearer);
        }
        return new TwinStatus(
                settled,
                answering.size() == asked.size(),
                next,
                servingNext,
                holder,
                donors(assignment.partition, asked, best),
                slicesWillGive,
                twinWillGive,
                answering);
    }

    /** The same, for a replica that knows that the silent ones are gone. */
    public TwinStatus withoutTheSilent() {
        return new TwinStatus(true, true, next, servingNext, holder, donors, slicesWillGive, twinWillGive, answering);
    }

    private static List<Donor> donors(Partition own, List<Replica> asked, Map<Partition, Donor> best) {
        if (best.containsKey(own)) return List.of(best.get(own));
        List<Partition> others = asked.stream()
                .map(Replica::partition)
                .filter(other -> !other.equals(own))
                .distinct()
                .toList();
        return best.keySet().containsAll(others)
                ? others.stream().map(best::get).toList()
                : List.of();
    }

    /** The nearest twins and, while a zone is being sliced anew, the nearest replicas of each serving slice that has some of its keys. */
    private static List<Replica> nearest(Assignment assignment) {
        Partition own = assignment.partition;
        var nodes = new LinkedHashMap<Partition, Map<NodeId, Replica>>();
        for (Replica replica : assignment.dataflow().replicasBeside(own)) {
            Partition other = replica.partition();
            if (other.equals(own)
                    ? !replica.node().equals(assignment.context.self())
                    : replica.serving() && other.overlaps(own))
                nodes.computeIfAbsent(other, _ -> new LinkedHashMap<>()).put(replica.node(), replica);
        }
        // No consumer tells a joiner where to start, and its nearest twins may be dead or as new as itself.
        boolean asksAll = assignment.unbounded() || assignment.joins();
        return nodes.values().stream()
                .flatMap(twins -> assignment.dataflow().nearestFirst(List.copyOf(twins.keySet())).stream()
                        .limit(asksAll ? twins.size() : MOST_ASKED)
                        .map(twins::get))
                .toList();
    }
}
