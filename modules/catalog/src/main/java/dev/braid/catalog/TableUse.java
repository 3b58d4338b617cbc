package dev.braid.catalog;

import dev.braid.cluster.Site;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.StageTable;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table that one LATEST or long window of a version reads. A table with shares needs no more. For any other:
 *
 * @param baseline where a replica with no state starts, and any new version that reads the table
 * @param proposed a later one, which takes its place once two nodes keep it
 * @param reserves for the sites that are left out, the baselines from before they went. A site that returns is counted from there.
 * @param slices how many its stage had when the version stopped, or 0
 * @param lostShares by trio, the window at which a share began again. It is fixed for a version, so all its replicas read the same rows.
 */
public record TableUse(
        int stage,
        int operator,
        Table table,
        @Nullable Baseline baseline,
        @Nullable Baseline proposed,
        List<Baseline> reserves,
        int slices,
        SortedMap<String, Long> lostShares) {
    public TableUse {
        reserves = Objects.requireNonNullElse(reserves, List.of());
        lostShares = Objects.requireNonNullElse(lostShares, Collections.emptySortedMap());
    }

    /** From the table's beginning. */
    public static TableUse of(StageTable latest, Table table) {
        Baseline baseline = table.hasShares() ? null : Baseline.beginning(table, latest.regional());
        return new TableUse(
                latest.stage(), latest.operator(), table, baseline, null, List.of(), 0, Collections.emptySortedMap());
    }

    public boolean isAt(int otherStage, int otherOperator) {
        return stage == otherStage && operator == otherOperator;
    }

    public TableUse with(@Nullable Baseline current, @Nullable Baseline next, List<Baseline> earlier) {
        return new TableUse(stage, operator, table, current, next, earlier, slices, lostShares);
    }

    public TableUse inSlices(int count) {
        return new TableUse(stage, operator, table, baseline, proposed, reserves, count, lostShares);
    }

    /** For a version that is made now: with the shares as these trios keep them. */
    public TableUse withSharesOf(List<TrioInput> inputs) {
        var lost = new TreeMap<String, Long>();
        for (TrioInput input : inputs)
            if (input.sharesLostBefore().get(table.shareKey()) instanceof Long window) lost.put(input.trio(), window);
        return new TableUse(stage, operator, table, baseline, proposed, reserves, slices, lost);
    }

    /** The first window whose changes a trio's share holds. */
    public long firstWindowAt(String trio) {
        return lostShares.getOrDefault(trio, table.firstWindow());
    }

    /** The trios whose lost rows would count in a window. Panes outlive a loss, unless they fill a LATEST. */
    public Stream<String> triosLacking(QueryPlan plan, long window) {
        return lostShares.keySet().stream()
                .filter(trio -> !table.isOfPanes()
                        || !in(plan).fills().isEmpty()
                        || rollup(plan).keptFrom(window) < firstWindowAt(trio));
    }

    /** Those that a later version can begin from. */
    public Stream<Baseline> starts() {
        return Stream.concat(Stream.ofNullable(baseline), reserves.stream());
    }

    /** The one that a left-out site's return would go back to. */
    public Optional<Baseline> reserveOf(String site, List<String> leftOut) {
        return starts().min(Baseline.forReturnOf(site, leftOut));
    }

    public List<Baseline.Checkpoint> checkpoints() {
        return Stream.concat(Stream.ofNullable(proposed), starts())
                .flatMap(kept -> kept.checkpoints().stream())
                .toList();
    }

    public StageTable in(QueryPlan plan) {
        return StageTable.all(plan).stream()
                .filter(read -> isAt(read.stage(), read.operator()))
                .findFirst()
                .orElseThrow();
    }

    /** Only for panes. */
    public Rollup rollup(QueryPlan plan) {
        return ((Operator.Panes) Program.decode(plan.stages().get(stage).program())
                        .operators()
                        .get(operator))
                .rollup();
    }

    /** Whether a site's rows can reach the table in a plan. */
    public boolean isFedBy(Site site, QueryPlan plan) {
        return StageTable.sources(plan, stage, operator).stream()
                .anyMatch(source -> Zones.reads(Query.NEXT_ID, source, site));
    }
}
