package dev.braid.control.table;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.ReplayStart;
import dev.braid.replica.Replicas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves each version's baselines up to its replicas' checkpoints, and keeps them on two nodes. A baseline is never later than what the
 * consoles still need, so whatever happens to the version next can start from it.
 */
public final class Baselines {
    /** A checkpoint that both twins have needs no copying, which is worth starting this much earlier. */
    private static final long SECOND_COPY_WINDOWS = 90;

    /** How long a baseline waits for a second console node to have the results. A site that is left out loses its rows since the baseline meanwhile. */
    private static final long ONE_CONSOLE_WINDOWS = 30;

    private record Found(List<Checkpoint> checkpoints, long fromWindow) {}

    private final ClusterView view;
    private final ClusterState state;
    private final CheckpointHolders holders;

    public Baselines(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
        holders = new CheckpointHolders(view, state);
    }

    /** A change that is under way has been judged by the baselines as they are. */
    public void advance(Draft draft) {
        draft.queries.replaceAll(
                version -> version.hasUnboundedHistory() && state.catalog().keepsTables(version)
                        ? version.withTables(secured(isBeingChanged(version) ? version.tables() : advanced(version)))
                        : version);
    }

    private boolean isBeingChanged(Query version) {
        return state.findHandover(version.name()) instanceof Handover handover && !handover.isReplan();
    }

    /** Whether a version's replicas have nothing more to give its baselines. */
    public boolean areSettled(Query version) {
        return !version.hasUnboundedHistory()
                || advanced(version).stream()
                        .allMatch(use ->
                                use.proposed() == null && version.tables().contains(use));
    }

    /** The oldest input that a version's baselines need. */
    public static long inputNeeded(Query version) {
        return version.tables().stream()
                .map(TableUse::baseline)
                .filter(Objects::nonNull)
                .mapToLong(Baseline::inputFromWindow)
                .min()
                .orElse(Query.OPEN);
    }

    /** The proposals of a version's tables are made and accepted together, since one table may feed another. */
    private List<TableUse> advanced(Query version) {
        List<TableUse> uses = version.tables().stream()
                .map(use -> withoutStaleReserves(version, use))
                .toList();
        List<Checkpoint> proposed = uses.stream()
                .filter(use -> use.proposed() != null)
                .flatMap(use -> Objects.requireNonNull(use.proposed()).checkpoints().stream())
                .filter(checkpoint -> checkpoint.partition().query() == version.id())
                .toList();
        boolean hasProposal = uses.stream().anyMatch(use -> use.proposed() != null);

        if (!hasProposal || !proposed.stream().allMatch(holders::canBeFetched)) return withProposals(version, uses);
        if (!proposed.stream().allMatch(holders::isSafe)) return uses;
        return uses.stream()
                .map(use -> use.proposed() == null ? use : use.with(use.proposed(), null, use.reserves()))
                .toList();
    }

    private TableUse withoutStaleReserves(Query version, TableUse use) {
        long kept = state.catalog().inputKeptFrom(version.plan());
        return use.with(
                use.baseline(),
                use.proposed(),
                use.reserves().stream()
                        .filter(reserve -> reserve.inputFromWindow() >= kept)
                        .toList());
    }

    private List<TableUse> withProposals(Query version, List<TableUse> uses) {
        long safe = Math.min(
                version.endWindow(), Lag.resultsSafeBefore(view, state.topology(), version, ONE_CONSOLE_WINDOWS));

        var later = new HashMap<TableUse, Found>();
        long needed = mayBeTakenBack(version, safe)
                ? 0
                : new ReplayStart(version.plan()).ofInput(safe, (stage, operator, window) -> {
                    TableUse use = version.tableAt(stage, operator);
                    if (!(use.baseline() instanceof Baseline baseline)) return window;
                    List<Checkpoint> found = ofOneWindow(version, use, window);
                    if (found == null || firstWindow(found, window) <= baseline.fromWindow())
                        return baseline.fromWindow();
                    // With no site to feed it, only its input need move on.
                    if (found.isEmpty() && window < baseline.fromWindow() + SECOND_COPY_WINDOWS / 2)
                        return baseline.fromWindow();
                    later.put(use, new Found(found, firstWindow(found, window)));
                    return firstWindow(found, window);
                });

        return uses.stream()
                .map(use -> {
                    Found found = later.get(version.tableAt(use.stage(), use.operator()));
                    return use.with(
                            use.baseline(),
                            found == null ? null : next(version, use, found.checkpoints(), found.fromWindow(), needed),
                            use.reserves());
                })
                .toList();
    }

    /**
     * Its checkpoints would go with it. That can't be once a console has had one of its windows, or no earlier version runs. Console nodes store
     * windows behind an unfinished version too, but no console has had those.
     */
    private boolean mayBeTakenBack(Query version, long safeBefore) {
        List<Query> chain = state.chain(version.name());
        if (safeBefore <= version.firstWindow()
                && !(version.isOpen() && chain.size() == 1 && safeBefore == version.firstWindow())) return true;
        return chain.stream()
                .anyMatch(earlier -> earlier.id() < version.id()
                        && Lag.nextResult(view, state.topology(), earlier) < earlier.endWindow());
    }

    private static long firstWindow(List<Checkpoint> checkpoints, long otherwise) {
        return checkpoints.stream().mapToLong(Checkpoint::window).min().orElse(otherwise);
    }

    private Baseline next(Query version, TableUse use, List<Checkpoint> found, long from, long inputFrom) {
        Baseline last = Objects.requireNonNull(use.baseline());
        Stream<Checkpoint> parked =
                parkedZones(version, use).stream().flatMap(zone -> parked(version, use, zone, from).stream());
        List<String> leftOut = version.leftOutSites().stream()
                .filter(name ->
                        state.topology().findSite(name) instanceof Site site && use.isFedBy(site, version.plan()))
                .toList();
        return new Baseline(
                from,
                from,
                Math.max(version.inputFromWindow(), inputFrom),
                last.regional(),
                Stream.concat(found.stream(), parked).toList(),
                Stream.concat(last.lackingSites().stream(), leftOut.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                leftOut,
                last.replayable(),
                List.of(),
                last.missed());
    }

    /** The regions that a version leaves out whole, and of which its baseline has checkpoints. */
    private List<String> parkedZones(Query version, TableUse use) {
        if (!(use.baseline() instanceof Baseline baseline) || !baseline.regional()) return List.of();
        List<String> counted = Zones.of(state.topology(), version, use.stage());
        return baseline.checkpoints().stream()
                .map(Checkpoint::zone)
                .distinct()
                .filter(zone -> !counted.contains(zone))
                .toList();
    }

    /** Such a region's newest checkpoints. The replicas of the version before may still have later ones than the baseline. */
    private List<Checkpoint> parked(Query version, TableUse use, String zone, long newest) {
        List<Checkpoint> best = Objects.requireNonNull(use.baseline()).checkpointsFor(List.of(zone));
        for (Query earlier : state.chain(version.name()))
            for (TableUse same : earlier.tables()) {
                if (earlier.id() >= version.id()
                        || !same.table().equals(use.table())
                        || !Objects.requireNonNull(same.baseline()).regional()) continue;
                List<Checkpoint> found = ofZone(earlier, same, zone, newest);
                if (firstWindow(found, 0) > firstWindow(best, 0)) best = found;
            }
        return best;
    }

    /** Whether the version after one that has ended has yet to take the last checkpoints of a region that it leaves out. */
    public boolean awaitLastCheckpointsOf(Query ended) {
        return state.chain(ended.name()).stream()
                .filter(later -> later.id() > ended.id() && later.isOpen())
                .anyMatch(later -> later.tables().stream()
                        .anyMatch(use -> use.baseline() instanceof Baseline baseline
                                && baseline.fromWindow() < ended.endWindow()
                                && !Collections.disjoint(
                                        parkedZones(later, use), Zones.regions(state.topology(), ended.trios()))));
    }

    /** A sum can't take a change twice, and nor can a LATEST if it has other sites by then. */
    private @Nullable List<Checkpoint> ofOneWindow(Query version, TableUse use, long newest) {
        List<Checkpoint> found = checkpointsOf(version, use, newest);
        if (found == null) return null;
        long oldest = firstWindow(found, newest);
        return found.stream().allMatch(checkpoint -> checkpoint.window() == oldest)
                ? found
                : ofOneWindow(version, use, oldest);
    }

    /** Together they have the table's rows, as of windows up to {@code newest}. Null if some can't be had, and empty if no site feeds the table. */
    private @Nullable List<Checkpoint> checkpointsOf(Query version, TableUse use, long newest) {
        boolean regional = Objects.requireNonNull(use.baseline()).regional();
        List<String> zones = Zones.of(state.topology(), version, use.stage());
        var chosen = new ArrayList<Checkpoint>();
        for (String zone : zones) {
            List<Checkpoint> slices = ofZone(version, use, zone, newest);
            if (!regional && !slices.isEmpty()) return slices;
            if (regional && slices.isEmpty()) return null;
            chosen.addAll(slices);
        }
        return regional || zones.isEmpty() ? chosen : null;
    }

    /** One for each slice, or none. */
    private List<Checkpoint> ofZone(Query version, TableUse use, String zone, long newest) {
        Map<Partition, List<Replica>> slices =
                state.catalog().placement().ofZone(version.id(), use.stage(), zone).stream()
                        .filter(Replica::serving)
                        .collect(Collectors.groupingBy(Replica::partition, LinkedHashMap::new, Collectors.toList()));
        var chosen = new ArrayList<Checkpoint>();
        for (List<Replica> twins : slices.values())
            if (best(use, twins, newest) instanceof Checkpoint best) chosen.add(best);
        int all = state.catalog()
                .placement()
                .ranges(version.id(), use.stage(), zone)
                .size();
        return chosen.size() == all ? chosen : List.of();
    }

    /** Until a replica has passed its baseline, its table is a mixture of several windows. */
    private @Nullable Checkpoint best(TableUse use, List<Replica> twins, long newest) {
        long oldest = Objects.requireNonNull(use.baseline()).rightFromWindow();
        var nodes = new TreeMap<Long, List<NodeId>>();
        for (Replica twin : twins)
            if (view.report(ReplicaId.of(twin)) instanceof Replicas.Report report)
                for (long window : report.checkpoints())
                    if (window >= oldest && window <= newest)
                        nodes.computeIfAbsent(window, _ -> new ArrayList<>()).add(twin.node());

        return nodes.entrySet().stream()
                .max(Comparator.comparingLong(
                        held -> held.getKey() + (held.getValue().size() > 1 ? SECOND_COPY_WINDOWS : 0)))
                .map(held -> new Checkpoint(
                        twins.getFirst().partition(), use.operator(), held.getKey(), List.copyOf(held.getValue())))
                .orElse(null);
    }

    private List<TableUse> secured(List<TableUse> uses) {
        return uses.stream()
                .map(use -> use.with(
                        use.baseline() == null ? null : secured(use.baseline()),
                        use.proposed() == null ? null : secured(use.proposed()),
                        use.reserves().stream().map(this::secured).toList()))
                .toList();
    }

    private Baseline secured(Baseline baseline) {
        return baseline.with(
                baseline.checkpoints().stream().map(holders::withSpare).toList());
    }
}
