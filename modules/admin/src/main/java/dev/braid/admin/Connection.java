package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.TokenNames;
import dev.braid.cluster.Topology;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how to reach a cluster and how to show its answers. */
final class Connection {

    private static final int MOST_NODES_TRIED = 8;
    private static final Duration TOKEN_LIFE = Duration.ofDays(1);

    @Mixin
    ClusterOption clusterFile = new ClusterOption();

    @Option(names = "--at", paramLabel = "NODE", description = "The node to ask. By default, the first that answers.")
    @Nullable
    String at;

    @Option(
            names = "--url",
            description = "A node's address, to do without the cluster file. The token is read from $BRAID_TOKEN.")
    @Nullable
    String url;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "PEM certificates to trust. By default those of the cluster file, or the system's.")
    @Nullable
    Path authority;

    @Option(names = "--json", description = "Prints the answer as JSON.")
    boolean json;

    private @Nullable ControlClient client;

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Makes a name safe to put in a path or parameter. */
    static String escape(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    ClusterFile file() throws IOException {
        return clusterFile.read();
    }

    JsonNode get(String path) throws IOException {
        return send("GET", path, "");
    }

    /** A table with all its rows, however many pages they take. */
    JsonNode table(String name) throws IOException {
        String path = "tables/" + escape(name) + "/rows?page=";
        var whole = (ObjectNode) get(path + "first");
        for (JsonNode next = whole.remove("next_page"); next != null; ) {
            JsonNode page = get(path + escape(next.asText()));
            page.path("rows").forEach(whole.withArray("rows")::add);
            next = page.get("next_page");
        }
        return whole;
    }

    /** Without the tables' rows, so it needs no other node. */
    JsonNode catalog() throws IOException {
        return get("catalog?rows=false");
    }

    JsonNode send(String method, String path, Object body) throws IOException {
        return client().send(method, path, body);
    }

    JsonNode changeRows(String method, String path, Object body) throws IOException {
        return client().changeRows(method, path, body);
    }

    JsonNode select(String sql, IntConsumer percentDone) throws IOException {
        return client(Site::consoles).select(sql, percentDone);
    }

    /** Has it ask the nodes of these sites last. One that is cut off may answer, and yet reach nobody. */
    void avoid(List<String> sites) throws IOException {
        client(site -> !sites.contains(site.name()));
    }

    /** Another client of the same nodes, for another thread. */
    ControlClient secondClient(List<String> avoidedSites) throws IOException {
        return url == null ? fromClusterFile(site -> !avoidedSites.contains(site.name())) : fromUrl(url);
    }

    /** Goes on to a node that hears the placer. */
    boolean findsPlacer() throws IOException {
        return client().findCurrentNode();
    }

    /** Call before reading the catalog. Returns the exit status: 1, after a warning, if it may be an old one. */
    int seekCurrentCatalog() throws IOException {
        if (findsPlacer()) return 0;
        System.err.println("No node that was asked hears the placer, so this may lack the newest changes.");
        return 1;
    }

    /** The same credentials, for the nodes at these {@code host:port} addresses. */
    ControlClient clientFor(List<String> addresses) throws IOException {
        return client().redirectedTo(addresses);
    }

    private ControlClient client() throws IOException {
        return client(_ -> true);
    }

    private ControlClient client(Predicate<Site> preferred) throws IOException {
        if (client == null) client = url == null ? fromClusterFile(preferred) : fromUrl(url);
        return client;
    }

    /** Makes a change, and prints the sentence that says what came of it. */
    int change(String method, String path, Object body) throws IOException {
        show(
                send(method, path, body),
                answer -> Screen.print(answer.path("result").asText() + "."));
        return 0;
    }

    void show(JsonNode answer, Consumer<JsonNode> forPeople) {
        if (json) System.out.println(answer.toPrettyString());
        else forPeople.accept(answer);
    }

    /** Asks once a second until the answer is good or the time is up, and returns the last one. */
    JsonNode poll(String path, int seconds, Predicate<JsonNode> good) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        while (true) {
            JsonNode answer = get(path);
            if (good.test(answer) || System.nanoTime() - deadline >= 0) return answer;
            Thread.sleep(1000);
        }
    }

    private ControlClient fromUrl(String address) throws IOException {
        if (!address.matches("https?://[\\w.:\\[\\]/-]+"))
            throw new MalformedException("--url takes an address such as https://ams-1:8001");
        String token =
                Objects.requireNonNullElse(System.getenv("BRAID_TOKEN"), "").strip();
        if (!token.matches("[!-~]+")) throw new MalformedException("with --url, put a token in BRAID_TOKEN");
        return new ControlClient(List.of(address.replaceAll("/+$", "")), token, authority);
    }

    /** The cluster's secret stands in for a token. */
    private ControlClient fromClusterFile(Predicate<Site> preferred) throws IOException {
        ClusterFile.Tls tls = file().tls();
        List<String> addresses = nodesToTry(file().topology(), preferred).stream()
                .map(node -> (tls == null ? "http://" : "https://") + node.http())
                .toList();
        long expires = System.currentTimeMillis() + TOKEN_LIFE.toMillis();
        String token = new Tokens(file().secrets())
                .sign(Token.create(TokenNames.COMMAND_LINE, Role.ADMIN, List.of(), expires));
        Path own = tls != null && Files.isReadable(tls.certificate()) ? tls.certificate() : null;
        return new ControlClient(addresses, token, authority != null ? authority : own);
    }

    /** Spread over the sites, so that one that is cut off costs one try. */
    private List<Node> nodesToTry(Topology topology, Predicate<Site> preferred) {
        if (at != null) {
            if (!topology.contains(new NodeId(at)))
                throw new MalformedException(clusterFile.path + " has no node named " + at);
            return List.of(topology.node(new NodeId(at)));
        }
        return topology.nodes().stream()
                .sorted(Comparator.comparing((Node node) -> !preferred.test(topology.site(node.site())))
                        .thenComparingInt(
                                node -> topology.site(node.site()).nodes().indexOf(node)))
                .limit(MOST_NODES_TRIED)
                .toList();
    }
}
