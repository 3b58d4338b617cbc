package dev.braid.control.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.cluster.TokenNames;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.placer.Sizing;
import dev.braid.control.table.TableCreation;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Adds what a backup has and the cluster lacks. It removes and replaces nothing, and names what it couldn't restore. */
final class Restore {
    private final ApiContext context;
    private final PlanningQueue scripts;
    private final CatalogChanges settings;

    Restore(ApiContext context, PlanningQueue scripts, CatalogChanges settings) {
        this.context = context;
        this.scripts = scripts;
        this.settings = settings;
    }

    void restore(Call call) {
        JsonNode backup = call.json();
        if (backup.path("format").asInt() != CatalogPages.BACKUP_FORMAT)
            throw new Refusal(400, "this is not a backup made by `braid catalog backup`");
        ClusterState state = context.state();
        List<String> revoked = TokenNames.idsAndNames(ApiJson.texts(backup, "revoked"));
        // A cluster file may give a longer retention than the API takes.
        long keepWindows = Math.min(backup.path("retention_s").asLong(), CatalogChanges.LONGEST_KEEP_WINDOWS);
        var outliner = new Outliner(context.planner());
        scripts.run(
                call,
                () -> {
                    outliner.read(state);
                    return new BackupSql(backup, state, context.planner(), outliner);
                },
                sql -> {
                    ObjectNode answer = ApiJson.object();
                    context.change(
                            call,
                            draft -> {
                                var restored = new ArrayList<>(sql.newNames);
                                var problems = new ArrayList<>(sql.problems);
                                context.scriptEditor().edit(draft, state.definitions(), outliner, () -> {
                                    define(draft, sql);
                                    start(draft, sql, restored, problems);
                                });
                                restoreSettings(draft, backup, restored);
                                CatalogChanges.revoke(draft, revoked);
                                settings.keep(draft, Math.max(draft.keepWindows, keepWindows));
                                answer.put("result", summary(restored, sql.kept, revoked.size()));
                                ApiJson.putTexts(answer, "problems", problems);
                            },
                            () -> {
                                if (answer.isEmpty())
                                    throw new Refusal(
                                            503,
                                            "the placer changed during the restore, and its report is lost; send the backup again to see what is missing");
                                call.answer(answer);
                            });
                });
    }

    private void define(Draft draft, BackupSql sql) {
        draft.definitions = draft.definitions.inserting(sql.shared, sql.saved.at(sql.needed));
        for (Definitions.Definition text : sql.saved.at(sql.widening)) draft.definitions = draft.definitions.with(text);
        sql.streams.forEach(draft::setStream);
        for (TableDefinition table : sql.tables)
            TableCreation.create(draft, table, context.window(), context.view()::isUp);
    }

    private void start(Draft draft, BackupSql sql, List<String> restored, List<String> problems) {
        for (BackupSql.Planned planned : sql.queries) {
            String name = planned.query().name();
            // It was created while the backup was being planned.
            if (context.state().existingQueries().stream()
                    .anyMatch(query -> query.name().equals(name))) continue;
            try {
                context.scriptEditor()
                        .declareQuery(
                                draft, planned.query(), sql.placeInCluster(planned.place()), OptionalLong.empty());
                restored.add(name);
            } catch (Refusal refusal) {
                problems.add(name + " was not restored: " + refusal.getMessage());
            }
        }
    }

    /** The priorities and slices of the queries that the backup brings back. A backup of 0.2 has neither. */
    private void restoreSettings(Draft draft, JsonNode backup, List<String> restored) {
        for (JsonNode saved : ApiJson.items(backup, "queries")) {
            String name = ApiJson.text(saved, "name");
            if (!isNew(name, restored) || !saved.has("priority")) continue;
            Priority priority = QueryChanges.priority(saved);
            draft.queries.replaceAll(
                    query -> query.name().equals(name) && query.isOpen() ? query.reprioritized(priority) : query);
        }
        for (JsonNode saved : ApiJson.items(backup, "slices")) {
            var order = new SliceOrder(
                    ApiJson.text(saved, "query"),
                    Math.max(0, saved.path("stage").asInt()),
                    saved.path("zone").textValue(),
                    Math.clamp(saved.path("slices").asInt(), 1, Math.max(1, Sizing.mostSlices(context.state()))));
            if (isNew(order.query(), restored)) draft.sliceOrders.add(order);
        }
    }

    /** A view and a query may share a name. */
    private boolean isNew(String query, List<String> restored) {
        return restored.contains(query)
                && context.state().existingQueries().stream().map(Query::name).noneMatch(query::equals);
    }

    private static String summary(List<String> restored, List<String> kept, int revoked) {
        return "Restored " + (restored.isEmpty() ? "no SQL" : String.join(", ", restored))
                + (kept.isEmpty()
                        ? ""
                        : "; kept the cluster's own " + String.join(", ", kept) + ", which the backup has otherwise")
                + "; " + revoked + " tokens stay revoked";
    }
}
