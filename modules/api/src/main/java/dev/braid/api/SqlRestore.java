package dev.braid.api;

import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.table.TableCreation;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Puts a backup's SQL into a draft, as far as the cluster's limits allow. No query begins before the window that first sees the tables' rows. */
record SqlRestore(ControlParts context, BackupSql sql, Definitions basis, Outliner outliner, long filledFrom) {
    /** Of the queries it takes the first {@code all}. Gives the names of what it restored, and adds a problem for each of the rest. */
    List<String> asFarAsFits(Draft draft, int all, List<String> problems) {
        String limit = limitPassedBy(all);
        if (limit == null) return restore(draft, all, problems);
        int fitting = -1;
        for (int tooMany = all; tooMany - fitting > 1; ) {
            int count = (fitting + tooMany) / 2;
            if (limitPassedBy(count) instanceof String passed) {
                tooMany = count;
                limit = passed;
            } else fitting = count;
        }
        if (fitting < 0) {
            problems.add("No SQL was restored: " + limit);
            return List.of();
        }
        for (BackupSql.Planned planned : sql.queries.subList(fitting, all))
            problems.add(planned.query().name() + " was not restored: " + limit);
        return restore(draft, fitting, problems);
    }

    private @Nullable String limitPassedBy(int queries) {
        try {
            restore(new Draft(context.state()), queries, new ArrayList<>());
            return null;
        } catch (Refusal refusal) {
            // Other refusals pass, and say to try again.
            if (refusal.status() != 422) throw refusal;
            return String.valueOf(refusal.getMessage());
        }
    }

    private List<String> restore(Draft draft, int queries, List<String> problems) {
        var restored = new ArrayList<>(sql.newNames);
        context.scriptEditor().edit(draft, basis, outliner, () -> {
            define(draft);
            for (BackupSql.Planned planned : sql.queries.subList(0, queries)) start(draft, planned, restored, problems);
        });
        return restored;
    }

    private void define(Draft draft) {
        draft.definitions = draft.definitions.inserting(sql.shared, sql.saved.at(sql.needed));
        for (Definitions.Definition text : sql.alterations) draft.definitions = draft.definitions.with(text);
        sql.streams.forEach(draft::setStream);
        for (TableDefinition table : sql.tables) TableCreation.create(draft, table, context.window(), context.view());
    }

    private void start(Draft draft, BackupSql.Planned planned, List<String> restored, List<String> problems) {
        String name = planned.query().name();
        // It was created while the backup was being planned.
        if (context.state().existingQueries().stream()
                .anyMatch(query -> query.name().equals(name))) return;
        QueryPlan plan = planned.query().plan();
        OptionalLong from =
                plan.readsKeyedTable() && filledFrom > context.view().present(plan)
                        ? OptionalLong.of(filledFrom)
                        : OptionalLong.empty();
        try {
            context.scriptEditor().declareQuery(draft, planned.query(), sql.placeInCluster(planned.place()), from);
            restored.add(name);
        } catch (Refusal refusal) {
            problems.add(name + " was not restored: " + refusal.getMessage());
        }
    }
}
