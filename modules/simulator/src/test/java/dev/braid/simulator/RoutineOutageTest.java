package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.world.Machine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that leave silent sites out by themselves, with no new version. */
class RoutineOutageTest extends OutageScenario {
    /** The first two share a job, the third's final stage reads the sites, and the last has a table. */
    static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
            CREATE QUERY recent WITH (leave_out_after = '2 s') AS
            SELECT region, COUNT(*) AS n FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '8' SECOND) GROUP BY region;
            CREATE QUERY recent_slow WITH (leave_out_after = '2 s') AS
            SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '8' SECOND) WHERE rtt_us > 5000 GROUP BY region;
            CREATE QUERY slowest WITH (leave_out_after = '2 s') AS SELECT site, rtt_us FROM measurements WHERE rtt_us > 25000;
            CREATE QUERY newest WITH (leave_out_after = '2 s') AS
            WITH times AS (SELECT ts, target, rtt_us FROM measurements)
            SELECT COUNT(*) AS targets, SUM(rtt_us) AS total FROM LATEST(TABLE times, DESCRIPTOR(ts), DESCRIPTOR(target));
            """;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutageLeavesOneEntryAndNoOtherRegionNotices(boolean isCut) {
        start(1, 10, SQL);
        String site = bystanders().getFirst();
        Catalog before = cluster.catalog();
        Runnable heal = isCut ? cut(site) : switchOff(site);
        assertThat(millisUntilLiveWithout(site)).isLessThan(5000);
        long live = now();
        run(10);
        heal.run();
        awaitAllSites(40);
        run(15);

        assertThat(deliveries.lateFrom(live)).isEmpty();
        Catalog after = cluster.catalog();
        assertThat(after.queries())
                .map(Query::id)
                .isEqualTo(before.queries().stream().map(Query::id).toList());
        assertThat(after.replicas()).containsAll(inOtherRegions(before, site));
        for (Query query : after.queries()) {
            assertThat(query.timeline().changes()).hasSize(1);
            assertThat(after.pastAbsencesOf(query)).singleElement().satisfies(span -> assertNames(query, span));
        }
        checkResults();
    }

    /** Each region here has two sites, so the twin that would say that the replay is needed is at the lost one. */
    @Test
    void resultsAreLiveWithinASecondOfTheDecision() throws IOException {
        String anomalies = Files.readString(Path.of(System.getProperty("braid.root"), "examples", "lanternet.sql"))
                .replace("regional_feeds = 'standby'", "leave_out_after = '2 s'")
                .replaceAll("(?s)CREATE QUERY region_health.*(?=CREATE VIEW degraded)", "");
        start(1, 10, anomalies);
        run(20);
        String site = bystanders().getFirst();
        cut(site);
        await(5, () -> cluster.catalog().queries().getFirst().leftOutSites().contains(site));
        assertThat(millisUntilLiveWithout(site)).isLessThan(1000);
    }

    /** The first has consoles, so its nodes would be in doubt at the later cuts if they could have got past the first. */
    @Test
    void threeSitesGoOneAfterAnother() {
        start(2, 10, SQL);
        List<String> sites = List.of("s1", bystanders().getFirst(), bystanders().get(1));
        var heals = new ArrayList<Runnable>();
        for (int lost = 1; lost <= sites.size(); lost++) {
            heals.add(lost == 2 ? switchOff(sites.get(1)) : cut(sites.get(lost - 1)));
            assertThat(millisUntilLiveWithout(sites.subList(0, lost).toArray(String[]::new)))
                    .isLessThan(8000);
            run(2.3);
        }
        heals.forEach(Runnable::run);
        awaitAllSites(60);
        assertThat(cluster.catalog().queries()).hasSize(4);
        checkResults();
    }

    /** It hears all, and can talk to the site that goes next. But nobody else has heard it since before its epoch, so it has shown no token. */
    @Test
    void aConsoleSiteThatWasOutOfReachBeforeItsEpochGetsNothingPastTheNextCut() {
        start(2, 10, SQL);
        String next = bystanders().getFirst();
        Runnable unmute = world.network().cutOneWay(at("s1"), at("s1").negate());
        millisUntilLiveWithout("s1");
        long firstCut = now();
        Predicate<Machine> rest = at("s1").or(at(next)).negate();
        unmute.run();
        unmute = world.network().cutOneWay(at("s1"), rest);
        Runnable heal = world.network().cut(at(next), rest);

        assertThat(millisUntilLiveWithout("s1", next)).isLessThan(8000);

        assertThat(consolesAt("s1")).allMatch(console -> console.nextWindow() <= firstCut);
        unmute.run();
        heal.run();
        awaitAllSites(60);
        checkResults();
    }

    /** It has shown the token, so it may finish a window with the site that goes next. */
    @Test
    void onceItHasBeenInTouchAgainTheNextCutWaitsForIt() {
        start(2, 10, SQL);
        String next = bystanders().getFirst();
        Runnable heal = cut("s1");
        millisUntilLiveWithout("s1");
        assertThat(ask("s0-1", "POST sites/s1/suspend").status()).isEqualTo(200);
        heal.run();
        await(30, () -> consolesAt("s1").stream().noneMatch(Console::isLagging));
        Predicate<Machine> both = at("s1").or(at(next));
        heal = world.network().cut(both, both.negate());
        run(30);

        for (String query : deliveries.queries())
            assertThat(deliveries.of(query).values())
                    .noneMatch(window -> window.leftOutSites().contains(next));
        heal.run();
        assertThat(ask("s0-1", "POST sites/s1/resume").status()).isEqualTo(200);
        awaitAllSites(60);
        checkResults();
    }

    @Test
    void statusDoesNotBlameALiveQueryForItsJobsWaitingMember() {
        start(
                1,
                10,
                SQL.replaceAll("(?s)CREATE QUERY slowest.*", "")
                        .replace("recent_slow WITH (leave_out_after = '2 s')", "waits"));
        assertThat(cluster.catalog().sharedJobs()).hasSize(1);
        cut(bystanders().getFirst());
        run(25);
        assertThat(consoles)
                .filteredOn(Console::isLagging)
                .isNotEmpty()
                .allMatch(console -> console.query.equals("waits"));
        assertThat(new String(ask("s0-1", "GET status").json(), StandardCharsets.UTF_8))
                .doesNotContain("stage-behind");
    }

    /** With the site counted, it reads the same variants as the one that waited. */
    @Test
    void aLiveQueryDoesNotWaitBehindTheBacklogOfItsJobsWaitingMember() {
        start(
                1,
                10,
                SQL.replaceAll("(?s)CREATE QUERY slowest.*", "")
                        .replace("recent_slow WITH (leave_out_after = '2 s')", "waits"));
        assertThat(cluster.catalog().sharedJobs()).hasSize(1);
        String site = bystanders().getFirst();
        Runnable heal = cut(site);
        run(150);
        world.machines().forEach(machine -> machine.extraWorkNanos = 150_000_000);
        long healed = now();
        heal.run();
        awaitAllSites(120);
        assertThat(deliveries.lateFrom(healed)).noneMatch(late -> late.contains("recent"));
        checkResults();
    }

    private List<Console> consolesAt(String site) {
        return consoles.stream()
                .filter(console -> console.site.name().equals(site))
                .toList();
    }

    @Test
    void aWholeRegionLosesItsReplicasAndGetsNewOnes() {
        start(7, 10, SQL);
        String site = bystanders().getFirst();
        String region = cluster.topology.site(site).region();
        List<String> sites = cluster.topology.sites().stream()
                .filter(each -> each.region().equals(region))
                .map(Site::name)
                .toList();
        List<Runnable> heals = sites.stream().map(this::cut).toList();
        millisUntilLiveWithout(sites.toArray(String[]::new));
        long live = now();
        await(
                30,
                () -> cluster.catalog().replicas().stream()
                        .noneMatch(replica -> replica.partition().zone().equals(region)));
        heals.forEach(Runnable::run);
        awaitAllSites(60);
        assertThat(deliveries.lateFrom(live)).isEmpty();
        assertThat(cluster.catalog().queries()).hasSize(4);
        checkResults();
    }

    /** Its region's last window is left only on a replica at the other console site, whose final replica may not read that. */
    @Test
    void aWindowThatOnlyABarredTwinHasIsPassedOn() {
        start(3, 5, SQL.replaceAll("(?s)CREATE QUERY recent_slow.*", ""));
        assertThat(cluster.placers()).noneMatch(node -> node.name().startsWith("s0-"));
        Runnable heal = cut("s0");
        assertThat(millisUntilLiveWithout("s0")).isLessThan(5000);
        heal.run();
        awaitAllSites(60);
        checkResults();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "40, false", "120, false", "200, false"})
    void consolesAgreeWheneverTheirOwnSiteIsCutOff(int millisAfterAWindow, boolean siteHears) {
        start(3, 10, SQL);
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000 + millisAfterAWindow));
        Runnable heal = siteHears ? world.network().cutOneWay(at("s1"), at("s1").negate()) : cut("s1");
        millisUntilLiveWithout("s1");
        run(5);
        heal.run();
        awaitAllSites(60);
        checkResults();
    }

    @Test
    void aSiteThatFlapsIsTakenBackEverLater() {
        start(4, 10, SQL);
        String site = bystanders().getFirst();
        var returns = new ArrayList<Long>();
        for (int outage = 0; outage < 3; outage++) {
            Runnable heal = cut(site);
            millisUntilLiveWithout(site);
            heal.run();
            long healed = now();
            awaitAllSites(90);
            returns.add(now() - healed);
        }
        assertThat(returns.get(1)).isGreaterThan(returns.get(0) + 5);
        assertThat(returns.get(2)).isGreaterThan(returns.get(1) + 5);
        checkResults();
    }

    @Test
    void aSiteThatIsLostAgainBeforeItCountsHoldsNothingUp() {
        start(5, 10, SQL.replace("'8' SECOND", "'30' SECOND").replaceAll("(?s)CREATE QUERY slowest.*", ""));
        String site = bystanders().getFirst();
        Runnable heal = cut(site);
        millisUntilLiveWithout(site);
        long live = now();
        heal.run();
        await(
                30,
                () -> cluster.catalog().queries().stream()
                        .allMatch(query -> query.leftOutSites().isEmpty()));
        cut(site);
        run(40);
        assertThat(deliveries.lateFrom(live)).isEmpty();
        assertThat(deliveries.of("recent").tailMap(live).values())
                .allMatch(window -> window.leftOutSites().contains(site));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteWaitsForOneSourceButNotForMostOfThem(boolean isOutage) {
        start(6, 10, SQL);
        String site = bystanders().getFirst();
        List<SimulatedSource> naive = Stream.generate(
                        () -> addSource(cluster.topology.site(site), "measurements", SimulatedSource.Manner.NAIVE))
                .limit(4)
                .toList();
        run(10);
        long first = now();
        naive.subList(0, isOutage ? 4 : 1).forEach(source -> source.fallSilent(Duration.ofSeconds(9)));
        run(25);
        assertThat(deliveries.lateFrom(first)).isNotEmpty();
        assertThat(deliveries.of("recent").values().stream()
                        .anyMatch(window -> window.leftOutSites().contains(site)))
                .isEqualTo(isOutage);
    }

    /** Sites overlap in their outages, while placers die and a query is replaced. It may wait, but is never wrong, and recovers. */
    @ParameterizedTest
    @ValueSource(longs = {11, 12, 13})
    void consolesAgreeThroughOverlappingOutages(long seed) {
        storm(seed, 7, 8);
    }

    void storm(long seed, int sites, int steps) {
        start(seed, sites, SQL);
        var random = world.forkRandom();
        for (int step = 0; step < steps; step++) {
            String site = "s" + random.nextInt(sites);
            Runnable undo = switch (random.nextInt(7)) {
                case 0, 1 -> cut(site);
                case 2 -> world.network().cutOneWay(at(site), at(site).negate());
                case 3 -> switchOff(site);
                case 4 -> kill(cluster.placers());
                case 5 -> {
                    send(site + "-1", "POST sites/" + site + "/suspend", "");
                    yield () -> {};
                }
                default -> {
                    send(site + "-1", "POST queries", """
                            CREATE OR REPLACE QUERY recent WITH (leave_out_after = '2 s') AS SELECT region, COUNT(*) AS n%d
                            FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '8' SECOND) GROUP BY region""".formatted(step));
                    yield () -> {};
                }
            };
            world.after(Duration.ofMillis(random.nextInt(2000, 15_000)), undo);
            run(random.nextDouble(0.2, 9));
        }
        run(40);
        assertThat(ask(
                                "s0-1",
                                "POST sites/"
                                        + cluster.topology.sites().stream()
                                                .map(Site::name)
                                                .collect(Collectors.joining(","))
                                        + "/resume")
                        .status())
                .isEqualTo(200);
        awaitAllSites(120);
        checkResults();
    }

    private Runnable kill(List<NodeId> nodes) {
        List<Machine> machines = nodes.stream().map(cluster::machine).toList();
        machines.forEach(Machine::kill);
        return () -> machines.forEach(Machine::start);
    }

    /** Sites with neither consoles nor the placer, one of each region. */
    private List<String> bystanders() {
        String placers = cluster.topology.node(cluster.placers().getFirst()).site();
        return Stream.of("s8", "s9", "s7", "s5")
                .filter(site -> !site.equals(placers))
                .toList();
    }

    private static List<Replica> inOtherRegions(Catalog catalog, String site) {
        String region = catalog.topology().site(site).region();
        return catalog.replicas().stream()
                .filter(replica ->
                        !List.of("", region).contains(replica.partition().zone()))
                .toList();
    }

    /** Exports and questions go by the catalog, so it must say what the windows did. */
    private void assertNames(Query query, LeftOutSpan span) {
        deliveries
                .of(query.name())
                .forEach((window, result) -> assertThat(result.leftOutSites().contains(span.site()))
                        .isEqualTo(span.firstWindow() <= window && window < span.endWindow()));
    }
}
