package dev.braid.control.lifecycle;

import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.operators.plan.Planner;
import java.util.ArrayList;

/** One-off SQL reads queries, streams and tables with a primary key by name, in any case. So no two of them may get the same one. */
final class RelationNames {
    private record Named(String kind, String name) {}

    private RelationNames() {}

    /** What exists may be declared again, even if an earlier release let it share its name. */
    static void checkIsFree(Draft draft, Planner.Declaration declaration) {
        String kind = switch (declaration) {
            case Planner.DeclaredQuery _ -> "query";
            case Planner.DeclaredStream _ -> "stream";
            case Planner.DeclaredTable _ -> "table";
            case Planner.DeclaredName _, Planner.DeclaredChange _, Planner.Dropped _ -> null;
        };
        if (kind == null) return;
        var taken = new ArrayList<Named>();
        draft.toState().existingQueries().forEach(query -> taken.add(new Named("query", query.name())));
        draft.streams.forEach(stream -> taken.add(new Named("stream", stream.name())));
        draft.keyedTables.forEach(table -> taken.add(new Named("table", table.name())));
        if (taken.contains(new Named(kind, declaration.name()))) return;
        for (Named other : taken)
            if (other.name().equalsIgnoreCase(declaration.name()))
                throw new Refusal(
                        409,
                        "the name " + declaration.name() + " is taken by the " + other.kind() + " " + other.name()
                                + (other.kind().equals(kind) ? "; to replace that, spell it alike" : ""));
    }
}
