package dev.braid.replica.run;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Partitioning;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.vector.Limits;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.transfer.SnapshotFetches;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fetches the checkpoints of some baselines, one at a time, and takes the tables' rows from them. */
final class BaselineSeeds {
    private record Source(int operator, Baseline.Checkpoint checkpoint) {}

    private final Assignment assignment;
    private final Runnable arrived;
    private final Runnable failed;
    private final ArrayDeque<Source> sources = new ArrayDeque<>();

    /** The holders of the first source that have not failed it. The first is being asked. */
    private final ArrayDeque<NodeId> holders = new ArrayDeque<>();

    private SnapshotFetches.@Nullable Fetch fetch;
    private int asked;

    /** {@code failed} runs if no holder gives some checkpoint. */
    BaselineSeeds(Assignment assignment, Map<Integer, Baseline> baselines, Runnable arrived, Runnable failed) {
        this.assignment = assignment;
        this.arrived = arrived;
        this.failed = failed;
        baselines.forEach((operator, baseline) -> {
            var wholeZones = new HashSet<String>();
            for (Baseline.Checkpoint checkpoint : baseline.checkpointsFor(List.of(assignment.partition.zone()))) {
                if (isOwnStage(checkpoint) && !checkpoint.partition().overlaps(assignment.partition)) continue;
                if (!isInEverySlice(checkpoint) || wholeZones.add(checkpoint.zone()))
                    sources.add(new Source(operator, checkpoint));
            }
        });
        startSource();
    }

    boolean isDone() {
        return sources.isEmpty();
    }

    Computation.@Nullable Seed poll() {
        if (fetch == null || !fetch.isWhole()) return null;
        Source source = sources.getFirst();
        Baseline.Checkpoint checkpoint = source.checkpoint();
        List<byte[]> state = List.of(fetch.bytes());
        Query writer = assignment.dataflow().query(checkpoint.partition().query());
        if (writer == null) {
            giveUp();
            return null;
        }
        QueryCode code = assignment.code.of(writer);
        sources.removeFirst();
        startSource();
        return new Computation.Seed(
                source.operator(),
                !checkpoint.partition().equals(assignment.partition),
                () -> Limits.lifted(() -> code.get()
                        .restore(
                                checkpoint.partition().stage(),
                                state,
                                _ -> assignment.context.loop().yieldCpu())
                        .table(checkpoint.operator())));
    }

    /** Turns to another holder if this one is silent. With no other way to start, it goes round for ever. */
    void persist(boolean hasOtherWay) {
        if (fetch == null) return;
        boolean givenUp = !fetch.persist();
        // One may be the dead replica. In later rounds, a slow one gets its time.
        boolean passedOver = asked < holders.size() && fetch.isUnanswered();
        if (!givenUp && !passedOver) return;

        NodeId silent = holders.removeFirst();
        if (!givenUp || !hasOtherWay) holders.addLast(silent);
        followHolders();
        askFirstHolder();
    }

    void addHoldUps(Set<String> sites) {
        Topology topology = assignment.dataflow().catalog().topology();
        for (NodeId holder : holders)
            if (topology.contains(holder)) sites.add(topology.siteOf(holder).name());
    }

    void close() {
        if (fetch != null) fetch.close();
        fetch = null;
    }

    /** Panes would count once more for each such checkpoint. */
    private boolean isInEverySlice(Baseline.Checkpoint checkpoint) {
        Partition partition = checkpoint.partition();
        if (partition.slices() == 1 || !(assignment.dataflow().query(partition.query()) instanceof Query writer))
            return false;
        QueryPlan plan = writer.plan();
        return Partitioning.of(
                                plan,
                                partition.stage(),
                                stage -> Program.decode(plan.stages().get(stage).program()))
                        .get(checkpoint.operator())
                instanceof Partitioning.Whole;
    }

    private boolean isOwnStage(Baseline.Checkpoint checkpoint) {
        Partition own = assignment.partition;
        return checkpoint.partition().query() == own.query()
                && checkpoint.partition().stage() == own.stage();
    }

    /** If the catalog has moved on to other checkpoints or holders, a new run will take those. */
    private void followHolders() {
        Baseline.Checkpoint wanted = sources.getFirst().checkpoint();
        if (assignment.tableUses().stream().noneMatch(use -> use.checkpoints().contains(wanted))) holders.clear();
    }

    private void startSource() {
        close();
        holders.clear();
        asked = 0;
        if (isDone()) return;
        holders.addAll(assignment
                .dataflow()
                .nearestFirst(sources.getFirst().checkpoint().holders().stream()
                        .filter(assignment.dataflow().catalog().topology()::contains)
                        .toList()));
        askFirstHolder();
    }

    private void askFirstHolder() {
        close();
        holders.removeIf(holder -> !assignment.dataflow().catalog().topology().contains(holder));
        if (holders.isEmpty()) {
            giveUp();
            return;
        }
        Baseline.Checkpoint checkpoint = sources.getFirst().checkpoint();
        var name = new ReplicaMessage.StateName(checkpoint.partition(), checkpoint.window(), true, 0, 1);
        asked++;
        fetch = assignment.context.fetches().start(holders.getFirst(), name, true, this::ended);
    }

    private void giveUp() {
        close();
        assignment.context.loop().defer(failed);
    }

    private void ended() {
        if (!Objects.requireNonNull(fetch).isRefused()) {
            arrived.run();
            return;
        }
        holders.removeFirst();
        askFirstHolder();
    }
}
