package dev.braid.gateway.alerts;

import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import dev.braid.results.ResultFeed;
import dev.braid.results.Results;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.Executor;

/** Sends the rows of some queries to Alertmanager, for as long as this node has their results. */
public final class Alerts {
    private static final long LOOK_AGAIN_NANOS = 2_000_000_000L;

    private final Loop loop;
    private final Results results;
    private final Metrics metrics;
    private final WindowSubscriptions subscriptions;
    private final List<AlertmanagerClient> clients;

    public Alerts(Loop loop, Executor onLoop, Results results, AlertmanagerSettings settings, Metrics metrics) {
        this.loop = loop;
        this.results = results;
        this.metrics = metrics;
        subscriptions = new WindowSubscriptions(loop);
        HttpClient http = AlertmanagerClient.trusting(settings.authorities());
        clients = settings.receivers().stream()
                .map(receiver -> new AlertmanagerClient(loop, onLoop, http, receiver))
                .toList();
        clients.forEach(AlertmanagerClient::watchClock);
        for (AlertmanagerClient client : clients) for (String query : settings.queries()) follow(query, client);
    }

    public List<Warning> warnings() {
        return clients.stream().flatMap(client -> client.warnings().stream()).toList();
    }

    private void follow(String query, AlertmanagerClient client) {
        Runnable lookAgain = () -> loop.schedule(LOOK_AGAIN_NANOS, () -> follow(query, client));
        ResultFeed feed = results.ready(query) ? results.feed(query) : null;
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
        Metrics.Counter counted = client.equals(clients.getFirst()) ? skipped : _ -> {};
        subscriptions.subscribe(
                feed, WindowSubscriptions.newest(feed), new FiringAlerts(loop, query, client, counted, lookAgain));
    }
}
