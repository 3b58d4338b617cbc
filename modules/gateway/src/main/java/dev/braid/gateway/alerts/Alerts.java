package dev.braid.gateway.alerts;

import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Warning;
import dev.braid.results.Results;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the rows of some queries to Alertmanager, for as long as this node has their results. */
public final class Alerts {
    private static final long LOOK_AGAIN_NANOS = 2_000_000_000L;

    /** One Alertmanager, with a route for each query. */
    private record Target(AlertmanagerClient client, AlertBudget budget, Map<String, AlertRoute> routes) {}

    private final Loop loop;
    private final Executor onLoop;
    private final Results results;
    private final Supplier<List<String>> queryNames;
    private final Metrics metrics;
    private final WindowSubscriptions subscriptions;
    private final Executor thread;
    private final Heap.Room room;
    private volatile int sharers = 1;
    private @Nullable AlertmanagerSettings inUse;
    private List<Target> targets = List.of();
    private Loop.Timer nextLook = () -> {};

    /** @param queryNames gives those of the catalog's versions, oldest first */
    public Alerts(Loop loop, Executor onLoop, Results results, Supplier<List<String>> queryNames, Metrics metrics) {
        this(
                loop,
                onLoop,
                results,
                queryNames,
                metrics,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name("alerts").factory()));
    }

    Alerts(
            Loop loop,
            Executor onLoop,
            Results results,
            Supplier<List<String>> queryNames,
            Metrics metrics,
            Executor thread) {
        this.loop = loop;
        this.onLoop = onLoop;
        this.results = results;
        this.queryNames = queryNames;
        this.metrics = metrics;
        room = loop.heap().room(HeapUse.ALERTS);
        this.thread = thread;
        subscriptions = new WindowSubscriptions(loop);
    }

    /** A query and an address that stay keep their alerts, whatever else changes. */
    public void use(@Nullable AlertmanagerSettings settings) {
        if (Objects.equals(settings, inUse)) return;
        inUse = settings;
        var former = new ArrayList<>(targets);
        var wanted = new ArrayList<Target>();
        if (settings != null) {
            HttpClient http = AlertmanagerClient.trusting(settings.authorities());
            for (AlertmanagerSettings.Receiver receiver : settings.receivers()) {
                Target target = former.stream()
                        .filter(each -> each.client().address().equals(receiver.address()))
                        .findFirst()
                        .orElseGet(() -> open(http, receiver));
                former.remove(target);
                target.client().use(http, receiver);
                route(target, settings.queries());
                wanted.add(target);
            }
        }
        for (Target target : former) {
            route(target, List.of());
            target.client().close();
        }
        targets = wanted;
        sharers = Math.max(1, targets.size());
        follow();
    }

    public List<Warning> warnings() {
        return targets.stream()
                .flatMap(target -> target.client().warnings().stream())
                .toList();
    }

    boolean awaitsAnswer() {
        return targets.stream().anyMatch(target -> target.client().awaitsAnswer());
    }

    private Target open(HttpClient http, AlertmanagerSettings.Receiver receiver) {
        var client = new AlertmanagerClient(loop, onLoop, http, receiver);
        client.watch(() -> inUse != null
                && inUse.queries().stream().map(this::spelling).anyMatch(query -> results.feed(query) != null));
        return new Target(client, new AlertBudget(room, () -> sharers), new TreeMap<>());
    }

    private void route(Target target, List<String> queries) {
        target.routes().forEach((query, route) -> {
            if (!queries.contains(query)) route.close();
        });
        target.routes().keySet().retainAll(queries);
        for (String query : queries) target.routes().computeIfAbsent(query, _ -> newRoute(target, query));
    }

    private AlertRoute newRoute(Target target, String query) {
        Metrics.Counter skipped = metrics.counter(
                "braid_alert_rows_skipped_total",
                "Rows that came too late to alert, or past the limit",
                "query",
                query);
        // Each Alertmanager is denied the same rows, which count once.
        Metrics.Counter counted = rows -> onLoop.execute(() -> {
            if (targets.indexOf(target) == 0) skipped.add(rows);
        });
        var alerts = new FiringAlerts(loop, query, target.client().answeringOn(thread), counted, target.budget());
        return new AlertRoute(alerts, thread, onLoop);
    }

    /** As in SQL, the case of a name doesn't matter. */
    private String spelling(String named) {
        return queryNames.get().reversed().stream()
                .filter(named::equalsIgnoreCase)
                .findFirst()
                .orElse(named);
    }

    private void follow() {
        nextLook.cancel();
        for (Target target : targets)
            target.routes().forEach((named, route) -> {
                String query = spelling(named);
                route.follow(subscriptions, results.ready(query) ? results.feed(query) : null);
            });
        if (!targets.isEmpty()) nextLook = loop.schedule(LOOK_AGAIN_NANOS, this::follow);
    }
}
