package dev.braid.replica.run;

import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.table.TableFetch;
import dev.braid.replica.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Fetches the tables that a run must be filled with before its first window, from every trio that feeds them. */
final class TableSeeds {
    private record Share(LatestTable table, String trio, TableFetch fetch) {}

    private final Assignment assignment;
    private final List<Share> shares = new ArrayList<>();

    /** None, for a run whose state has its tables. */
    TableSeeds(Assignment assignment) {
        this.assignment = assignment;
    }

    TableSeeds(Assignment assignment, long window, TableFetch.Listener listener) {
        this(assignment);
        for (LatestTable table : assignment.tables)
            for (String trio : assignment.zonesFeeding(edge(table))) {
                var name = TableName.of(assignment.query(), table, trio);
                if (window <= Math.max(name.firstWindow(), assignment.dataflow().firstSeal(trio))) continue;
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
        return shares.isEmpty();
    }

    /** Follows the catalog. */
    void connect() {
        for (Share share : shares)
            share.fetch().members(producer(share.table(), share.trio()).senders());
    }

    void urgent(boolean urgent) {
        for (Share share : shares) share.fetch().urgent(urgent);
    }

    List<Computation.Seed> takeArrived() {
        var seeds = new ArrayList<Computation.Seed>();
        for (Share share : List.copyOf(shares)) {
            for (byte[] part = share.fetch().poll();
                    part != null;
                    part = share.fetch().poll())
                seeds.add(
                        new Computation.Seed(share.table(), edge(share.table()).sliced(), part));
            if (!share.fetch().isDone()) continue;
            share.fetch().close();
            shares.remove(share);
        }
        return seeds;
    }

    void addHoldUps(Set<String> sites) {
        for (Share share : shares)
            sites.addAll(producer(share.table(), share.trio()).sites());
    }

    void close() {
        for (Share share : shares) share.fetch().close();
        shares.clear();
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
