package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.shell.NettyLoop;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Heap;
import dev.braid.platform.Releases;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A real node on loopback, around a scripted member. Closing it fails the test if the node would have halted. */
public final class TestNode implements AutoCloseable {
    static final byte[] SECRET = "s".repeat(32).getBytes(StandardCharsets.UTF_8);
    static final String BATCHES = "/v1/streams/pings/batches";
    static final String WINDOWS = "/v1/queries/slow/windows";
    static final String INGEST = token(Token.create(Role.INGEST));
    static final String READ = token(Token.create(Role.READ));

    final int port = FreePorts.one();
    final ScriptedMember member;
    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final RunningNode node;
    private final NettyLoop loop;

    TestNode(Path directory) throws IOException {
        this(directory, "", Sockets.best(), HttpLimits.forThisProcess());
    }

    TestNode(Path directory, String settings, Sockets sockets, HttpLimits limits) throws IOException {
        ClusterFile cluster = clusterFile(directory, settings, "http: '127.0.0.1:" + port + "'");
        member = new ScriptedMember(cluster.topology());
        var started = new CompletableFuture<NettyLoop>();
        node = new RunningNode(
                cluster,
                new NodeId("ams-1"),
                directory.resolve("data"),
                new RunningNode.Shell(sockets, limits, WarmUp.none(), Releases.NONE, escaped::add),
                platform -> {
                    started.complete((NettyLoop) platform.loop());
                    return member.asMember();
                });
        loop = started.join();

        onLoop(() -> {});
    }

    /** The node ams-1 also takes the batches of the site rtm, but not those of syd. */
    static ClusterFile clusterFile(Path directory, String settings, String http) throws IOException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve("cluster.key"), Base64.getEncoder().encodeToString(SECRET));
        return ClusterFile.read(
                Files.writeString(directory.resolve("cluster.yaml"), settings + """

                secret_file: cluster.key
                sites:
                  - name: ams
                    region: europe
                    streams: [pings, wide]
                    consoles: true
                    nodes:
                      - {name: ams-1, peer: "127.0.0.1:%d", %s}
                      - {name: ams-2, peer: "127.0.0.1:2", http: "127.0.0.1:2"}
                      - {name: ams-3, peer: "127.0.0.1:3", http: "127.0.0.1:3"}
                  - name: rtm
                    region: europe
                    streams: [pings]
                    ingest: [rtm-1, ams-1, ams-2]
                    nodes:
                      - {name: rtm-1, peer: "127.0.0.1:4", http: "127.0.0.1:4"}
                  - name: syd
                    region: oceania
                    streams: [pings]
                    nodes:
                      - {name: syd-1, peer: "127.0.0.1:5", http: "127.0.0.1:5"}
                      - {name: syd-2, peer: "127.0.0.1:6", http: "127.0.0.1:6"}
                      - {name: syd-3, peer: "127.0.0.1:7", http: "127.0.0.1:7"}
                """.formatted(FreePorts.one(), http)));
    }

    static String token(Token token) {
        return new Tokens(List.of(SECRET)).sign(token);
    }

    static String batch(int rows) {
        return "{\"source\":\"p\",\"from\":1000,\"until\":2000,\"rows\":["
                + String.join(",", Collections.nCopies(rows, "{\"ts\":1500,\"rtt_us\":42}")) + "]}";
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        for (long start = System.nanoTime(); !condition.call(); Thread.sleep(20))
            if (System.nanoTime() - start > TimeUnit.SECONDS.toNanos(60)) throw new AssertionError("never saw " + what);
    }

    Heap heap() {
        return loop.heap();
    }

    void onLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop::execute)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
    }

    /** Has so many client loops, whatever the load. */
    void dealTo(int clientLoops) {
        onLoop(() -> {
            loop.afterEachSample(node.clientLoops()::endDrained);
            node.clientLoops().dealTo(clientLoops);
        });
    }

    /** Returns once ingest would say that it has had every request that has reached the machine by now. */
    void readThrough() throws Exception {
        var passed = new CompletableFuture<Long>();
        loop.execute(
                () -> loop.afterPendingInput(() -> member.readers.markOtherLoops(() -> passed.complete(loop.nanos()))));
        long passedNanos = passed.get(60, TimeUnit.SECONDS);
        await(
                "the parsers catch up",
                () -> CompletableFuture.supplyAsync(
                                () -> member.readers.oldestUntakenNanos() - passedNanos >= 0, loop::execute)
                        .get());
    }

    void addWindows(int count, String rows) {
        byte[] bytes = rows.getBytes(StandardCharsets.UTF_8);
        onLoop(() -> {
            for (int i = 0; i < count; i++) member.addWindow(bytes);
        });
    }

    Wire connect() throws IOException {
        return new Wire(port);
    }

    Wire.Reply call(String method, String path, String token, String body, String... headers) throws IOException {
        try (Wire wire = connect()) {
            return wire.request(method, path, token, body, headers).reply();
        }
    }

    double metric(String series) throws IOException {
        return call("GET", "/metrics", READ, "")
                .body()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    @Override
    public void close() throws IOException {
        node.close();
        assertThat(escaped).isEmpty();
    }
}
