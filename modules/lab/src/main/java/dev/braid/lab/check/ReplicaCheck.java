package dev.braid.lab.check;

import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Promise;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the replicas that were replaced while a site of another region was left out, though their own nodes were sound. */
final class ReplicaCheck {
    /** A move that a fault has caused may take this long to finish. */
    private static final long MOVE_MILLIS = 30_000;

    private ReplicaCheck() {}

    /** Null if the placement was not watched. */
    static RunReport.@Nullable Replaced run(RunFacts evidence, AnswerCheck answers) {
        List<List<ClusterRecord.Departure>> watched = evidence.records.clusters().stream()
                .map(ClusterRecord::departures)
                .filter(Objects::nonNull)
                .toList();
        if (watched.isEmpty()) return null;
        int elsewhere = 0;
        for (ClusterRecord.Departure gone : watched.getFirst()) {
            long since = gone.fromMillis() - MOVE_MILLIS;
            Set<String> lately = answers.leftOutBetween(since, gone.untilMillis());
            Set<String> then = answers.leftOutBetween(gone.fromMillis(), gone.untilMillis());
            boolean isOwn = evidence.plan.sites().stream()
                    .filter(site -> lately.contains(site.name()))
                    .map(Plan.Site::region)
                    .anyMatch(gone.region()::equals);
            if (then.isEmpty() || isOwn || evidence.nodeWasHit(gone.node(), since, gone.untilMillis())) continue;
            elsewhere++;
            evidence.findings.add(
                    Promise.REPLICAS_STAY,
                    "%s of %s left %s before %.0f s, without %s"
                            .formatted(
                                    gone.stage(),
                                    gone.region(),
                                    gone.node(),
                                    evidence.clock.secondsAt(gone.untilMillis()),
                                    then));
        }
        return new RunReport.Replaced(watched.getFirst().size(), elsewhere);
    }
}
