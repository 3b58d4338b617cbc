package dev.braid.agent.kafka;

import dev.braid.agent.formats.SchemaRegistry;
import dev.braid.platform.PropertiesFile;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which topic the agent reads, and from where. */
public final class TopicOptions {
    @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT,...")
    String brokers;

    @Option(names = "--topic", required = true, description = "The topic to read, in place of any INPUT.")
    String topic;

    @Option(names = "--group", required = true, description = "A consumer group for this agent alone.")
    String group;

    @Option(names = "--from-beginning", description = "A new group starts at the oldest record, not at the next.")
    boolean fromBeginning;

    /** Every agent takes its group over, and needs no read token for that. */
    @Option(
            names = {"--take-over", "--read-token-file"},
            hidden = true)
    String[] needless = {};

    @Option(names = "--kafka-settings", paramLabel = "FILE", description = "Client properties, such as for TLS.")
    @Nullable
    Path settings;

    @Option(names = "--registry", paramLabel = "URL", description = "For avro: the schema registry.")
    @Nullable
    URI registry;

    public SchemaRegistry registry() throws IOException {
        if (registry == null) throw new MalformedException("name the schema registry with --registry");
        return new SchemaRegistry(registry, PropertiesFile.read(settings).getProperty("basic.auth.user.info"));
    }
}
