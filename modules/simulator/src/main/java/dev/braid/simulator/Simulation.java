package dev.braid.simulator;

import dev.braid.catalog.Query;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.simulator.check.AftermathCheck;
import dev.braid.simulator.check.ArrivalWatch;
import dev.braid.simulator.check.ExportCheck;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.check.ShareCheck;
import dev.braid.simulator.check.TableCheck;
import dev.braid.simulator.check.TextCheck;
import dev.braid.simulator.check.WaitCheck;
import dev.braid.simulator.client.Churn;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.MarkCollector;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.client.Traffic;
import dev.braid.simulator.cluster.CatalogCensus;
import dev.braid.simulator.cluster.Census;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.simulator.fault.Nemesis;
import dev.braid.simulator.operator.OnCall;
import dev.braid.simulator.operator.Prelude;
import dev.braid.simulator.operator.QueryOperations;
import dev.braid.simulator.operator.StackOperations;
import dev.braid.wire.Windows;
import dev.braid.world.Effect;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One seed's run: a cluster forms, takes load through two storms of faults and operations, and must be back on time after
 * each. Any broken promise throws {@link Violation}.
 */
public final class Simulation {
    private static final Duration FORMING = Duration.ofSeconds(60);
    private static final Duration RECOVERY = Duration.ofSeconds(90);
    private static final int PROBES_PER_SITE = 4;
    private static final int SMALL_SITES = 10;
    private static final int ON_TIME_WINDOWS = 3;

    /** A short run never outlives the history of Lanternet's queries, so their replays all start at the first window. The last two
     * queries share their stages with {@code recent} and {@code region_health}. */
    private static final String SHORT_HISTORY = """

CREATE QUERY recent AS
SELECT region, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY region;
CREATE QUERY recent_slow AS
SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '3' SECOND)
WHERE rtt_us > 50000 GROUP BY region;
CREATE QUERY slow_regions AS SELECT region, COUNT(*) AS n FROM pings WHERE rtt_us > 50000 GROUP BY region;
""";

    /** Also a table that every region looks into, a regional one that a later stage looks back on, two that are nearly the same, and two that wait for late rows. */
    private static final String TABLES = QueryOperations.newest("total", "") + """
CREATE TABLE marks (k BIGINT PRIMARY KEY);
CREATE QUERY marked AS SELECT COUNT(*) AS n FROM marks;
CREATE QUERY peaks AS
WITH counts AS (SELECT THIS_SECOND() AS ts, region, prefix, COUNT(*) AS n FROM pings GROUP BY region, prefix),
     totals AS (SELECT THIS_SECOND() AS ts, prefix, SUM(n) AS n FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(region, prefix)) GROUP BY prefix)
SELECT prefix, MAX(n) AS peak FROM HOP(TABLE totals, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND)
GROUP BY prefix ORDER BY peak DESC, prefix LIMIT 3;
CREATE TABLE families (ip BIGINT, family VARCHAR) AS VALUES (4, 'v4'), (6, 'v6');
CREATE TABLE parities (odd BIGINT, parity VARCHAR, note VARCHAR) AS VALUES (0, 'even', ''), (1, 'odd', '');
CREATE VIEW kinds AS SELECT ts, family, parity FROM (SELECT ts, FAMILY(prefix) AS ip, MOD(origin_as, 2) AS odd FROM route_changes) r
JOIN families f ON f.ip = r.ip JOIN parities p ON p.odd = r.odd;
CREATE QUERY by_family AS WITH t AS (SELECT ts, family, parity FROM kinds) SELECT * FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(family));
CREATE QUERY by_parity AS WITH t AS (SELECT ts, parity, family FROM kinds) SELECT * FROM LATEST(TABLE t, DESCRIPTOR(ts), DESCRIPTOR(parity));
CREATE QUERY patient_newest WITH (allowed_lateness = '2 s') AS
WITH times AS (SELECT ts, target, rtt_us FROM measurements)
SELECT COUNT(*) AS targets, MAX(ts) AS newest FROM LATEST(TABLE times, DESCRIPTOR(ts), DESCRIPTOR(target)) WHERE rtt_us < 50000;
CREATE QUERY patient_counts WITH (allowed_lateness = '3 s') AS
WITH counts AS (SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target)
SELECT COUNT(*) AS targets, SUM(n) AS total FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(target));
CREATE QUERY routed AS
WITH changes AS (SELECT ts, prefix, kind, origin_as FROM route_changes),
     routes AS (SELECT * FROM LATEST(TABLE changes, DESCRIPTOR(ts), DESCRIPTOR(prefix)) WHERE kind = 'announce')
SELECT p.region, COUNT(*) AS n, SUM(r.origin_as) AS origins
FROM pings p JOIN routes r ON LONGEST_MATCH(r.prefix, p.prefix) GROUP BY p.region;
""";

    /** Two queries that wait for late rows and share their stages, and one that waits less and reads the sites directly. */
    private static final String PATIENT = """
CREATE QUERY patient WITH (allowed_lateness = '4 s', regional_feeds = 'standby') AS
SELECT region, COUNT(*) AS n FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY region;
CREATE QUERY patient_slow WITH (allowed_lateness = '4 s') AS
SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE pings, DESCRIPTOR(ts), INTERVAL '3' SECOND)
WHERE rtt_us > 50000 GROUP BY region;
CREATE QUERY patient_rows WITH (allowed_lateness = '1 s') AS SELECT site, rtt_us FROM pings WHERE rtt_us > 90000;
""";
    /** Most runs also have a final stage that reads the sites directly, an allowed lateness, tables, or a stage with unbounded history. */
    private static final List<String> OTHER_SHAPES = List.of("", PATIENT, TABLES, """
CREATE QUERY slowest AS SELECT site, rtt_us FROM pings WHERE rtt_us > 93000;
""", """
CREATE QUERY busiest AS
WITH counts AS (SELECT MAX(ts) AS ts, prefix, COUNT(*) AS n FROM pings GROUP BY prefix)
SELECT COUNT(*) AS prefixes, SUM(n) AS total FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(prefix));
""");

    /**
     * What to run.
     *
     * @param sites 0 to draw from 2 to 5
     * @param storms 0 for a healthy run as long as one storm
     * @param cores of each machine, or 0 for four in every fourth seed and one in the others
     */
    public record Settings(String sql, int sites, int storms, Duration stormLength, boolean traced, int cores) {
        public Settings(String sql, int sites, int storms, Duration stormLength, boolean traced) {
            this(sql, sites, storms, stormLength, traced, 0);
        }

        /** With queries that read each other's results, as a seed draws them. */
        public Settings withAStack(long seed) {
            return new Settings(
                    sql + StackOperations.draw(new SplittableRandom(seed)), sites, storms, stormLength, traced, cores);
        }
    }

    /** What a run that kept every promise went through. The delays are those of each window at each console site. */
    public record Outcome(long events, Census census, int batches, long[] delaysMillis, long bytesBetweenSites) {}

    private final Settings settings;
    private final World world;
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final Deliveries deliveries = new Deliveries();
    private final List<SimulatedSource> sources = new ArrayList<>();
    private final Set<Long> followed = new HashSet<>();
    private final Map<Long, Query> endedFeeds = new TreeMap<>();
    private final Prelude prelude;
    private final Traffic traffic;
    private final List<Console> consoles = new ArrayList<>();

    public Simulation(long seed, Settings settings, Planner planner) {
        this.settings = settings;
        world = new World(seed);
        world.traced = settings.traced();
        random = world.forkRandom();
        Topology topology = DrawnGeography.draw(settings.sites() > 0 ? settings.sites() : random.nextInt(2, 6), random);
        if (settings.storms() > 0 && random.nextInt(10) == 0) topology = DrawnGeography.withSecondTrio(topology);
        traffic = settings.storms() == 0 || settings.sites() > SMALL_SITES ? Traffic.USUAL : Traffic.draw(random);
        var secret = new byte[32];
        random.nextBytes(secret);
        prelude = settings.storms() == 0 || settings.sites() > SMALL_SITES ? Prelude.NONE : Prelude.draw(random);
        if (prelude == Prelude.TRIO_RETIRED
                && topology.sites().getFirst().trios().size() == 1) topology = DrawnGeography.withSecondTrio(topology);
        if (prelude == Prelude.SEAT_LENT) topology = DrawnGeography.withNeighbour(topology, random);
        String shapes = prelude == Prelude.EXPIRY ? TABLES : new Dice(random).one(OTHER_SHAPES);
        cluster = new SimulatedCluster(
                world,
                ClusterFile.of(topology, secret, settings.sql() + SHORT_HISTORY + shapes),
                planner,
                random.nextInt(4) == 0 ? 300 : 150);
        if (settings.cores() > 0) cluster.cores = settings.cores();
        else if (seed % 4 == 0 && settings.storms() > 0 && settings.sites() <= SMALL_SITES) cluster.cores = 4;
    }

    public Outcome run() {
        form();
        long firstWindow = Windows.of(world.millis());
        cluster.topology.sites().forEach(this::startSources);
        cluster.onChange((before, after) -> after.topology().sites().stream()
                .filter(site -> before.topology().findSite(site.name()) == null)
                .forEach(this::startSources));
        cluster.onChange(new CatalogCensus(cluster.census)::count);
        cluster.onChange((_, after) -> after.queries().stream()
                .filter(query -> query.isRegionalFeed() && !query.isOpen())
                .forEach(feed -> endedFeeds.put(feed.id(), feed)));
        // One that goes with its replicas was taken back by an earlier cut, so its windows are another's.
        cluster.onChange((before, after) -> endedFeeds
                .keySet()
                .removeIf(id -> !before.placement().ofQuery(id).isEmpty()
                        && after.queries().stream().noneMatch(query -> query.id() == id)));
        var arrivals = new ArrivalWatch(cluster, sources);
        arrivals.start();
        if (settings.storms() > 0 && !cluster.isLarge()) new MarkCollector(cluster, sources).start();
        followNewQueries();
        world.runFor(Duration.ofSeconds(2));

        // The storm may hit new shards, the moves that fill them, or full ones.
        if (cluster.cores > 1) world.runFor(Duration.ofSeconds(random.nextInt(2 * BucketMove.LEAD_WINDOWS)));
        var tables = new TableCheck(cluster, deliveries);
        cluster.onChange(tables::check);
        var shares = new ShareCheck(cluster);
        shares.start();
        var nemesis = new Nemesis(cluster, tables::survivesWithout);
        var texts = new TextCheck(cluster);
        var onCall = new OnCall(cluster, sources, texts);
        var churn = new Churn(cluster, sources, traffic);
        if (!cluster.isLarge()) new AftermathCheck(cluster, nemesis, sources).start();
        if (prelude == Prelude.NONE && settings.storms() > 0 && !cluster.isLarge()) nemesis.maybeStepClocks();
        if (prelude == Prelude.ORDINARY_DAY) new WaitCheck(cluster, churn, nemesis).run();
        Runnable endPrelude = prelude.play(cluster, deliveries, texts);
        if (prelude == Prelude.EXPIRY) firstWindow = Windows.of(world.millis()) - Prelude.UNEXPIRED_WINDOWS;
        if (settings.storms() == 0) world.runFor(settings.stormLength());
        for (int storm = 0; storm < settings.storms(); storm++) {
            // Otherwise a table with too few copies would have its last disk spared.
            await("table-on-one-disk", () -> tables.soleDisks().isEmpty(), () -> "a table needs " + tables.soleDisks());
            await(
                    "table-on-one-disk",
                    () -> shares.sharesOnOneDisk().isEmpty(),
                    () -> "too few members have " + shares.sharesOnOneDisk());
            onCall.actDuring(settings.stormLength());
            churn.during(settings.stormLength());
            nemesis.storm(settings.stormLength());
            if (storm == 0) endPrelude.run();
            await("operation-stuck", onCall::isIdle, () -> "a change of machines does not finish");
            await("operation-stuck", this::areSeatsAsListed, () -> "seats don't move: " + cluster.topology.trios());
            awaitRecovery();
            new ExportCheck(cluster, firstWindow - 1, Windows.of(world.millis()) - ON_TIME_WINDOWS).run(sources);
        }

        await("not-begun", churn::haveDeathsBeenSeen, () -> "a new trio's first window does not come");
        sources.forEach(SimulatedSource::stop);
        await(
                "no-receipt",
                () -> sources.stream().allMatch(SimulatedSource::finished),
                () -> "some batches are not saved");
        awaitRecovery();
        new ExportCheck(cluster, firstWindow - 1, Windows.of(world.millis()) - ON_TIME_WINDOWS).run(sources);
        new ResultCheck(cluster, sources, deliveries, arrivals).run(endedFeeds.values());
        texts.run(deliveries);
        int batches = sources.stream().mapToInt(source -> source.batches.size()).sum();
        long bytes = world.network()
                .bytes(path -> !cluster.siteOf(path.from)
                        .name()
                        .equals(cluster.siteOf(path.to).name()));
        for (Effect effect : Effect.values()) cluster.census.add("effect", effect.toString(), world.count(effect));
        return new Outcome(world.eventCount(), cluster.census, batches, deliveries.delaysMillis(), bytes);
    }

    private void form() {
        for (Machine machine : world.machines()) world.afterNanos(random.nextLong(1_000_000_000), machine::start);
        if (!poll(this::allReady, FORMING)) throw new Violation("not-formed", cluster.complaints());
    }

    private void startSources(Site site) {
        int first = sources.size();
        for (String name : site.streams()) {
            StreamDefinition stream = Objects.requireNonNull(cluster.catalog().findStream(name));
            for (int number = 0; number < (name.equals(DrawnGeography.MEASUREMENTS) ? PROBES_PER_SITE : 1); number++)
                sources.add(new SimulatedSource(cluster, site, stream, number, manner(number), traffic));
        }
        sources.subList(first, sources.size()).forEach(SimulatedSource::start);
    }

    /** Few sources fall silent, since a site waits for half of them; and none in a prelude, which needs calm. */
    private SimulatedSource.Manner manner(int number) {
        if (settings.storms() == 0
                || prelude == Prelude.ROLLING_RESTART
                || prelude == Prelude.ORDINARY_DAY
                || random.nextBoolean())
            return switch (number % 4) {
                case 0, 2 -> SimulatedSource.Manner.DECLARING;
                case 1 -> SimulatedSource.Manner.HEDGING;
                default ->
                    prelude == Prelude.NONE && settings.storms() > 0
                            ? SimulatedSource.Manner.LAZY
                            : SimulatedSource.Manner.HEDGING;
            };
        return number == PROBES_PER_SITE - 1 && prelude == Prelude.NONE
                ? SimulatedSource.Manner.FLAKY
                : new Dice(random).one(SimulatedSource.Manner.PLAIN);
    }

    private void followNewQueries() {
        List<Query> versions = cluster.catalog().queries();
        for (Query query : versions)
            if (followed.add(query.id()) && versions.stream().noneMatch(earlier -> goesOn(earlier, query)))
                follow(query);
        world.after(Duration.ofMillis(500), this::followNewQueries);
    }

    private static boolean goesOn(Query earlier, Query later) {
        boolean wasDroppedUnbegun = earlier.endWindow() <= earlier.firstWindow()
                && earlier.lineage().firstVersion() != later.lineage().firstVersion();
        return !wasDroppedUnbegun
                && earlier.id() < later.id()
                && earlier.name().equals(later.name())
                && earlier.endWindow() >= later.firstWindow();
    }

    private void follow(Query query) {
        for (Site site : cluster.topology.sites())
            for (int turn = 0; turn < 2 && site.consoles(); turn++)
                consoles.add(new Console(cluster, site, turn, query.name(), query.firstWindow(), deliveries));
    }

    /** Every node is ready, and every console has had several windows in a row on time. */
    private void awaitRecovery() {
        long[] laggedAt = {world.millis()};
        BooleanSupplier recovered = () -> {
            if (!allReady() || !lagging().isEmpty()) laggedAt[0] = world.millis();
            return world.millis() - laggedAt[0] > ON_TIME_WINDOWS * Windows.LENGTH_MILLIS + Windows.DEADLINE_MILLIS;
        };
        await("no-progress", recovered, () -> "at window " + Windows.of(world.millis()) + ", " + lagging());
    }

    private List<Console> lagging() {
        return consoles.stream().filter(Console::isLagging).toList();
    }

    private boolean areSeatsAsListed() {
        return cluster.topology.sites().stream()
                .allMatch(site -> site.trios().stream()
                        .allMatch(trio -> site.leavers(trio).isEmpty()));
    }

    private boolean allReady() {
        return cluster.topology.nodes().stream().allMatch(node -> cluster.ready(node.id()));
    }

    private void await(String kind, BooleanSupplier condition, Supplier<String> detail) {
        if (!poll(condition, RECOVERY)) throw new Violation(kind, detail.get() + cluster.complaints());
    }

    private boolean poll(BooleanSupplier condition, Duration limit) {
        for (long end = world.nanos() + limit.toNanos(); world.nanos() < end; world.runFor(Duration.ofMillis(100)))
            if (condition.getAsBoolean()) return true;
        return false;
    }
}
