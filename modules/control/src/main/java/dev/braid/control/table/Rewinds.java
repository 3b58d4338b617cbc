package dev.braid.control.table;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Baseline.Rewind;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ReplayStart;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a region that was left out whole back into a table by region, with all its rows. That takes only its parked checkpoints, and its
 * own trios' logs since. See journal/one-table.md.
 */
public final class Rewinds {
    /** A trio's input from a window on. */
    public record Need(String trio, long fromWindow) {}

    private final ClusterView view;
    private final ClusterState state;

    public Rewinds(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
    }

    /** What the rewinds in a version's baselines read. */
    public static List<Need> underWay(Query version, Topology topology, List<TrioInput> inputs) {
        return version.tables().stream()
                .flatMap(TableUse::starts)
                .flatMap(baseline -> baseline.rewinds().stream())
                .flatMap(rewind -> needs(version.plan(), rewind, topology, inputs))
                .toList();
    }

    /** What a site would read if it were resumed now, where a version leaves its region out whole. */
    public List<Need> toCome(Query version, String name) {
        var needs = new ArrayList<Need>();
        if (state.topology().findSite(name) instanceof Site site
                && !Zones.regions(state.topology(), version.trios()).contains(site.region())) {
            for (TableUse use : version.tables())
                if (use.baseline() instanceof Baseline baseline
                        && use.isFedBy(site, version.plan())
                        && rewindOf(site.region(), version.plan(), use, baseline) instanceof Rewind rewind
                        && canBeRead(version.plan(), rewind))
                    needs(
                                    version.plan(),
                                    rewind,
                                    state.topology(),
                                    state.catalog().inputs())
                            .forEach(needs::add);
        }
        return needs;
    }

    /** The reserves that a site's return would go back to, and whose input every log must therefore keep. */
    public List<Baseline> reservesFor(Query version, String site) {
        long kept = state.catalog().inputKeptFrom(version.plan());
        return version.tables().stream()
                .flatMap(use -> use
                        .reserveOf(site, version.leftOutSites())
                        .filter(reserve -> !reserve.skippedSites().contains(site) && reserve.inputFromWindow() >= kept)
                        .filter(_ -> !wouldBringBack(version, use, site))
                        .stream())
                .toList();
    }

    /** Whether a site's return would give a table all of its rows with no other region's input. */
    private boolean wouldBringBack(Query version, TableUse use, String name) {
        String region = state.topology().site(name).region();
        return use.baseline() instanceof Baseline baseline
                && !Zones.regions(state.topology(), version.trios()).contains(region)
                && !lackedBy(baseline.checkpointsFor(List.of(region))).contains(name)
                && rewindOf(region, version.plan(), use, baseline) instanceof Rewind rewind
                && canBeRead(version.plan(), rewind);
    }

    /** Whether a version with this plan can make the rewinds that a baseline has. */
    public boolean canBeFollowed(QueryPlan plan, TableUse use, Baseline baseline) {
        return baseline.rewinds().stream()
                .allMatch(rewind -> runsAlone(plan, use, use.stage()) && canBeRead(plan, rewind));
    }

    /** The baseline with a rewind for each region of these trios whose rows that would bring back. It then serves the region's other sites too. */
    Baseline complete(Baseline baseline, QueryPlan plan, TableUse use, List<String> trios) {
        Baseline completed = baseline;
        for (String region : Zones.regions(state.topology(), trios)) {
            List<String> regained = baseline.lackingSites().stream()
                    .filter(name -> state.topology().findSite(name) instanceof Site site
                            && site.region().equals(region))
                    .filter(site ->
                            !lackedBy(baseline.checkpointsFor(List.of(region))).contains(site))
                    .toList();
            if (!regained.isEmpty()
                    && rewindOf(region, plan, use, baseline) instanceof Rewind rewind
                    && canBeRead(plan, rewind)) completed = completed.rewinding(rewind, regained);
        }
        return completed;
    }

    /** A region with no checkpoints starts where the table did. */
    private @Nullable Rewind rewindOf(String region, QueryPlan plan, TableUse use, Baseline baseline) {
        if (!baseline.regional() || !runsAlone(plan, use, use.stage())) return null;
        Table table = use.table();
        List<Checkpoint> parked = baseline.checkpointsFor(List.of(region));
        if (parked.isEmpty()) return new Rewind(region, table.firstSeenIn(), table.inputFromWindow());
        LongSummaryStatistics windows =
                parked.stream().mapToLong(Checkpoint::window).summaryStatistics();
        if (table.isOfPanes() && windows.getMin() < windows.getMax()) return null;
        if (!(writerOf(parked) instanceof Query writer)) return null;
        long inputFrom = new ReplayStart(plan)
                .ofInput(
                        Long.MAX_VALUE / 2,
                        (stage, operator, window) -> use.isAt(stage, operator) ? windows.getMin() : window);
        long longerWait = new LatePaths(plan).carries(use.stage(), use.operator())
                ? Math.max(0, plan.latenessWindows() - writer.plan().latenessWindows())
                : 0;
        return new Rewind(region, windows.getMin(), inputFrom).replayingMore(longerWait, table);
    }

    /** Whether a stage needs nothing of other regions, and no other table. Neither can be had as it was back then. */
    private static boolean runsAlone(QueryPlan plan, TableUse use, int stage) {
        Stage spec = plan.stages().get(stage);
        return switch (spec.scope()) {
            case SITE -> spec.keyedTable() == null;
            case REGION ->
                StageTable.all(plan).stream()
                                .allMatch(table -> table.stage() != stage || use.isAt(stage, table.operator()))
                        && spec.inputs().stream()
                                .allMatch(edge -> edge.sameRegion() && runsAlone(plan, use, edge.from()));
            case GLOBAL, FINAL -> false;
        };
    }

    /** The sites that lacked rows when a region's checkpoints were written. */
    private Set<String> lackedBy(List<Checkpoint> checkpoints) {
        if (!(writerOf(checkpoints) instanceof Query writer)) return Set.of();
        var sites = new HashSet<>(writer.leftOutSites());
        sites.addAll(writer.sitesLackingInTables());
        return sites;
    }

    private @Nullable Query writerOf(List<Checkpoint> ofOneRegion) {
        return ofOneRegion.isEmpty()
                ? null
                : state.findQuery(ofOneRegion.getFirst().partition().query());
    }

    private boolean canBeRead(QueryPlan plan, Rewind rewind) {
        return needs(plan, rewind, state.topology(), state.catalog().inputs())
                .allMatch(need -> need.fromWindow()
                        >= Math.max(
                                state.catalog().safeBeforeWindow(List.of(need.trio())),
                                Lag.keptFrom(view, state.topology().trio(need.trio()))));
    }

    private static Stream<Need> needs(QueryPlan plan, Rewind rewind, Topology topology, List<TrioInput> inputs) {
        List<String> read = Zones.trios(topology, plan);
        return inputs.stream()
                .filter(feed -> read.contains(feed.trio())
                        && Zones.regions(topology, List.of(feed.trio())).contains(rewind.region()))
                .map(feed ->
                        new Need(feed.trio(), Math.max(rewind.inputFromWindow(), feed.firstWindowOf(topology, plan))));
    }
}
