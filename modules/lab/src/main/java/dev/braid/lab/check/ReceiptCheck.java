package dev.braid.lab.check;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Checks that every batch was saved, that sites gave up only on silent sources, and that consoles were told. */
final class ReceiptCheck {
    /** How long a source may take to be awaited again once it has caught up. */
    private static final long RETURN_MILLIS = 3000;

    private final RunFacts evidence;
    private final Map<Long, Integer> mayBeMissing = new HashMap<>();
    private final Map<Long, List<String>> sitesOfDeaths = new HashMap<>();

    ReceiptCheck(RunFacts evidence) {
        this.evidence = evidence;
    }

    void run(AnswerCheck results) {
        evidence.input.played().forEach(this::checkSource);
        String query = CheckedQuery.standing(evidence.scenario).getFirst().name();
        long last = Math.min(evidence.lastWindow(), evidence.input.firstUncertainWindow() - 1);
        for (long window = evidence.clock.firstMeasuredWindow(); window <= last; window++) {
            int said = results.missingSources(query, window);
            String what = evidence.describe(window) + " has " + said + " missing sources";
            List<String> leftOut = results.leftOut(query, window);
            long least = sitesOfDeaths.getOrDefault(window, List.of()).stream()
                    .filter(site -> !leftOut.contains(site))
                    .count();
            if (said >= 0 && said < least)
                evidence.findings.add(Promise.EXACT, what + ", but " + least + " died in it");
            if (said > mayBeMissing.getOrDefault(window, 0)
                    && !evidence.labWasSlow(1000 * window, 1000 * window + 2000))
                evidence.findings.add(Promise.NO_LATE_ROWS, what + ", more than the receipts show");
        }
    }

    private void checkSource(Input.Played one) {
        PlannedSource source = one.source();
        LoadRecord.Sent sent = one.sent();
        if (!sent.withoutReceipt().isEmpty())
            evidence.findings.add(
                    Promise.RECEIPT,
                    sent.withoutReceipt().size(),
                    source.name() + " has no receipt for batches " + sent.withoutReceipt());
        var late = new TreeSet<Long>();
        sent.lateWindows().values().forEach(late::addAll);
        for (long window : late) {
            mayBeMissing.merge(window, 1, Integer::sum);
            if (1000 * window < sent.openFrom()) continue;
            evidence.seen.add("late_rows");
            if (!isExcused(source, window))
                evidence.findings.add(
                        Promise.NO_LATE_ROWS,
                        source.name() + " was late in " + evidence.describe(window) + ". "
                                + sent.lateAttempts().getOrDefault(window, ""));
        }
        if (source.life().dies() && sent.batches() > 0) {
            long uncovered = (evidence.clock.startMillis() + source.until(sent.batches() - 1)) / 1000;
            if (late.isEmpty())
                sitesOfDeaths
                        .computeIfAbsent(uncovered, _ -> new ArrayList<>())
                        .add(source.site().name());
            for (long w = uncovered; w <= evidence.lastWindow(); w++) mayBeMissing.merge(w, 1, Integer::sum);
        }
    }

    private boolean isExcused(PlannedSource source, long window) {
        long end = Clock.endOf(window);
        long time = end - evidence.clock.startMillis();
        // The batch that covers the window's end may be made up to a batch's length after it.
        boolean silent = time + source.batchMs() > source.life().silentFrom()
                && time <= source.life().silentUntil() + RETURN_MILLIS;
        return silent || evidence.labWasSlow(end - RETURN_MILLIS, end + 1000);
    }
}
