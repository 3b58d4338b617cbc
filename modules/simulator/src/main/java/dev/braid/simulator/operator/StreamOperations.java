package dev.braid.simulator.operator;

import dev.braid.cluster.Site;
import dev.braid.frame.StreamDefinition;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Adds a column to a stream, and a stream to sites that already ingest. Each gets a query and a source of its own. */
final class StreamOperations {
    private static final String STREAM = "traces";
    private static final int EXTRA_SOURCE = 9;

    private final SimulatedAdmin client;
    private final SimulatedCluster cluster;
    private final List<SimulatedSource> sources;
    private boolean altering;
    private boolean spreading;

    StreamOperations(SimulatedAdmin client, List<SimulatedSource> sources) {
        this.client = client;
        this.sources = sources;
        cluster = client.cluster;
    }

    List<Runnable> all() {
        return List.of(this::addColumn, this::spreadStream);
    }

    private void addColumn() {
        if (altering) return;
        altering = true;
        client.insist(
                "add column",
                "POST sql",
                """
                ALTER STREAM measurements ADD COLUMN hops BIGINT;
                CREATE QUERY hops AS SELECT site, COUNT(*) AS n, SUM(hops) AS hops FROM measurements GROUP BY site""",
                () -> stream(DrawnGeography.MEASUREMENTS).schema().indexOf("hops") >= 0,
                () -> startSource(client.dice.one(cluster.topology.sites()), DrawnGeography.MEASUREMENTS));
    }

    /** The second site gains the stream while a query reads it at the first. */
    private void spreadStream() {
        if (spreading) return;
        spreading = true;
        List<Site> sites = client.dice.some(cluster.topology.sites(), 2);
        Runnable query = () -> client.insist(
                "create query",
                "POST queries",
                """
                CREATE QUERY traced AS SELECT site, COUNT(*) AS n
                FROM (SELECT site FROM traces UNION ALL SELECT site FROM measurements) GROUP BY site""",
                () -> cluster.catalog().queries().stream()
                        .anyMatch(version -> version.name().equals("traced")),
                () -> gain(sites.getLast(), () -> {}));
        client.insist(
                "declare stream",
                "POST sql",
                "CREATE STREAM traces (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT)",
                () -> cluster.catalog().findStream(STREAM) != null,
                () -> gain(sites.getFirst(), query));
    }

    private void gain(Site site, Runnable then) {
        var streams = new ArrayList<>(site.streams());
        streams.add(STREAM);
        client.insist(
                "add stream to site",
                "POST sites",
                MachineOperations.json(site.withStreams(streams, site.gainedStreams())),
                () -> cluster.catalog().topology().site(site.name()).streams().contains(STREAM),
                () -> {
                    cluster.census.add("effect", "a site takes a gained stream");
                    startSource(site, STREAM);
                    then.run();
                });
    }

    private void startSource(Site site, String stream) {
        if (sources.getFirst().isStopping()
                || !cluster.catalog().topology().site(site.name()).streams().contains(stream)) return;
        var source = new SimulatedSource(cluster, site, stream(stream), EXTRA_SOURCE, SimulatedSource.Manner.HEDGING);
        sources.add(source);
        source.start();
    }

    private StreamDefinition stream(String name) {
        return Objects.requireNonNull(cluster.catalog().findStream(name));
    }
}
