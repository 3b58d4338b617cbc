package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid site}. */
@Command(name = "site", description = "Adds, suspends, resumes and releases the sites of a running cluster.")
public final class SiteCommand extends CommandGroup {
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(3);

    @Command(
            description =
                    "Adds a site that you have written into the cluster file, or takes over its new streams, location, consoles and trios.")
    int add(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "SITE") String name,
            @Option(
                            names = "--force",
                            description =
                                    "Switches its consoles off even if they have the last copy of results, or may be ahead of the rest.")
                    boolean force)
            throws IOException {
        Site site = cluster.file().topology().findSite(name);
        if (site == null)
            throw new MalformedException(
                    "first write " + name + " into " + cluster.clusterFile.path + ", under `sites`");
        ObjectNode body = Connection.object()
                .put("name", name)
                .put("region", site.region())
                .put("consoles", site.consoles());
        Location location = site.location();
        if (location != null) body.putArray("location").add(location.latitude()).add(location.longitude());
        site.streams().forEach(body.putArray("streams")::add);
        body.putArray("nodes")
                .addAll(site.nodes().stream().map(NodesCommand::describe).toList());
        ArrayNode trios = body.putArray("ingest");
        for (Trio trio : site.trios()) trio.members().stream().map(NodeId::name).forEach(trios.addArray()::add);
        return cluster.change("POST", "sites?force=" + force, body);
    }

    @Command(description = "Lists the trios, and how many of their sites' buckets of sources they have.")
    int trios(@Mixin Connection cluster) throws IOException {
        cluster.show(cluster.get("trios"), page -> {
            Screen.table(
                    page.path("trios"),
                    "TRIO,BUCKETS,NEXT,MEMBERS,STATE",
                    trio -> List.of(
                            trio.path("name").asText(),
                            trio.path("buckets").asText(),
                            next(trio.path("next"), page.path("time_ms").asLong()),
                            Screen.join(trio.path("members")),
                            trio.path("retired").asBoolean() ? "retired" : ""));
            for (JsonNode trio : page.path("trios"))
                if (!trio.path("handing_over").isEmpty())
                    Screen.print("Raw rows of " + trio.path("name").asText() + " are still on "
                            + Screen.join(trio.path("handing_over")) + ".");
            if (!page.path("table_trio").isEmpty())
                Screen.print("The tables are on " + Screen.join(page.path("table_trio")) + ".");
        });
        return 0;
    }

    private static String next(JsonNode move, long nowMillis) {
        if (move.isMissingNode()) return "";
        return move.path("buckets") + " in " + (move.path("window").asLong() - Windows.of(nowMillis)) + " s";
    }

    @Command(
            description =
                    "Lets queries go on without these sites. Every window names them, and their batches stay saved. Exits with 1 if a query still waits.")
    int suspend(
            @Mixin Connection cluster,
            @Parameters(arity = "1..*", paramLabel = "SITE") List<String> names,
            @Option(
                            names = "--force",
                            description =
                                    "Goes ahead even if consoles may disagree about the windows at the cut, and lets the input go that tables over sums need for the sites' return.")
                    boolean force)
            throws IOException {
        cluster.avoid(names);
        ControlClient watcher = cluster.secondClient(names);
        Thread progress = Thread.startVirtualThread(() -> tellProgress(watcher, names));
        JsonNode answer;
        try {
            answer = cluster.send(
                    "POST", "sites/" + Connection.escape(String.join(",", names)) + "/suspend?force=" + force, "");
        } finally {
            progress.interrupt();
        }
        cluster.show(answer, _ -> Screen.print(answer.path("result").asText() + "."));
        return answer.path("queries").valueStream().anyMatch(query -> query.hasNonNull("waits_because")) ? 1 : 0;
    }

    private static void tellProgress(ControlClient client, List<String> sites) {
        try {
            while (true) {
                Thread.sleep(PROGRESS_EVERY);
                List<JsonNode> queries = client.send("GET", "queries", "")
                        .path("queries")
                        .valueStream()
                        .toList();
                long done = queries.stream()
                        .filter(query -> query.path("left_out_sites")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList()
                                .containsAll(sites))
                        .count();
                System.err.println(
                        done + " of " + queries.size() + " queries leave out " + String.join(", ", sites) + " so far.");
            }
        } catch (InterruptedException | IOException | MalformedException _) {
            // The order's own answer says how it went.
        }
    }

    @Command(description = "Has queries count these sites again, once they keep up.")
    int resume(@Mixin Connection cluster, @Parameters(arity = "1..*", paramLabel = "SITE") List<String> names)
            throws IOException {
        cluster.avoid(names);
        return cluster.change("POST", "sites/" + Connection.escape(String.join(",", names)) + "/resume", "");
    }

    @Command(
            description =
                    "Has a site stop waiting for the probes that are silent now. If they come back, their rows for the held windows are late.")
    int release(@Mixin Connection cluster, @Parameters(paramLabel = "SITE") String name) throws IOException {
        return cluster.change("POST", "sites/" + Connection.escape(name) + "/release", "");
    }

    @Command(
            description =
                    "Gives up the raw rows of a site that is suspended and switched off, so that questions no longer wait for them.")
    int remove(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "SITE") String name,
            @Option(names = "--force", description = "Confirms that.") boolean force)
            throws IOException {
        return cluster.change("DELETE", "sites/" + Connection.escape(name) + "?force=" + force, "");
    }
}
