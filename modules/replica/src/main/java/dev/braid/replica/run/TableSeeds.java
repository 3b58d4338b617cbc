package dev.braid.replica.run;

import dev.braid.catalog.TableOrigin;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.table.TableFetch;
import dev.braid.replica.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fetches the tables that a run must be filled with before its first window, from the trios that feed them or from an earlier version. */
final class TableSeeds {
    /** As with a snapshot, what catch-up hasn't brought by then comes as live traffic. */
    private static final long HURRY_NANOS = 3_000_000_000L;

    private record Share(LatestTable table, String trio, TableFetch fetch) {}

    private final Assignment assignment;
    private final long startNanos;
    private final List<Share> shares = new ArrayList<>();
    private @Nullable InheritedSeeds inherited;

    /** None, for a run whose state has its tables. */
    TableSeeds(Assignment assignment) {
        this.assignment = assignment;
        startNanos = assignment.context.loop().nanos();
    }

    TableSeeds(Assignment assignment, long window, TableFetch.Listener listener) {
        this(assignment);
        if (assignment.query().tableOrigin() instanceof TableOrigin origin)
            inherited = new InheritedSeeds(assignment, origin, listener);
        for (LatestTable table : assignment.tables)
            for (String trio : assignment.zonesFeeding(edge(table))) {
                var name = TableName.of(assignment.query(), table, trio);
                String stream =
                        Objects.requireNonNull(assignment.query().plan().stages().get(table.siteStage()).stream());
                if (window <= Math.max(name.firstWindow(), assignment.dataflow().firstRows(trio, stream))) continue;
                var fetch = new TableFetch(
                        assignment.context.streams(),
                        name,
                        window,
                        producer(table, trio).senders(),
                        listener);
                shares.add(new Share(table, trio, fetch));
            }
    }

    boolean isDone() {
        return shares.isEmpty() && (inherited == null || inherited.isDone());
    }

    /** Call now and then. */
    void persist() {
        if (inherited != null) inherited.persist();
    }

    /** Follows the catalog. */
    void connect() {
        for (Share share : shares)
            share.fetch().members(producer(share.table(), share.trio()).senders());
    }

    void urgent(boolean urgent) {
        boolean overdue = assignment.context.loop().nanos() - startNanos > HURRY_NANOS;
        for (Share share : shares) share.fetch().urgent(urgent || overdue);
    }

    List<Computation.Seed> takeArrived() {
        var seeds = new ArrayList<Computation.Seed>();
        if (inherited != null && inherited.poll() instanceof Computation.Seed seed) seeds.add(seed);
        for (Share share : List.copyOf(shares)) {
            for (byte[] part = share.fetch().poll();
                    part != null;
                    part = share.fetch().poll()) seeds.add(seed(share.table(), part));
            if (!share.fetch().isDone()) continue;
            share.fetch().close();
            shares.remove(share);
        }
        return seeds;
    }

    void addHoldUps(Set<String> sites) {
        if (inherited != null) inherited.addHoldUps(sites);
        for (Share share : shares)
            sites.addAll(producer(share.table(), share.trio()).sites());
    }

    void close() {
        if (inherited != null) inherited.close();
        for (Share share : shares) share.fetch().close();
        shares.clear();
    }

    private static Computation.Seed seed(LatestTable table, byte[] part) {
        return new Computation.Seed(
                table.operator(), () -> FrameEnvelope.decode(part).payload());
    }

    private Stage.Edge edge(LatestTable table) {
        return assignment.stage.inputs().get(table.edge());
    }

    private Producer producer(LatestTable table, String trio) {
        return assignment
                .dataflow()
                .producers(assignment.query(), table.siteStage(), trio, table.stage())
                .getFirst();
    }
}
