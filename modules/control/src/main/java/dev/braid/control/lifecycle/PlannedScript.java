package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.operators.plan.Planner;
import java.util.List;

/** @param basis the definitions that it was planned on */
public record PlannedScript(String sql, Definitions basis, Outliner outliner, List<Planner.Declaration> declarations) {
    /** Plans a script for queries that start at that time. Call off the loop. */
    public static PlannedScript of(Planner planner, ClusterState state, String sql, long startMillis) {
        var outliner = new Outliner(planner);
        outliner.read(state);
        Definitions basis = state.definitions();
        List<String> used = basis.usedBy(planner.outline(sql), outliner);
        List<Planner.Declaration> declarations =
                planner.reading(state.results()).planStartingAt(used, sql, startMillis, query -> exists(state, query));
        declarations.forEach(declaration -> outliner.of(declaration.sql()));
        return new PlannedScript(sql, basis, outliner, declarations);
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
