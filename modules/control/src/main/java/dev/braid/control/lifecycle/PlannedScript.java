package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.StageTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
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
            Outline outline = outliner.of(declared.sql());
            declarations.add(
                    declared instanceof Planner.DeclaredQuery query
                            ? keepingTables(planner, state, earlier, query, outline)
                            : declared);
            if (declared instanceof Planner.DeclaredName
                    || declared instanceof Planner.DeclaredStream
                    || declared instanceof Planner.DeclaredTable) earlier.add(declared.sql());
        }
        return new PlannedScript(sql, basis, outliner, List.copyOf(declarations));
    }

    /**
     * A LATEST over results holds all their columns, so one that an input has gained would make it another table, and an empty one. A replacement that
     * neither names nor shows such a column therefore doesn't see it.
     */
    private static Planner.DeclaredQuery keepingTables(
            Planner planner, ClusterState state, List<String> earlier, Planner.DeclaredQuery query, Outline outline) {
        if (!(state.newest(query.name()) instanceof Query old)
                || !state.existingQueries().contains(old)
                || lostTables(old, query) == 0) return query;
        Map<String, Planner.Results> bound = state.definitions().reads().get(Definitions.key(old));
        if (bound == null) return query;
        var seen = new TreeMap<>(query.reads());
        seen.replaceAll((input, present) ->
                bound.get(input) instanceof Planner.Results then ? without(present, then, outline) : present);
        if (seen.equals(query.reads())) return query;
        try {
            var same = (Planner.DeclaredQuery)
                    planner.reading(seen).plan(earlier, query.sql()).getFirst();
            return same.plan().output().equals(query.plan().output()) && lostTables(old, same) < lostTables(old, query)
                    ? same
                    : query;
        } catch (SqlException _) {
            return query;
        }
    }

    /** The present columns that a reader knew, in their order of the time, and those that its new text names. */
    private static Planner.Results without(Planner.Results present, Planner.Results known, Outline text) {
        var columns = new LinkedHashSet<>(known.columns().fields());
        columns.retainAll(present.columns().fields());
        for (Field field : present.columns().fields())
            if (text.mentions().contains(field.name().toLowerCase(Locale.ROOT))) columns.add(field);
        return new Planner.Results(new Schema(List.copyOf(columns)), present.latenessWindows());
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
