package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Lineage;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.RestoreSteps;
import dev.braid.cluster.Node;
import dev.braid.cluster.TokenNames;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Adds what a backup has and the cluster lacks. It removes and replaces nothing, and names what it couldn't restore. */
final class Restore {
    private final ControlParts context;
    private final PlanningQueue scripts;
    private final CatalogChanges settings;

    Restore(ControlParts context, PlanningQueue scripts, CatalogChanges settings) {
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
        CatalogChanges.checkRevoked(revoked);
        // A cluster file may give a longer retention than the API takes.
        long keepWindows = Math.min(backup.path("retention_s").asLong(), CatalogChanges.LONGEST_KEEP_WINDOWS);
        boolean startsQueries = !"true".equals(call.parameter("without_queries"));
        long from = backup.path(RestoreSteps.FILLED_FROM).asLong();
        var outliner = new Outliner(context.planner());
        scripts.run(
                call,
                () -> {
                    outliner.read(state);
                    return new BackupSql(backup, state, context.planner(), outliner);
                },
                sql -> {
                    ObjectNode answer = ApiJson.object();
                    call.change(
                            draft -> {
                                var problems = new ArrayList<>(sql.problems);
                                List<String> restored = new SqlRestore(
                                                context, sql, state.definitions(), outliner, from)
                                        .asFarAsFits(draft, startsQueries ? sql.queries.size() : 0, problems);
                                var kept = new LinkedHashSet<>(sql.kept);
                                List<String> adjusted = restoreSettings(draft, backup, restored, kept);
                                problems.addAll(ordersLacking(draft, backup));
                                // They were within the limit once, and a token must not come back to life for the sake
                                // of one.
                                draft.revokedTokens.addAll(revoked);
                                settings.keep(draft, Math.max(draft.keepWindows, keepWindows));
                                var all = new ArrayList<>(ApiJson.texts(backup, RestoreSteps.RESTORED));
                                all.addAll(restored);
                                all.addAll(adjusted);
                                answer.put("result", summary(all, List.copyOf(kept), revoked.size()));
                                if (!startsQueries) ApiJson.putTexts(answer, RestoreSteps.RESTORED, all);
                                ApiJson.putTexts(answer, "problems", problems);
                                putTableIds(answer.putObject("table_ids"), draft, sql);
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

    /** The backup's rows go only into these, which have its columns and show them to the same tenants. */
    private static void putTableIds(ObjectNode ids, Draft draft, BackupSql sql) {
        for (TableDefinition saved : sql.savedTables)
            if (draft.findTable(saved.name()) instanceof KeyedTable table
                    && table.definition().hasShapeOf(saved)) ids.put(table.name(), table.stream());
    }

    /**
     * Gives the backup's priorities and slices to the queries that it brings back, and to those that the cluster has with the same text. A priority
     * that an operator has set here stays. A backup of 0.2 has neither.
     *
     * @return what it has changed of queries that were there already
     */
    private List<String> restoreSettings(Draft draft, JsonNode backup, List<String> restored, Set<String> kept) {
        Set<String> same = new HashSet<>(), adjusted = new LinkedHashSet<>();
        ClusterState restoredState = draft.toState();
        for (JsonNode saved : ApiJson.items(backup, "queries")) {
            String name = ApiJson.text(saved, "name");
            if (kept.contains(name) || !(restoredState.newest(name) instanceof Query own) || !own.isOpen()) continue;
            same.add(name);
            Priority priority = saved.has("priority") ? QueryChanges.priority(saved) : own.priority();
            if (priority == own.priority()) continue;
            if (!isNew(name, restored) && own.priority() != firstPriorityOf(own)) {
                kept.add("priority of " + name);
                continue;
            }
            draft.queries.replaceAll(
                    query -> query.name().equals(name) && query.isOpen() ? query.reprioritized(priority) : query);
            if (!isNew(name, restored)) adjusted.add("the priority of " + name);
        }
        for (JsonNode saved : ApiJson.items(backup, "slices")) {
            var order = new SliceOrder(
                    ApiJson.text(saved, "query"),
                    Math.max(0, saved.path("stage").asInt()),
                    saved.path("zone").textValue(),
                    Math.clamp(
                            saved.path("slices").asInt(),
                            1,
                            SliceOrder.most(context.state().topology())));
            Predicate<SliceOrder> isForItsStage = own -> own.query().equals(order.query())
                    && own.stage() == order.stage()
                    && Objects.equals(own.zone(), order.zone());
            if (!same.contains(order.query())
                    || draft.sliceOrders.stream().filter(isForItsStage).anyMatch(own -> own.slices() >= order.slices()))
                continue;
            draft.sliceOrders.removeIf(isForItsStage);
            draft.sliceOrders.add(order);
            if (!isNew(order.query(), restored)) adjusted.add("the slices of " + order.query());
        }
        return List.copyOf(adjusted);
    }

    /** The cluster file's queries are as old as the cluster. */
    private Priority firstPriorityOf(Query query) {
        Lineage lineage = query.lineage();
        return lineage.createdWindow() == 0
                        && lineage.fromWindow() <= context.state().catalog().firstInput()
                ? Priority.PROTECTED
                : Priority.NORMAL;
    }

    /** Only the operator knows whether they still apply, and windows that have left a site out can't be made whole. */
    private static List<String> ordersLacking(Draft draft, JsonNode backup) {
        var problems = new ArrayList<String>();
        for (String site : ApiJson.texts(backup, "suspended"))
            if (draft.topology.findSite(site) != null && !draft.suspendedSites.contains(site))
                problems.add(
                        site + " was suspended, and queries now count it; if they shouldn't, run `braid site suspend "
                                + site + "`");
        List<String> drained = ApiJson.texts(backup, "drained");
        for (Node node : draft.topology.nodes())
            if (drained.contains(node.id().name()) && !draft.draining.contains(node.id()))
                problems.add(
                        node.id() + " was drained, and now takes replicas; if it shouldn't, run `braid nodes drain "
                                + node.id() + "`");
        return problems;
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
