package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The nodes whose catalog was recovered apart from this one. Taking either for the other would drop its changes, so an operator must choose. */
public final class Rivals {
    private static final long MEMORY_MILLIS = 60_000;

    private record Meeting(List<Long> recoveries, long atMillis) {}

    private final Loop loop;
    private final CatalogStore store;
    private final TreeMap<NodeId, Meeting> met = new TreeMap<>();
    private long sinceMillis;

    public Rivals(Loop loop, CatalogStore store) {
        this.loop = loop;
        this.store = store;
    }

    public void meet(NodeId node, List<Long> recoveries) {
        if (met.isEmpty()) sinceMillis = loop.wallMillis();
        met.put(node, new Meeting(recoveries, loop.wallMillis()));
    }

    public SortedSet<NodeId> nodes() {
        met.values()
                .removeIf(meeting -> loop.wallMillis() - meeting.atMillis > MEMORY_MILLIS
                        || store.state().recoveries().containsAll(meeting.recoveries)
                        || meeting.recoveries.containsAll(store.state().recoveries()));
        return new TreeSet<>(met.keySet());
    }

    /** A catalog that lists these too replaces theirs. */
    public List<Long> recoveries() {
        return nodes().stream()
                .flatMap(node -> Objects.requireNonNull(met.get(node)).recoveries.stream())
                .toList();
    }

    public List<Warning> warnings() {
        if (nodes().isEmpty()) return List.of();
        return List.of(new Warning(
                "catalog-split",
                "The catalog was recovered twice, and the nodes on the side of " + met.firstKey()
                        + " have the other one",
                sinceMillis,
                "The two sides exchange nothing, and each keeps its own changes",
                "To keep this side's, back up the other's, and run `braid catalog recover` with `--at "
                        + store.state().placer() + "`"));
    }
}
