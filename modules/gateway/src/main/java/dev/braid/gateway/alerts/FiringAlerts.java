package dev.braid.gateway.alerts;

import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.results.ResultWindow;
import dev.braid.wire.Windows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One query's alerts, for one Alertmanager. Every console node sends them, with no coordination, and each must notify
 * once. So a node only ever extends an alert's lease and never resolves it: one that lags can't undo what another said.
 */
final class FiringAlerts implements WindowSubscriber {
    static final int MOST_FIRING = 1000;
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
        Alert alert;
        final long startsMillis;
        long seenMillis;
        long renewAtSteadyMillis = Long.MIN_VALUE;
        long leaseEndsSteadyMillis = Long.MIN_VALUE;
        long seenWhenSentMillis;

        Firing(Alert alert, long startsMillis) {
            this.alert = alert;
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
    private final Map<Map<String, String>, Firing> firing = new LinkedHashMap<>();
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
        boolean recent = isRecent(newestEndMillis, clock.millis());
        skipped.add(window.moreRows());
        for (Alert alert : Alert.of(query, window)) {
            Firing known = firing.get(alert.labels());
            if (known == null) {
                if (!recent || firing.size() == MOST_FIRING) {
                    skipped.add(1);
                    continue;
                }
                known = new Firing(alert, Windows.startMillis(window.window()));
                firing.put(alert.labels(), known);
            }
            known.alert = alert;
            known.seenMillis = newestEndMillis;
        }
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
        firing.values().removeIf(each -> !isRecent(each.seenMillis, now) && !each.isLeased(steady));
        if (steady < retryAtSteadyMillis) return;
        List<Firing> due = firing.values().stream()
                .filter(each -> steady >= each.renewAtSteadyMillis)
                .filter(each -> (each.seenMillis > each.seenWhenSentMillis && isRecent(each.seenMillis, now))
                        || isHeld(each, now, steady))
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
                        .map(each -> new Alert.Lease(each.alert, each.startsMillis, leaseEnd(each.seenMillis, now)))
                        .toList()),
                taken -> {
                    posting = false;
                    if (!taken) retryAtSteadyMillis = clock.steadyMillis() + RETRY_AFTER_MILLIS;
                    for (int i = 0; taken && i < seen.length; i++) {
                        due.get(i).renewAtSteadyMillis = steady + RENEW_AFTER_MILLIS;
                        due.get(i).leaseEndsSteadyMillis = steady + leaseEnd(seen[i], now) - now;
                        due.get(i).seenWhenSentMillis = seen[i];
                    }
                });
    }
}
