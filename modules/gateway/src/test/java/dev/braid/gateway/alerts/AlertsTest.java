package dev.braid.gateway.alerts;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.gateway.live.MemoryFeed;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.results.ResultSeries;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Alerts through restarts, stops and changed settings. Time is virtual, and stands still while a request is under way. */
@Timeout(300)
class AlertsTest implements Results {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final World world = new World(1);
    private final Map<String, JsonNode> received = new ConcurrentHashMap<>();
    private final BlockingQueue<Runnable> forLoop = new LinkedBlockingQueue<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final MemoryFeed feed;
    private volatile int status = 200;
    private Platform platform;
    private Alerts alerts;

    AlertsTest() throws IOException {
        world.add("node", "node:1", given -> platform = given).start();
        feed = new MemoryFeed(platform.loop(), Windows.of(World.START_MILLIS));
        server.createContext("/api/v2/alerts", exchange -> {
            for (JsonNode alert : JSON.readTree(exchange.getRequestBody()))
                if (status == 200) received.put(alert.get("labels").get("link").asText(), alert);
            if (exchange.getRequestMethod().equals("GET")) {
                exchange.sendResponseHeaders(status, 0);
                exchange.getResponseBody().write(JSON.writeValueAsBytes(received.values()));
            } else {
                exchange.sendResponseHeaders(status, -1);
            }
            exchange.close();
        });
        // An answer would tell the real time.
        server.createContext("/-/healthy", exchange -> exchange.close());
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void rowsFromWhileTheNodeWasDownAlertAndOthersAreNotProlonged() throws Exception {
        start();
        window("before");
        quiet(30);
        alerts.use(null);
        window("meanwhile");
        quiet(5);
        start();
        quiet(3);
        assertThat(firing()).containsExactly("before", "meanwhile");
        quiet(38);
        assertThat(firing()).containsExactly("meanwhile");
    }

    @Test
    void aMendedQuerysWindowsAlert() throws Exception {
        start();
        quiet(3);
        feed.end("a function failed");
        pass(12);
        feed.end(null);
        for (int i = 0; i < 12; i++) feed.add("[{\"link\":\"" + i + "\"}]");
        quiet(5);
        assertThat(firing()).hasSize(12);
    }

    @Test
    void aChangedSettingKeepsStaleAlertsFiring() throws Exception {
        start();
        window("ocean");
        pass(50);
        use("trouble", "other");
        pass(120);
        assertThat(firing()).containsExactly("ocean");
    }

    @Test
    void soDoesARestart() throws Exception {
        start();
        window("ocean");
        pass(100);
        alerts.use(null);
        pass(20);
        start();
        pass(120);
        assertThat(firing()).containsExactly("ocean");
    }

    @Test
    void butItBringsNoResolvedAlertBack() throws Exception {
        start();
        window("ocean");
        pass(2);
        alerts.use(null);
        pass(100);
        start();
        pass(20);
        assertThat(received).containsKey("ocean");
        assertThat(firing()).isEmpty();
    }

    @Test
    void aQueryMayBeNamedInAnotherCase() throws Exception {
        start();
        use("Trouble");
        window("ocean");
        quiet(3);
        assertThat(firing()).containsExactly("ocean");
    }

    @Test
    void aPauseForMoreLatenessDoesNotAgeAnAlert() throws Exception {
        start();
        window("ocean");
        quiet(10);
        feed.allowLateness(900);
        for (int second = 0; second < 900; second++) {
            if (second == 300) alerts.use(null);
            if (second == 310) start();
            pass(1);
            assertThat(firing()).as("after %d s", second).containsExactly("ocean");
        }
        quiet(55);
        assertThat(firing()).containsExactly("ocean");
        quiet(12);
        assertThat(firing()).isEmpty();
    }

    @Test
    void norDoesItOutlastItsQuery() throws Exception {
        start();
        window("ocean");
        feed.allowLateness(900);
        pass(100);
        assertThat(firing()).containsExactly("ocean");
        feed.end("it was dropped");
        pass(80);
        assertThat(firing()).isEmpty();
    }

    @Test
    void theWarningEndsWithTheOutageThoughNothingFires() throws Exception {
        status = 503;
        start();
        window("ocean");
        quiet(60);
        assertThat(alerts.warnings()).hasSize(1);
        status = 200;
        quiet(10);
        assertThat(alerts.warnings()).isEmpty();
    }

    private void start() {
        alerts = new Alerts(
                platform.loop(),
                forLoop::add,
                this,
                () -> List.of("TROUBLE", "trouble"),
                platform.metrics(),
                Runnable::run);
        use("trouble");
    }

    private void use(String... queries) {
        var receiver = new AlertmanagerSettings.Receiver(
                "http://127.0.0.1:" + server.getAddress().getPort(), null);
        alerts.use(new AlertmanagerSettings(List.of(receiver), List.of(queries), List.of(), List.of()));
    }

    private void window(String link) throws InterruptedException {
        pass(1);
        feed.add("[{\"link\":\"" + link + "\"}]");
    }

    private void quiet(int seconds) throws InterruptedException {
        for (int i = 0; i < seconds; i++) {
            pass(1);
            feed.add("[]");
        }
    }

    private void pass(int seconds) throws InterruptedException {
        for (int step = 0; step < 100 * seconds; step++) {
            world.runFor(ofSeconds(1).dividedBy(100));
            while (!forLoop.isEmpty() || alerts.awaitsAnswer()) forLoop.take().run();
        }
    }

    private List<String> firing() {
        return received.keySet().stream()
                .filter(link ->
                        Instant.parse(received.get(link).get("endsAt").asText()).toEpochMilli() > world.millis())
                .sorted()
                .toList();
    }

    @Override
    public ResultSeries feed(String query) {
        return query.equals("trouble") ? feed : null;
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public long safeBeforeWindow() {
        return 0;
    }

    @Override
    public List<Warning> warnings() {
        return List.of();
    }
}
