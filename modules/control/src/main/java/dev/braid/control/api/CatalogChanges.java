package dev.braid.control.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.TokenNames;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.placer.Sizing;
import dev.braid.operators.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** Revokes tokens, sets the retention, and restores a backup. */
final class CatalogChanges {
    private static final int MOST_REVOKED = 10_000;

    private static final long LONGEST_KEEP_WINDOWS = 3650L * 24 * 3600;

    private final ApiContext context;
    private final PlanningQueue scripts;
    private final QueryChanges queries;

    CatalogChanges(ApiContext context, PlanningQueue scripts, QueryChanges queries) {
        this.context = context;
        this.scripts = scripts;
        this.queries = queries;
    }

    void revoke(Call call) {
        String token = TokenNames.withoutSecret(ApiJson.text(call.json(), "token"));
        if (token.equals(TokenNames.COMMAND_LINE))
            throw new Refusal(409, "that would lock the operator's commands out; change the cluster's secret instead");
        if (!TokenNames.isName(token)) throw new Refusal(400, "give a token, its id or its name");
        context.change(
                call,
                draft -> revoke(draft, List.of(token)),
                () -> call.confirm("Tokens with the id or name " + token + " are refused from now on"));
    }

    void reinstate(Call call) {
        String token = TokenNames.withoutSecret(call.name());
        context.change(
                call,
                draft -> {
                    if (!draft.revokedTokens.remove(token)) throw new Refusal(404, token + " is not revoked");
                },
                () -> call.confirm(token + " is no longer revoked"));
    }

    void setRetention(Call call) {
        long seconds = retention(call.json());
        context.change(
                call,
                draft -> keep(draft, seconds),
                () -> call.confirm("Batches and results are kept for " + seconds + " s"));
    }

    /** A longer retention doesn't bring back what the shorter one let go. */
    private void keep(Draft draft, long windows) {
        if (windows > draft.keepWindows)
            draft.expiredBeforeWindow = context.state().oldestInput(context.window());
        draft.keepWindows = windows;
    }

    /** Adds what the backup has and the cluster lacks. It removes and replaces nothing. */
    void restore(Call call) {
        JsonNode backup = call.json();
        if (backup.path("format").asInt() != CatalogPages.BACKUP_FORMAT)
            throw new Refusal(400, "this is not a backup made by `braid catalog backup`");
        ClusterState state = context.state();
        List<String> present = state.definitionTexts();
        var statements = new ArrayList<>(ApiJson.texts(backup, "definitions"));
        statements.removeAll(present);
        List<String> existing =
                CatalogPages.existing(state).stream().map(Query::name).toList();
        for (JsonNode query : ApiJson.items(backup, "queries"))
            if (!existing.contains(ApiJson.text(query, "name"))) statements.add(ApiJson.text(query, "sql"));
        List<String> revoked = TokenNames.idsAndNames(ApiJson.texts(backup, "revoked"));
        long keepWindows = retention(backup);
        scripts.run(
                call,
                () -> planEach(present, statements),
                declarations -> context.change(
                        call,
                        draft -> {
                            queries.declare(draft, state.definitions(), declarations, OptionalLong.empty());
                            restoreSettings(draft, backup, existing);
                            revoke(draft, revoked);
                            keep(draft, Math.max(draft.keepWindows, keepWindows));
                        },
                        () -> call.confirm("Restored "
                                + (declarations.isEmpty()
                                        ? "no SQL, since none was missing"
                                        : declarations.stream()
                                                .map(Planner.Declaration::name)
                                                .collect(Collectors.joining(", ")))
                                + "; " + revoked.size() + " tokens stay revoked")));
    }

    /** The priorities and slices of the queries that the backup brings back. A backup of 0.2 has neither. */
    private void restoreSettings(Draft draft, JsonNode backup, List<String> existing) {
        for (JsonNode saved : ApiJson.items(backup, "queries")) {
            String name = ApiJson.text(saved, "name");
            if (existing.contains(name) || !saved.has("priority")) continue;
            Priority priority = QueryChanges.priority(saved);
            draft.queries.replaceAll(
                    query -> query.name().equals(name) && query.isOpen() ? query.with(priority) : query);
        }
        for (JsonNode saved : ApiJson.items(backup, "slices")) {
            var order = new SliceOrder(
                    ApiJson.text(saved, "query"),
                    Math.max(0, saved.path("stage").asInt()),
                    saved.path("zone").textValue(),
                    Math.clamp(saved.path("slices").asInt(), 1, Math.max(1, Sizing.mostSlices(context.state()))));
            if (!existing.contains(order.query())) draft.sliceOrders.add(order);
        }
    }

    private List<Planner.Declaration> planEach(List<String> present, List<String> statements) {
        var earlier = new ArrayList<>(present);
        var declarations = new ArrayList<Planner.Declaration>();
        for (String statement : statements)
            for (Planner.Declaration declaration : context.planner().plan(List.copyOf(earlier), statement)) {
                declarations.add(declaration);
                if (!(declaration instanceof Planner.DeclaredQuery)) earlier.add(declaration.sql());
            }
        return declarations;
    }

    private static void revoke(Draft draft, List<String> tokens) {

        draft.revokedTokens.addAll(tokens);
        if (draft.revokedTokens.size() > MOST_REVOKED)
            throw new Refusal(
                    422, "over " + MOST_REVOKED + " tokens would be revoked; change the cluster's secret instead");
    }

    private static long retention(JsonNode body) {
        long seconds = body.path("retention_s").asLong();
        if (seconds < ClusterFile.LEAST_KEEP_WINDOWS || seconds > LONGEST_KEEP_WINDOWS)
            throw new Refusal(400, "`retention_s` must be from a minute to ten years");
        return seconds;
    }
}
