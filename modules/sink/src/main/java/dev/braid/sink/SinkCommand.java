package dev.braid.sink;

import dev.braid.client.Nodes;
import dev.braid.client.WindowReader;
import dev.braid.platform.PropertiesFile;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid sink}. */
@Command(name = "sink", description = "Delivers queries' windows to Kafka or PostgreSQL, in order and once each.")
public final class SinkCommand implements Tool {
    private static final String QUERY_NAME = "{query}";

    @Parameters(paramLabel = "QUERY", arity = "1..*")
    Set<String> queries;

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "A console site's nodes.")
    List<URI> nodes;

    @Option(names = "--token-file", description = "A file with a read token. Default: the variable BRAID_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(names = "--ca", paramLabel = "FILE", description = "PEM certificates to trust. Default: the system's.")
    @Nullable
    Path authority;

    @Option(
            names = "--from",
            paramLabel = "WINDOW",
            description = "Delivers no earlier window. Default: the one after the last delivered, or else the newest.")
    @Nullable
    Long from;

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    static final class Target {
        @ArgGroup(exclusive = false, heading = "To Kafka:%n")
        @Nullable
        Kafka kafka;

        @ArgGroup(exclusive = false, heading = "To PostgreSQL:%n")
        @Nullable
        Postgres postgres;
    }

    static final class Kafka {
        @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT,...")
        String brokers;

        @Option(
                names = "--topic",
                required = true,
                description =
                        "A topic for each query alone, in which {query} stands for its name. It is made if absent.")
        String topic;

        @Option(names = "--kafka-settings", paramLabel = "FILE", description = "Client properties, such as for TLS.")
        @Nullable
        Path settings;

        @Option(
                names = "--expired",
                paramLabel = "TOPIC=OFFSET",
                description = "Goes on at --from in a topic whose records have all expired. The sink names the offset.")
        Map<String, Long> expired = new HashMap<>();
    }

    static final class Postgres {
        @Option(
                names = "--database",
                required = true,
                paramLabel = "JDBC_URL",
                description = "The password comes from the variable PGPASSWORD, or from ~/.pgpass.")
        String url;

        @Option(names = "--table", description = "It is made if absent. Default: braid_windows.")
        String table = "braid_windows";

        @Option(names = "--typed", description = "Writes each query's rows to a table of its name, with typed columns.")
        boolean typed;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Nodes cluster = Nodes.fromOptions(nodes, tokenFile, authority);
        if (target.kafka != null && queries.size() > 1 && !target.kafka.topic.contains(QUERY_NAME))
            throw new MalformedException("each query needs a topic of its own, as with --topic 'braid.{query}'");
        if (target.kafka != null && !target.kafka.expired.isEmpty() && from == null)
            throw new MalformedException("--expired goes with --from");
        var deliveries = new ArrayList<Delivery>();
        for (String query : queries)
            deliveries.add(
                    new Delivery(cluster, query, Objects.requireNonNullElse(from, WindowReader.NEWEST), opener(query)));
        Delivery.runAll(deliveries, Duration.ofMinutes(1));
        return 0;
    }

    private Destination.Opener opener(String query) throws IOException {
        Postgres postgres = target.postgres;
        if (postgres != null) {
            var failures = new PostgresFailures();
            return () -> new PostgresTable(
                    postgres.url, System.getenv("PGPASSWORD"), postgres.table, query, postgres.typed, failures);
        }
        Kafka kafka = Objects.requireNonNull(target.kafka);
        Properties settings = PropertiesFile.read(kafka.settings);
        if (queries.size() > 1 && settings.containsKey("transactional.id"))
            throw new MalformedException(
                    "topics can't share a transactional.id; leave it out, or run a sink for each query");
        settings.setProperty("bootstrap.servers", kafka.brokers);
        var tenure = new KafkaTopic.Tenure();
        String topic = kafka.topic.replace(QUERY_NAME, query);
        return () -> new KafkaTopic(settings, topic, query, kafka.expired.getOrDefault(topic, 0L), tenure);
    }
}
