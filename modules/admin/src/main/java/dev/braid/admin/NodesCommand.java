package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid nodes}. */
@Command(name = "nodes", description = "Lists, adds, drains, replaces and removes the nodes of a running cluster.")
public final class NodesCommand extends CommandGroup {
    private static final int DRAIN_SECONDS = 600;

    @Command(description = "Lists the nodes with their health and work.")
    int list(@Mixin Connection cluster) throws IOException {
        JsonNode nodes = cluster.get("nodes");
        if (!cluster.json) Screen.blindness(nodes);
        cluster.show(
                nodes,
                page -> Screen.table(
                        page.path("nodes"),
                        "NODE,SITE,HEALTH,LOAD,DISK FREE,REPLICAS,TRIOS,VERSION,ROLE",
                        node -> List.of(
                                node.path("name").asText(),
                                node.path("site").asText(),
                                node.path("health").asText()
                                        + (node.path("ready").asBoolean(true) ? "" : ", not ready")
                                        + (node.path("draining").asBoolean() ? ", draining" : ""),
                                node.has("load_percent") ? node.path("load_percent") + "%" : "-",
                                Screen.bytes(node.path("free_disk_bytes")),
                                node.path("replicas").asText(),
                                Screen.join(node.path("trios")),
                                node.path("release").asText("-"),
                                node.path("name").equals(page.path("placer"))
                                        ? "placer"
                                        : node.path("member").asBoolean() ? "member" : "")));
        return 0;
    }

    @Command(
            description =
                    "Adds a node that you have written into the cluster file, or changes its addresses to those there.")
    int add(@Mixin Connection cluster, @Parameters(paramLabel = "NODE") String name) throws IOException {
        Topology topology = cluster.file().topology();
        if (!topology.contains(new NodeId(name)))
            throw new MalformedException(
                    "first write " + name + " into " + cluster.clusterFile.path + ", under its site's `nodes`");
        Node node = topology.node(new NodeId(name));
        return cluster.change("POST", "nodes", describe(node).put("site", node.site()));
    }

    @Command(
            description =
                    "Moves a node's replicas, catalog duties and tables elsewhere, and waits until they have gone. It stays in its sites' trios.")
    int drain(@Mixin Connection cluster, @Parameters(paramLabel = "NODE") String name)
            throws IOException, InterruptedException {
        cluster.change("POST", address(name) + "/drain", "");
        return awaitEmpty(cluster, name);
    }

    @Command(description = "Lets a drained node have replicas again.")
    int undrain(@Mixin Connection cluster, @Parameters(paramLabel = "NODE") String name) throws IOException {
        return cluster.change("POST", address(name) + "/undrain", "");
    }

    @Command(description = "Gives a node's seats in trios to a running node, and drains it.")
    int replace(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "NODE") String name,
            @Option(names = "--with", required = true, paramLabel = "NEW") String heir,
            @Option(
                            names = "--force",
                            description = "Even if the trio's other nodes lack copies that this one may hold.")
                    boolean force)
            throws IOException, InterruptedException {
        cluster.change(
                "POST",
                address(name) + "/replace?force=" + force,
                Connection.object().put("with", heir));
        return awaitEmpty(cluster, name);
    }

    @Command(description = "Drains a node that is in no trio, and takes it out of the cluster.")
    int remove(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "NODE") String name,
            @Option(
                            names = "--force",
                            description =
                                    "Goes ahead even if it has the last copy of something, or its consoles may be ahead of the rest.")
                    boolean force)
            throws IOException, InterruptedException {
        JsonNode node = find(cluster.get("nodes"), name);
        if (node.path("trios").valueStream().allMatch(trio -> trio.asText().equals(Topology.TABLES))
                && (!isDrained(node) || !node.path("trios").isEmpty())
                && drain(cluster, name) != 0) return 1;
        return cluster.change("DELETE", address(name) + "?force=" + force, "");
    }

    @Command(
            name = "stop-waiting",
            description = "Lets a restarted node go on without a dead member of its trio. This can lose saved batches.")
    int stopWaiting(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "NODE") String name,
            @Option(names = "--force", description = "Accepts that risk.") boolean force)
            throws IOException {
        return cluster.change("POST", address(name) + "/stop-waiting?force=" + force, "");
    }

    @Command(
            name = "accept-loss",
            description = "Reopens a node's trio after it has lost its disks. All its earlier batches are given up.")
    int acceptLoss(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "NODE") String name,
            @Option(names = "--trio", description = "By default, the one of a site that waits. The tables' is _tables.")
                    @Nullable
                    String trio,
            @Option(names = "--force", description = "Confirms that.") boolean force)
            throws IOException {
        return cluster.change(
                "POST",
                address(name) + "/accept-loss?force=" + force
                        + (trio == null ? "" : "&trio=" + Connection.escape(trio)),
                "");
    }

    static ObjectNode describe(Node node) {
        return Connection.object()
                .put("name", node.id().name())
                .put("peer", node.peer())
                .put("http", node.http());
    }

    private static int awaitEmpty(Connection cluster, String name) throws IOException, InterruptedException {
        JsonNode node = find(cluster.poll("nodes", DRAIN_SECONDS, page -> isDrained(find(page, name))), name);
        String needs =
                node.path("needed_because").valueStream().map(JsonNode::asText).collect(Collectors.joining(", and "));
        String state = !isDrained(node)
                ? " is not empty yet; the drain goes on. See `braid status`."
                : needs.isEmpty() ? " is empty." : " is drained.";
        if (!cluster.json)
            Screen.print(name + state + (needs.isEmpty() ? "" : " Its disk is still needed: " + needs + "."));
        return isDrained(node) ? 0 : 1;
    }

    private static boolean isDrained(JsonNode node) {
        return node.path("replicas").asInt() == 0
                && !node.path("member").asBoolean()
                && !node.path("handing_over").asBoolean();
    }

    private static JsonNode find(JsonNode page, String name) {
        for (JsonNode node : page.path("nodes")) if (node.path("name").asText().equals(name)) return node;
        throw new MalformedException("no node is named " + name);
    }

    private static String address(String name) {
        return "nodes/" + Connection.escape(name);
    }
}
