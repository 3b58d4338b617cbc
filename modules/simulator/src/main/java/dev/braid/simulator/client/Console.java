package dev.braid.simulator.client;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one query at a site's nodes, one at a time, and resumes at the next when one fails or falls silent. */
public final class Console {
    private static final Logger LOG = LoggerFactory.getLogger(Console.class);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final long SILENCE_NANOS = 3_000_000_000L;

    public final String query;
    public final Site site;

    private final long firstWindow;

    /** A query that was created after this version is not the one that it was opened for. */
    private final long newestVersion;

    private final SimulatedCluster cluster;

    private final Deliveries deliveries;
    private long next;
    private int turn;
    private boolean superseded;
    private @Nullable Connection connection;
    private @Nullable String endedBecause;

    public Console(SimulatedCluster cluster, Site site, int turn, String query, long from, Deliveries deliveries) {
        this.cluster = cluster;
        this.site = site;
        this.turn = turn;
        this.query = query;
        this.deliveries = deliveries;
        firstWindow = from;
        newestVersion = cluster.catalog().queries().stream()
                .filter(version -> version.name().equals(query))
                .mapToLong(Query::id)
                .max()
                .orElse(Query.NEXT_ID);
        next = from;
        watchOver();
    }

    public long nextWindow() {
        return next;
    }

    public @Nullable String endedBecause() {
        return endedBecause;
    }

    public void close() {
        endedBecause = "it was closed";
        connection = null;
    }

    /** Whether it still waits for a window that is past its deadline. */
    public boolean isLagging() {
        return !superseded && cluster.world.millis() > deadlineMillis(cluster.catalog()) && next < endWindow();
    }

    /** That of the next window, which is the later the more lateness its version allows. */
    private long deadlineMillis(Catalog catalog) {
        long lateness = 0;
        for (Query version : catalog.queries())
            if (version.name().equals(query) && version.firstWindow() <= next)
                lateness = version.plan().latenessWindows();
        return Windows.deadlineMillis(next + lateness);
    }

    private long endWindow() {
        long end = firstWindow;
        for (Query version : cluster.catalog().queries()) {
            if (!version.name().equals(query) || version.firstWindow() > end) continue;
            // Its own query was dropped before its first window, and one of the same name may begin sooner.
            if (end == firstWindow && version.lineage().firstVersion() > newestVersion) break;
            end = Math.max(end, version.endWindow());
        }
        return end;
    }

    private void watchOver() {
        if (endedBecause != null) return;
        if (connection == null || !connection.alive()) {
            SimulatedCluster.Running node = cluster.running(
                    site.nodes().get(turn++ % site.nodes().size()).id());
            connection = node == null ? null : new Connection(node);
        }
        cluster.world.after(RETRY, this::watchOver);
    }

    @Override
    public String toString() {
        return query + " at " + (connection == null ? site.name() : connection.node.id()) + ", waiting for window "
                + next + (endedBecause == null ? "" : ", ended because " + endedBecause);
    }

    private final class Connection implements WindowSubscriber {
        private final SimulatedCluster.Running node;
        private long heardNanos = cluster.world.nanos();
        private @Nullable Subscription subscription;
        private LongUnaryOperator latenessAtNode = _ -> 0;

        Connection(SimulatedCluster.Running node) {
            this.node = node;
            node.loop().schedule(0, () -> {
                ResultSeries feed = node.member().results().feed(query);
                if (connection != this) return;
                if (feed == null) {
                    connection = null;
                    return;
                }
                latenessAtNode = feed::latenessWindows;
                subscription = node.subscriptions().subscribe(feed, next, this);
            });
        }

        boolean alive() {
            return node.equals(cluster.running(node.id())) && cluster.world.nanos() - heardNanos < SILENCE_NANOS;
        }

        @Override
        public boolean ready() {
            return connection == this;
        }

        @Override
        public void window(ResultWindow window, boolean late) {
            if (window.window() != next) throw new Violation("out-of-order", Console.this + ", got " + window.window());
            if (late != node.loop().wallMillis() > Windows.deadlineMillis(next + window.latenessWindows()))
                throw new Violation(
                        "late-untrue",
                        Console.this + ", got it with late " + late + " at "
                                + node.loop().wallMillis());
            LOG.debug("A console gets {} window {}, without {}", query, next, window.leftOutSites());
            deliveries.add(query, site.name(), window, cluster.world.millis());
            next++;
        }

        @Override
        public void status(boolean stale, List<String> waitingFor) {
            if (stale != node.loop().wallMillis() > Windows.deadlineMillis(next + latenessAtNode.applyAsLong(next)))
                throw new Violation(
                        "stale-untrue",
                        Console.this + ", was told stale " + stale + " at "
                                + node.loop().wallMillis());
            heardNanos = cluster.world.nanos();
        }

        @Override
        public void flush() {
            if (connection != this && subscription != null) subscription.cancel();
        }

        @Override
        public void end(String reason, long oldestKept) {
            if (connection != this) return;
            if (next < oldestKept && knowsOnlyAnUnbegunNamesake()) {
                connection = null;
                return;
            }
            // A dropped query's windows go when its name is used again.
            superseded = oldestKept > endWindow();
            if (next < oldestKept && !superseded) throw new Violation("window-gone", Console.this + ": " + reason);
            // The node may know only an earlier query of this name, which was dropped.
            if (oldestKept < firstWindow) connection = null;
            else endedBecause = reason;
        }

        private boolean knowsOnlyAnUnbegunNamesake() {
            if (!(node.member().control().catalog() instanceof Catalog known)) return false;
            return known.queries().reversed().stream()
                    .filter(version -> version.name().equals(query))
                    .limit(1)
                    .anyMatch(newest -> newest.id() < newestVersion && newest.endWindow() <= newest.firstWindow());
        }
    }
}
