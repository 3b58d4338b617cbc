package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Following;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.WatchRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The delays of one query's windows, counting the copy that reached each console first. */
final class Timing {
    private static final long AFTER_FAULT_MILLIS = 10_000;

    private final RunFacts evidence;
    private final Histogram all = new Histogram(3);
    private final Histogram underFaults = new Histogram(3);
    private final SortedMap<Long, Integer> worstBySecond = new TreeMap<>();
    private final Map<Period, Histogram> byPhase = new HashMap<>();
    private long demanded;
    private long onTime;
    private int worstConsole;
    private long worstConsoleP99;

    Timing(RunFacts evidence) {
        this.evidence = evidence;
        evidence.phases.values().forEach(phase -> byPhase.put(Period.of(phase), new Histogram(3)));
    }

    void add(int console, Following following, List<WatchRecord.Subscription> copies) {
        var firstCopies = new HashMap<Long, Integer>();
        for (WatchRecord.Subscription copy : copies) {
            long[] windows = copy.windows();
            for (int i = 0; i < windows.length; i++) firstCopies.merge(windows[i], copy.delays()[i], Math::min);
        }
        var own = new Histogram(2);
        long first = Math.max(evidence.clock.firstMeasuredWindow(), following.atMillis() / 1000);
        for (long window = Math.max(first, following.firstWindow()); window <= following.lastWindow(); window++) {
            Integer delay = firstCopies.get(window);
            long second = window - evidence.clock.firstMeasuredWindow();
            if (isDemanded(second)) {
                demanded++;
                if (delay != null && delay <= Clock.DEADLINE_MILLIS) onTime++;
            }
            if (delay == null) continue;
            all.recordValue(Math.max(0, delay));
            own.recordValue(Math.max(0, delay));
            if (isUnderFault(Clock.endOf(window))) underFaults.recordValue(Math.max(0, delay));
            worstBySecond.merge(second, delay, Math::max);
            for (var phase : byPhase.entrySet())
                if (phase.getKey().contains(second)) phase.getValue().recordValue(Math.max(0, delay));
        }
        if (own.getValueAtPercentile(99) <= worstConsoleP99) return;
        worstConsole = console;
        worstConsoleP99 = own.getValueAtPercentile(99);
    }

    Histogram during(Period phase) {
        return Objects.requireNonNull(byPhase.get(phase));
    }

    /** The delay of the second slowest window, at its slowest console. */
    int nextWorstMillis(Period phase) {
        return worstBySecond.subMap(phase.from(), phase.until()).values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0);
    }

    RunReport.Delays summary() {
        long worstSecond = worstBySecond.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(0L);
        return new RunReport.Delays(
                demanded == 0 ? 100 : 100.0 * onTime / demanded,
                all.getValueAtPercentile(50),
                all.getValueAtPercentile(99),
                all.getMaxValue(),
                worstSecond,
                underFaults.getTotalCount() == 0 ? null : underFaults.getValueAtPercentile(99),
                "console " + worstConsole + " at "
                        + evidence.plan.siteOfConsole(worstConsole).name(),
                worstConsoleP99,
                worstBySecond);
    }

    private boolean isDemanded(long second) {
        for (List<Integer> span : evidence.scenario.expect().onTimeExcept())
            if (second >= span.getFirst() && second < span.getLast()) return false;
        return true;
    }

    private boolean isUnderFault(long millis) {
        for (ClusterRecord.Fault fault : evidence.faults)
            if (millis >= fault.fromMillis() && millis <= fault.untilMillis() + AFTER_FAULT_MILLIS) return true;
        return false;
    }
}
