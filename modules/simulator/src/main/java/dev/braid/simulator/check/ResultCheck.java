package dev.braid.simulator.check;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.MissedArrivals;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.frame.JsonRows;
import dev.braid.frame.LateRows;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.StageTable;
import dev.braid.replica.flow.Horizons;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SentBatch;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.sql.ReferenceRun;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Holds every delivered window against one fault-free, unreplicated run over the batches that have receipts. */
public final class ResultCheck {
    private record Feeder(Site site, String stream) {}

    private final SimulatedCluster cluster;
    private final Catalog catalog;
    private final MissingSourcesCheck missingSources;
    private final Deliveries deliveries;
    private final Map<Long, List<SentBatch>> byWindow = new HashMap<>(), byArrival = new HashMap<>();

    public ResultCheck(SimulatedCluster cluster, List<SimulatedSource> sources, Deliveries deliveries) {
        this(cluster, sources, deliveries, new ArrivalWatch(cluster, sources));
    }

    public ResultCheck(
            SimulatedCluster cluster, List<SimulatedSource> sources, Deliveries deliveries, ArrivalWatch arrivals) {
        arrivals.finish();
        this.cluster = cluster;
        catalog = cluster.catalog();
        missingSources = new MissingSourcesCheck(sources);
        this.deliveries = deliveries;
        for (SimulatedSource source : sources)
            for (SentBatch sent : source.batches) {
                for (long window = sent.firstWindow(); window <= sent.lastWindow(); window++)
                    byWindow.computeIfAbsent(window, _ -> new ArrayList<>()).add(sent);
                if (sent.batch.rowCount() > 0)
                    byArrival
                            .computeIfAbsent(sent.arrivedIn, _ -> new ArrayList<>())
                            .add(sent);
            }
    }

    public void run() {
        run(List.of());
    }

    /** Also checks the earlier runs of regional feeds, which leave the catalog when a feed starts again. */
    public void run(Collection<Query> endedFeeds) {
        var versions = new ArrayList<>(catalog.queries());
        for (Query feed : endedFeeds)
            if (versions.stream().noneMatch(query -> query.id() == feed.id())) versions.add(feed);
        for (Query query : versions) {
            if (query.stoppedBecause() != null)
                throw new Violation("query-stopped", query.name() + ": " + query.stoppedBecause());
            for (Query epoch : cluster.epochsOf(query)) check(epoch, promisedInputFrom(query, epoch.firstWindow()));
            checkTablesGoOn(query);
        }
        for (String name : deliveries.queries())
            for (long window : deliveries.of(name).keySet())
                if (versions.stream().noneMatch(query -> answersFor(query, name, window)))
                    throw new Violation("invented-window", name + " window " + window + " belongs to no version");
    }

    private static boolean answersFor(Query query, String name, long window) {
        return query.name().equals(name) && window >= query.firstWindow() && window < query.reach();
    }

    /** No version begins a table afresh while an earlier one of any query still reads it. Panes are one query's own. */
    private void checkTablesGoOn(Query query) {
        for (Query earlier : catalog.queries()) {
            boolean precedes = earlier.name().equals(query.name()) && earlier.endWindow() == query.firstWindow();
            boolean runsOn =
                    !earlier.isRegionalFeed() && earlier.firstWindow() <= query.firstWindow() && earlier.isOpen();
            if (earlier.id() >= query.id() || !(precedes || runsOn)) continue;

            for (TableUse use : query.tables())
                for (TableUse other : earlier.tables())
                    if (use.table().id().equals(other.table().id())
                            && use.table().firstWindow() > other.table().firstWindow()
                            && (precedes
                                    || (!use.table().isOfPanes() && use.table().firstWindow() == query.firstWindow())))
                        throw new Violation("table-emptied", query.name() + " at window " + query.firstWindow());
        }
    }

    /** Only a table with shares can be filled before the run. */
    private static long tablesFrom(Query query) {
        return query.tables().stream()
                .map(TableUse::table)
                .filter(table -> !table.hasShares())
                .mapToLong(Table::inputFromWindow)
                .reduce(query.inputFromWindow(), Math::min);
    }

    /** Every text reads as far back as it looks, down to its query's beginning. A table has its own start, which is checked apart. */
    private long promisedInputFrom(Query version, long window) {
        if (!StageTable.all(version.plan()).isEmpty()) return tablesFrom(version);
        long beginning = version.inputFromWindow();
        long reached = version.firstWindow();
        for (Query earlier : catalog.queries().reversed())
            if (earlier.name().equals(Query.parentName(version.name()))
                    && earlier.id() < version.id()
                    && earlier.firstWindow() <= reached
                    && earlier.endWindow() >= reached) {
                reached = earlier.firstWindow();
                beginning = Math.min(beginning, reached);
            }
        return Math.max(beginning, window - Horizons.lookBack(version.plan()));
    }

    private void check(Query query, long inputFrom) {
        SortedMap<Long, ResultWindow> delivered =
                deliveries.of(query.name()).subMap(query.firstWindow(), query.endWindow());

        if (!query.plan().queriesRead().isEmpty()) {
            Schema measurements = Objects.requireNonNull(catalog.findStream(DrawnGeography.MEASUREMENTS))
                    .schema();
            new StackCheck(query, deliveries, byWindow, measurements).run(delivered.values());
            return;
        }
        var reference = new ReferenceRun(query.plan(), catalog.topology().regions(), inputFrom);
        for (TableUse use : query.tables())
            reference.startTable(
                    use.stage(),
                    use.operator(),
                    use.table().firstWindow(),
                    awaited(query, use.table().firstWindow()),
                    window -> inputs(query, window));
        Set<String> lacking = lackedBy(query);
        var named = new TreeSet<>(lacking);
        named.addAll(query.leftOutSites());
        for (ResultWindow got : delivered.values()) {
            while (reference.window() < got.window()) reference.next(inputs(query, reference.window()));
            byte[] expected = JsonRows.array(reference.next(inputs(query, got.window())));
            String what = query.name() + " window " + got.window();
            if (!Arrays.equals(expected, got.rowsJson()))
                throw new Violation(
                        "wrong-window",
                        what + " should be " + new String(expected, StandardCharsets.UTF_8) + " but was "
                                + new String(got.rowsJson(), StandardCharsets.UTF_8));
            if (got.partial() != (reference.isPartial(got.window()) || !lacking.isEmpty()))
                throw new Violation("wrong-partial", what + (got.partial() ? " is whole" : " lacks some of its past"));
            if (got.latenessWindows() != query.plan().latenessWindows())
                throw new Violation("wrong-lateness", what + " claims a lateness of " + got.latenessWindows());
            if (!got.leftOutSites().equals(List.copyOf(named)))
                throw new Violation("wrong-sites", what + " lacks " + named + " but named " + got.leftOutSites());
        }
        missingSources.check(query, delivered.values());
    }

    /** The sites that count, though the windows must own up to lacking some of their rows. The baselines' own word is not taken for that. */
    private Set<String> lackedBy(Query query) {
        var lacking = new TreeSet<>(query.sitesLackingInTables(catalog.topology()));
        for (TableUse use : cluster.asCreated(query.id()).tables())
            for (String site : leftOutByWriters(use))
                if (!query.leftOutSites().contains(site) && !lacking.contains(site))
                    throw new Violation("unnamed-gap", query.name() + " goes on from checkpoints without " + site);
        return lacking;
    }

    /** The feeding sites that some version did without, of those whose checkpoints a table has come through. */
    private Set<String> leftOutByWriters(TableUse use) {
        var sites = new TreeSet<String>();
        if (!(use.baseline() instanceof Baseline baseline) || baseline.isBeginning()) return sites;
        for (long id : baseline.checkpoints().stream()
                .filter(checkpoint -> checkpoint.window() >= baseline.fromWindow())
                .map(checkpoint -> checkpoint.partition().query())
                .distinct()
                .toList()) {
            Query writer = cluster.asCreated(id);
            for (TableUse its : writer.tables()) {
                if (!its.table().equals(use.table())) continue;
                for (String site : writer.leftOutSites())
                    if (its.isFedBy(catalog.topology().site(site), writer.plan())) sites.add(site);
                sites.addAll(leftOutByWriters(its));
            }
        }
        for (Baseline.Rewind rewind : baseline.rewinds())
            sites.removeIf(site -> catalog.topology().site(site).region().equals(rewind.region()));
        return sites;
    }

    private List<ReferenceRun.Input> inputs(Query query, long window) {
        if (!query.hasUnboundedHistory()) return ownInputs(query, window);
        return catalog.topology().regions().stream()
                .flatMap(region -> inputs(query, window, region))
                .toList();
    }

    /** A baseline has the earlier rows of those sites that its writer counted. A region that is left out whole takes its keys with it. */
    private Stream<ReferenceRun.Input> inputs(Query query, long window, String region) {
        for (TableUse use : cluster.asCreated(query.id()).tables())
            if (use.baseline() instanceof Baseline baseline
                    && !baseline.isBeginning()
                    && !baseline.checkpoints().isEmpty()
                    && (!baseline.regional()
                            || Zones.regions(catalog.topology(), query.trios()).contains(region))
                    && window < baseline.in(region).fromWindow() - (use.table().isOfPanes() ? 0 : 1)) {
                List<Baseline.Checkpoint> own = baseline.checkpointsFor(List.of(region));
                Baseline.Checkpoint written = (own.isEmpty() ? baseline.checkpoints() : own).getFirst();
                // Those of a region that was left out are older than the rest.
                return window < written.window() - (use.table().isOfPanes() ? 0 : 1)
                        ? inputs(cluster.asCreated(written.partition().query()), window, region)
                        : Stream.empty();
            }
        return ownInputs(query, window).stream().filter(input -> input.region().equals(region));
    }

    private List<ReferenceRun.Input> ownInputs(Query query, long window) {
        long lateness = query.plan().latenessWindows();
        var inputs = new LinkedHashMap<Feeder, ReferenceRun.Input>();
        for (SentBatch sent : byWindow.getOrDefault(window, List.of()))
            if (sent.countsIn(window, lateness)) inputOf(sent, inputs).batches().add(sent.batch);
        addArrivals(window + lateness, window, inputs);
        for (TableUse use : query.tables())
            if (use.baseline() instanceof Baseline baseline && baseline.missed() instanceof MissedArrivals missed)
                missed.takenIn(window).forEach(arrivedIn -> addArrivals(arrivedIn, missed.firstWindow(), inputs));
        return counted(query, inputs);
    }

    private List<ReferenceRun.Input> awaited(Query query, long window) {
        var inputs = new LinkedHashMap<Feeder, ReferenceRun.Input>();
        for (long waited = 0; waited < query.plan().latenessWindows(); waited++)
            addArrivals(window + waited, window, inputs);
        return counted(query, inputs);
    }

    private void addArrivals(long arrivedIn, long ownBefore, Map<Feeder, ReferenceRun.Input> inputs) {
        for (SentBatch sent : byArrival.getOrDefault(arrivedIn, List.of())) {
            var late = new LateRows(
                    sent.batch, Objects.requireNonNull(sent.receipt).lateWindows());
            if (late.windows().getFirst() < ownBefore)
                inputOf(sent, inputs).arrivals().add(late.before(ownBefore));
        }
    }

    private static List<ReferenceRun.Input> counted(Query query, Map<Feeder, ReferenceRun.Input> inputs) {
        return inputs.values().stream()
                .filter(input -> !query.leftOutSites().contains(input.site()))
                .toList();
    }

    private static ReferenceRun.Input inputOf(SentBatch sent, Map<Feeder, ReferenceRun.Input> inputs) {
        return inputs.computeIfAbsent(
                new Feeder(sent.site, sent.stream),
                _ -> new ReferenceRun.Input(
                        sent.site.name(), sent.site.region(), sent.stream, new ArrayList<>(), new ArrayList<>()));
    }
}
