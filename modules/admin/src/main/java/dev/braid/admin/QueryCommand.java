package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid query}. */
@Command(name = "query", description = "Creates, replaces, drops, lists and explains the queries of a running cluster.")
public final class QueryCommand extends CommandGroup {
    private static final Pattern CHANGE = Pattern.compile("(?i)\\b(INSERT\\s+INTO|DELETE\\s+FROM)\\b");

    @Command(
            aliases = "replace",
            description = "Applies a SQL script. CREATE OR REPLACE replaces a query with no gap in its windows.")
    int create(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "FILE", description = "The script, or - for the standard input.") Path file,
            @Option(
                            names = "--from",
                            paramLabel = "WINDOW",
                            description = "Where new queries start: a window's number, or minus some seconds.")
                    @Nullable
                    Long from,
            @Option(
                            names = "--streams",
                            description =
                                    "Lets the script declare streams, and drop streams and tables, which takes an admin.")
                    boolean streams,
            @Option(
                            names = "--force",
                            description =
                                    "Goes ahead even if a LATEST table would start empty, or a mend must skip windows for want of a function's jar.")
                    boolean force)
            throws IOException {
        String path = (streams ? "sql" : "queries") + "?force=" + force + (from == null ? "" : "&from=" + from);
        String script = Screen.readScript(file);
        boolean changesRows = CHANGE.matcher(script).find();
        cluster.show(
                changesRows ? cluster.changeRows("POST", path, script) : cluster.send("POST", path, script), answer -> {
                    if (!answer.path("definitions").isEmpty())
                        Screen.print("Declared " + Screen.join(answer.path("definitions")) + ".");
                    if (answer.has("dropped")) Screen.print("Dropped " + Screen.join(answer.path("dropped")) + ".");
                    for (JsonNode change : answer.path("changes"))
                        Screen.print(change.path("table").asText() + ": " + change.path("inserted") + " inserted and "
                                + change.path("deleted") + " deleted, from window " + change.path("from_window") + ".");
                    for (JsonNode query : answer.path("queries"))
                        Screen.print(query.path("name").asText() + " runs from window " + query.path("first_window")
                                + " (" + start(query) + ").");
                    if (from != null) Screen.print("`braid status` shows how far each query has caught up.");
                });
        return 0;
    }

    @Command(description = "Ends a query. Its past windows stay readable.")
    int drop(@Mixin Connection cluster, @Parameters(paramLabel = "QUERY") String name) throws IOException {
        return cluster.change("DELETE", "queries/" + Connection.escape(name), "");
    }

    @Command(
            description =
                    "Sets which queries give way first when nodes are short of memory or time. It takes an admin.")
    int priority(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "QUERY") String name,
            @Parameters(paramLabel = "LEVEL", description = "low, normal or protected.") String level)
            throws IOException {
        return cluster.change(
                "PUT",
                "priorities/" + Connection.escape(name),
                JsonNodeFactory.instance.objectNode().put("priority", level).toString());
    }

    @Command(
            description =
                    "Gives a stage at least so many slices, ahead of a load. With 1, its load alone decides again.")
    int slice(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "QUERY") String name,
            @Parameters(paramLabel = "SLICES") int slices,
            @Option(names = "--stage", required = true, description = "Its number in `braid query explain`.") int stage,
            @Option(names = "--zone", paramLabel = "REGION", description = "By default, every region.") @Nullable
                    String zone)
            throws IOException {
        return cluster.change(
                "PUT",
                "slices/" + Connection.escape(name),
                Connection.object().put("stage", stage).put("slices", slices).put("zone", zone));
    }

    @Command(description = "Lists the queries.")
    int list(@Mixin Connection cluster) throws IOException {
        cluster.show(
                cluster.get("queries"),
                page -> Screen.table(
                        page.path("queries"),
                        "QUERY,STATE,PRIORITY,VERSION SINCE,COLUMNS",
                        query -> List.of(
                                query.path("name").asText(),
                                state(query),
                                query.path("priority").asText(),
                                start(query),
                                String.join(", ", query.path("columns").findValuesAsText("name")))));
        return 0;
    }

    @Command(description = "Shows the stages, placement and traffic of a running query, or of those in a script.")
    int explain(
            @Mixin Connection cluster,
            @Parameters(arity = "0..1", paramLabel = "QUERY") @Nullable String name,
            @Option(
                            names = "--file",
                            paramLabel = "FILE",
                            description = "A script to check and explain. Nothing is changed.")
                    @Nullable
                    Path file)
            throws IOException {
        if (name != null && file == null)
            cluster.show(cluster.get("queries/" + Connection.escape(name) + "/explain"), QueryCommand::print);
        else if (file != null && name == null)
            cluster.show(
                    cluster.send("POST", "explain", Screen.readScript(file)),
                    page -> page.path("queries").forEach(QueryCommand::print));
        else throw new MalformedException("give either a query's name or --file");
        return 0;
    }

    private static String state(JsonNode query) {
        if (query.hasNonNull("stopped_because"))
            return "stopped: " + query.path("stopped_because").asText();
        if (query.hasNonNull("paused_because"))
            return "paused: " + query.path("paused_because").asText();

        return query.path("state").asText();
    }

    private static String start(JsonNode query) {
        return Screen.time(1000 * query.path("first_window").asLong());
    }

    private static void print(JsonNode query) {
        Screen.print(query.path("name").asText() + ": about " + query.path("network_delay_ms")
                + " ms of network from the farthest site to the farthest console");
        if (query.has("sharing")) printSharing(query.path("sharing"));
        for (JsonNode stage : query.path("stages")) {
            String scope = stage.path("scope").asText();
            Screen.print("\nStage " + stage.path("stage") + ", " + scope
                    + (stage.path("shared").asBoolean() ? ", shared" : "") + ": "
                    + (scope.equals("site")
                            ? "reads " + stage.path("stream").asText() + " at "
                                    + Screen.count(stage.path("zones").asLong(), "trio")
                            : "takes " + stage.path("frames_per_s") + " frames a second, "
                                    + stage.path("frames_between_regions_per_s") + " of them from other regions"));
            for (JsonNode operator : stage.path("operators")) Screen.print("  " + operator.asText());
            Screen.table(
                    stage.path("replicas"),
                    ",ZONE,SLICE,NODE,WORK,STATE,IN/S,OUT/S",
                    replica -> List.of(
                            "",
                            replica.path("zone").asText().isEmpty()
                                    ? "all"
                                    : replica.path("zone").asText(),
                            (replica.path("slice").asInt() + 1) + "/" + replica.path("slices"),
                            replica.path("node").asText() + standing(replica),
                            replica.has("work_ms")
                                    ? replica.path("work_ms").decimalValue().toPlainString() + " ms"
                                    : "-",
                            Screen.bytes(replica.path("state_bytes")),
                            Screen.bytes(replica.path("input_bytes_per_s")),
                            Screen.bytes(replica.path("output_bytes_per_s"))));
        }
    }

    private static void printSharing(JsonNode sharing) {
        Screen.print((sharing.hasNonNull("job")
                        ? "It runs in " + sharing.path("job").asText() + " with "
                        : "It will share its stages with ")
                + String.join(
                        ", ",
                        sharing.path("with").valueStream().map(JsonNode::asText).toList())
                + ".\nTo their work it adds "
                + Screen.count(sharing.path("adds_key_tables").asLong(), "key table") + ", "
                + Screen.count(sharing.path("adds_state_columns").asLong(), "state column") + " and "
                + Screen.count(sharing.path("adds_sliding_windows").asLong(), "sliding window") + ".");
    }

    private static String standing(JsonNode replica) {
        if (!replica.path("serving").asBoolean()) return " (catching up)";
        return replica.path("caught_up").asBoolean(true) ? "" : " (behind)";
    }
}
