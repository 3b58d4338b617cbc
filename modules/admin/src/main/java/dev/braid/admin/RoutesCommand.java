package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code braid routes}. */
@Command(name = "routes", description = "Shows the links that are down or lossy, and each detour with its reason.")
public final class RoutesCommand implements Tool {
    private static final double NOTABLE_LOSS = 0.01;

    @Mixin
    Connection cluster;

    @Option(names = "--site", description = "Shows all the links of one site.")
    @Nullable
    String site;

    @Option(names = "--node", description = "Shows all the links and flows of one node, as they are right now.")
    @Nullable
    String node;

    @Override
    public Integer call() throws IOException {
        String path = node != null
                ? "nodes/" + Connection.escape(node) + "/routes"
                : site != null ? "routes?site=" + Connection.escape(site) : "routes";
        cluster.show(cluster.get(path), this::print);
        return 0;
    }

    private void print(JsonNode page) {
        boolean blind = Screen.blindness(page);
        var links = Connection.object().arrayNode();
        for (JsonNode link : page.path("links"))
            if (site != null
                    || node != null
                    || !link.path("up").asBoolean()
                    || link.path("loss").asDouble() >= NOTABLE_LOSS) links.add(link);
        int unknown = page.path("links_unknown").asInt();
        if (unknown > 0) Screen.print("The state of " + Screen.count(unknown, "link") + " is not known.");
        if (links.isEmpty() && !blind) Screen.print("No " + (unknown > 0 ? "other " : "") + "link is down or lossy.");
        Screen.table(
                links,
                "FROM,TO,LINK,ROUND TRIP,LOSS",
                link -> List.of(
                        link.path("from").asText(),
                        link.path("to").asText(),
                        link.path("up").asBoolean() ? link.path("state").asText() : "DOWN",
                        link.path("round_trip_ms").asText() + " ms",
                        Math.round(100 * link.path("loss").asDouble()) + "%"));
        JsonNode flows = page.path(node == null ? "detours" : "flows");
        Screen.print(flows.isEmpty() && !blind ? "No traffic takes a detour." : "");
        Screen.table(
                flows,
                "FROM,TO,PATHS,FOR,CHANGES,PER SECOND,BECAUSE",
                flow -> List.of(
                        flow.path("from").asText(),
                        flow.path("to").asText(),
                        flow.path("paths")
                                .valueStream()
                                .map(path -> path.isEmpty() ? "direct" : "via " + Screen.join(path))
                                .collect(Collectors.joining(" + ")),
                        Screen.age(page.path("time_ms").asLong()
                                - flow.path("since_ms").asLong()),
                        flow.path("changes").asText(),
                        Screen.bytes(flow.path("bytes_per_s")),
                        flow.path("reason").asText()));
    }
}
