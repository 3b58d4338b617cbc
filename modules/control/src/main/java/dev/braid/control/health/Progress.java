package dev.braid.control.health;

import dev.braid.cluster.NodeId;
import dev.braid.replica.Replicas;
import dev.braid.results.Results;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes' last reports by query, so that a question about one query need not read them all. */
public final class Progress {
    /** What a node last said. It may have fallen silent since. */
    public record Said<T>(NodeId node, T what) {}

    private final Map<Long, List<Said<Replicas.Report>>> replicas = new HashMap<>();
    private final Map<Long, List<Said<Results.Standing>>> standings = new HashMap<>();

    void add(NodeId node, NodeReport report) {
        for (Replicas.Report replica : report.replicas())
            replicas.computeIfAbsent(replica.partition().query(), _ -> new ArrayList<>())
                    .add(new Said<>(node, replica));
        for (Results.Standing standing : report.standings())
            standings.computeIfAbsent(standing.query(), _ -> new ArrayList<>()).add(new Said<>(node, standing));
    }

    public List<Said<Replicas.Report>> replicasOf(long query) {
        return replicas.getOrDefault(query, List.of());
    }

    public List<Said<Results.Standing>> standingsOf(long query) {
        return standings.getOrDefault(query, List.of());
    }
}
