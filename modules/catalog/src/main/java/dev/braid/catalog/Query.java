package dev.braid.catalog;

import dev.braid.cluster.Topology;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. Its plan and its sites never change, so a frame depends on the id and the window alone. It
 * answers for its name from {@code firstWindow} up to {@code endWindow}, which is {@link #OPEN} until it has ended.
 *
 * @param holdWindow the version is about to end: until {@code endWindow} is fixed, consoles get no window from this one on
 * @param inputFromWindow earlier input counts as empty; a version that only changes the sites inherits it
 * @param trios those whose rows count, sorted
 * @param leftOutSites the suspended sites whose rows would otherwise count, sorted
 */
public record Query(
        long id,
        String name,
        String sql,
        QueryPlan plan,
        long firstWindow,
        long endWindow,
        @Nullable String stoppedBecause,
        long holdWindow,
        long inputFromWindow,
        List<String> trios,
        List<String> leftOutSites) {
    /** Stands for a window that has not been set. */
    public static final long OPEN = Long.MAX_VALUE;

    /** A query with no past and no end, over every trio that it can need. */
    public static Query of(long id, String name, String sql, QueryPlan plan, long firstWindow, Topology topology) {
        return new Query(
                id,
                name,
                sql,
                plan,
                firstWindow,
                OPEN,
                null,
                OPEN,
                firstWindow,
                Zones.trios(topology, plan),
                List.of());
    }

    public Query holdingAt(long window) {
        return new Query(
                id,
                name,
                sql,
                plan,
                firstWindow,
                endWindow,
                stoppedBecause,
                window,
                inputFromWindow,
                trios,
                leftOutSites);
    }

    /** This version with its end fixed, and nothing held any more. */
    public Query endingAt(long window, @Nullable String stoppedBecause) {
        return new Query(
                id, name, sql, plan, firstWindow, window, stoppedBecause, OPEN, inputFromWindow, trios, leftOutSites);
    }

    public int finalStage() {
        return plan.stages().size() - 1;
    }

    public Partition finalPartition() {
        return new Partition(id, finalStage(), "", 0, 1);
    }

    /** Whether the final stage reads this partition of the query. */
    public boolean feedsFinalStage(Partition partition) {
        return partition.query() == id
                && plan.stages().getLast().inputs().stream().anyMatch(edge -> edge.from() == partition.stage());
    }

    public boolean isOpen() {
        return endWindow == OPEN;
    }
}
