package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.KeyRange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All replicas, grouped by query. A group that a version leaves alone is shared with the version before, and so is its
 * index, so a node's work for a move depends on the query that moved and not on the size of the cluster. Immutable.
 */
public final class Placement extends AbstractList<Replica> implements RandomAccess {
    private record Zone(int stage, String name) {}

    /** One query's replicas. */
    public static final class Group {
        private final List<Replica> replicas;
        private final Supplier<Map<Zone, List<Replica>>> byZone = index(replica ->
                new Zone(replica.partition().stage(), replica.partition().zone()));
        private final Supplier<Map<NodeId, List<Replica>>> byNode = index(Replica::node);

        public Group(List<Replica> replicas) {
            this.replicas = List.copyOf(replicas);
        }

        /** Built at its first use, since the placer makes many drafts that nobody looks into. */
        private <K> Supplier<Map<K, List<Replica>>> index(Function<Replica, K> key) {
            var built = new AtomicReference<@Nullable Map<K, List<Replica>>>();
            return () -> {
                Map<K, List<Replica>> known = built.get();
                if (known == null) {
                    known = replicas.stream().collect(Collectors.groupingBy(key, Collectors.toUnmodifiableList()));
                    built.set(known);
                }
                return known;
            };
        }
    }

    private final Map<Long, Group> groups = new LinkedHashMap<>();
    private final List<Replica> all = new ArrayList<>();

    public Placement(List<Group> groups) {
        for (Group group : groups) {
            if (group.replicas.isEmpty()) continue;
            this.groups.put(group.replicas.getFirst().partition().query(), group);
            all.addAll(group.replicas);
        }
    }

    public static Placement of(List<Replica> replicas) {
        if (replicas instanceof Placement placement) return placement;
        Map<Long, List<Replica>> byQuery = replicas.stream()
                .collect(Collectors.groupingBy(
                        replica -> replica.partition().query(), LinkedHashMap::new, Collectors.toList()));
        return new Placement(byQuery.values().stream().map(Group::new).toList());
    }

    public List<Replica> ofQuery(long query) {
        Group group = groups.get(query);
        return group == null ? List.of() : group.replicas;
    }

    /** Serving or not, however the zone is sliced. */
    public List<Replica> ofZone(long query, int stage, String zone) {
        Group group = groups.get(query);
        return group == null ? List.of() : group.byZone.get().getOrDefault(new Zone(stage, zone), List.of());
    }

    /** A zone's serving slices, in order, and those that have lost all their replicas. Empty while it has none that serves. */
    public List<KeyRange> ranges(long query, int stage, String zone) {
        return KeyRange.completed(ofZone(query, stage, zone).stream()
                .filter(Replica::serving)
                .map(replica -> replica.partition().range())
                .toList());
    }

    public List<Replica> ofPartition(Partition partition) {
        return ofZone(partition.query(), partition.stage(), partition.zone()).stream()
                .filter(replica -> replica.partition().equals(partition))
                .toList();
    }

    public List<Replica> on(NodeId node) {
        var found = new ArrayList<Replica>();
        for (Group group : groups.values()) found.addAll(group.byNode.get().getOrDefault(node, List.of()));
        return found;
    }

    @Override
    public Replica get(int index) {
        return all.get(index);
    }

    @Override
    public int size() {
        return all.size();
    }
}
