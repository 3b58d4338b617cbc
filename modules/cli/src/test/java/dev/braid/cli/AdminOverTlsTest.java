package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands against three real nodes that serve only TLS. */
@Timeout(300)
class AdminOverTlsTest {
    private static final String PASSWORD = "password";

    private record Outcome(int status, String output) {}

    @TempDir
    Path directory;

    private final List<Process> nodes = new ArrayList<>();
    private String token = "";

    @AfterEach
    void stopNodes() {
        for (Process node : nodes) node.destroyForcibly().onExit().join();
    }

    @Test
    void commandsTrustTheClustersCertificateAndNoOther() throws Exception {
        writeIdentity("node");
        writeIdentity("other");
        String url = "https://127.0.0.1:" + startCluster();

        Files.writeString(directory.resolve("n.sql"), "CREATE QUERY n AS SELECT COUNT(*) AS n FROM pings;");
        assertThat(succeed("query create n.sql")).contains("n");
        assertThat(succeed("query list")).containsPattern("n +running");
        assertThat(succeed("nodes list")).containsPattern("ams-1 +ams +up");

        token = succeed("token --cluster cluster.yaml --role admin");
        assertThat(succeed("catalog backup --ca node.crt --url " + url)).contains("CREATE QUERY n");
        for (String trust : List.of("--ca other.crt --url ", "--url ")) {
            Outcome refused = run("query drop n " + trust + url);
            assertThat(refused.status()).isEqualTo(2);
            assertThat(refused.output()).contains("certificate", "--ca").doesNotContain("outcome is open");
        }
        assertThat(succeed("query list")).containsPattern("n +running");
    }

    /** Returns a node's HTTP port. */
    private int startCluster() throws Exception {
        var cluster = new StringBuilder("""
                secret_file: cluster.key
                tls: {certificate: node.crt, key: node.key}
                sql: ["%s/examples/lanternet.sql"]
                sites:
                  - name: ams
                    region: europe
                    streams: [measurements, route_changes]
                    consoles: true
                    nodes:
                """.formatted(Installation.ROOT));
        int port = 0;
        for (int node = 1; node <= 3; node++) {
            port = freePort();
            cluster.append("      - {name: ams-%d, peer: \"127.0.0.1:%d\", http: \"127.0.0.1:%d\"}\n"
                    .formatted(node, freePort(), port));
        }
        Files.writeString(directory.resolve("cluster.yaml"), cluster);
        Files.writeString(directory.resolve("cluster.key"), succeed("keygen"));
        for (int node = 1; node <= 3; node++)
            nodes.add(braid("node --cluster cluster.yaml --name ams-" + node + " --data ams-" + node)
                    .redirectOutput(directory.resolve(node + ".log").toFile())
                    .start());
        while (run("status").status() != 0) assertThat(nodes).allMatch(Process::isAlive);
        return port;
    }

    private void writeIdentity(String name) throws Exception {
        String keytool = System.getProperty("java.home") + "/bin/keytool";
        var command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC", "-dname", "CN=" + name));
        command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", PASSWORD, "-keystore", name + ".p12"));
        assertThat(new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        var store = KeyStore.getInstance(directory.resolve(name + ".p12").toFile(), PASSWORD.toCharArray());
        writePem(name + ".crt", "CERTIFICATE", store.getCertificate("mykey").getEncoded());
        writePem(
                name + ".key",
                "PRIVATE KEY",
                store.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    }

    private void writePem(String file, String kind, byte[] bytes) throws IOException {
        Files.writeString(
                directory.resolve(file),
                "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
                        .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes)));
    }

    private static int freePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private String succeed(String arguments) throws IOException, InterruptedException {
        Outcome outcome = run(arguments);
        assertThat(outcome.status()).as(outcome.output()).isZero();
        return outcome.output();
    }

    private Outcome run(String arguments) throws IOException, InterruptedException {
        Process process = braid(arguments).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Outcome(process.waitFor(), output);
    }

    private ProcessBuilder braid(String arguments) {
        var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java", "-Xmx256m"));
        command.addAll(List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
        command.add(Main.class.getName());
        command.addAll(List.of(arguments.split(" ")));
        var builder = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        builder.environment().put("BRAID_TOKEN", token);
        return builder;
    }
}
