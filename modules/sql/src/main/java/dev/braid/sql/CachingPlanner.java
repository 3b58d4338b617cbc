package dev.braid.sql;

import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Plans each script once. It forgets nothing, so it is for short lives. */
public class CachingPlanner implements Planner {
    private final Map<String, Results> queries;
    private final Planner planner;
    private final Map<List<Object>, List<Declaration>> plans;

    public CachingPlanner() {
        this(Map.of(), new ConcurrentHashMap<>());
    }

    private CachingPlanner(Map<String, Results> queries, Map<List<Object>, List<Declaration>> plans) {
        this.queries = queries;
        this.plans = plans;
        planner = new SqlPlanner().reading(queries);
    }

    @Override
    public Planner reading(Map<String, Results> existing) {
        return new CachingPlanner(Map.copyOf(existing), plans);
    }

    @Override
    public List<Declaration> planStored(List<String> earlier, String script) {
        return plans.computeIfAbsent(
                List.of(List.copyOf(earlier), script, readBy(script), "stored"),
                _ -> planner.planStored(earlier, script));
    }

    @Override
    public List<DeclaredChange> planChanges(List<String> earlier, String script) {
        return planner.planChanges(earlier, script);
    }

    @Override
    public boolean meansTheSame(List<String> earlier, String query, Map<String, Results> others) {
        return planner.meansTheSame(earlier, query, others);
    }

    @Override
    public List<Outline> outline(String script) {
        return planner.outline(script);
    }

    @Override
    public List<Declaration> plan(List<String> earlier, String script) {
        return plans.computeIfAbsent(
                List.of(List.copyOf(earlier), script, readBy(script)), _ -> planner.plan(earlier, script));
    }

    /** The other queries don't matter to the plan. */
    private Map<String, Results> readBy(String script) {
        var read = new HashMap<>(queries);
        List<Outline> statements = outline(script);
        read.keySet()
                .removeIf(name -> statements.stream()
                        .noneMatch(statement -> statement.mentions().contains(name.toLowerCase(Locale.ROOT))));
        return read;
    }
}
