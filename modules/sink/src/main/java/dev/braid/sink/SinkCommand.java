package dev.braid.sink;

import dev.braid.client.Nodes;
import dev.braid.client.WindowReader;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid sink}. */
@Command(name = "sink", description = "Delivers a query's windows to Kafka or PostgreSQL, in order and once each.")
public final class SinkCommand implements Tool {
    @Parameters(paramLabel = "QUERY")
    String query;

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

        @Option(names = "--topic", required = true, description = "A topic for this query alone. It is made if absent.")
        String topic;

        @Option(names = "--kafka-settings", paramLabel = "FILE", description = "Client properties, such as for TLS.")
        @Nullable
        Path settings;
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
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Nodes cluster = Nodes.fromOptions(nodes, tokenFile, authority);
        new Delivery(cluster, query, Objects.requireNonNullElse(from, WindowReader.NEWEST), opener()).run();
        return 0;
    }

    private Destination.Opener opener() throws IOException {
        Postgres postgres = target.postgres;
        if (postgres != null)
            return () -> new PostgresTable(postgres.url, System.getenv("PGPASSWORD"), postgres.table, query);
        Kafka kafka = Objects.requireNonNull(target.kafka);
        var settings = new Properties();
        // A byte-order mark would become a part of the first setting's name.
        if (kafka.settings != null)
            settings.load(new StringReader(Files.readString(kafka.settings).replace("\uFEFF", "")));
        settings.setProperty("bootstrap.servers", kafka.brokers);
        var tenure = new KafkaTopic.Tenure();
        return () -> new KafkaTopic(settings, kafka.topic, query, from != null, tenure);
    }
}
