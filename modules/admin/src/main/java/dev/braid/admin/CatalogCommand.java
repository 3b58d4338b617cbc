package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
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
        JsonNode backup = withoutRows ? cluster.catalog() : new Backups(cluster).take();
        // Bytes, so that the SQL survives whatever the terminal's encoding is.
        System.out.writeBytes((backup.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        if (status != 0 || !backup.has("may_be_old")) return status;
        System.err.println("Most of the catalog's members did not answer, so this may lack the newest changes.");
        return 1;
    }

    @Command(description = "Adds what a backup has and the cluster lacks. It removes and replaces nothing.")
    int restore(@Mixin Connection cluster, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        JsonNode answer = new Backups(cluster).restore(Screen.read(file));
        cluster.show(answer, _ -> {
            Screen.print(answer.path("result").asText() + ".");
            answer.path("problems").forEach(problem -> Screen.print(problem.asText() + "."));
        });
        return answer.path("problems").isEmpty() ? 0 : 1;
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
        JsonNode seconds = cluster.catalog().path("retention_s");
        cluster.show(
                seconds,
                _ -> Screen.print("Batches and results are kept for " + Screen.age(1000 * seconds.asLong()) + "."));
        return 0;
    }
}
