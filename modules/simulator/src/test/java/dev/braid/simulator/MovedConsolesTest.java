package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that has ended can't be computed again, so its windows must be copied before their site lets go of them. */
class MovedConsolesTest {
    private static final String STREAM = "CREATE STREAM measurements (ts TIMESTAMP NOT NULL);";
    private static final String QUERY = "CREATE OR REPLACE QUERY counts AS SELECT COUNT(*) AS %s FROM measurements;";
    private static final String SWITCH = """
            {"name": "%s", "region": "r", "consoles": %b, "streams": %s, "nodes": [{"name": "%1$s-1", "peer": "%1$s:7001", "http": "%1$s:8001"}]}""";

    @Test
    void theLastSiteWithOldWindowsKeepsItsConsolesUntilAnotherHasThem() {
        var world = new World(1);
        Site bare = site("s0", List.of("measurements"), false);
        var topology = new Topology(List.of(
                Trios.form(bare, List.of(List.of()), new Topology(List.of(bare))), site("s1", List.of(), true)));
        var cluster = new SimulatedCluster(
                world,
                ClusterFile.of(topology, new byte[32], STREAM + QUERY.formatted("a")),
                new RememberingPlanner(),
                150);
        var asked = new NodeId("s0-1");
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(20));
        Requests.ok(cluster, asked, "POST queries", QUERY.formatted("b"));
        world.runFor(Duration.ofSeconds(40));

        Requests.ok(cluster, asked, "POST sites", SWITCH.formatted("s0", true, "[\"measurements\"]"));
        String off = SWITCH.formatted("s1", false, "[]");
        assertThat(Requests.send(cluster, asked, "POST sites", off).status()).isEqualTo(409);
        world.runFor(Duration.ofSeconds(40));
        Requests.ok(cluster, asked, "POST sites", off);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void windowsFromBeforeAChangeOfSitesAreCopiedBeforeTheirConsolesGo(boolean besideAStalledQuery) {
        var world = new World(1);
        var sites = new Topology(List.of(
                site("s0", List.of("measurements"), false),
                site("s1", List.of(), true),
                site("s2", List.of("measurements"), false),
                site("s3", List.of("measurements"), false),
                site("s4", List.of("measurements"), false),
                site("s5", List.of("others"), false)));
        var topology = new Topology(sites.sites().stream()
                .map(site -> site.streams().isEmpty() ? site : Trios.form(site, List.of(List.of()), sites))
                .toList());
        String others =
                "CREATE STREAM others (ts TIMESTAMP NOT NULL); CREATE QUERY waiting AS SELECT COUNT(*) AS n FROM others;";
        var cluster = new SimulatedCluster(
                world,
                ClusterFile.of(topology, new byte[32], STREAM + others + QUERY.formatted("a")),
                new RememberingPlanner(),
                150);
        var asked = new NodeId("s0-1");
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        if (besideAStalledQuery)
            topology.site("s5")
                    .nodes()
                    .forEach(node -> cluster.machine(node.id()).kill());
        for (String order : List.of("suspend", "resume")) {
            world.runFor(Duration.ofSeconds(30));
            Requests.ok(cluster, asked, "POST sites/s4/" + order, "");
        }
        world.runFor(Duration.ofSeconds(60));
        assertThat(cluster.catalog().queries())
                .anyMatch(query -> query.timeline().computedFrom() > query.firstWindow());
        String off = SWITCH.formatted("s1", false, "[]");
        if (!besideAStalledQuery)
            assertThat(Requests.send(cluster, asked, "POST sites", off).status())
                    .isEqualTo(409);

        Requests.ok(cluster, asked, "POST sites", SWITCH.formatted("s0", true, "[\"measurements\"]"));
        long end = world.millis() + 120_000;
        while (Requests.send(cluster, asked, "POST sites", off).status() != 200) {
            assertThat(world.millis()).isLessThan(end);
            world.runFor(Duration.ofMillis(200));
        }
        var deliveries = new Deliveries();
        long first = cluster.catalog().firstInput();
        var console = new Console(cluster, topology.site("s0"), 0, "counts", first, deliveries);
        world.runFor(Duration.ofSeconds(30));
        assertThat(console.isLagging()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"GET ok-to-stop?nodes=s1-2, false", "GET ok-to-stop?nodes=s1-2, true", "DELETE nodes/s1-2, false"})
    void theLastNodeWithOldWindowsStaysUntilAnotherHasThem(String request, boolean besideAStalledQuery) {
        var world = new World(1);
        Site bare = site("s0", List.of("measurements"), false);
        Site consoles = site("s1", List.of(), true);
        Site far = site("s2", List.of("others"), false);
        var sites =
                new Topology(List.of(bare, consoles.withNodes(consoles.nodes().subList(0, 2)), far));
        var topology = sites.with(Trios.form(bare, List.of(List.of()), sites))
                .with(Trios.form(far, List.of(List.of()), sites));
        String others =
                "CREATE STREAM others (ts TIMESTAMP NOT NULL); CREATE QUERY waiting AS SELECT COUNT(*) AS n FROM others;";
        var cluster = new SimulatedCluster(
                world,
                ClusterFile.of(topology, new byte[32], STREAM + others + QUERY.formatted("a")),
                new RememberingPlanner(),
                150);
        var asked = new NodeId("s0-1");
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(10));
        Requests.ok(cluster, asked, "POST nodes/s1-2/drain", "");
        Requests.ok(cluster, asked, "POST queries", QUERY.formatted("b"));
        if (besideAStalledQuery)
            far.nodes().forEach(node -> cluster.machine(node.id()).kill());
        world.runFor(Duration.ofSeconds(20));
        Requests.ok(cluster, asked, "POST queries", QUERY.formatted("c"));
        world.runFor(Duration.ofSeconds(40));
        if (request.startsWith("GET")) assertThat(isAllowed(cluster, request)).isTrue();

        Machine swapped = world.machine("s1-1");
        swapped.kill();
        swapped.disk().wipe();
        swapped.start();
        world.runUntil(() -> cluster.ready(new NodeId("s1-1")), Duration.ofSeconds(20));
        world.runFor(Duration.ofSeconds(3));
        assertThat(Requests.json(Requests.send(cluster, asked, request, "")).toString())
                .contains("has yet copied");
        world.runFor(Duration.ofSeconds(40));
        assertThat(isAllowed(cluster, request)).isTrue();
    }

    private static boolean isAllowed(SimulatedCluster cluster, String request) {
        return Requests.ok(cluster, new NodeId("s0-1"), request, "").path("ok").asBoolean(true);
    }

    private static Site site(String name, List<String> streams, boolean consoles) {
        return new Site(
                name,
                "r",
                new Location(52, 5),
                streams,
                consoles,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(number -> DrawnGeography.node(name, number))
                        .toList(),
                List.of());
    }
}
