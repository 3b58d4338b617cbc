package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds what a site's probes were told against its windows and exports. */
final class Promises {
    private Promises() {}

    /** Lets the probes finish, then checks every promise at every running node. */
    static void check(TestSite site) {
        site.probes.forEach(Probe::leave);
        boolean saved = site.world.runUntil(
                () -> site.races.isDone() && site.probes.stream().allMatch(Probe::isDone), Duration.ofSeconds(60));
        assertThat(saved).as("every batch has a receipt").isTrue();
        long last = Math.max(site.window() + 3, site.races.lastWindow());
        boolean sealed = site.world.runUntil(
                () -> site.trios.stream()
                        .allMatch(trio -> site.delayed.get(trio.name()).containsKey(last)
                                && site.sealed
                                                .get(trio.name())
                                                .headMap(last, true)
                                                .size()
                                        > last - site.firstWindow),
                Duration.ofSeconds(40));
        assertThat(sealed).as("every window is sealed").isTrue();
        checkWindows(site, last);
        checkArrivals(site);
        checkDelayedWindows(site, last);
        checkWaiting(site, last);
        for (int node = 0; node < site.ids.size(); node++)
            if (site.machine(node).isUp()) checkExport(site, node, last);
    }

    private static Map<Batch, SaveOutcome.Saved> receipts(TestSite site) {
        Map<Batch, SaveOutcome.Saved> receipts = site.races.receipts();
        for (Probe probe : site.probes) for (Probe.Sent sent : probe.sent) receipts.put(sent.batch, sent.receipt);
        return receipts;
    }

    private static void checkWindows(TestSite site, long last) {
        var expected = new HashMap<Long, Set<Digest>>();
        receipts(site).forEach((batch, receipt) -> {
            for (long window = Windows.of(batch.from()); window <= Windows.of(batch.until() - 1); window++)
                if (!receipt.lateWindows().contains(window))
                    expected.computeIfAbsent(window, _ -> new HashSet<>()).add(batch.digest());
        });
        for (long window = site.firstWindow; window <= last; window++) {
            var held = new HashSet<Digest>();
            for (var windows : site.sealed.values()) {
                held.addAll(windows.get(window).batches());
            }
            assertThat(held.equals(expected.getOrDefault(window, Set.of())))
                    .as("window %d holds what the receipts say", window - site.firstWindow)
                    .isTrue();
        }
    }

    /** The window in which each late batch arrived. */
    static Map<Digest, Long> arrivals(TestSite site) {
        var arrivals = new HashMap<Digest, Long>();
        for (var windows : site.sealed.values())
            windows.forEach((window, seal) -> {
                for (Digest batch : seal.arrivals().keySet())
                    if (arrivals.put(batch, window) != null) throw new AssertionError("a batch arrives twice");
            });
        return arrivals;
    }

    private static void checkArrivals(TestSite site) {
        var expected = new HashMap<Digest, List<Long>>();
        receipts(site).forEach((batch, receipt) -> {
            if (batch.rowCount() > 0 && !receipt.lateWindows().isEmpty())
                expected.put(batch.digest(), receipt.lateWindows());
        });
        var arrived = new HashMap<Digest, List<Long>>();
        for (var windows : site.sealed.values())
            for (TestSite.Sealed seal : windows.values()) arrived.putAll(seal.arrivals());
        assertThat(arrived).as("the late rows that arrived").isEqualTo(expected);
        arrivals(site)
                .forEach((batch, window) ->
                        assertThat(window).isGreaterThan(expected.get(batch).getLast()));
    }

    private static void checkDelayedWindows(TestSite site, long last) {
        Map<Digest, Long> arrivals = arrivals(site);
        var counted = new HashMap<Long, Set<Digest>>();
        // Late batches with no rows arrive only for missing_sources.
        var empty = new HashMap<Digest, List<Long>>();
        var tooLate = new HashMap<Long, Map<Digest, List<Long>>>();
        receipts(site).forEach((batch, receipt) -> {
            if (batch.rowCount() == 0 && !receipt.lateWindows().isEmpty())
                empty.put(batch.digest(), receipt.lateWindows());
            long inTimeFrom = arrivals.getOrDefault(batch.digest(), Long.MAX_VALUE) - TestSite.LATENESS;
            for (long window = Windows.of(batch.from()); window <= Windows.of(batch.until() - 1); window++)
                if (window >= inTimeFrom || !receipt.lateWindows().contains(window))
                    counted.computeIfAbsent(window, _ -> new HashSet<>()).add(batch.digest());
                else
                    tooLate.computeIfAbsent(inTimeFrom, _ -> new HashMap<>())
                            .computeIfAbsent(batch.digest(), _ -> new ArrayList<>())
                            .add(window);
        });
        for (long window = site.firstWindow - TestSite.LATENESS; window <= last; window++) {
            // Windows that are sealed in a rush may expire before they are due.
            if (site.keepWindows <= last - window && !isDelayedEverywhere(site, window)) continue;
            var held = new HashSet<Digest>();
            var arrived = new HashMap<Digest, List<Long>>();
            for (var windows : site.delayed.values()) {
                held.addAll(windows.get(window).batches());
                arrived.putAll(windows.get(window).arrivals());
            }
            for (var each : empty.entrySet()) if (each.getValue().contains(window)) held.remove(each.getKey());
            assertThat(held.equals(counted.getOrDefault(window, Set.of()))
                            && arrived.equals(tooLate.getOrDefault(window, Map.of())))
                    .as("delayed window %d holds what had arrived", window - site.firstWindow)
                    .isTrue();
        }
    }

    private static boolean isDelayedEverywhere(TestSite site, long window) {
        return site.delayed.values().stream().allMatch(windows -> windows.containsKey(window));
    }

    private static void checkWaiting(TestSite site, long last) {
        for (Probe probe : site.probes)
            if (!probe.atFault)
                assertThat(probe.lateWindows())
                        .as("the late windows of " + probe.name)
                        .isEmpty();
        long atFault = site.races.count()
                + site.probes.stream().filter(probe -> probe.atFault).count();
        for (var windows : site.sealed.values())
            windows.headMap(last)
                    .forEach((window, seal) -> assertThat((long) seal.missing())
                            .as("sources missing in " + window)
                            .isLessThanOrEqualTo(atFault + (site.markedAsLost.contains(window) ? 1 : 0)));
    }

    private static void checkExport(TestSite site, int node, long last) {
        long first = Math.max(site.firstWindow - 30, site.window() - site.keepWindows + 30);
        var expected = new HashMap<Digest, List<Long>>();
        receipts(site).forEach((batch, receipt) -> {
            if (Windows.of(batch.until() - 1) >= first) expected.put(batch.digest(), receipt.lateWindows());
        });
        var exported = new HashMap<Digest, List<Long>>();
        Map<Digest, Long> arrivals = arrivals(site);
        for (ExportOutcome.SavedBatch saved : site.export(node, first, last)) {
            if (exported.put(saved.batch().digest(), saved.lateWindows()) != null)
                throw new AssertionError("a batch is exported twice");
            if (saved.batch().rowCount() > 0
                    && saved.arrived().orElse(-1)
                            != arrivals.getOrDefault(saved.batch().digest(), -1L))
                throw new AssertionError("an export is wrong about when a batch arrived");
        }
        assertThat(exported.size()).as("batches exported by node " + node).isEqualTo(expected.size());
        assertThat(exported.equals(expected))
                .as("node %d exports what the receipts say", node)
                .isTrue();
        for (Probe probe : site.probes) {
            Probe.Sent old = probe.sent.get((node * 7 + 3) % probe.sent.size());
            if (Windows.of(old.batch.from()) < first) continue;
            SaveOutcome again = site.save(node, old.batch);
            for (int tries = 0; again instanceof SaveOutcome.Unavailable && tries < 50; tries++)
                again = site.run(200).save(node, old.batch);
            assertThat(again)
                    .isInstanceOfSatisfying(
                            SaveOutcome.Saved.class,
                            receipt -> assertThat(receipt.lateWindows()).isEqualTo(old.receipt.lateWindows()));
        }
    }
}
