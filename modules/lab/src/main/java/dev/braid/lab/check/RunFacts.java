package dev.braid.lab.check;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Finding;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.ReceiptTimes;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.record.ScheduleLag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A run's plan and records, with what every part of the check derives from them, and where they put what they find. */
final class RunFacts {
    /** How long after a node is back it may still serve its clients badly. */
    private static final long RECOVERY_MILLIS = 3000;

    private static final int NOTABLE_LAG_MILLIS = 150;

    final Plan plan;
    final Scenario scenario;
    final RunRecords records;
    final Clock clock;
    final long endMillis;
    final Input input;
    final List<ClusterRecord.Fault> faults = new ArrayList<>();
    final Map<String, Scenario.Phase> phases = new LinkedHashMap<>();
    final SortedMap<Long, Integer> lag = new TreeMap<>();
    final ReceiptTimes receipts = new ReceiptTimes();
    final SortedMap<String, Long> changedAfter = new TreeMap<>();
    final Findings findings = new Findings();
    final SortedSet<String> seen = new TreeSet<>();

    private final Map<String, Plan.Node> nodes = new HashMap<>();

    RunFacts(Plan plan, RunRecords records) throws IOException {
        this.plan = plan;
        this.records = records;
        scenario = plan.scenario();
        for (String host : plan.loadShares().keySet())
            if (records.loads().stream().noneMatch(load -> load.host().equals(host)))
                throw new IOException("the load record of " + host + " is missing");
        long firstWindow = records.loads().getFirst().firstWindow();
        if (records.loads().stream().anyMatch(load -> load.firstWindow() != firstWindow)
                || records.watches().stream().anyMatch(watch -> watch.firstWindow() != firstWindow))
            throw new IOException("the records come from runs with different starts");

        clock = Clock.of(scenario, firstWindow);
        endMillis =
                records.loads().stream().mapToLong(LoadRecord::endMillis).min().orElseThrow();
        phases.putAll(scenario.phases());
        input = new Input(plan, clock, records.loads());
        plan.nodes().forEach(node -> nodes.put(node.name(), node));
        records.loads().forEach(load -> absorb(load.lag(), load.findings()));
        for (LoadRecord load : records.loads()) receipts.addEncoded(load.receiptMicros());
        records.watches().forEach(watch -> absorb(watch.lag(), watch.findings()));
        records.watches().forEach(watch -> changedAfter.putAll(watch.changedAfter()));
        for (ClusterRecord cluster : records.clusters()) {
            faults.addAll(cluster.faults());
            findings.addAll(cluster.findings());
            cluster.traffic().forEach((second, traffic) -> lag.merge(second, traffic.lagMillis(), Math::max));
        }
    }

    private void absorb(SortedMap<Long, Integer> lags, List<Finding> found) {
        lags.forEach((second, millis) -> lag.merge(second, millis, Math::max));
        findings.addAll(found);
    }

    Scenario.Phase phase(String name) {
        return Objects.requireNonNull(phases.get(name), name);
    }

    String mainQuery() {
        return CheckedQuery.standing(scenario).getFirst().name();
    }

    long lastWindow() {
        return endMillis / 1000 - 1;
    }

    /** Whether the warm-up or the lab's own lag could explain slowness at some time in a span. */
    boolean labWasSlow(long fromMillis, long untilMillis) {
        return fromMillis < clock.millisAt(0) || ScheduleLag.worst(lag, fromMillis, untilMillis) > NOTABLE_LAG_MILLIS;
    }

    Plan.Node node(String name) {
        return Objects.requireNonNull(nodes.get(name), name);
    }

    boolean nodeWasHit(String name, long fromMillis, long untilMillis) {
        Plan.Node node = node(name);
        return faults.stream()
                .anyMatch(fault -> node.isIn(fault.places())
                        && fault.fromMillis() <= untilMillis
                        && fault.untilMillis() + RECOVERY_MILLIS >= fromMillis);
    }

    /** A window by its time in the scenario, and by its number. */
    String describe(long window) {
        return "window " + window + " (at " + (window - clock.firstMeasuredWindow()) + " s)";
    }
}
