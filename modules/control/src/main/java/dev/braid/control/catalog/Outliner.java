package dev.braid.control.catalog;

import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import java.util.HashMap;
import java.util.Map;

/** Remembers statements' outlines for one change, so that the loop needn't read the texts that a worker has read. */
public final class Outliner {
    private final Planner planner;
    private final Map<String, Outline> known = new HashMap<>();

    public Outliner(Planner planner) {
        this.planner = planner;
    }

    public Outline of(String statement) {
        return known.computeIfAbsent(statement, _ -> planner.outline(statement).getFirst());
    }

    /** Call off the loop. */
    public void read(ClusterState state) {
        state.definitions().all().forEach(definition -> of(definition.sql()));
        state.catalog().queries().stream()
                .filter(query -> query.isOpen() && !query.isRegionalFeed())
                .forEach(query -> of(query.sql()));
    }
}
