package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A cluster whose first site has six nodes. A source throws if it gets a late window. */
abstract class TrioScenario extends TableScenario {
    static final String FIRST = "[\"s0-1\", \"s0-2\", \"s0-3\"]", SECOND = "[\"s0-4\", \"s0-5\", \"s0-6\"]";
    static final String OWNERS = "CREATE TABLE owners (k BIGINT PRIMARY KEY, v BIGINT);";

    void startWith(int trios) {
        startWith(trios, 2);
    }

    void startWith(int trios, int sites) {
        Topology topology = DrawnGeography.withSecondTrio(DrawnGeography.draw(sites, world.forkRandom()));
        Site site = topology.site("s0");
        if (trios == 1) topology = topology.with(Trios.form(site, List.of(List.of()), topology));
        startScript(query("n", TABLE), PLANNER, topology);
    }

    void probe(int number) {
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        sources.add(new SimulatedSource(cluster, site("s0"), stream, number, SimulatedSource.Manner.HEDGING));
        sources.getLast().start();
    }

    int list(String... trios) {
        return send("POST sites", """
                {"name": "s0", "region": "r0", "streams": ["measurements"], "consoles": true, "location": [40, -90],
                 "nodes": [{"name": "s0-1", "peer": "s0:7001", "http": "s0:8001"}], "ingest": [%s]}""".formatted(String.join(", ", trios)));
    }

    List<String> problems() {
        return Requests.ok(cluster, new NodeId("s0-5"), "GET status", "").findValuesAsText("code");
    }

    JsonNode ingestList() {
        return Requests.ok(cluster, new NodeId("s0-4"), "GET network", "").at("/sites/0/ingest");
    }

    long bucketsOf(String trio) {
        return site("s0").buckets().ownedBy(trio).count();
    }

    void await(BooleanSupplier condition) {
        for (int second = 0; second < 120 && !condition.getAsBoolean(); second++) world.runFor(Duration.ofSeconds(1));
        assertThat(condition.getAsBoolean())
                .as(() -> Windows.of(world.millis()) + ": " + site("s0").trios()
                        + site("s0").buckets().moves() + cluster.complaints())
                .isTrue();
    }
}
