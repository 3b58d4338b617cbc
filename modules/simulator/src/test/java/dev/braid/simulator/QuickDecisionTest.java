package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.simulator.client.Console;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon the catalog leaves a lost site out, and that it spares sound ones. {@code -Ddecisions.seeds=N -Ddecisions.first=M} draws more faults. */
class QuickDecisionTest extends OutageScenario {
    private static final int SITES = 10;
    private static final String SQL = RoutineOutageTest.SQL.replaceAll("(?s)CREATE QUERY newest.*", "");

    @Test
    void theHoldAndTheDecisionTakeOneRoundOfVotesEach() {
        start(1, SITES, SQL);
        untilJustAfterTheReports();
        String site = bystanders().getFirst();
        cut(site);
        assertThat(millisUntil(QuickDecisionTest::isHeld)).isLessThan(2050);
        assertThat(millisUntil(catalog -> leavesOut(catalog, site))).isLessThan(850);
    }

    /** It goes just before its next report, so the placer has no word of it for over 2 s. */
    @Test
    void aSiteThatIsCutOffForLessThanItsQueriesWaitStays() {
        start(1, SITES, SQL);
        for (String site : bystanders()) {
            untilJustAfterTheReports();
            run(0.65);
            world.after(Duration.ofMillis(1400), cut(site));
            run(6);
        }
        assertThat(deliveries.of("recent").values())
                .allMatch(window -> window.leftOutSites().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePlacersSiteIsLeftOutSoonAfterAnyOtherWouldBe(boolean isCut) {
        startFormed(2, SITES);
        untilJustAfterTheReports();
        String site = placersSite();
        Runnable heal = isCut ? cut(site) : switchOff(site);
        assertThat(millisUntilLiveWithout(site)).isLessThan(5000);
        heal.run();
        awaitAllSites(60);
        checkResults();
    }

    @Test
    void aNewPlacerDoesNotWaitForAConsoleSiteThatWasOutAlready() {
        startFormed(2, SITES);
        String away = placersSite().equals("s0") ? "s1" : "s0";
        cut(away);
        millisUntilLiveWithout(away);
        run(10);
        String site = placersSite();
        cut(site);
        assertThat(millisUntilLiveWithout(away, site)).isLessThan(5000);
    }

    @Test
    void aNewPlacerDoesNotCountItsOwnCutAsTheSilenceOfTheFormersSite() {
        start(2, 7, SQL.replace("slowest WITH (leave_out_after = '2 s')", "slowest WITH (leave_out_after = '12 s')"));
        run(35);
        NodeId former = cluster.placers().getFirst();
        String site = placersSite();
        NodeId next = cluster.catalog().members().stream()
                .filter(member -> !member.equals(former))
                .findFirst()
                .orElseThrow();
        Runnable heal = cut(cluster.topology.node(next).site());
        run(8);
        heal.run();
        heal = cut(site);
        run(7);
        heal.run();
        run(15);
        assertThat(cluster.placers()).containsExactly(next);
        assertThat(deliveries.of("slowest").values())
                .noneMatch(window -> window.leftOutSites().contains(site));
    }

    @Test
    void aPlacerThatFailsAloneLeavesItsSiteCountedAndAShortStallKeepsItsPost() {
        startFormed(3, SITES);
        NodeId placer = cluster.placers().getFirst();
        for (int stall = 0; stall < 5; stall++) {
            pause(cluster.machine(placer), 1900);
            run(6.2);
            assertThat(cluster.placers()).containsExactly(placer);
        }
        cluster.machine(placer).losePower();
        run(20);
        assertThat(cluster.placers()).hasSize(1).doesNotContain(placer);
        assertThat(deliveries.of("recent").values())
                .allMatch(window -> window.leftOutSites().isEmpty());
    }

    @Test
    void aSlowNodeWithNoConsolesDoesNotHoldTheDecisionUp() {
        start(1, SITES, SQL);
        untilJustAfterTheReports();
        String site = bystanders().getFirst();
        Runnable heal = cut(site);
        run(1.3);
        pause(world.machine(bystanders().get(1) + "-4"), 2800);
        millisUntil(QuickDecisionTest::isHeld);
        assertThat(millisUntil(catalog -> leavesOut(catalog, site))).isLessThan(1000);
        heal.run();
        awaitAllSites(60);
        checkResults();
    }

    @Test
    void aSlowConsoleNodeDoesNotPutOffAReturn() {
        start(1, SITES, SQL);
        String site = bystanders().getFirst();
        Runnable heal = cut(site);
        millisUntilLiveWithout(site);
        run(5);
        // It still beats, so it is never taken for dead, but its disk keeps it from taking new versions.
        world.machine("s1-4").disk().syncNanos = 6_000_000_000L;
        heal.run();
        millisUntil(QuickDecisionTest::isHeld);
        assertThat(millisUntil(catalog -> !leavesOut(catalog, site))).isLessThan(3000);
        run(15);
        world.machine("s1-4").disk().syncNanos = 1_000_000;
        awaitAllSites(60);
        checkResults();
    }

    @Test
    void sitesThatAreLostTogetherGoWithOneDecision() {
        start(1, SITES, SQL);
        List<String> sites = bystanders().subList(0, 2);
        untilJustAfterTheReports();
        sites.forEach(this::cut);
        millisUntil(catalog -> sites.stream().anyMatch(site -> leavesOut(catalog, site)));
        assertThat(sites).allMatch(site -> leavesOut(cluster.catalog(), site));
    }

    @Test
    void aDropDoesNotWaitForTheNodesNextReports() {
        start(1, SITES, SQL);
        for (String name : List.of("recent", "recent_slow")) {
            untilJustAfterTheReports();
            send("s0-1", "DELETE queries/" + name, "");
            Predicate<Catalog> isOpen = catalog ->
                    catalog.queries().stream().anyMatch(query -> query.name().equals(name) && query.isOpen());
            assertThat(millisUntil(isOpen.negate())).isLessThan(1500);
            run(3);
        }
    }

    @Test
    @ExpectedToFail(
            because =
                    "Consoles may have had the last windows with that site's rows, which its trio gives only once it has merged",
            with = "waiting for window")
    void afterAllPowerWasLostNoQueryWaitsForTheSlowestMachine() {
        startFormed(1, SITES);
        String site = bystanders().getFirst();
        world.machines().forEach(Machine::losePower);
        run(5);
        world.machines().stream()
                .filter(machine -> !machine.name().equals(site + "-2"))
                .forEach(Machine::start);
        run(40);
        assertThat(consoles).noneMatch(Console::isLagging);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("decisions.seeds", 2)).map(n -> n + Long.getLong("decisions.first", 0));
    }

    /** Nodes stand still, restart or are cut off around each loss and return, so that some miss the hold or the decision. */
    @ParameterizedTest
    @MethodSource("seeds")
    void consolesAgreeWhoeverMissesAStep(long seed) {
        int sites = 7;
        startFormed(seed, sites);
        var random = world.forkRandom();
        for (int step = 0; step < 4; step++) {
            var lost = new ArrayList<>(List.of(random.nextInt(3) == 0 ? placersSite() : "s" + random.nextInt(sites)));
            String other = "s" + random.nextInt(sites);
            if (random.nextInt(4) == 0 && !lost.contains(other)) lost.add(other);
            var heals = new ArrayList<Runnable>();
            for (String site : lost) {
                heals.add(
                        switch (random.nextInt(3)) {
                            case 0 -> cut(site);
                            case 1 -> world.network().cutOneWay(at(site), at(site).negate());
                            default -> switchOff(site);
                        });
                run(random.nextDouble(0.7));
            }
            for (int half = 0; half < 2; half++) {
                world.runUntil(() -> isHeld(cluster.catalog()), Duration.ofMillis(random.nextInt(1000, 6000)));
                for (int count = random.nextInt(4); count > 0; count--) {
                    Machine machine = world.machines().get(random.nextInt(4 * sites));
                    if (!machine.isUp() || machine.isPaused()) continue;
                    if (random.nextBoolean()) pause(machine, random.nextInt(300, 5000));
                    else if (random.nextBoolean()) {
                        machine.kill();
                        machine.start();
                    } else {
                        Predicate<Machine> spared = at(lost.getFirst()).or(machine::equals);
                        world.after(
                                Duration.ofMillis(random.nextInt(300, 5000)),
                                world.network().cut(machine::equals, spared.negate()));
                    }
                }
                // In a third of the steps the site is back while the decision is being taken.
                run(half == 0 && random.nextInt(3) == 0 ? random.nextDouble(1) : random.nextDouble(6, 12));
                heals.forEach(Runnable::run);
                heals.clear();
            }
            await(30, () -> !cluster.placers().isEmpty());
        }
        awaitAllSites(200);
        checkResults();
    }

    /** In a cluster's first minute, a new placer waits for every site that it has not seen seal. */
    private void startFormed(long seed, int sites) {
        start(seed, sites, SQL);
        run(35);
    }

    private void pause(Machine machine, int millis) {
        machine.pause();
        world.after(Duration.ofMillis(millis), machine::resume);
    }

    /** A loss at this moment is noticed last. */
    private void untilJustAfterTheReports() {
        world.runFor(Duration.ofMillis(1700 - world.millis() % 1000));
    }

    private long millisUntil(Predicate<Catalog> condition) {
        long start = world.millis();
        await(60, () -> condition.test(cluster.catalog()));
        return world.millis() - start;
    }

    private static boolean isHeld(Catalog catalog) {
        return catalog.queries().getFirst().holdWindow() != Query.OPEN;
    }

    private static boolean leavesOut(Catalog catalog, String site) {
        return catalog.queries().getFirst().leftOutSites().contains(site);
    }

    private String placersSite() {
        return cluster.topology.node(cluster.placers().getFirst()).site();
    }

    /** Sites with neither consoles nor a member of the catalog. */
    private List<String> bystanders() {
        return cluster.topology.sites().stream()
                .filter(site -> !site.consoles()
                        && site.nodes().stream()
                                .noneMatch(node -> cluster.catalog().members().contains(node.id())))
                .map(Site::name)
                .toList();
    }
}
