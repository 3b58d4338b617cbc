package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid catalog}. */
@Command(name = "catalog", description = "Backs up, restores and recovers the catalog, and sets the retention.")
public final class CatalogCommand extends CommandGroup {
    @Command(
            description =
                    "Prints the streams, views, tables with their rows, queries, revoked tokens and sites as JSON. It holds no secret.")
    int backup(
            @Mixin Connection cluster,
            @Option(names = "--without-rows", description = "Leaves out the tables' rows, as when their trio is down.")
                    boolean withoutRows)
            throws IOException {
        int status = cluster.seekCurrentCatalog();
        // Bytes, so that the SQL survives whatever the terminal's encoding is.
        System.out.writeBytes(
                (cluster.get("catalog?rows=" + !withoutRows).toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        return status;
    }

    @Command(description = "Adds what a backup has and the cluster lacks. It removes and replaces nothing.")
    int restore(@Mixin Connection cluster, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        JsonNode answer = restore(cluster, Screen.read(file));
        cluster.show(answer, _ -> {
            Screen.print(answer.path("result").asText() + ".");
            answer.path("problems").forEach(problem -> Screen.print(problem.asText() + "."));
        });
        return answer.path("problems").isEmpty() ? 0 : 1;
    }

    /** A backup that is too large for one request has its tables restored empty, and then filled. */
    private static JsonNode restore(Connection cluster, String text) throws IOException {
        if (text.getBytes(StandardCharsets.UTF_8).length <= TableUpload.MOST_BYTES)
            return cluster.send("POST", "catalog/restore", text);

        JsonNode backup = ControlClient.JSON.readTree(text);
        var rows = new HashMap<String, JsonNode>();
        for (JsonNode table : backup.path("tables"))
            rows.put(
                    table.path("table").asText(),
                    ((ObjectNode) table).replace("rows", ControlClient.JSON.createArrayNode()));

        JsonNode answer = cluster.send("POST", "catalog/restore", backup);
        for (String table : answer.path("changes").findValuesAsText("table"))
            if (cluster.get("tables/" + Connection.escape(table) + "/rows")
                    .path("rows")
                    .isEmpty())
                TableUpload.send(
                        cluster,
                        table,
                        Objects.requireNonNull(rows.get(table))
                                .valueStream()
                                .map(JsonNode::toString)
                                .toList(),
                        false);
        return answer;
    }

    @Command(description = "Names new members when most of the old ones are gone for good.")
    int recover(
            @Mixin Connection cluster,
            @Parameters(arity = "2..5", paramLabel = "NODE", description = "Two to five running nodes.")
                    List<String> members,
            @Option(names = "--force", description = "Confirms that the old members will not come back.") boolean force)
            throws IOException {
        ObjectNode body = Connection.object();
        members.forEach(body.putArray("members")::add);
        return cluster.change("POST", "catalog/recover?force=" + force, body);
    }

    @Command(
            description =
                    "Shows how long batches and results are kept, or sets that to the cluster file's `retention`.")
    int retention(
            @Mixin Connection cluster,
            @Option(names = "--apply", description = "Sets it. A shorter time deletes older data.") boolean apply)
            throws IOException {
        if (apply)
            return cluster.change(
                    "PUT",
                    "retention",
                    Connection.object().put("retention_s", cluster.file().keepWindows()));
        JsonNode seconds = cluster.get("catalog?rows=false").path("retention_s");
        cluster.show(
                seconds,
                _ -> Screen.print("Batches and results are kept for " + Screen.age(1000 * seconds.asLong()) + "."));
        return 0;
    }
}
