package dev.braid.replica;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.Stage;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Dataflow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work that this node has given up, until the placer has heard of it in the reports and acted. */
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private record Failure(Partition partition, String query, String reason, long sinceMillis) {}

    private final Loop loop;
    private final NodeId self;
    private final Map<Long, Failure> stopped = new TreeMap<>();
    private final Map<Partition, Failure> outgrown = new LinkedHashMap<>();

    Failures(Loop loop, NodeId self) {
        this.loop = loop;
        this.self = self;
    }

    /** Gives up all of a query's work. */
    void stop(Query query, Partition partition, String reason) {
        LOG.error("The query {} stops: {}", query.name(), reason);
        stopped.put(query.id(), new Failure(partition, query.name(), reason, loop.wallMillis()));
    }

    /** Gives up only the one partition, if slices could take over by replaying its history. */
    void outgrow(Query query, Partition partition, String reason) {
        Stage stage = query.plan().stages().get(partition.stage());
        if (!stage.splittable() || stage.historyWindows() == Stage.UNBOUNDED) {
            stop(query, partition, reason);
            return;
        }
        LOG.warn(
                "Stage {} of {} is too big to run here unless it is split: {}",
                partition.stage(),
                query.name(),
                reason);
        outgrown.put(partition, new Failure(partition, query.name(), reason, loop.wallMillis()));
    }

    boolean bars(Partition partition) {
        return stopped.containsKey(partition.query()) || outgrown.containsKey(partition);
    }

    /** A slice that has taken over gets another try, since the replicas that it had to fit beside are gone. */
    void follow(Dataflow before, Dataflow now) {
        stopped.keySet().removeIf(query -> !now.isPlaced(query));
        outgrown.keySet()
                .removeIf(partition ->
                        !now.isHere(partition) || (now.isServed(partition) && !before.isServed(partition)));
    }

    void addReports(List<Replicas.Report> reports) {
        for (Failure failure : stopped.values())
            reports.add(Replicas.Report.ofStopped(failure.partition(), failure.reason()));
        for (Failure failure : outgrown.values())
            reports.add(Replicas.Report.ofOutgrown(failure.partition(), failure.reason()));
    }

    /** A stand-in that was too big gives no warning, since nothing waits for it to be split. */
    void addWarnings(Dataflow dataflow, List<Warning> warnings) {
        for (Failure failure : stopped.values())
            warnings.add(new Warning(
                    "query-stopped",
                    "the query " + failure.query() + " stopped on " + self + ": " + failure.reason(),
                    failure.sinceMillis(),
                    "that query gives no more windows",
                    "remove the cause, then replace the query"));
        for (Failure failure : outgrown.values())
            if (dataflow.isHere(failure.partition()))
                warnings.add(new Warning(
                        "stage-outgrown",
                        "a stage of " + failure.query() + " is too big for " + self + ": " + failure.reason(),
                        failure.sinceMillis(),
                        "that query is late until the placer has split the stage",
                        "if this lasts, see that the cluster has a placer"));
    }
}
