package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.gateway.http.Certificate;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Releases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private static final String PASSWORD = "unused";

    @TempDir
    Path directory;

    @Test
    void aRenewedCertificateIsUsedOnceItsKeyMatchesAndStreamsStayOpen() throws Exception {
        KeyStore first = newIdentity(directory, "first", 90);
        KeyStore second = newIdentity(directory, "second", 90);
        writeCertificate(directory, first);
        writeKey(directory, first);
        try (var node = new TestNode(
                        directory,
                        "tls: {certificate: tls.crt, key: tls.key}",
                        Sockets.best(),
                        HttpLimits.forThisProcess());
                Wire stream = connect(node, first).request("GET", TestNode.WINDOWS, TestNode.READ, "")) {
            assertThat(stream.replyHead().status()).isEqualTo(200);
            assertThat(get(node, first, "POST", "/v1/session").headers().get("set-cookie"))
                    .endsWith("; Secure");
            assertThatThrownBy(() -> node.call("GET", "/ready", null, "")).isInstanceOf(IOException.class);

            writeCertificate(directory, second);
            TestNode.await(
                    "a warning",
                    () -> get(node, first, "GET", "/metrics").body().contains("reload-failed"));
            writeKey(directory, second);
            TestNode.await("the new certificate", () -> trusts(node, second));
            assertThat(trusts(node, first)).isFalse();

            String rows = "[\"" + "x".repeat(300_000) + "\"]";
            node.addWindows(1, rows);
            assertThat(stream.event("window")).endsWith(rows + "}");
        }
    }

    @Test
    void aStandbyRefusesWhatWouldEndAStart() throws Exception {
        writeCertificate(directory, newIdentity(directory, "renewed", 90));
        writeKey(directory, newIdentity(directory, "former", 90));
        var command = new NodeCommand();
        command.clusterFile = Objects.requireNonNull(
                TestNode.clusterFile(directory, "tls: {certificate: tls.crt, key: tls.key}", "http: '127.0.0.1:1'")
                        .file());
        command.name = "ams-1";
        assertThatThrownBy(command::checkStart).hasMessageContaining("tls.key");
    }

    @Test
    void anExpiredCertificateDoesNotReplaceAGoodOne() throws Exception {
        var files = new ClusterFile.Tls(directory.resolve("tls.crt"), directory.resolve("tls.key"));
        KeyStore good = newIdentity(directory, "good", 90);
        writeCertificate(directory, good);
        writeKey(directory, good);
        var certificate = new Certificate(files);
        KeyStore expired = newIdentity(directory, "expired", -1);
        writeCertificate(directory, expired);
        writeKey(directory, expired);
        assertThatThrownBy(certificate::load).hasMessageContaining("has expired");
    }

    @Test
    void plainHttpBeyondLoopbackMustBeAskedFor() throws IOException {
        ClusterFile cluster = TestNode.clusterFile(
                directory, "", "http: '127.0.0.1:%d', http_bind: '0.0.0.0:%<d'".formatted(FreePorts.one()));
        assertThatThrownBy(() -> new RunningNode(
                        cluster,
                        new NodeId("ams-1"),
                        directory,
                        new RunningNode.Shell(
                                Sockets.best(),
                                HttpLimits.forThisProcess(),
                                WarmUp.none(),
                                Releases.NONE,
                                Throwable::printStackTrace),
                        _ -> null))
                .hasMessageContaining("plaintext_http");
    }

    private static boolean trusts(TestNode node, KeyStore identity) throws Exception {
        try {
            return get(node, identity, "GET", "/ready").status() == 200;
        } catch (SSLException _) {
            return false;
        }
    }

    private static Wire.Reply get(TestNode node, KeyStore trusted, String method, String path) throws Exception {
        try (Wire wire = connect(node, trusted)) {
            return wire.request(method, path, TestNode.READ, "").reply();
        }
    }

    static Wire connect(TestNode node, KeyStore trusted) throws Exception {
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return new Wire(context.getSocketFactory().createSocket(), node.port);
    }

    static KeyStore newIdentity(Path directory, String name, int days) throws Exception {
        Path store = directory.resolve(name + ".p12");
        Process keytool = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/keytool",
                        "-genkeypair",
                        "-startdate",
                        "-2d",
                        "-validity",
                        String.valueOf(days + 2),
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=" + name,
                        "-storepass",
                        PASSWORD,
                        "-keystore",
                        store.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        return KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
    }

    static void writeCertificate(Path directory, KeyStore identity) throws Exception {
        writePem(
                directory,
                "tls.crt",
                "CERTIFICATE",
                identity.getCertificate("mykey").getEncoded());
    }

    static void writeKey(Path directory, KeyStore identity) throws Exception {
        writePem(
                directory,
                "tls.key",
                "PRIVATE KEY",
                identity.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    }

    private static void writePem(Path directory, String file, String kind, byte[] bytes) throws IOException {
        Files.writeString(
                directory.resolve(file),
                "-----BEGIN " + kind + "-----\n" + Base64.getMimeEncoder().encodeToString(bytes) + "\n-----END " + kind
                        + "-----\n");
    }
}
