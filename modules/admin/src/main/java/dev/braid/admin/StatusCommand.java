package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid status}. */
@Command(name = "status", description = "Says how the cluster is, and what is wrong. Exits with 1 if anything is.")
public final class StatusCommand implements Tool {
    @Mixin
    Connection cluster;

    @Override
    public Integer call() throws IOException {
        JsonNode status = cluster.get("status");
        cluster.show(status, StatusCommand::print);
        return status.path("problems").isEmpty() ? 0 : 1;
    }

    private static void print(JsonNode status) {
        String nodes = status.path("nodes")
                .propertyStream()
                .filter(count -> count.getValue().asInt() > 0)
                .map(count -> count.getValue() + " " + count.getKey())
                .collect(Collectors.joining(", "));
        Screen.print("Nodes:   " + nodes + ", at "
                + Screen.count(status.path("sites").asLong(), "site"));
        Screen.print("Catalog: version " + status.path("version") + ", agreed by " + Screen.join(status.path("members"))
                + "; the placer is " + status.path("placer").asText());
        Screen.print("");
        Screen.queryProgress(status);
        if (!status.path("moves").isEmpty()) Screen.print("");
        Screen.table(
                status.path("moves"),
                "MOVING,FROM,TO,FOR,BECAUSE",
                move -> List.of(
                        move.path("partition").asText(),
                        Screen.join(move.path("from")),
                        Screen.join(move.path("to")),
                        Screen.age(status.path("time_ms").asLong()
                                - move.path("since_ms").asLong()),
                        move.path("reason").asText()));
        if (status.path("problems").isEmpty()) Screen.print("\nNothing is wrong.");
        Screen.problems(status);
    }
}
