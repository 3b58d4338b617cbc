package dev.braid.lab.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.Promise;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Holds a phase's figures, by their names in the report, to the scenario's limits. */
record LimitCheck(Phase phase, Findings findings) {
    static void check(List<Phase> phases, RunFacts evidence) {
        for (Phase phase : phases) {
            Scenario.Phase wanted = evidence.phase(phase.name());
            var limits = new LimitCheck(phase, evidence.findings);
            limits.hold(wanted.atMost(), "at most", (figure, limit) -> figure <= limit);
            limits.hold(wanted.atLeast(), "at least", (figure, limit) -> figure >= limit);
        }
    }

    private void hold(Map<String, Double> limits, String wording, BiPredicate<Double, Double> holds) {
        JsonNode figures = LabFiles.MAPPER.valueToTree(phase);
        limits.forEach((name, limit) -> {
            JsonNode figure = figures.findPath(name);
            if (!figure.isNumber()) findings.add(Promise.EVIDENCE, phase.name() + " has no figure named " + name);
            else if (!holds.test(figure.asDouble(), limit))
                findings.add(
                        Promise.LIMITS,
                        "%s had %s %s, and must have %s %s".formatted(phase.name(), name, figure, wording, limit));
        });
    }
}
