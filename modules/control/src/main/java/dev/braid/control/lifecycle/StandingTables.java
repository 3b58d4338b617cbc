package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.StageTable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A LATEST over results holds all their columns, so one that an input has gained would make it another table, and an empty one. A text that means the
 * same without such a column therefore doesn't see it, if that lets it keep or share a table. Call off the loop.
 */
final class StandingTables {
    private final Planner planner;
    private final ClusterState state;

    StandingTables(Planner planner, ClusterState state) {
        this.planner = planner;
        this.state = state;
    }

    /** @param earlier the definitions that the query was planned on */
    Planner.DeclaredQuery usedBy(Planner.DeclaredQuery query, List<String> earlier) {
        if (query.reads().isEmpty() || tables(query.plan()).isEmpty()) return query;
        var own = new HashSet<String>();
        var standing = new HashSet<String>();
        for (Query other : state.existingQueries()) {
            standing.addAll(tables(other.plan()));
            if (other.name().equals(query.name())) own.addAll(tables(other.plan()));
        }
        Comparator<Planner.DeclaredQuery> loss = Comparator.<Planner.DeclaredQuery>comparingLong(
                        next -> countMissing(own, tables(next.plan())))
                .thenComparingLong(next -> countMissing(tables(next.plan()), standing));
        Planner.DeclaredQuery best = query;
        for (Map<String, Planner.Results> bound : bindingsOfTables()) {
            if (standing.containsAll(tables(best.plan())) && tables(best.plan()).containsAll(own)) break;
            Planner.DeclaredQuery narrower = narrowed(query, best, bound, earlier);
            if (loss.compare(narrower, best) < 0) best = narrower;
        }
        return best;
    }

    private List<Map<String, Planner.Results>> bindingsOfTables() {
        return state.existingQueries().stream()
                .filter(reader -> !tables(reader.plan()).isEmpty())
                .<Map<String, Planner.Results>>map(
                        reader -> state.definitions().reads().getOrDefault(Definitions.key(reader), new TreeMap<>()))
                .distinct()
                .toList();
    }

    /** Goes on from a plan that may be narrowed already, and takes each input as another reader knew it, where that changes no meaning. */
    private Planner.DeclaredQuery narrowed(
            Planner.DeclaredQuery whole,
            Planner.DeclaredQuery from,
            Map<String, Planner.Results> bound,
            List<String> earlier) {
        Planner.DeclaredQuery best = from;
        for (Map.Entry<String, Planner.Results> input : whole.reads().entrySet()) {
            if (!(bound.get(input.getKey()) instanceof Planner.Results known)) continue;
            var seen = new TreeMap<>(best.reads());
            seen.put(input.getKey(), stillThere(known, input.getValue()));
            if (seen.equals(best.reads())) continue;
            try {
                var narrower = (Planner.DeclaredQuery)
                        planner.reading(seen).plan(earlier, whole.sql()).getFirst();
                if (planner.reading(whole.reads()).meansTheSame(earlier, whole.sql(), seen)) best = narrower;
            } catch (SqlException _) {
                // The text needs a column that this input has gained.
            }
        }
        return best;
    }

    /** The present columns that a reader knew, in their order of the time. */
    private static Planner.Results stillThere(Planner.Results known, Planner.Results present) {
        List<Field> columns = known.columns().fields().stream()
                .filter(present.columns().fields()::contains)
                .toList();
        return new Planner.Results(new Schema(columns), present.latenessWindows());
    }

    private static Set<String> tables(QueryPlan plan) {
        return StageTable.all(plan).stream().map(StageTable::id).collect(Collectors.toSet());
    }

    private static long countMissing(Set<String> tables, Set<String> among) {
        return tables.stream().filter(table -> !among.contains(table)).count();
    }
}
