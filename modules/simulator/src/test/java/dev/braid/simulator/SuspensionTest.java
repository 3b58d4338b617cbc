package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.Control;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.Source;
import dev.braid.simulator.cluster.Geography;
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
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    private final Deliveries deliveries = new Deliveries();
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
        Control.Response refusal = suspend(false);
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(new String(refusal.json(), StandardCharsets.UTF_8)).contains("restarted since", "force");
        heal.run();
        awaitEveryConsole();
        assertThat(deliveries.of("by_region").values())
                .allMatch(window -> window.leftOutSites().isEmpty());
    }

    @Test
    void anOperatorCanForceThatSuspension() {
        start(5);
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(4));
        world.machine("s1-2").losePower();
        world.machine("s1-2").start();
        world.runFor(Duration.ofSeconds(15));
        assertThat(suspend(false).status()).isEqualTo(409);
        assertThat(suspend(true).status()).isEqualTo(200);
        assertGoesOnWithoutTheSite(heal);
    }

    /** Its hold may have come too late to stop anything, and every node may have forgotten how far it got. */
    @Test
    void aPlannedChangeThatAPowerLossInterruptsEndsInTheFuture() {
        start(1);
        String sql = "CREATE OR REPLACE QUERY by_region AS SELECT COUNT(*) AS n FROM measurements";
        send(new Control.Request("POST", List.of("queries"), Map.of(), sql.getBytes(StandardCharsets.UTF_8)));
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
        send(new Control.Request("DELETE", List.of("queries", "by_region"), Map.of(), new byte[0]));
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.catalog().queries().getFirst().endWindow()).isBetween(asked, asked + 10);
    }

    private void start(long seed) {
        world = new World(seed);
        Topology topology = Geography.draw(5, world.forkRandom());
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], SQL), PLANNER, 150);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        for (Site site : topology.sites()) {
            StreamDefinition stream = cluster.catalog().findStream(Geography.MEASUREMENTS);
            new Source(cluster, site, stream, 0, Source.Manner.HEDGING).start();
            for (Query query : cluster.catalog().queries())
                if (site.consoles())
                    consoles.add(new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries));
        }
        world.runFor(Duration.ofSeconds(5));
        awaitEveryConsole();
    }

    private Control.Response suspend(boolean force) {
        var request = new Control.Request(
                "POST", List.of("sites", "s0", "suspend"), Map.of("force", String.valueOf(force)), new byte[0]);
        List<Control.Response> responses = send(request);
        world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        return responses.getFirst();
    }

    private List<Control.Response> send(Control.Request request) {
        var responses = new ArrayList<Control.Response>();
        SimulatedCluster.Running node = cluster.running(new NodeId("s1-1"));
        node.loop().schedule(0, () -> node.member().control().handle(request, responses::add));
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
