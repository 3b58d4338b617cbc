package dev.braid.replica.run;

import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.table.AsOf;
import dev.braid.replica.table.SharePart;
import dev.braid.replica.table.TableFetch;
import dev.braid.replica.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Fetches the tables that a run must be filled with before its first window, from the trios that feed them or from baselines. */
final class TableSeeds {
    /** As with a snapshot, what catch-up hasn't brought by then is hurried. */
    private static final long HURRY_NANOS = 3_000_000_000L;

    private record Share(TableBranch table, String trio, TableFetch fetch) {}

    private final Assignment assignment;
    private final long startNanos;
    private final List<Share> shares = new ArrayList<>();
    private final BaselineSeeds baselines;

    /** There are none for an origin whose state has its tables. */
    TableSeeds(Assignment assignment, Origin origin, TableFetch.Listener listener) {
        this.assignment = assignment;
        startNanos = assignment.context.loop().nanos();
        long window = origin.state().window();
        baselines = new BaselineSeeds(assignment, origin.baselines(), listener::partArrived, () -> {
            assignment.baselines.failed(origin.baselines());
            listener.gone(0);
        });
        if (!origin.state().isEmpty()) return;
        QueryPlan plan = assignment.query().plan();
        for (TableBranch table : assignment.tables)
            for (String trio : assignment.zonesFeeding(table.edgeFromSites(plan))) {
                var name = TableName.of(assignment.code.useOf(table), table.branch(), trio);
                String stream = Objects.requireNonNull(plan.stages().get(table.siteStage()).stream());
                // Even at its first window, a table has the older rows that its reader has waited for.
                var asOf = new AsOf(
                        Math.max(window, name.firstWindow()),
                        plan.latenessWindows(table.siteStage()) - table.latenessOfShares(plan));
                long firstRows = assignment.dataflow().firstRows(trio, stream) - table.latenessOfShares(plan);
                if (asOf.arrivedBefore() <= Math.max(name.firstWindow(), firstRows)) continue;
                var fetch = new TableFetch(
                        assignment.context.streams(),
                        name,
                        asOf,
                        producer(table, trio).senders(),
                        listener);
                shares.add(new Share(table, trio, fetch));
            }
    }

    boolean isDone() {
        return shares.isEmpty() && baselines.isDone();
    }

    /** Call now and then. */
    void persist() {
        baselines.persist(assignment.baselines.mayReplayAll());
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
        if (baselines.poll() instanceof Computation.Seed seed) seeds.add(seed);
        for (Share share : List.copyOf(shares)) {
            for (SharePart part = share.fetch().poll();
                    part != null;
                    part = share.fetch().poll()) seeds.add(seed(share.table(), part));
            if (!share.fetch().isDone()) continue;
            share.fetch().close();
            shares.remove(share);
        }
        return seeds;
    }

    void addHoldUps(Set<String> sites) {
        baselines.addHoldUps(sites);
        for (Share share : shares)
            sites.addAll(producer(share.table(), share.trio()).sites());
    }

    void close() {
        baselines.close();
        for (Share share : shares) share.fetch().close();
        shares.clear();
    }

    private static Computation.Seed seed(TableBranch table, SharePart part) {
        return new Computation.Seed(table.operator(), true, part::rows);
    }

    private Producer producer(TableBranch table, String trio) {
        return assignment
                .dataflow()
                .producers(assignment.query(), table.siteStage(), trio, table.stage())
                .getFirst();
    }
}
