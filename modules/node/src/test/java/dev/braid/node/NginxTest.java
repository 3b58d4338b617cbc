package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NginxTest {
    @Test
    void aLoginAndALiveStreamPassThroughABareProxy(@TempDir Path directory) throws Exception {
        assertEventsPass(
                directory,
                (port, node) -> server(port, "location /braid/ { proxy_pass http://127.0.0.1:%d/; }".formatted(node)));
    }

    @Test
    void theManualsProxyWorksBehindASecondOne(@TempDir Path directory) throws Exception {
        String manual = Files.readString(Path.of(System.getProperty("braid.root"), "docs/http.md"));
        int start = manual.indexOf("location /braid/ {");
        String advised = manual.substring(start, manual.indexOf('}', start) + 1);
        int inner = FreePorts.one();
        assertEventsPass(
                directory,
                (port, node) -> server(inner, advised.replace("https://braid/", "http://127.0.0.1:" + node + "/"))
                        + server(port, "location / { proxy_pass http://127.0.0.1:%d; }".formatted(inner)));
    }

    private static String server(int port, String location) {
        return "server { listen 127.0.0.1:%d; %s }".formatted(port, location);
    }

    /** The servers are given the port that the client uses, and the node's. */
    private static void assertEventsPass(Path directory, BiFunction<Integer, Integer, String> servers)
            throws Exception {
        Path nginx = Program.find("nginx");
        int port = FreePorts.one();
        try (var node = new TestNode(directory)) {
            String temporaryPaths = Stream.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
                    .map(kind -> kind + "_temp_path " + kind + ";")
                    .collect(Collectors.joining());
            Files.writeString(
                    directory.resolve("nginx.conf"), """
                    daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
                    http { access_log off; %s %s }
                    """.formatted(temporaryPaths, servers.apply(port, node.port)));
            try (var _ = new Program(nginx, directory, "-p", directory.toString(), "-c", "nginx.conf")) {
                Program.awaitReady(port, "/braid/ready");
                try (var wire = new Wire(port)) {
                    String cookie = wire.request("POST", "/braid/v1/session", TestNode.READ, "")
                            .reply()
                            .headers()
                            .get("set-cookie");
                    wire.request("GET", "/braid" + TestNode.WINDOWS, null, "", "Cookie: " + cookie.split(";")[0]);
                    assertThat(wire.replyHead().status()).isEqualTo(200);
                    // Each event must arrive alone: behind a buffer, these fifty reads would time out.
                    for (int i = 0; i < 50; i++) {
                        node.addWindows(1, "[]");
                        assertThat(wire.event("window")).startsWith("id: " + (node.member.firstWindow + i));
                    }
                }
            }
        }
    }
}
