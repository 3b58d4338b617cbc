package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** @param basis the definitions that it was planned on */
public record PlannedScript(String sql, Definitions basis, Outliner outliner, List<Planner.Declaration> declarations) {
    /** Plans a script for queries that start at that time. Call off the loop. */
    public static PlannedScript of(Planner planner, ClusterState state, String sql, long startMillis) {
        var outliner = new Outliner(planner);
        outliner.read(state);
        Definitions basis = state.definitions();
        List<String> used = basis.usedBy(planner.outline(sql), outliner);
        var declarations = new ArrayList<Planner.Declaration>();
        var earlier = new ArrayList<>(used);
        for (Planner.Declaration declared : planner.reading(state.results())
                .planStartingAt(used, sql, startMillis, query -> exists(state, query))) {
            outliner.of(declared.sql());
            declarations.add(
                    declared instanceof Planner.DeclaredQuery query
                            ? keepingTables(planner, state, earlier, query)
                            : declared);
            if (declared instanceof Planner.DeclaredName
                    || declared instanceof Planner.DeclaredStream
                    || declared instanceof Planner.DeclaredTable) earlier.add(declared.sql());
        }
        return new PlannedScript(sql, basis, outliner, List.copyOf(declarations));
    }

    /**
     * A LATEST over results holds all their columns, so one that an input has gained would make it another table, and an empty one. A replacement that
     * means the same without such a column therefore doesn't see it.
     */
    private static Planner.DeclaredQuery keepingTables(
            Planner planner, ClusterState state, List<String> earlier, Planner.DeclaredQuery query) {
        if (!(state.newest(query.name()) instanceof Query old)
                || !state.existingQueries().contains(old)
                || lostTables(old, query) == 0) return query;
        Map<String, Planner.Results> bound = state.definitions().reads().get(Definitions.key(old));
        if (bound == null) return query;
        Planner.DeclaredQuery best = query;
        for (Map.Entry<String, Planner.Results> input : query.reads().entrySet()) {
            if (!(bound.get(input.getKey()) instanceof Planner.Results known)) continue;
            var seen = new TreeMap<>(best.reads());
            seen.put(input.getKey(), stillThere(known, input.getValue()));
            if (seen.equals(best.reads())) continue;
            try {
                var narrower = (Planner.DeclaredQuery)
                        planner.reading(seen).plan(earlier, query.sql()).getFirst();
                if (planner.reading(query.reads()).meansTheSame(earlier, query.sql(), seen)) best = narrower;
            } catch (SqlException _) {
                // The text needs a column that this input has gained.
            }
        }
        return lostTables(old, best) < lostTables(old, query) ? best : query;
    }

    /** The present columns that a reader knew, in their order of the time. */
    private static Planner.Results stillThere(Planner.Results known, Planner.Results present) {
        List<Field> columns = known.columns().fields().stream()
                .filter(present.columns().fields()::contains)
                .toList();
        return new Planner.Results(new Schema(columns), present.latenessWindows());
    }

    private static long lostTables(Query old, Planner.DeclaredQuery next) {
        List<String> kept =
                StageTable.all(next.plan()).stream().map(StageTable::id).toList();
        return StageTable.all(old.plan()).stream()
                .filter(table -> !kept.contains(table.id()))
                .count();
    }

    private static boolean exists(ClusterState state, Planner.DeclaredQuery declared) {
        Query coming = state.findHandover(declared.name()) instanceof Handover handover
                ? handover.successor()
                : state.newest(declared.name());
        return coming != null
                && (coming.isOpen() || coming.stoppedBecause() != null)
                && ScriptEditor.isSame(coming, declared);
    }

    public List<String> queryNames() {
        return declarations.stream()
                .filter(Planner.DeclaredQuery.class::isInstance)
                .map(Planner.Declaration::name)
                .toList();
    }
}
