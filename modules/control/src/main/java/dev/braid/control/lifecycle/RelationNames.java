package dev.braid.control.lifecycle;

import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.operators.plan.Planner;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** One-off SQL reads queries, streams and tables with a primary key by name, in any case. So no two of them may get the same one. */
public final class RelationNames {
    public record Named(String kind, String name) {}

    private RelationNames() {}

    /** What exists may be declared again, even if an earlier release let it share its name. */
    static void checkIsFree(Draft draft, Planner.Declaration declaration) {
        String kind = switch (declaration) {
            case Planner.DeclaredQuery _ -> "query";
            case Planner.DeclaredStream _ -> "stream";
            case Planner.DeclaredTable _ -> "table";
            case Planner.DeclaredName _, Planner.DeclaredChange _, Planner.Dropped _ -> null;
        };
        if (kind != null && rivalOf(new Named(kind, declaration.name()), draft.toState()) instanceof Named other)
            throw new Refusal(
                    409,
                    "the name " + declaration.name() + " is taken by the " + other.kind() + " " + other.name()
                            + (other.kind().equals(kind) ? "; to replace that, spell it alike" : ""));
    }

    /** Null if the name is free, or already its own. */
    public static @Nullable Named rivalOf(Named wanted, ClusterState state) {
        var taken = new ArrayList<Named>();
        state.existingQueries().forEach(query -> taken.add(new Named("query", query.name())));
        state.catalog().streams().forEach(stream -> taken.add(new Named("stream", stream.name())));
        state.catalog().keyedTables().forEach(table -> taken.add(new Named("table", table.name())));
        if (taken.contains(wanted)) return null;
        return taken.stream()
                .filter(other -> other.name().equalsIgnoreCase(wanted.name()))
                .findFirst()
                .orElse(null);
    }
}
