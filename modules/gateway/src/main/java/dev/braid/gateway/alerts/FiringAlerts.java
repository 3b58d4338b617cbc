package dev.braid.gateway.alerts;

import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.operators.TenantLayout;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.results.ResultWindow;
import dev.braid.wire.Windows;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One query's alerts, for one Alertmanager. Every console node sends them, with no coordination, and each must notify
 * once. So a node only ever extends an alert's lease and never resolves it: one that lags can't undo what another said.
 */
final class FiringAlerts implements WindowSubscriber {
    /** For one tenant, or for a query that has none. A window has no more rows. */
    private static final int MOST_FIRING = 10_000;

    /** About 30 MB. */
    private static final int MOST_FIRING_IN_ALL = 60_000;

    /** Alertmanager must take a post within its timeout, while other nodes send the same. */
    private static final int MOST_POSTED = 1000;

    private static final String NO_TENANT = "";

    static final long LEASE_MILLIS = 60_000;

    /** A query over a minute's tumbling window gives a row this often, and it is one alert. */
    private static final long LONGEST_GAP_MILLIS = 60_000;

    /** From a row's window. The next may be a little late before results count as stale. */
    private static final long LEAST_LEASE_MILLIS = LONGEST_GAP_MILLIS + 10_000;

    private static final long RENEW_AFTER_MILLIS = 15_000;
    private static final long RETRY_AFTER_MILLIS = 2_000;

    /** The other nodes' leases on a row that is any older may have run out, and sending it would notify again. */
    private static final long FORGET_AFTER_MILLIS = 45_000;

    /** No news is not good news, but a node that is cut off mustn't hold alerts for ever. Twice the outage grace. */
    private static final long HOLD_WHILE_STALE_MILLIS = 600_000;

    /** By its own clock, a fast node finds every window stale. */
    private static final long OVERDUE_MILLIS = 2_500;

    /** Posts a body, and says whether it was taken. */
    interface Destination {
        void post(byte[] json, Consumer<Boolean> taken);

        /** A time that its clock has not passed yet. */
        default long latestMillis() {
            return Long.MAX_VALUE;
        }
    }

    private static final class Firing {
        AlertRow row;
        final String tenant;
        final long startsMillis;
        long seenMillis;
        long renewAtSteadyMillis = Long.MIN_VALUE;
        long leaseEndsSteadyMillis = Long.MIN_VALUE;
        long seenWhenSentMillis;

        Firing(AlertRow row, String tenant, long startsMillis) {
            this.row = row;
            this.tenant = tenant;
            this.startsMillis = startsMillis;
        }

        boolean isLeased(long steadyMillis) {
            return steadyMillis < leaseEndsSteadyMillis;
        }
    }

    private final AlertClock clock;
    private final String query;
    private final Destination destination;
    private final Metrics.Counter skipped;
    private final Runnable ended;
    private final Map<AlertRow.Identity, Firing> firing = new LinkedHashMap<>();
    private final Map<String, Integer> countByTenant = new HashMap<>();
    private boolean stale;
    private boolean posting;
    private long newestEndMillis;
    private long retryAtSteadyMillis = Long.MIN_VALUE;

    FiringAlerts(Loop loop, String query, Destination destination, Metrics.Counter skipped, Runnable ended) {
        clock = new AlertClock(loop, destination::latestMillis);
        this.query = query;
        this.destination = destination;
        this.skipped = skipped;
        this.ended = ended;
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public void window(ResultWindow window, boolean late) {
        newestEndMillis = Windows.endMillis(window.window() + window.latenessWindows());
        clock.hasPassed(newestEndMillis);
        long lost = window.moreRows();
        if (window.tenants() instanceof TenantLayout layout)
            for (String tenant : layout.tenants()) lost += see(window.partOf(tenant), tenant);
        else lost += see(window, NO_TENANT);
        if (lost > 0) skipped.add(lost);
    }

    /** Gives how many rows it skips. */
    private int see(ResultWindow window, String tenant) {
        boolean recent = isRecent(newestEndMillis, clock.millis());
        int lost = 0;
        for (AlertRow row : AlertRow.of(window.rowsJson(), window.partial())) {
            Firing known = firing.get(row.identity());
            if (known == null) {
                if (!recent || !hasRoom(tenant)) {
                    lost++;
                    continue;
                }
                known = new Firing(row, tenant, Windows.startMillis(window.window()));
                firing.put(row.identity(), known);
                countByTenant.merge(tenant, 1, Integer::sum);
            }
            known.row = row;
            known.seenMillis = newestEndMillis;
        }
        return lost;
    }

    /** Nobody gets more than is left for the others, so the largest tenants are stopped first. */
    private boolean hasRoom(String tenant) {
        return countByTenant.getOrDefault(tenant, 0) < Math.min(MOST_FIRING, MOST_FIRING_IN_ALL - firing.size());
    }

    @Override
    public void status(boolean stale, List<String> waitingFor) {
        this.stale = stale;
    }

    /** It comes with every status, so at least once a second. */
    @Override
    public void flush() {
        long now = clock.millis();
        long steady = clock.steadyMillis();
        if (posting) return;
        // An alert keeps its place for as long as it fires.
        firing.values().removeIf(each -> {
            if (isRecent(each.seenMillis, now) || each.isLeased(steady)) return false;
            countByTenant.computeIfPresent(each.tenant, (_, count) -> count == 1 ? null : count - 1);
            return true;
        });
        if (steady < retryAtSteadyMillis) return;
        List<Firing> due = firing.values().stream()
                .filter(each -> steady >= each.renewAtSteadyMillis)
                .filter(each -> (each.seenMillis > each.seenWhenSentMillis && isRecent(each.seenMillis, now))
                        || isHeld(each, now, steady))
                .sorted(Comparator.comparingLong(each -> each.renewAtSteadyMillis))
                .limit(MOST_POSTED)
                .toList();
        if (!due.isEmpty()) post(due, now, steady);
    }

    @Override
    public void end(String reason, long oldestKept) {
        ended.run();
    }

    private static long leaseEnd(long seenMillis, long now) {
        return Math.max(now + LEASE_MILLIS, seenMillis + LEAST_LEASE_MILLIS);
    }

    private static boolean isRecent(long seenMillis, long now) {
        return now - seenMillis <= FORGET_AFTER_MILLIS;
    }

    /**
     * Once a lease has run out, as during a pause of this node, renewing it would notify again. Windows that are late
     * still show that a row has gone.
     */
    private boolean isHeld(Firing alert, long now, long steady) {
        return stale
                && now - newestEndMillis > OVERDUE_MILLIS
                && alert.isLeased(steady)
                && newestEndMillis - alert.seenMillis < LONGEST_GAP_MILLIS
                && now - alert.seenMillis <= HOLD_WHILE_STALE_MILLIS;
    }

    private void post(List<Firing> due, long now, long steady) {
        long[] seen = due.stream().mapToLong(each -> each.seenMillis).toArray();
        posting = true;
        destination.post(
                Alert.toJson(due.stream()
                        .map(each -> new Alert.Lease(
                                Alert.of(query, each.row), each.startsMillis, leaseEnd(each.seenMillis, now)))
                        .toList()),
                taken -> {
                    posting = false;
                    if (!taken) retryAtSteadyMillis = clock.steadyMillis() + RETRY_AFTER_MILLIS;
                    for (int i = 0; taken && i < seen.length; i++) {
                        due.get(i).renewAtSteadyMillis = steady + RENEW_AFTER_MILLIS;
                        due.get(i).leaseEndsSteadyMillis = steady + leaseEnd(seen[i], now) - now;
                        due.get(i).seenWhenSentMillis = seen[i];
                    }
                    if (due.size() == MOST_POSTED) flush();
                });
    }
}
