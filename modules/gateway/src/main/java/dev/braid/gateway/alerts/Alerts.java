package dev.braid.gateway.alerts;

import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import dev.braid.results.ResultSeries;
import dev.braid.results.Results;
import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Sends the rows of some queries to Alertmanager, for as long as this node has their results. */
public final class Alerts {
    private static final long LOOK_AGAIN_NANOS = 2_000_000_000L;

    private record Route(String query, AlertmanagerClient client) {}

    private final Loop loop;
    private final Executor onLoop;
    private final Results results;
    private final Metrics metrics;
    private final WindowSubscriptions subscriptions;
    private final Executor thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("alerts").factory());
    private final Map<Route, Subscription> followed = new HashMap<>();
    private @Nullable AlertmanagerSettings inUse;
    private List<AlertmanagerClient> clients = List.of();

    public Alerts(Loop loop, Executor onLoop, Results results, Metrics metrics) {
        this.loop = loop;
        this.onLoop = onLoop;
        this.results = results;
        this.metrics = metrics;
        subscriptions = new WindowSubscriptions(loop);
    }

    /** After a change it starts afresh. An alert whose row still comes is renewed within its lease, so it doesn't notify again. */
    public void use(@Nullable AlertmanagerSettings settings) {
        if (Objects.equals(settings, inUse)) return;
        inUse = settings;
        followed.values().forEach(Subscription::cancel);
        followed.clear();
        clients.forEach(AlertmanagerClient::stopWatchingClock);
        clients = List.of();
        if (settings == null) return;

        HttpClient http = AlertmanagerClient.trusting(settings.authorities());
        clients = settings.receivers().stream()
                .map(receiver -> new AlertmanagerClient(loop, onLoop, http, receiver))
                .toList();
        clients.forEach(AlertmanagerClient::watchClock);
        for (AlertmanagerClient client : clients)
            for (String query : new TreeSet<>(settings.queries())) follow(new Route(query, client));
    }

    public List<Warning> warnings() {
        return clients.stream().flatMap(client -> client.warnings().stream()).toList();
    }

    private void follow(Route route) {
        if (!clients.contains(route.client())) return;
        String query = route.query();
        Runnable lookAgain = () -> loop.schedule(LOOK_AGAIN_NANOS, () -> follow(route));
        ResultSeries feed = results.ready(query) ? results.feed(query) : null;
        if (feed == null || feed.endedBecause() != null) {
            lookAgain.run();
            return;
        }
        Metrics.Counter skipped = metrics.counter(
                "braid_alert_rows_skipped_total",
                "Rows that came too late to alert, or past the limit",
                "query",
                query);
        // Each Alertmanager is denied the same rows, which count once.
        Metrics.Counter counted =
                route.client().equals(clients.getFirst()) ? rows -> onLoop.execute(() -> skipped.add(rows)) : _ -> {};
        var alerts = new FiringAlerts(
                loop, query, route.client().answeringOn(thread), counted, () -> onLoop.execute(lookAgain));
        followed.put(route, new OffLoop(alerts, thread, onLoop).subscribe(subscriptions, feed));
    }
}
