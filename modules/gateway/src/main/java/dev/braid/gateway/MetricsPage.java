package dev.braid.gateway;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.gateway.metrics.Scrape;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.results.ResultSeries;
import dev.braid.wire.Windows;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** {@code GET /metrics}: the components' figures, and those that are worked out only for a scrape. */
final class MetricsPage {
    private static final String WARNING = "braid_warning";
    private static final String OVERDUE = "braid_query_waiting_seconds";
    private static final String STOPPED = "braid_query_stopped";
    private static final int MOST_AT_ONCE = 4;

    private final Backend backend;
    private final NodeMetrics metrics;
    private int running;

    MetricsPage(Backend backend, NodeMetrics metrics) {
        this.backend = backend;
        this.metrics = metrics;
        metrics.gauge(
                "braid_ready",
                "Whether the node can do its work",
                () -> backend.ready().getAsBoolean() ? 1 : 0);
        metrics.gauge("braid_load_ratio", "How busy the loop or the workers are", backend.loop()::load);
    }

    void serve(Exchange exchange) {
        if (running == MOST_AT_ONCE) throw new HttpError(429, "this node is answering " + running + " scrapes already");
        running++;
        Loop loop = backend.loop();
        loop.defer(() -> {
            describeWarnings();
            describeQueries();
            loop.offload(Loop.Priority.INGEST, metrics.scrape()::text, text -> {
                running--;
                exchange.reply(200, Scrape.CONTENT_TYPE, text);
            });
        });
    }

    private void describeWarnings() {
        metrics.forget(WARNING);
        backend.warnings().get().stream()
                .collect(Collectors.groupingBy(Warning::code, Collectors.counting()))
                .forEach((code, count) ->
                        metrics.gauge(WARNING, "Warnings in `braid status`", () -> count, "code", code));
    }

    private void describeQueries() {
        metrics.forget(OVERDUE);
        metrics.forget(STOPPED);
        Catalog catalog = backend.control().catalog();
        if (catalog == null) return;
        var newest = new TreeMap<String, Query>();
        for (Query query : catalog.queries()) newest.put(query.name(), query);
        for (Query query : newest.values()) {
            ResultSeries feed = backend.results().feed(query.name());
            // A query that ends with no reason has been dropped.
            if (!query.isOpen() && query.stoppedBecause() == null) continue;
            boolean stopped = !query.isOpen() || (feed != null && feed.endedBecause() != null);
            metrics.gauge(STOPPED, "Whether the query has been stopped", () -> stopped ? 1 : 0, "query", query.name());
            if (feed == null || stopped) continue;
            long next = feed.nextWindow();
            long waitingMillis =
                    Math.max(0, backend.loop().wallMillis() - Windows.endMillis(next + feed.latenessWindows(next)));
            metrics.gauge(
                    OVERDUE,
                    "How long ago the next window was due; over 2 is stale",
                    () -> (double) waitingMillis / 1000,
                    "query",
                    query.name());
        }
    }
}
