package dev.braid.node.release;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.history.store.Scratch;
import dev.braid.node.NodeCore;
import dev.braid.node.RunningNode;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Releases;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a private trio on loopback for some seconds, and restarts it. The JVM compiles much of a node only once it has run, and at a
 * switch no twin covers for that. See journal/live-upgrades.md.
 */
final class Rehearsal {
    private static final int SOURCES = 12, ROWS = 25, BATCH_MILLIS = 100, BATCHES = 30, MOST_LOOKS = 300;
    private static final String SQL = """
            CREATE STREAM s (ts TIMESTAMP NOT NULL, target INET NOT NULL, x BIGINT);
            CREATE QUERY q AS
            WITH a AS (SELECT region, PREFIX(target, 24, 48) AS p, COUNT(*) AS n, SUM(x) AS x FROM s GROUP BY region, p),
            b AS (SELECT region, PREFIX(target, 24, 48) AS p, COUNT(x) AS n, MAX(x) AS x
                  FROM LAGGED(TABLE s, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY region, p)
            SELECT a.p, a.x / a.n - b.x AS rise FROM a JOIN b ON a.region = b.region AND a.p = b.p ORDER BY rise, a.p LIMIT 20;""";

    private final Path directory;
    private final Planner planner;
    private final ClusterFile cluster;
    private final String token;
    private long untilMillis;

    private Rehearsal(Path directory, Planner planner) throws IOException {
        this.directory = directory;
        this.planner = planner;
        var secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        Files.writeString(directory.resolve("key"), Base64.getEncoder().encodeToString(secret));
        Files.writeString(directory.resolve("q.sql"), SQL);
        // The system may offer a port twice.
        var addresses = new LinkedHashSet<String>();
        while (addresses.size() < 6) addresses.add(freeAddress());
        var nodes = new ArrayList<String>();
        for (int i = 1; i <= 3; i++)
            nodes.add("{name: n" + i + ", peer: '" + addresses.removeFirst() + "', http: '" + addresses.removeFirst()
                    + "'}");
        cluster = ClusterFile.read(Files.writeString(
                directory.resolve("cluster.yaml"),
                "{secret_file: key, sql: [q.sql], sites: [{name: a, region: r, streams: [s], consoles: true, nodes: "
                        + nodes + "}]}"));
        token = new Tokens(cluster.secrets()).sign(Token.create(Role.ADMIN));
    }

    /** Its nodes log nothing. */
    static void run(Path directory, Planner planner) throws IOException, InterruptedException {
        PrintStream log = System.err;
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        try {
            var rehearsal = new Rehearsal(Files.createDirectory(directory), planner);
            rehearsal.play();
            rehearsal.play();
        } finally {
            System.setErr(log);
            Scratch.deleteTree(directory);
        }
    }

    private void play() throws IOException, InterruptedException {
        var open = new ArrayList<Closeable>();
        try {
            var sockets = new ArrayList<Socket>();
            var ready = new ArrayList<CompletableFuture<Void>>();
            for (Node node : cluster.topology().nodes()) open.add(start(node, ready)::close);
            for (int looks = 0; !ready.stream().allMatch(CompletableFuture::isDone); Thread.sleep(BATCH_MILLIS))
                if (++looks > MOST_LOOKS) throw new IOException("its trio didn't form");
            for (int i = 0; i <= SOURCES; i++)
                sockets.add(connect(cluster.topology().nodes().get(i % 3)));
            open.addAll(sockets);
            send(sockets.getLast(), "GET /v1/queries/q/windows", "");
            if (untilMillis == 0) untilMillis = System.currentTimeMillis();
            for (int i = 0; i < BATCHES; i++, Thread.sleep(BATCH_MILLIS)) {
                long from = untilMillis;
                untilMillis = System.currentTimeMillis() + 1;
                for (int source = 0; source < SOURCES; source++)
                    send(sockets.get(source), "POST /v1/streams/s/batches", batch(source, from));
            }
        } finally {
            for (var each : open.reversed()) each.close();
        }
    }

    private RunningNode start(Node node, List<CompletableFuture<Void>> ready) throws IOException {
        var isReady = new CompletableFuture<Void>();
        ready.add(isReady);
        var shell = new RunningNode.Shell(
                Sockets.best(), HttpLimits.forThisProcess(), WarmUp.none(), Releases.NONE, _ -> {});
        return new RunningNode(cluster, node.id(), directory.resolve(node.id().name()), shell, platform -> {
            NodeCore core = NodeCore.start(platform, cluster, node.id(), planner);
            core.onceReady(platform.loop(), () -> isReady.complete(null));
            return core;
        });
    }

    private String batch(int source, long from) {
        var rows = new ArrayList<String>();
        for (long i = from + source; i < from + source + ROWS; i++)
            rows.add("{\"ts\":" + from + ",\"target\":\""
                    + (i % 4 == 0 ? "2001:db8:" + i % 97 + "::1" : "10.0." + i % 251 + ".1") + "\",\"x\":"
                    + (i % 19 == 0 ? null : i * 7919 % 100_000) + "}");
        return "{\"source\":\"p" + source + "\",\"from\":" + from + ",\"until\":" + untilMillis + ",\"rows\":" + rows
                + "}";
    }

    private void send(Socket socket, String line, String body) throws IOException {
        socket.getInputStream().skipNBytes(socket.getInputStream().available());
        socket.getOutputStream()
                .write((line + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token
                                + "\r\nBraid-Failover-Ms: 0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                        .getBytes(StandardCharsets.UTF_8));
    }

    private static Socket connect(Node node) throws IOException {
        return new Socket(
                InetAddress.getLoopbackAddress(), URI.create("//" + node.http()).getPort());
    }

    private static String freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + socket.getLocalPort();
        }
    }
}
