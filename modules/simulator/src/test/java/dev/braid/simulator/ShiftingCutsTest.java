package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.Location;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consoles agree, whoever meets whom beyond a cut. {@code Deliveries} fails on a window that differs. */
class ShiftingCutsTest extends OutageScenario {
    private static final String STREAM =
            "CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);";
    private static final String LEAVING = STREAM + """
            CREATE QUERY counts WITH (leave_out_after = '4 s') AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site;
            CREATE QUERY rows_of_all WITH (leave_out_after = '4 s') AS SELECT site, rtt_us FROM measurements WHERE rtt_us > 5000;
            """;
    private static final String OLD_READER = "QUERY slow AS SELECT rtt_us FROM below WHERE rtt_us > 0;";
    private static final String NEW_READER = "QUERY slow AS SELECT rtt_us FROM below WHERE rtt_us > 25000;";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSiteThatIsLongGoneMeetsTheNextOneThatIsLost(boolean hasStreams) {
        startInOneRegion(1, LEAVING, hasStreams);
        Runnable first = cut("s5");
        run(hasStreams ? 25 : 90);
        String next = siteOfAFinalReplica();
        Runnable second = cutWhileAWindowWaitsAt(next, at("s5"), first);

        assertThat(hasStreams ? millisUntilLiveWithout("s5", next) : millisUntilLeftOut(next))
                .isLessThan(20_000);
        second.run();
        awaitAllSites(90);
        checkResults();
    }

    @Test
    void aDroppedReaderKeepsItsNameWhileItsInputFlowsBeyondACut() {
        startWithAReaderOf("s5");
        Runnable heal = cut("s5");
        run(12);
        assertThat(call("POST queries", "CREATE OR REPLACE " + NEW_READER).status())
                .isEqualTo(503);
        send("s0-1", "DELETE queries/slow", "");
        run(60);
        assertThat(call("POST queries", "CREATE " + NEW_READER).status()).isEqualTo(409);

        heal.run();
        run(15);
        assertThat(call("POST queries", "CREATE " + NEW_READER).status()).isEqualTo(200);
        watchTheNewReader();
    }

    @Test
    void aReaderIsReplacedBesideALostConsoleSiteThatItDoesNotRead() {
        startWithAReaderOf("s0");
        Runnable heal = cut("s5");
        run(40);
        assertThat(call("POST queries", "CREATE OR REPLACE " + NEW_READER).status())
                .isEqualTo(200);
        run(10);
        heal.run();
        await(20, () -> consoles.stream().noneMatch(Console::isLagging));
        watchTheNewReader();
    }

    /** Its sites are not heard at the same moment, and must not end up on two sides of a quarantine. */
    @Test
    void aRegionsFeedLastsThroughACableThatFlaps() {
        start(1, 7, STREAM + """
                CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
                CREATE QUERY q WITH (regional_feeds = 'always') AS SELECT site, COUNT(*) AS n FROM measurements GROUP BY site;""");
        var feed = new Console(cluster, cluster.topology.site("s1"), 0, "q.r1", now(), deliveries);
        Predicate<Machine> region = at("s1").or(at("s6"));
        Runnable heal = world.network().cut(region, region.negate());
        for (int flap = 0; flap < 4; flap++) {
            run(40);
            int before = quarantined();
            heal.run();
            await(20, () -> quarantined() < before);
            run(0.1 * flap);
            heal = world.network().cut(region, region.negate());
            run(15.9);
            assertThat(now() - feed.nextWindow()).as("flap %d", flap).isLessThan(3);
        }
    }

    private int quarantined() {
        return cluster.catalog().quarantines().stream()
                .mapToInt(each -> each.nodes().size())
                .sum();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("cuts.seeds", 4)).map(n -> n + Long.getLong("cuts.firstSeed", 10));
    }

    /** Each step divides the sites anew, mostly while a window waits at one of them. The placer's site is among them. */
    @ParameterizedTest
    @MethodSource("seeds")
    void drawnCutsShift(long seed) {
        startInOneRegion(seed, LEAVING, seed % 3 != 0);
        var random = world.forkRandom();
        var apart = new ArrayList<String>();
        Runnable heal = () -> {};
        for (int step = 0; step < 6; step++) {
            String site = step == 0 ? "s5" : random.nextBoolean() ? siteOfAFinalReplica() : "s" + random.nextInt(5);
            if (apart.size() == 2) apart.remove(random.nextInt(2));
            Predicate<Machine> earlier = apart.stream().map(OutageScenario::at).reduce(_ -> false, Predicate::or);
            if (random.nextInt(4) == 0) {
                heal.run();
                run(random.nextDouble(0.1, 3));
                heal = world.network().cut(earlier, earlier.negate());
            }
            heal = cutWhileAWindowWaitsAt(site, earlier, heal);
            if (!apart.contains(site)) apart.add(site);
            run(random.nextDouble(3, 45));
        }
        heal.run();
        awaitAllSites(400);
        checkResults();
    }

    /** Six console sites. The last has no streams unless it is said to. */
    private void startInOneRegion(long seed, String sql, boolean lastHasStreams) {
        world = new World(seed);
        var bare = new Topology(IntStream.range(0, 6)
                .mapToObj(n -> new Site(
                        "s" + n,
                        "r0",
                        new Location(50, 2 * n),
                        n < 5 || lastHasStreams ? List.of(DrawnGeography.MEASUREMENTS) : List.of(),
                        true,
                        IntStream.rangeClosed(1, 3)
                                .mapToObj(each -> DrawnGeography.node("s" + n, each))
                                .toList(),
                        List.of()))
                .toList());
        start(
                new Topology(bare.sites().stream()
                        .map(site -> site.streams().isEmpty() ? site : Trios.form(site, List.of(List.of()), bare))
                        .toList()),
                sql);
    }

    private void startWithAReaderOf(String site) {
        startInOneRegion(
                2,
                STREAM + "CREATE QUERY below AS SELECT rtt_us FROM measurements WHERE site = '" + site + "'; CREATE "
                        + OLD_READER,
                true);
    }

    /** So that the site has all other input of a window, and can finish that after the cut. */
    private Runnable cutWhileAWindowWaitsAt(String name, Predicate<Machine> along, Runnable healEarlier) {
        Site site = cluster.topology.site(name);
        if (!site.streams().isEmpty()) {
            for (int others = 0; others < 2; others++) addSource(site, "measurements", SimulatedSource.Manner.HEDGING);
            SimulatedSource slow = addSource(site, "measurements", SimulatedSource.Manner.UNDECLARED);
            run(4);
            slow.fallSilent(Duration.ofMillis(3800));
            run(3.5);
        }
        healEarlier.run();
        Predicate<Machine> side = along.or(at(name));
        return world.network().cut(side, side.negate());
    }

    private String siteOfAFinalReplica() {
        Query query = cluster.catalog().queries().getLast();
        return cluster.catalog().placement().ofZone(query.id(), query.finalStage(), "").stream()
                .map(replica -> cluster.topology.node(replica.node()).site())
                .filter(site -> !site.equals("s5"))
                .findFirst()
                .orElse("s4");
    }

    private long millisUntilLeftOut(String site) {
        long start = world.millis();
        await(
                60,
                () -> deliveries.queries().stream()
                        .allMatch(query -> deliveries
                                .of(query)
                                .lastEntry()
                                .getValue()
                                .leftOutSites()
                                .contains(site)));
        return world.millis() - start;
    }

    private Api.Response call(String line, String body) {
        List<Api.Response> responses = send("s0-1", line, body);
        await(30, () -> !responses.isEmpty());
        return responses.getFirst();
    }

    private void watchTheNewReader() {
        long first = cluster.catalog().queries().getLast().firstWindow();
        List<Console> all = cluster.topology.sites().stream()
                .map(site -> new Console(cluster, site, 0, "slow", first, deliveries))
                .toList();
        await(30, () -> all.stream().allMatch(console -> console.nextWindow() > first + 10));
    }
}
