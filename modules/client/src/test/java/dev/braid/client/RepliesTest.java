package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepliesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "404 page not found",
                "<html>Not Found</html>",
                "null",
                "{\"message\": \"no Route matched with those values\"}",
                "{\"error\": {\"code\": 404}}",
                "{\"error\": \"no route\"} and more"
            })
    void aProxysAnswerIsNeverFinal(String body) throws IOException {
        for (int status : new int[] {400, 401, 404, 410, 413})
            assertThat(failureOf(status, body))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContainingAll("answered " + status, "proxy");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 401, 404, 410, 413})
    void aNodesRefusalIs(int status) throws IOException {
        assertThat(failureOf(status, "{\"error\": \"no\"}\n"))
                .isInstanceOf(RefusedException.class)
                .hasMessage("refused with " + status + ": no");
    }

    private static Throwable failureOf(int status, String body) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        try {
            Nodes nodes =
                    Nodes.of("t", "http://127.0.0.1:" + server.getAddress().getPort());
            return catchThrowable(
                    () -> Replies.bodyOf(nodes.open(nodes.addresses().getFirst(), "/")));
        } finally {
            server.stop(0);
        }
    }
}
