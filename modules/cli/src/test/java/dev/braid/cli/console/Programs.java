package dev.braid.cli.console;

import static org.junit.jupiter.api.Assumptions.abort;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Playwright;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The browser and the proxy, as they are installed. A test that needs a missing one is skipped. */
final class Programs {
    private Programs() {}

    static Path find(String name) {
        return Stream.of((System.getenv("PATH") + ":/usr/sbin").split(":"))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseGet(() -> abort(name + " is not on PATH"));
    }

    static Playwright playwright() {
        return Playwright.create(
                new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    }

    static Browser browser(Playwright playwright, Path chromium) {
        return playwright
                .chromium()
                .launch(new BrowserType.LaunchOptions()
                        .setExecutablePath(chromium)
                        .setArgs(List.of("--disable-gpu", "--disable-quic", "--disable-background-networking")));
    }

    /** It notifies nobody. */
    static Process alertmanager(Path directory, int port) throws IOException {
        Path program = find("prometheus-alertmanager");
        Files.writeString(
                directory.resolve("alertmanager.yml"), "{route: {receiver: none}, receivers: [{name: none}]}");
        return new ProcessBuilder(
                        program.toString(),
                        "--config.file=alertmanager.yml",
                        "--storage.path=silences",
                        "--cluster.listen-address=",
                        "--web.listen-address=127.0.0.1:" + port)
                .directory(directory.toFile())
                .redirectError(directory.resolve("alertmanager.log").toFile())
                .start();
    }

    /** With nginx's defaults, except for where it keeps its files. It serves the nodes under /braid/. */
    static Process nginx(Path directory, int port, List<String> nodes) throws IOException {
        Path program = find("nginx");
        String servers = nodes.stream().map(node -> "server " + node + ";").collect(Collectors.joining(" "));
        Path configuration = Files.writeString(directory.resolve("nginx.conf"), """
                daemon off;
                master_process off;
                pid nginx.pid;
                events {}
                http {
                  access_log off;
                  client_body_temp_path body; proxy_temp_path proxy;
                  fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                  upstream braid { %s }
                  server {
                    listen 127.0.0.1:%d;
                    location /braid/ { proxy_pass http://braid/; }
                  }
                }
                """.formatted(servers, port));
        return new ProcessBuilder(
                        program.toString(),
                        "-p",
                        directory.toString(),
                        "-c",
                        configuration.toString(),
                        "-e",
                        "nginx.log")
                .start();
    }
}
