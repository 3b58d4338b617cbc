package dev.braid.upgrade;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.frame.Field;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Plans a stored query's text again, on the definitions that it was planned on. */
final class StoredText {
    private static final int MOST_MEANINGS = 16;

    sealed interface Outcome {}

    /** @param place how many definitions it was planned on */
    record Planned(QueryPlan plan, int place, boolean isAsStored) implements Outcome {}

    /** Its text asks for earlier rows than its stored plan reads. */
    record Wrong(String reason) implements Outcome {}

    private final Planner planner;
    private final Outliner outliner;
    private final Definitions definitions;
    private final Query query;
    private final Map<Digest, Planned> plans = new LinkedHashMap<>();
    private final List<SqlException> refusals = new ArrayList<>();

    private StoredText(Planner planner, Outliner outliner, Definitions definitions, Query query) {
        this.planner = planner;
        this.outliner = outliner;
        this.definitions = definitions;
        this.query = query;
    }

    static Outcome plan(Planner planner, Outliner outliner, Definitions definitions, Query query) {
        var text = new StoredText(planner, outliner, definitions, query);
        return definitions.bindings().get(Definitions.key(query)) instanceof Integer place
                ? text.planAt(place)
                : text.planUnbound();
    }

    private Outcome planAt(int place) {
        attempt(place, planner::plan);
        // It may be a query of 0.3 that a restore has brought back, or have a spelling that new scripts can't.
        if (plans.values().stream().noneMatch(Planned::isAsStored)) attempt(place, planner::planStored);
        if (plans.isEmpty()) throw refused();
        return plans.getOrDefault(
                Definitions.key(query), plans.values().iterator().next());
    }

    /** Up to 0.3, nothing noted which of a replaced view's texts a query was planned on. */
    private Outcome planUnbound() {
        var tried = new HashSet<BitSet>();
        for (int place = definitions.all().size(); place >= 0 && tried.size() <= MOST_MEANINGS; place--)
            if (tried.add(reached(place))) attempt(place, planner::planStored);
        if (plans.get(Definitions.key(query)) instanceof Planned same) return same;
        List<Planned> fitting = plans.values().stream()
                .filter(planned -> names(planned.plan()).equals(names(query.plan())))
                .toList();
        SqlException asksForMore = refusals.stream()
                .filter(SqlException::asksForEarlierRows)
                .findFirst()
                .orElse(null);
        if (fitting.isEmpty() && asksForMore != null)
            return new Wrong(
                    "an earlier release accepted its text, but its answers are wrong: " + asksForMore.getMessage());
        if (plans.isEmpty()) throw refused();
        if (fitting.size() == 1 && asksForMore == null && tried.size() <= MOST_MEANINGS) return fitting.getFirst();
        throw new Obstacle(
                "the query " + query.name()
                        + " reads something that was replaced, and nothing says which of its texts. Drop the query with the earlier release, and create it again after the upgrade");
    }

    private static List<String> names(QueryPlan plan) {
        return plan.output().fields().stream().map(Field::name).toList();
    }

    private void attempt(int place, BiFunction<List<String>, String, List<Planner.Declaration>> planning) {
        try {
            var declared = (Planner.DeclaredQuery) planning.apply(definitions.texts(reached(place)), query.sql())
                    .getFirst();
            Digest key = Definitions.key(query.sql(), declared.plan());
            plans.putIfAbsent(key, new Planned(declared.plan(), place, ScriptEditor.isSame(query, declared)));
        } catch (SqlException refusal) {
            refusals.add(refusal);
        }
    }

    private BitSet reached(int place) {
        return definitions.reached(outliner.of(query.sql()).mentions(), place, outliner);
    }

    private Obstacle refused() {
        return new Obstacle(
                "the query " + query.name() + " can't be planned ("
                        + refusals.getFirst().getMessage()
                        + "). If a function's jar is missing, put it back. Otherwise replace or drop the query with the earlier release");
    }
}
