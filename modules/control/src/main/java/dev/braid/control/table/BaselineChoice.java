package dev.braid.control.table;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.MissedArrivals;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ReplayStart;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the baselines that a new version starts from, among those of all the versions that read its tables. It takes the newest that lacks
 * no site that counts, or else the table's beginning while that input is kept. Failing both, its windows will name the sites that it lacks.
 */
final class BaselineChoice {
    /** A baseline, and the version that has it. */
    private record Offer(Baseline baseline, Query owner) {}

    private final ClusterState state;
    private final CheckpointHolders holders;
    private final Rewinds rewinds;
    private final @Nullable Query follows;
    private final QueryPlan plan;
    private final List<String> trios;

    /** At their beginnings. */
    private final List<TableUse> tables;

    private final Set<String> regions;
    private final List<Site> leftOut;

    private final long keptFrom;
    private final long historyFrom;

    BaselineChoice(
            ClusterView view,
            ClusterState state,
            Draft draft,
            @Nullable Query follows,
            QueryPlan plan,
            List<String> trios,
            List<TableUse> tables) {
        this.tables = tables;
        this.state = state;
        this.follows = follows;
        this.plan = plan;
        this.trios = trios;
        holders = new CheckpointHolders(view, state);
        rewinds = new Rewinds(view, state);

        Topology topology = state.topology();
        regions = Zones.regions(topology, trios);
        leftOut = Zones.trios(topology, plan).stream()
                .filter(trio -> draft.isOpened(trio) && !trios.contains(trio))
                .map(trio -> topology.site(topology.trio(trio).site()))
                .distinct()
                .toList();
        historyFrom = state.catalog().historyWholeFrom(Windows.of(view.millis()), plan);
        keptFrom = keptFrom(view, state, plan, trios);
    }

    /** The oldest input that the logs still have, or 0 if they have all. A table may begin before the cluster did, for a query that waits. */
    static long keptFrom(ClusterView view, ClusterState state, QueryPlan plan, List<String> trios) {
        long oldest = Math.max(
                Math.min(
                        state.catalog().inputKeptFrom(plan),
                        state.oldestInput(Windows.of(view.millis()), plan.latenessWindows())),
                Lag.keptFrom(view, state.catalog(), plan, trios));
        return oldest <= state.catalog().firstInput() ? 0 : oldest;
    }

    /**
     * A table's first changes count earlier input as empty, so a version that computes those reads
     * none. If another table needs that input, the first gets more rows, and so is another table, which it may have only if no other query reads that.
     */
    TableChoice.Outcome start(long firstWindow, long wishedInputFrom) {
        TableChoice.Outcome outcome = startReading(tables, firstWindow, wishedInputFrom);
        OptionalLong earliest = tables.stream()
                .filter(overreadIn(outcome))
                .mapToLong(use -> use.table().inputFromWindow())
                .max();
        if (earliest.isEmpty()) return outcome;
        outcome = startReading(tables, firstWindow, Math.max(wishedInputFrom, earliest.getAsLong()));
        if (!(outcome instanceof TableChoice.Start start)) return outcome;
        List<TableUse> overread = tables.stream().filter(overreadIn(start)).toList();
        if (overread.isEmpty()) return start;

        return startReading(
                tables.stream()
                        .map(use -> overread.contains(use) ? withInputFrom(use, start.inputFromWindow()) : use)
                        .toList(),
                firstWindow,
                start.inputFromWindow());
    }

    private TableUse withInputFrom(TableUse use, long window) {
        Table table = use.table();
        long inputFrom = Math.max(window, table.firstWindow() - lookBack(use));
        return TableUse.of(use.in(plan), new Table(table.id(), table.firstWindow(), inputFrom, null));
    }

    /** The tables whose changes a version would compute from input that they don't count. */
    private Predicate<TableUse> overreadIn(TableChoice.Outcome outcome) {
        return use -> outcome instanceof TableChoice.Start start
                && !use.table().isOfPanes()
                && at(start.tables(), use.stage(), use.operator()).baseline() instanceof Baseline baseline
                && start.inputFromWindow() < use.table().inputFromWindow()
                && Math.max(baseline.fromWindow() - 1, use.table().firstWindow()) - lookBack(use)
                        < use.table().inputFromWindow();
    }

    private long lookBack(TableUse use) {
        return LookBack.ofChanges(plan, use.stage(), use.operator());
    }

    private TableChoice.Outcome startReading(List<TableUse> uses, long firstWindow, long wishedInputFrom) {
        var chosen = new LinkedHashMap<TableUse, Offer>();
        var lacking = new ArrayList<TableUse>();
        long needed = new ReplayStart(plan).ofInput(firstWindow, (stage, operator, window) -> {
            TableUse use = at(uses, stage, operator);
            if (use.baseline() == null) return window;
            if (choose(use, window) instanceof Offer offer) chosen.put(use, offer);
            else if (!canBeRead(use.baseline())) lacking.add(use);
            return baselineOf(use, chosen).fromWindow();
        });
        if (!lacking.isEmpty())
            return new TableChoice.Obstacle("no checkpoint of a LATEST table from before window " + firstWindow
                    + " can be reached with the input since, so the table would lose rows;"
                    + (plan.latenessWindows() > 0 ? " allow less lateness, keep input for longer," : "")
                    + " wait for its replicas, or drop the queries that read it first");

        for (TableUse use : uses)
            if (use.baseline() != null && !isKept(baselineOf(use, chosen)))
                for (String site : leftOutOf(use))
                    if (follows != null && !follows.leftOutSites().contains(site) && !state.hasGivenUp(site))
                        return new TableChoice.Obstacle(
                                "a table over sums is still being filled from raw history, which can't be held for the return of "
                                        + site + "; wait, or give that site's rows up with a forced suspension");

        long inputFrom = wishedInputFrom;
        for (TableUse use : uses) {
            if (use.baseline() == null) continue;
            inputFrom =
                    Math.min(inputFrom, Math.max(needed, baselineOf(use, chosen).inputFromWindow()));
            for (Baseline.Rewind rewind : baselineOf(use, chosen).rewinds())
                inputFrom = Math.min(inputFrom, rewind.inputFromWindow());
            // With the same input as the owner's, it can do without the checkpoints for as long as the owner could.
            if (chosen.get(use) instanceof Offer(Baseline baseline, Query owner)
                    && baseline.replayable()
                    && owner.inputFromWindow() >= keptFrom) inputFrom = Math.min(inputFrom, owner.inputFromWindow());
        }

        var started = new ArrayList<TableUse>();
        for (TableUse use : uses)
            started.add(
                    use.baseline() == null
                            ? use
                            : use.with(taken(use, chosen.get(use), inputFrom), null, reserves(use, chosen)));
        return new TableChoice.Start(plan, inputFrom, Math.max(inputFrom, needed), List.copyOf(started));
    }

    /** How many windows later than {@code firstWindow} a version would have to begin for baselines to be old enough. */
    long shortfall(long firstWindow) {
        long[] most = {0};
        new ReplayStart(plan).ofInput(firstWindow, (stage, operator, window) -> {
            TableUse use = at(tables, stage, operator);
            if (use.baseline() == null) return window;
            Baseline oldest = offers(use)
                    .map(Offer::baseline)
                    .filter(this::isExact)
                    .min(Comparator.comparingLong(Baseline::rightFromWindow))
                    .orElse(use.baseline());
            most[0] = Math.max(most[0], oldest.rightFromWindow() - window);
            return Long.MAX_VALUE / 2;
        });
        return most[0];
    }

    private static TableUse at(List<TableUse> uses, int stage, int operator) {
        return uses.stream()
                .filter(use -> use.isAt(stage, operator))
                .findFirst()
                .orElseThrow();
    }

    private static Baseline baselineOf(TableUse use, Map<TableUse, Offer> chosen) {
        return chosen.get(use) instanceof Offer offer ? offer.baseline() : Objects.requireNonNull(use.baseline());
    }

    /** Null for the table's beginning. */
    private @Nullable Offer choose(TableUse use, long rightFrom) {
        Offer best = offers(use)
                .filter(offer -> offer.baseline().rightFromWindow() <= rightFrom)
                .min(Comparator.comparing(Offer::baseline, Baseline.byGapsBesides(leftOutNames()))
                        .thenComparing(offer -> !hasSameLatests(use, offer))
                        .thenComparing(offer -> !waitsAlike(offer))
                        .thenComparing(offer -> !hasLeftOutAlike(use, offer))
                        .thenComparingInt(offer -> offer.baseline().rewinds().size())
                        .thenComparingLong(offer -> -offer.baseline().fromWindow()))
                .orElse(null);
        if (best == null || !isKept(Objects.requireNonNull(use.baseline()))) return best;
        return isExact(best.baseline())
                        && hasSameLatests(use, best)
                        && waitsAlike(best)
                        && best.baseline().rewinds().isEmpty()
                ? best
                : null;
    }

    /** Readers that do without the same sites must stop counting them at the same window, so the later one follows the first. */
    private boolean hasLeftOutAlike(TableUse use, Offer offer) {
        return offer.owner().leftOutSites().containsAll(leftOutOf(use));
    }

    /** Whether the tables that the owner's rows were made from are the new version's too. */
    private boolean isBuiltAlike(TableUse use, Offer offer, Predicate<Table> counts) {
        return tables.stream()
                .filter(below -> below.in(plan).fills().contains(use.in(plan).id()))
                .map(TableUse::table)
                .filter(counts)
                .allMatch(below -> offer.owner().tables().stream()
                        .anyMatch(its -> its.table().equals(below)));
    }

    /** New panes may begin too late to rebuild a table from, so they don't count. */
    private boolean hasSameLatests(TableUse use, Offer offer) {
        return isBuiltAlike(use, offer, below -> !below.isOfPanes());
    }

    private boolean waitsAlike(Offer offer) {
        return offer.owner().plan().latenessWindows() == plan.latenessWindows();
    }

    /**
     * A version that waits longer gets a late row so many windows sooner, so it goes back for those that the owner had yet to get. If that
     * input has gone, it reads their arrivals alone, and begins later.
     */
    private Offer offer(TableUse use, Baseline baseline, Query owner) {
        long firstInput = baseline.fromWindow() - 1;
        long lackedFrom = baseline.lacksArrivalsFrom(owner.plan().latenessWindows());
        long gotFrom = firstInput + plan.latenessWindows();
        long sooner = Math.min(
                gotFrom - lackedFrom, baseline.fromWindow() - use.table().firstSeenIn());
        Baseline plain = baseline.missing(null);
        if (sooner <= 0 || !new LatePaths(plan).carries(use.stage(), use.operator())) return new Offer(plain, owner);
        Baseline replayed = plain.replayingMore(sooner, use.table());
        var missed = new MissedArrivals(firstInput, lackedFrom, gotFrom);
        return new Offer(
                canBeRead(replayed) || !baseline.rewinds().isEmpty() || wouldSpill(missed, use)
                        ? replayed
                        : baseline.missing(missed),
                owner);
    }

    /** Whether the same frames would bring another of its tables rows that arrived before that one began. */
    private boolean wouldSpill(MissedArrivals missed, TableUse use) {
        List<Stage> sources = StageTable.sources(plan, use.stage(), use.operator());
        return tables.stream()
                .anyMatch(other -> !other.table().isOfPanes()
                        && other.table().firstWindow() > missed.arrivedFrom()
                        && other.table().firstWindow() < missed.takenBy()
                        && !Collections.disjoint(sources, StageTable.sources(plan, other.stage(), other.operator())));
    }

    private Stream<Offer> offers(TableUse use) {
        return known(use)
                .filter(offer -> !offer.baseline().isBeginning() && canBeRead(offer.baseline()))
                .filter(offer ->
                        offer.baseline().checkpointsFor(regions).stream().allMatch(holders::canBeFetched));
    }

    /** Those of all the table's readers. A region's stage can't pick its own keys out of a table that was kept for all regions. */
    private Stream<Offer> known(TableUse use) {
        boolean regional = Objects.requireNonNull(use.baseline()).regional();
        return state.catalog().queries().stream()
                .filter(owner -> owner.hasUnboundedHistory() && state.catalog().keepsTables(owner))
                .flatMap(owner -> baselinesOf(owner, use.table()).map(baseline -> offer(use, baseline, owner)))
                .filter(offer ->
                        offer.baseline().isBeginning() || offer.baseline().regional() || !regional)
                .filter(offer -> rewinds.canBeFollowed(plan, use, offer.baseline()))
                .map(offer -> new Offer(rewinds.complete(offer.baseline(), plan, use, trios), offer.owner()));
    }

    private Stream<Baseline> baselinesOf(@Nullable Query version, Table table) {
        return Stream.ofNullable(version)
                .flatMap(owner -> owner.tables().stream())
                .filter(use -> use.table().equals(table))
                .flatMap(TableUse::starts);
    }

    private boolean isKept(Baseline baseline) {
        return baseline.inputFromWindow() >= keptFrom;
    }

    /** Raw history can take hours to replay, so it serves only where the logs can't. */
    private boolean canBeRead(Baseline baseline) {
        return isKept(baseline) || baseline.inputFromWindow() >= historyFrom;
    }

    private boolean isExact(Baseline baseline) {
        return leftOutNames().containsAll(baseline.lackingSites());
    }

    private List<String> leftOutNames() {
        return leftOut.stream().map(Site::name).toList();
    }

    /** Those that would feed a table. */
    private List<String> leftOutOf(TableUse use) {
        return leftOut.stream()
                .filter(site -> use.isFedBy(site, plan))
                .map(Site::name)
                .toList();
    }

    /** The new version's own copy of what was chosen. */
    private Baseline taken(TableUse use, @Nullable Offer offer, long inputFrom) {
        Baseline beginning = Objects.requireNonNull(use.baseline());
        if (offer == null) return beginning.with(parked(use, beginning));

        Baseline source = offer.baseline();
        boolean sameRows = isExact(source)
                && waitsAlike(offer)
                && isBuiltAlike(use, offer, _ -> true)
                && offer.owner().inputFromWindow() == inputFrom
                && trios.containsAll(offer.owner().trios());
        return new Baseline(
                source.fromWindow(),
                source.rightFromWindow(),
                source.inputFromWindow(),
                beginning.regional(),
                Stream.concat(source.checkpointsFor(regions).stream(), parked(use, source).stream())
                        .toList(),
                source.lackingSites(),
                source.skippedSites().stream().filter(leftOutNames()::contains).toList(),
                source.replayable() && sameRows,
                source.rewinds(),
                source.missed());
    }

    /** The last checkpoints of the regions that it leaves out whole, in case those are back only after the input since has expired. */
    private List<Baseline.Checkpoint> parked(TableUse use, Baseline source) {
        if (!Objects.requireNonNull(use.baseline()).regional()) return List.of();
        var parked = new ArrayList<Baseline.Checkpoint>();
        var covered = new HashSet<>(regions);
        for (Baseline earlier : Stream.concat(Stream.of(source), baselinesOf(follows, use.table()))
                .toList()) {
            List<Baseline.Checkpoint> more = earlier.checkpoints().stream()
                    .filter(checkpoint -> earlier.regional() && !covered.contains(checkpoint.zone()))
                    .toList();
            parked.addAll(more);
            more.forEach(checkpoint -> covered.add(checkpoint.zone()));
            // A rewind fits only the checkpoints that it was made for.
            source.rewinds().forEach(rewind -> covered.add(rewind.region()));
        }
        return List.copyOf(parked);
    }

    /**
     * One for each site that is left out, so that its return replays no more than its own absence. It takes another reader's if it has
     * none, since that reader may be dropped.
     */
    private List<Baseline> reserves(TableUse use, Map<TableUse, Offer> chosen) {
        List<Offer> known = known(use).filter(offer -> isKept(offer.baseline())).toList();
        List<Baseline> own = Stream.concat(
                        Stream.of(baselineOf(use, chosen)).filter(this::isKept),
                        known.stream()
                                .filter(offer ->
                                        follows != null && offer.owner().id() == follows.id())
                                .map(Offer::baseline))
                .toList();
        return leftOutOf(use).stream()
                .flatMap(site -> {
                    boolean hasOne = own.stream()
                            .anyMatch(baseline -> !baseline.skippedSites().contains(site));
                    Stream<Baseline> fit =
                            hasOne ? own.stream() : known.stream().map(Offer::baseline);
                    return fit.min(Baseline.forReturnOf(site, leftOutNames())).stream();
                })
                .map(baseline -> baseline.asReserve(leftOutNames()))
                .distinct()
                .toList();
    }
}
