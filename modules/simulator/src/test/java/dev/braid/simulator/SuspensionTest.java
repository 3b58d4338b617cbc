package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts between versions that would lie in the past. {@link Deliveries} fails any test in which two consoles disagree. */
class SuspensionTest {
    /** The final stage of one reads placed stages, and that of the other reads site stages. */
    private static final String SQL = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
CREATE QUERY by_region AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
CREATE QUERY slowest AS SELECT site, rtt_us FROM measurements WHERE rtt_us > 25000;
""";

    private static final Planner PLANNER = new RememberingPlanner();

    private Deliveries deliveries;
    private final List<Console> consoles = new ArrayList<>();
    private final Predicate<Machine> inside = machine -> machine.name().startsWith("s0-");
    private SimulatedCluster cluster;
    private World world;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void consolesAtASiteThatHearsButIsNotHeardShowNoWindowThatTheRestCanNotHave(long seed) {
        start(seed);
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000));
        Runnable heal = world.network().cutOneWay(inside, inside.negate());
        world.runFor(Duration.ofSeconds(15));
        assertThat(suspend(false).status()).isEqualTo(200);
        assertGoesOnWithoutTheSite(heal);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100, 140, 180, 220})
    void consolesAgreeWheneverInAWindowsFlightTheSiteIsCutOff(int millisAfterItsEnd) {
        start(4);
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000 + millisAfterItsEnd));
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(15));
        assertThat(suspend(false).status()).isEqualTo(200);
        assertGoesOnWithoutTheSite(heal);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "20, false", "60, false", "100, false", "140, false"})
    void oneOfTwoSitesNeedsNoForceBesideAThirdThatIngestsNothing(int millisAfterItsEnd, boolean siteHears) {
        start(4, random -> DrawnGeography.withWitnessSite(DrawnGeography.draw(2, random), random));
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000 + millisAfterItsEnd));
        Runnable heal = siteHears
                ? world.network().cutOneWay(inside, inside.negate())
                : world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(15));
        assertThat(suspend(false).status()).isEqualTo(200);
        assertGoesOnWithoutTheSite(heal);
    }

    @Test
    void nodesThatMayHaveForgottenAWindowHoldASuspensionUp() {
        start(5);
        long before = consoles.getFirst().nextWindow();
        world.runUntil(
                () -> consoles.stream().allMatch(console -> console.nextWindow() > before), Duration.ofSeconds(3));
        Runnable heal = world.network().cut(inside, inside.negate());
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        Api.Response refusal = suspend(false);
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(new String(refusal.json(), StandardCharsets.UTF_8)).contains("restarted since", "force");
        heal.run();
        awaitEveryConsole();
        assertThat(deliveries.of("by_region").values())
                .allMatch(window -> window.leftOutSites().isEmpty());
    }

    /** What becomes of a node that is killed. */
    enum Fate {
        STAYS_DEAD,
        KEPT_DISK,
        OLD_DISK,
        EMPTY_DISK
    }

    @ParameterizedTest
    @EnumSource
    void itsMatesVouchForAnyConsoleNodeThatFailsDuringTheStall(Fate fate) {
        for (int number = 1; number <= 3; number++) {
            start(5);
            world.runFor(Duration.ofSeconds(5));
            Machine victim = world.machine("s1-" + number);
            var oldDisk = victim.disk().copy();
            Runnable heal = world.network().cut(inside, inside.negate());
            world.runFor(Duration.ofSeconds(8));
            fail(victim, fate, oldDisk);
            world.runFor(Duration.ofSeconds(15));
            assertThat(suspend(false).status()).as("without %s", victim).isEqualTo(200);
            assertGoesOnWithoutTheSite(heal);
        }
    }

    /**
     * The site gets through to one node alone, which dies before the rest hear from it again. Its mates last knew it to be
     * stalled, and its disk may say the same.
     */
    @ParameterizedTest
    @CsvSource({"STAYS_DEAD,false", "OLD_DISK,false", "OLD_DISK,true", "EMPTY_DISK,true"})
    void aNodeThatOnlyTheSiteCanReachShowsNothingBehindItsMatesBacks(Fate fate, boolean siteHears) {
        for (int number = 1; number <= 3; number++) {
            start(5);
            world.runFor(Duration.ofMillis(6000 - world.millis() % 1000));
            Machine victim = world.machine("s1-" + number);
            Predicate<Machine> rest = inside.negate().and(machine -> !machine.equals(victim));
            Runnable heal = siteHears
                    ? world.network().cutOneWay(inside, rest)
                    : world.network().cut(inside, rest);
            Runnable leak = world.network().cutOneWay(inside, victim::equals);
            world.runFor(Duration.ofSeconds(8));
            var oldDisk = victim.disk().copy();
            Runnable rejoin = world.network().cut(rest, victim::equals);
            leak.run();
            world.runFor(Duration.ofSeconds(6));
            Runnable plug = world.network().cut(inside, victim::equals);
            fail(victim, fate, oldDisk);
            rejoin.run();
            world.runFor(Duration.ofSeconds(15));
            assertThat(suspend(false).status()).as("without %s", victim).isEqualTo(200);
            plug.run();
            assertGoesOnWithoutTheSite(heal);
        }
    }

    /** The suspension is asked for every second, so it may be under way at any step. It may be refused, but never wrong. */
    @ParameterizedTest
    @ValueSource(longs = {11, 12, 13, 14, 15, 16})
    void consolesAgreeWheneverANodeChangesSidesOrFails(long seed) {
        start(seed);
        var random = world.forkRandom();
        world.runFor(Duration.ofMillis(random.nextInt(3000, 6000)));
        List<Machine> outside =
                world.machines().stream().filter(inside.negate()).toList();
        Machine victim = random.nextBoolean()
                ? world.machine("s1-" + random.nextInt(2, 4))
                : outside.get(random.nextInt(2, outside.size()));
        Predicate<Machine> rest = inside.negate().and(machine -> !machine.equals(victim));
        Runnable heal = random.nextBoolean()
                ? world.network().cutOneWay(inside, rest)
                : world.network().cut(inside, rest);
        int askFrom = random.nextInt(4, 25);
        for (int second = askFrom; second < 40; second++)
            world.after(Duration.ofSeconds(second), () -> send(suspension(false)));
        var oldDisk = victim.disk().copy();
        for (int step = 0; step < 6; step++) {
            Runnable join = step % 2 == 0
                    ? world.network().cutOneWay(inside, victim::equals)
                    : world.network().cut(rest, victim::equals);
            world.runFor(Duration.ofMillis(random.nextInt(step == 0 ? 10_000 : 4000)));
            if (random.nextBoolean()) oldDisk = victim.disk().copy();
            victim.start();
            if (random.nextBoolean()) fail(victim, Fate.values()[random.nextInt(Fate.values().length)], oldDisk);
            world.runFor(Duration.ofMillis(random.nextInt(6000)));
            join.run();
        }
        victim.start();
        heal.run();
        world.runFor(Duration.ofSeconds(10));
        awaitEveryConsole();
    }

    @Test
    void nobodyVouchesForTwoMatesThatRestart() {
        start(5);
        world.runFor(Duration.ofSeconds(5));
        world.network().cut(inside, inside.negate());
        for (String name : List.of("s1-2", "s1-3")) {
            world.runFor(Duration.ofSeconds(10));
            fail(world.machine(name), Fate.KEPT_DISK, Map.of());
        }
        world.runFor(Duration.ofSeconds(20));
        assertThat(suspend(false).status()).isEqualTo(409);
    }

    @Test
    void anOperatorCanForceThatSuspension() {
        start(5);
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(4));
        world.machine("s1-2").losePower();
        world.machine("s1-2").start();
        world.runFor(Duration.ofSeconds(15));
        assertThat(new String(suspend(false).json(), StandardCharsets.UTF_8))
                .contains("by_region leaves it out", "slowest still waits", "restarted since");
        world.runFor(Duration.ofSeconds(10));
        assertThat(deliveries.of("slowest").values())
                .allMatch(window -> window.leftOutSites().isEmpty());
        assertThat(suspend(true).status()).isEqualTo(200);
        assertGoesOnWithoutTheSite(heal);
    }

    /** Its hold may have come too late to stop anything, and every node may have forgotten how far it got. */
    @Test
    void aPlannedChangeThatAPowerLossInterruptsEndsInTheFuture() {
        start(1);
        String sql = "CREATE OR REPLACE QUERY by_region AS SELECT COUNT(*) AS n FROM measurements";
        send(new Api.Request("POST", List.of("queries"), Map.of(), sql.getBytes(StandardCharsets.UTF_8)));
        world.runUntil(
                () -> cluster.catalog().queries().stream().anyMatch(query -> query.holdWindow() != Query.OPEN),
                Duration.ofSeconds(3));
        world.machines().forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(10));
        long restarted = Windows.of(world.millis());
        world.machines().forEach(Machine::start);
        awaitEveryConsole();
        assertThat(cluster.catalog().queries().getLast().firstWindow()).isGreaterThan(restarted);
    }

    /** A later query of the same name may start at its end. */
    @Test
    void aQueryThatEndsWhileNodesAreInDoubtEndsInTheFuture() {
        start(1);
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        world.network().cut(away, away.negate());
        world.runFor(Duration.ofSeconds(3));
        world.machine("s1-2").losePower();
        world.machine("s1-2").start();
        world.runFor(Duration.ofSeconds(15));
        long asked = Windows.of(world.millis());
        send(new Api.Request("DELETE", List.of("queries", "by_region"), Map.of(), new byte[0]));
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().queries().getFirst().endWindow()).isBetween(asked, asked + 10);
    }

    private void start(long seed) {
        start(seed, random -> DrawnGeography.draw(5, random));
    }

    private void start(long seed, Function<RandomGenerator, Topology> geography) {
        world = new World(seed);
        deliveries = new Deliveries();
        consoles.clear();
        Topology topology = geography.apply(world.forkRandom());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        for (Site site : topology.sites()) {
            StreamDefinition stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
            if (!site.streams().isEmpty())
                new SimulatedSource(cluster, site, stream, 0, SimulatedSource.Manner.HEDGING).start();
            for (Query query : cluster.catalog().queries())
                for (int node = 0; site.consoles() && node < site.nodes().size(); node++)
                    consoles.add(new Console(cluster, site, node, query.name(), query.firstWindow(), deliveries));
        }
        world.runFor(Duration.ofSeconds(5));
        awaitEveryConsole();
    }

    private static void fail(Machine machine, Fate fate, Map<String, byte[]> oldDisk) {
        machine.losePower();
        if (fate == Fate.OLD_DISK) machine.disk().restore(oldDisk);
        if (fate == Fate.EMPTY_DISK) machine.disk().wipe();
        if (fate != Fate.STAYS_DEAD) machine.start();
    }

    private static Api.Request suspension(boolean force) {
        return new Api.Request(
                "POST", List.of("sites", "s0", "suspend"), Map.of("force", String.valueOf(force)), new byte[0]);
    }

    private Api.Response suspend(boolean force) {
        List<Api.Response> responses = send(suspension(force));
        world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        return responses.getFirst();
    }

    private List<Api.Response> send(Api.Request request) {
        var responses = new ArrayList<Api.Response>();
        SimulatedCluster.Running node =
                cluster.running(new NodeId(world.machine("s1-1").isUp() ? "s1-1" : "s1-2"));
        node.loop().schedule(0, () -> node.member().api().handle(request, responses::add));
        return responses;
    }

    private void assertGoesOnWithoutTheSite(Runnable heal) {
        world.runFor(Duration.ofSeconds(8));
        for (String query : List.of("by_region", "slowest")) {
            ResultWindow newest = deliveries.of(query).lastEntry().getValue();
            assertThat(newest.window()).isGreaterThan(Windows.of(world.millis()) - 3);
            assertThat(newest.leftOutSites()).containsExactly("s0");
        }
        heal.run();
        awaitEveryConsole();
    }

    private void awaitEveryConsole() {
        BooleanSupplier current =
                () -> consoles.stream().allMatch(console -> console.nextWindow() >= Windows.of(world.millis()));
        assertThat(world.runUntil(current, Duration.ofSeconds(40)))
                .as("%s", consoles)
                .isTrue();
    }
}
