package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real nodes that run Lanternet's queries. */
public final class RealCluster implements AutoCloseable {
    public static final int NODES = 3;

    private record Site(String name, String region, String location) {}

    private static final List<Site> SITES = List.of(
            new Site("ams", "europe", "[52.37, 4.90]"),
            new Site("nyc", "north_america", "[40.71, -74.01]"),
            new Site("syd", "oceania", "[-33.87, 151.21]"));

    private final Path directory;
    private final int[] httpPorts;
    private final Process[] nodes;

    int heapMebibytes = 256;

    /** The first node's. */
    final int postgresPort = FreePorts.one();

    /** Writes the cluster file, with any further settings, and starts nothing. */
    public RealCluster(Path directory, String settings) throws IOException, InterruptedException {
        this(directory, settings, 1);
    }

    /** Each site has {@link #NODES} nodes, which are numbered through all sites. */
    public RealCluster(Path directory, String settings, int sites) throws IOException, InterruptedException {
        this.directory = directory;
        httpPorts = new int[sites * NODES];
        nodes = new Process[sites * NODES];
        var cluster = new StringBuilder(settings + "\n" + """
                secret_file: cluster.key
                sql: ["%s/examples/lanternet.sql"]
                sites:
                """.formatted(Installation.ROOT));
        for (int node = 0; node < nodes.length; node++) {
            Site site = SITES.get(node / NODES);
            if (node % NODES == 0) cluster.append("""
                      - name: %s
                        region: %s
                        location: %s
                        streams: [measurements, route_changes]
                        consoles: true
                        nodes:
                    """.formatted(site.name(), site.region(), site.location()));
            httpPorts[node] = FreePorts.one();
            cluster.append("      - {name: %s, peer: \"127.0.0.1:%d\", http: \"%s\"%s}\n"
                    .formatted(
                            name(node),
                            FreePorts.one(),
                            address(node),
                            node == 0 ? ", postgres: \"127.0.0.1:" + postgresPort + "\"" : ""));
        }
        Files.writeString(directory.resolve("cluster.yaml"), cluster);
        Files.writeString(directory.resolve("cluster.key"), outputOf("keygen"));
    }

    private static String name(int node) {
        return SITES.get(node / NODES).name() + "-" + node % NODES;
    }

    public String address(int node) {
        return "127.0.0.1:" + httpPorts[node];
    }

    public String url(int node) {
        return "http://" + address(node) + "/";
    }

    public String token(String role) throws IOException, InterruptedException {
        return outputOf("token", "--role", role).strip();
    }

    public String tenantToken(String role, String tenant) throws IOException, InterruptedException {
        return outputOf("token", "--role", role, "--tenant", tenant).strip();
    }

    /** Starts those that aren't running, and waits until all are ready. */
    public void startAll() throws IOException, InterruptedException {
        launch();
        for (int node = 0; node < nodes.length; node++)
            while (!isReady(url(node))) {
                assertAlive();
                Thread.sleep(200);
            }
    }

    void launch() throws IOException {
        for (int node = 0; node < nodes.length; node++) {
            if (nodes[node] != null && nodes[node].isAlive()) continue;
            String name = name(node);
            nodes[node] = braid("node", "--cluster", "cluster.yaml", "--name", name, "--data", name)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            directory.resolve(name + ".log").toFile()))
                    .start();
        }
    }

    void assertAlive() {
        assertThat(nodes).as("see the logs in " + directory).allMatch(Process::isAlive);
    }

    public void kill(int node) {
        nodes[node].destroyForcibly().onExit().join();
    }

    public void signal(int node, String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + nodes[node].pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    @Override
    public void close() {
        for (int node = 0; node < nodes.length; node++) if (nodes[node] != null) kill(node);
    }

    private static boolean isReady(String base) throws InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request =
                    HttpRequest.newBuilder(URI.create(base + "ready")).build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    String outputOf(String... arguments) throws IOException, InterruptedException {
        Process process =
                braid(arguments).redirectError(ProcessBuilder.Redirect.DISCARD).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).isZero();
        return output;
    }

    ProcessBuilder braid(String... arguments) {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx" + heapMebibytes + "m",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command).directory(directory.toFile());
        builder.environment().remove("BRAID_CLUSTER");
        return builder;
    }
}
