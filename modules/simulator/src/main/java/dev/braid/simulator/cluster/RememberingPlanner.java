package dev.braid.simulator.cluster;

import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.sql.SqlPlanner;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Plans each script once, since planning costs more than a whole simulated run. */
public final class RememberingPlanner implements Planner {
    private final Planner planner = new SqlPlanner();
    private final Map<List<Object>, List<Declaration>> plans = new ConcurrentHashMap<>();

    @Override
    public List<Declaration> planStored(List<String> earlier, String script) {
        return plans.computeIfAbsent(
                List.of(List.copyOf(earlier), script, "stored"), _ -> planner.planStored(earlier, script));
    }

    @Override
    public List<DeclaredChange> planChanges(List<String> earlier, String script) {
        return planner.planChanges(earlier, script);
    }

    @Override
    public List<Outline> outline(String script) {
        return planner.outline(script);
    }

    @Override
    public List<Declaration> plan(List<String> earlier, String script) {
        return plans.computeIfAbsent(List.of(List.copyOf(earlier), script), _ -> planner.plan(earlier, script));
    }
}
