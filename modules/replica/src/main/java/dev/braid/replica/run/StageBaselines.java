package dev.braid.replica.run;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.operators.plan.ReplayStart;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How a run of a stage with unbounded history starts with no state: from the catalog's baselines, or from its tables' beginning. */
final class StageBaselines {
    /** Baselines that no holder gave are tried again after this long, in case a disk has come back. */
    private static final long RETRY_NANOS = 60_000_000_000L;

    private final Assignment assignment;
    private final ReplayStart replay;
    private Map<Integer, Baseline> failed = Map.of();
    private long failedNanos;

    StageBaselines(Assignment assignment) {
        this.assignment = assignment;
        replay = new ReplayStart(assignment.query().plan());
    }

    /** Null if no start is right by {@code target}. */
    @Nullable
    Origin originFor(long target) {
        Map<Integer, Baseline> named = named();
        if (!hasFailed(named) && target >= firstRight()) return origin(named, target);
        return mayReplayAll() ? origin(beginnings(), target) : null;
    }

    /** The first window at which a run from the baselines can be right. */
    long firstRight() {
        Map<Integer, Baseline> named = named();
        // Seen from window 0, a table is needed as many windows earlier as the output looks back on it. One that only
        // feeds another
        // is needed from that one's baseline on, and the placer has seen to that.
        long[] shortfall = {0};
        replay.ofStage(assignment.partition.stage(), 0, (_, operator, window) -> {
            if (!(named.get(operator) instanceof Baseline baseline)) return window;
            if (window <= 0 && !baseline.isBeginning())
                shortfall[0] = Math.max(shortfall[0], baseline.rightFromWindow() - window);
            return baseline.fromWindow();
        });
        return shortfall[0];
    }

    /** States from before this window are of no more use. */
    long newestWindow() {
        return named().values().stream()
                .mapToLong(Baseline::rightFromWindow)
                .max()
                .orElse(0);
    }

    /** Whether the kept input alone gives the same tables. */
    boolean mayReplayAll() {
        Query query = assignment.query();
        Catalog catalog = assignment.dataflow().catalog();
        long kept = Math.min(
                catalog.safeBeforeWindow(query.trios()), catalog.historyWholeFrom(assignment.liveEdge(), query.plan()));
        return named().values().stream().allMatch(Baseline::replayable) && query.inputFromWindow() >= kept;
    }

    void failed(Map<Integer, Baseline> baselines) {
        failed = baselines;
        failedNanos = assignment.context.loop().nanos();
    }

    private boolean hasFailed(Map<Integer, Baseline> named) {
        return !named.isEmpty()
                && named.equals(failed)
                && assignment.context.loop().nanos() - failedNanos < RETRY_NANOS;
    }

    private Origin origin(Map<Integer, Baseline> baselines, long target) {
        long start = replay.ofStage(
                assignment.partition.stage(),
                target,
                (_, operator, window) ->
                        baselines.get(operator) instanceof Baseline baseline ? baseline.fromWindow() : window);
        return new Origin(Snapshot.empty(Math.max(assignment.query().inputFromWindow(), start)), baselines);
    }

    private Map<Integer, Baseline> named() {
        var named = new TreeMap<Integer, Baseline>();
        for (TableUse use : assignment.tableUses())
            if (use.baseline() instanceof Baseline baseline)
                named.put(use.operator(), baseline.in(assignment.partition.zone()));
        return named;
    }

    private Map<Integer, Baseline> beginnings() {
        var beginnings = new TreeMap<Integer, Baseline>();
        for (TableUse use : assignment.tableUses())
            if (use.baseline() != null) beginnings.put(use.operator(), Baseline.beginning(use.table(), false));
        return beginnings;
    }
}
