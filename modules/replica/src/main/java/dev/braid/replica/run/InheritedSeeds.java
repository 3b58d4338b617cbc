package dev.braid.replica.run;

import dev.braid.catalog.Query;
import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.table.TableFetch;
import dev.braid.replica.transfer.SnapshotFetches;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fetches the checkpoints that a version's {@link TableOrigin} names, one at a time, and takes the tables' rows from them. */
final class InheritedSeeds {
    private record Source(
            TableOrigin.Table table,
            TableOrigin.Checkpoint checkpoint,
            @Nullable QueryCode code) {}

    private final Assignment assignment;
    private final TableFetch.Listener listener;
    private final ArrayDeque<Source> sources = new ArrayDeque<>();

    /** The holders of the first source that have not said that they lack it. The first is being asked. */
    private final ArrayDeque<NodeId> holders = new ArrayDeque<>();

    private SnapshotFetches.@Nullable Fetch fetch;

    InheritedSeeds(Assignment assignment, TableOrigin origin, TableFetch.Listener listener) {
        this.assignment = assignment;
        this.listener = listener;
        for (TableOrigin.Table table : origin.sources())
            for (TableOrigin.Checkpoint checkpoint : table.checkpoints())
                if (table.stage() == assignment.partition.stage()
                        && (!table.regional() || checkpoint.partition().zone().equals(assignment.partition.zone()))) {
                    Query former =
                            assignment.dataflow().query(checkpoint.partition().query());
                    sources.add(new Source(table, checkpoint, former == null ? null : assignment.code.of(former)));
                }
        startSource();
    }

    boolean isDone() {
        return sources.isEmpty();
    }

    Computation.@Nullable Seed poll() {
        if (fetch == null || !fetch.isWhole()) return null;
        Source source = sources.removeFirst();
        List<byte[]> state = List.of(fetch.bytes());
        QueryCode code = Objects.requireNonNull(source.code());
        startSource();
        return new Computation.Seed(
                source.table().operator(),
                () -> code.get()
                        .restore(
                                source.checkpoint().partition().stage(),
                                state,
                                _ -> assignment.context.loop().yieldCpu())
                        .table(source.table().formerOperator()));
    }

    /** Turns to another holder if this one is silent. */
    void persist() {
        if (fetch == null || fetch.persist()) return;
        holders.addLast(holders.removeFirst());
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

    private void startSource() {
        close();
        holders.clear();
        if (isDone()) return;
        if (sources.getFirst().code() != null)
            holders.addAll(sources.getFirst().checkpoint().holders());
        askFirstHolder();
    }

    private void askFirstHolder() {
        close();
        holders.removeIf(holder -> !assignment.dataflow().catalog().topology().contains(holder));
        if (holders.isEmpty()) {
            assignment
                    .context
                    .loop()
                    .defer(() -> listener.gone(assignment.query().inputFromWindow()));
            return;
        }
        TableOrigin.Checkpoint checkpoint = sources.getFirst().checkpoint();
        var name = new ReplicaMessage.StateName(checkpoint.partition(), checkpoint.window(), true, 0, 1);
        fetch = assignment.context.fetches().start(holders.getFirst(), name, true, this::ended);
    }

    private void ended() {
        if (!Objects.requireNonNull(fetch).isRefused()) {
            listener.partArrived();
            return;
        }
        holders.removeFirst();
        askFirstHolder();
    }
}
