package dev.braid.lab.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WatchTest {
    @Test
    @Timeout(300)
    void aWatchThatIsStoppedWhileFarBehindGivesItsRecordWithoutDraining() throws Exception {
        Scenario scenario = ScenarioFile.parse(
                "{seed: 1, warm_up: 0, duration: 1, drain: 3600, cluster: {sites: 1}, consoles: {count: 1, queries_each: 1}}",
                List.of());
        Clock clock = Clock.of(scenario, System.currentTimeMillis() / 1000);
        HttpServer silent = HttpServer.create(new InetSocketAddress(Hosts.LOOPBACK, 0), 0, "/", _ -> {});
        silent.start();
        var node = new Plan.Node(
                "ams-1", "ams", "europe", Hosts.LOOPBACK, silent.getAddress().getPort(), 0, 0, false);
        var site = new Plan.Site("ams", "europe", 0, 0, 0, 1, false, true, List.of(node, node));
        var plan = new Plan(Plan.FORMAT, scenario, List.of(site), Map.of(), Map.of(Hosts.LOOPBACK, List.of(0)));
        try (var watch = new Watch(plan, Hosts.LOOPBACK, clock, new RunTokens("", "", ""), _ -> {})) {
            assertThat(watch.finish(clock.endMillis(), () -> true).subscriptions())
                    .hasSize(2);
        } finally {
            silent.stop(0);
        }
    }

    /** Only the third node answers. The stream that finds it keeps it, and the other goes on trying the rest. */
    @Test
    @Timeout(300)
    void aConsolesStreamsNeverResumeAtOneNode() throws Exception {
        Scenario scenario = ScenarioFile.parse(
                "{seed: 1, warm_up: 0, duration: 1, drain: 3600, cluster: {sites: 1}, consoles: {count: 1, queries_each: 1}}",
                List.of());
        Clock clock = Clock.of(scenario, System.currentTimeMillis() / 1000);
        var found = new AtomicBoolean();
        var refusalsSince = new AtomicInteger();
        var servers = new ArrayList<HttpServer>();
        var nodes = new ArrayList<Plan.Node>();
        for (int i = 1; i <= 3; i++) {
            boolean up = i == 3;
            HttpServer server = HttpServer.create(new InetSocketAddress(Hosts.LOOPBACK, 0), 0, "/", exchange -> {
                exchange.sendResponseHeaders(up ? 200 : 503, 0);
                if (up) exchange.getResponseBody().flush();
                else exchange.close();
                if (up) found.set(true);
                else if (found.get()) refusalsSince.incrementAndGet();
            });
            server.start();
            servers.add(server);
            nodes.add(new Plan.Node(
                    "ams-" + i,
                    "ams",
                    "europe",
                    Hosts.LOOPBACK,
                    server.getAddress().getPort(),
                    0,
                    0,
                    false));
        }
        var site = new Plan.Site("ams", "europe", 0, 0, 0, 1, false, true, nodes);
        var plan = new Plan(Plan.FORMAT, scenario, List.of(site), Map.of(), Map.of(Hosts.LOOPBACK, List.of(0)));

        try (var watch = new Watch(plan, Hosts.LOOPBACK, clock, new RunTokens("", "", ""), _ -> {})) {
            assertThat(watch.finish(clock.endMillis(), () -> refusalsSince.get() >= 9)
                            .subscriptions())
                    .filteredOn(stream -> !stream.connections().isEmpty())
                    .hasSize(1);
        } finally {
            servers.forEach(server -> server.stop(0));
        }
    }
}
