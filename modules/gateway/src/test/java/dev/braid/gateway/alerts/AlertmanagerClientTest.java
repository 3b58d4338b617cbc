package dev.braid.gateway.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.platform.Loop;
import dev.braid.world.World;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AlertmanagerClientTest {
    private static final char[] PASSWORD = "secret".toCharArray();

    @TempDir
    Path directory;

    private Loop loop;

    @Test
    void itTrustsTheGivenAuthorityShowsItsTokenAndQuotesARefusal() throws Exception {
        new World(1).add("node", "node:1", platform -> loop = platform.loop()).start();
        KeyStore keys = selfSigned();
        HttpsServer server = serverThatWants("Bearer right", keys);
        try {
            String address = "https://127.0.0.1:" + server.getAddress().getPort();
            List<X509Certificate> own = List.of((X509Certificate) keys.getCertificate("mykey"));
            assertThat(warningAfterAPost(address, "Bearer right", own)).isEmpty();
            assertThat(warningAfterAPost(address, "Bearer right", List.of())).contains("SSLHandshakeException");
            assertThat(warningAfterAPost(address, "Bearer wrong", own))
                    .contains("it answered 401 (no tenant has Bearer ...)");
        } finally {
            server.stop(0);
        }
    }

    private String warningAfterAPost(String address, String authorization, List<X509Certificate> authorities)
            throws Exception {
        try (var http = AlertmanagerClient.trusting(authorities)) {
            var receiver = new AlertmanagerSettings.Receiver(address, authorization);
            var client = new AlertmanagerClient(loop, Runnable::run, http, receiver);
            var taken = new CompletableFuture<Boolean>();
            client.post(new byte[0], taken::complete);
            return taken.get() ? "" : client.warnings().toString();
        }
    }

    private KeyStore selfSigned() throws Exception {
        String keytool = System.getProperty("java.home") + "/bin/keytool";
        String options =
                "-genkeypair -keyalg EC -dname CN=alerts -ext san=ip:127.0.0.1 -keystore keys -storepass secret";
        var command = new ProcessBuilder(keytool).directory(directory.toFile());
        command.command().addAll(List.of(options.split(" ")));
        assertThat(command.start().waitFor()).isZero();
        return KeyStore.getInstance(directory.resolve("keys").toFile(), PASSWORD);
    }

    private static HttpsServer serverThatWants(String authorization, KeyStore keys) throws Exception {
        var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(keys, PASSWORD);
        var tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/api/v2/alerts", exchange -> {
            String shown = exchange.getRequestHeaders().getFirst("Authorization");
            exchange.sendResponseHeaders(shown.equals(authorization) ? 200 : 401, 0);
            exchange.getResponseBody().write(("no tenant\nhas " + shown).getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        return server;
    }
}
