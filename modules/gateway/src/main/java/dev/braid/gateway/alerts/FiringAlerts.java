package dev.braid.gateway.alerts;

import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.operators.TenantLayout;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.results.ResultWindow;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One query's alerts, for one Alertmanager. Every console node sends them, with no coordination, and each must notify
 * once. So a node only ever extends an alert's lease and never resolves it: one that lags can't undo what another said.
 */
final class FiringAlerts implements WindowSubscriber {
    /** Alertmanager must take a post within its timeout, while other nodes send the same. */
    private static final int MOST_POSTED = 1000;

    private static final int MOST_POSTED_BYTES = 1 << 20;

    private static final String NO_TENANT = "";

    static final long LEASE_MILLIS = 60_000;

    /** A query over a minute's tumbling window gives a row this often, and it is one alert. */
    private static final long LONGEST_GAP_MILLIS = 60_000;

    /** The time to notice stale results and renew a lease. */
    private static final long LAST_CALL_MILLIS = 10_000;

    /** From a row's window. The next may be a little late before results count as stale. */
    private static final long LEAST_LEASE_MILLIS = LONGEST_GAP_MILLIS + LAST_CALL_MILLIS;

    private static final long RENEW_AFTER_MILLIS = 15_000;
    private static final long LONGEST_LEASE_MILLIS = RENEW_AFTER_MILLIS + LEASE_MILLIS;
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

        /** Says when the leases of those of a query's alerts end that fire there, or nothing if it can't be asked. */
        default void leaseEnds(String query, Set<Digest> fingerprints, Consumer<Optional<Map<Digest, Long>>> answer) {
            answer.accept(Optional.empty());
        }

        /** A time that its clock has not passed yet. */
        default long latestMillis() {
            return Long.MAX_VALUE;
        }
    }

    private static final class Firing {
        AlertRow row;
        final String tenant;
        final long startsMillis;

        /** When its newest row was due, by {@link #latenessWindows}. During a pause for more lateness that is yet to come. */
        long seenMillis;

        long latenessWindows;
        long renewAtSteadyMillis = Long.MIN_VALUE;
        long leaseEndsSteadyMillis = Long.MIN_VALUE;
        long seenWhenSentMillis;
        boolean muted;

        /** Its row is too old to start it, but it may fire since before this node followed the query. */
        boolean inherited;

        Firing(AlertRow row, String tenant, long startsMillis) {
            this.row = row;
            this.tenant = tenant;
            this.startsMillis = startsMillis;
        }

        boolean hasNewRow() {
            return seenMillis > seenWhenSentMillis;
        }

        /** Alertmanager forgets its alerts when it restarts, so each is repeated. */
        boolean isWorthSending(long steadyMillis) {
            return hasNewRow() || (!muted && isLeased(steadyMillis));
        }

        boolean isLeased(long steadyMillis) {
            return steadyMillis < leaseEndsSteadyMillis;
        }
    }

    private final AlertClock clock;
    private final String query;
    private final Destination destination;
    private final Metrics.Counter skipped;
    private final AlertBudget.Account room;
    private final Map<AlertRow.Identity, Firing> firing = new LinkedHashMap<>();
    private long lookBackEnd = Long.MIN_VALUE;
    private long nextWindow = Long.MIN_VALUE;
    private long inheritUntilSteadyMillis = Long.MIN_VALUE;
    private long askAtSteadyMillis = Long.MIN_VALUE;
    private long awaitedLateness;
    private boolean stale;
    private boolean posting;
    private long newestEndMillis;
    private long retryAtSteadyMillis = Long.MIN_VALUE;

    FiringAlerts(Loop loop, String query, Destination destination, Metrics.Counter skipped, AlertBudget budget) {
        clock = new AlertClock(loop, destination::latestMillis);
        this.query = query;
        this.destination = destination;
        this.skipped = skipped;
        room = budget.new Account();
    }

    /** The first window that can still have a firing alert's row, if a feed has come this far. */
    static long lookBackFrom(long feedsNextWindow) {
        return feedsNextWindow - LONGEST_GAP_MILLIS / Windows.LENGTH_MILLIS;
    }

    /** Says that a feed's windows before this one came while nobody here followed it. */
    void looksBackUntil(long window) {
        lookBackEnd = window;
        nextWindow = Long.MIN_VALUE;
        inheritUntilSteadyMillis = clock.steadyMillis() + LONGEST_LEASE_MILLIS;
    }

    void close() {
        forget(_ -> true);
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public void window(ResultWindow window, boolean late) {
        newestEndMillis = Windows.endMillis(window.window() + window.latenessWindows());
        awaitedLateness = window.latenessWindows();
        clock.hasPassed(newestEndMillis);
        long lost = window.moreRows();
        if (window.tenants() instanceof TenantLayout layout)
            for (String tenant : layout.tenants()) lost += see(window.partOf(tenant), tenant);
        else lost += see(window, NO_TENANT);
        nextWindow = window.window() + 1;
        if (lost > 0 && !isBeforeItsTime(window)) skipped.add(lost);
    }

    private boolean isBeforeItsTime(ResultWindow window) {
        return window.window() < lookBackEnd && !isRecent(newestEndMillis, clock.millis());
    }

    /** Gives how many rows it skips. */
    private int see(ResultWindow window, String tenant) {
        boolean recent = isRecent(newestEndMillis, clock.millis());
        boolean inherited = isBeforeItsTime(window);
        int lost = 0;
        for (AlertRow row : AlertRow.of(window.rowsJson(), window.partial())) {
            Firing known = firing.get(row.identity());
            if (row.muted()) {
                if (known != null) known.muted = true;
                continue;
            }
            if (known != null) {
                room.release(known.tenant, known.row);
            } else if ((recent || inherited) && room.hasRoom(tenant, row)) {
                known = new Firing(row, tenant, Windows.startMillis(window.window()));
                firing.put(row.identity(), known);
            } else {
                lost++;
                continue;
            }
            room.take(known.tenant, row);
            known.row = row;
            known.muted = false;
            known.inherited = inherited;
            known.seenMillis = Math.max(known.seenMillis, newestEndMillis);
            known.latenessWindows = window.latenessWindows();
        }
        return lost;
    }

    /** Says what lateness the next window is allowed. */
    void awaits(long latenessWindows) {
        awaitedLateness = latenessWindows;
    }

    /** Results pause, without being stale, when a replacement allows more lateness. Rows don't age meanwhile. */
    private void allowForPause(Firing alert, long now, long steady) {
        long pauseMillis = Windows.LENGTH_MILLIS * (awaitedLateness - alert.latenessWindows);
        if (pauseMillis < 0) alert.seenMillis = Math.min(alert.seenMillis, now);
        else if (pauseMillis > 0 && !alert.muted && (alert.isLeased(steady) || isRecent(alert.seenMillis, now)))
            alert.seenMillis += pauseMillis;
        else return;
        alert.latenessWindows = awaitedLateness;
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
        for (Firing each : firing.values()) allowForPause(each, now, steady);
        // An alert keeps its place for as long as it fires.
        forget(each -> !isRecent(each.seenMillis, now)
                && !each.isLeased(steady)
                && !(each.inherited && steady < inheritUntilSteadyMillis));
        if (nextWindow >= lookBackEnd && steady >= askAtSteadyMillis && steady < inheritUntilSteadyMillis) inherit();
        if (steady < retryAtSteadyMillis) return;
        List<Firing> due = firing.values().stream()
                .filter(each -> steady >= each.renewAtSteadyMillis)
                .filter(each ->
                        (each.isWorthSending(steady) && isRecent(each.seenMillis, now)) || isHeld(each, now, steady))
                .sorted(Comparator.comparingLong(each -> each.renewAtSteadyMillis))
                .limit(MOST_POSTED)
                .toList();
        int fitting = 0;
        for (long bytes = 0; fitting < due.size() && bytes < MOST_POSTED_BYTES; fitting++)
            bytes += due.get(fitting).row.json().length;
        if (fitting > 0) post(List.copyOf(due.subList(0, fitting)), now, steady);
    }

    /** A query that has ended is not stale, so its alerts lapse. */
    @Override
    public void end(String reason, long oldestKept) {
        stale = false;
        long now = clock.millis();
        for (Firing each : firing.values()) each.seenMillis = Math.min(each.seenMillis, now);
    }

    private void forget(Predicate<Firing> over) {
        firing.values().removeIf(each -> {
            if (!over.test(each)) return false;
            room.release(each.tenant, each.row);
            return true;
        });
    }

    /** Only Alertmanager knows which leases outlived a restart. Holding any other alert would notify again. */
    private void inherit() {
        var unsure = new HashMap<Digest, Firing>();
        for (Firing each : firing.values())
            if (each.inherited) unsure.put(Alert.of(query, each.row).fingerprint(), each);
        if (unsure.isEmpty()) return;
        askAtSteadyMillis = Long.MAX_VALUE;
        destination.leaseEnds(query, Set.copyOf(unsure.keySet()), answer -> {
            askAtSteadyMillis = clock.steadyMillis() + RETRY_AFTER_MILLIS;
            answer.ifPresent(ends -> unsure.forEach((fingerprint, alert) -> {
                alert.inherited = false;
                if (ends.get(fingerprint) instanceof Long endsMillis)
                    alert.leaseEndsSteadyMillis =
                            Math.max(alert.leaseEndsSteadyMillis, clock.steadyMillis() + endsMillis - clock.millis());
            }));
        });
    }

    /** A row that is read again after a restart must not prolong its alert. */
    private long leaseEnd(Firing alert, long now, long steady) {
        long end = Math.max(now + LEASE_MILLIS, Math.min(alert.seenMillis, now) + LEAST_LEASE_MILLIS);
        if (isHeld(alert, now, steady)) return end;
        return alert.hasNewRow()
                ? Math.min(end, alert.seenMillis + LONGEST_LEASE_MILLIS)
                : now + alert.leaseEndsSteadyMillis - steady;
    }

    private static boolean isRecent(long seenMillis, long now) {
        return now - seenMillis <= FORGET_AFTER_MILLIS;
    }

    /**
     * Once a lease has run out, as during a pause of this node, renewing it would notify again. Windows that are late
     * still show that a row has gone. No lease can be shortened again, so a brief stall renews only those that are about to end.
     */
    private boolean isHeld(Firing alert, long now, long steady) {
        return stale
                && !alert.muted
                && now - newestEndMillis
                        > (alert.isLeased(steady + LAST_CALL_MILLIS) ? RENEW_AFTER_MILLIS : OVERDUE_MILLIS)
                && alert.isLeased(steady)
                && newestEndMillis - alert.seenMillis < LONGEST_GAP_MILLIS
                && now - alert.seenMillis <= HOLD_WHILE_STALE_MILLIS;
    }

    private void post(List<Firing> due, long now, long steady) {
        long[] seen =
                due.stream().mapToLong(each -> Math.min(each.seenMillis, now)).toArray();
        List<Alert.Lease> leases = due.stream()
                .map(each -> new Alert.Lease(Alert.of(query, each.row), each.startsMillis, leaseEnd(each, now, steady)))
                .toList();
        long[] ends = leases.stream().mapToLong(Alert.Lease::endsMillis).toArray();
        posting = true;
        destination.post(Alert.toJson(leases), taken -> {
            posting = false;
            if (!taken) retryAtSteadyMillis = clock.steadyMillis() + RETRY_AFTER_MILLIS;
            for (int i = 0; taken && i < seen.length; i++) {
                due.get(i).renewAtSteadyMillis = steady + RENEW_AFTER_MILLIS;
                due.get(i).leaseEndsSteadyMillis = steady + ends[i] - now;
                due.get(i).seenWhenSentMillis = seen[i];
            }
            if (taken) flush();
        });
    }
}
