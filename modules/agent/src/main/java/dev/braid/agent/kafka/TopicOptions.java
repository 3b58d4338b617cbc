package dev.braid.agent.kafka;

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

    @Option(
            names = "--take-over",
            paramLabel = "READER",
            description = "Goes on after an agent that is gone with its spool.")
    @Nullable
    String takenOver;

    @Option(
            names = "--read-token-file",
            paramLabel = "FILE",
            description =
                    "A read token, with which --take-over finds the rows that are saved. Default: the agent's token.")
    public @Nullable Path readTokenFile;

    @Option(names = "--kafka-settings", paramLabel = "FILE", description = "Client properties, such as for TLS.")
    @Nullable
    Path settings;
}
