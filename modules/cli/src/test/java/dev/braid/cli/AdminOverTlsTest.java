package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands and the agent against three real nodes that serve only TLS. */
@Timeout(300)
class AdminOverTlsTest {
    private static final String PASSWORD = "password";

    private record Outcome(int status, String output) {}

    @TempDir
    Path directory;

    private RealCluster site;
    private String token = "";

    @AfterEach
    void stopNodes() {
        if (site != null) site.close();
    }

    @Test
    void commandsTrustTheClustersCertificateAndNoOther() throws Exception {
        writeIdentity("node");
        writeIdentity("other");
        site = new RealCluster(directory, "tls: {certificate: node.crt, key: node.key}");
        assertThat(succeed("check-config")).contains("is usable");
        Files.writeString(
                directory.resolve("mixed.yaml"),
                Files.readString(directory.resolve("cluster.yaml")).replace("node.key", "other.key"));
        assertThat(run("check-config --cluster mixed.yaml").output()).contains("its own");
        Path key = Files.createFile(directory.resolve("new.key"));
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
        assertThat(site.braid("keygen").redirectOutput(key.toFile()).start().waitFor())
                .isZero();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                .isEqualTo("rw-r-----");
        site.launch();
        while (run("status").status() != 0) site.assertAlive();
        String url = "https://" + site.address(0);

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

        Files.writeString(directory.resolve("pings"), "192.0.2.7 : 1.0 2.0 -\n");
        String agent = "agent --format fping --spool spool --to " + url + " pings";
        assertThat(succeed(agent + " --source a --ca node.crt")).contains("3 saved");
        Process misled = start(agent + " --source b --ca other.crt");
        assertThat(misled.inputReader()
                        .lines()
                        .filter(line -> line.contains("--ca"))
                        .findFirst())
                .isPresent();
        misled.destroyForcibly().onExit().join();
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

    private String succeed(String arguments) throws IOException, InterruptedException {
        Outcome outcome = run(arguments);
        assertThat(outcome.status()).as(outcome.output()).isZero();
        return outcome.output();
    }

    private Outcome run(String arguments) throws IOException, InterruptedException {
        Process process = start(arguments);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Outcome(process.waitFor(), output);
    }

    private Process start(String arguments) throws IOException {
        ProcessBuilder builder = site.braid(arguments.split(" ")).redirectErrorStream(true);
        builder.environment().put("BRAID_TOKEN", token);
        return builder.start();
    }
}
