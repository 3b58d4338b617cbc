package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.operators.plan.Planner;
import java.util.ArrayList;
import java.util.List;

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
        var tables = new StandingTables(planner, state);
        for (Planner.Declaration declared : planner.reading(state.results())
                .planStartingAt(used, sql, startMillis, query -> exists(state, query))) {
            outliner.of(declared.sql());
            declarations.add(
                    declared instanceof Planner.DeclaredQuery query ? tables.usedBy(query, earlier) : declared);
            if (declared instanceof Planner.DeclaredName
                    || declared instanceof Planner.DeclaredStream
                    || declared instanceof Planner.DeclaredTable) earlier.add(declared.sql());
        }
        return new PlannedScript(sql, basis, outliner, List.copyOf(declarations));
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
