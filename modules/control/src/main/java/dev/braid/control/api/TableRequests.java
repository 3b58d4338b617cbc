package dev.braid.control.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.catalog.KeyedTable;
import dev.braid.control.Control;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.table.TableAccess;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.script.TenantScripts;
import dev.braid.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Serves what reads or changes the rows of tables with a primary key, at the node that took the request. */
final class TableRequests {
    private static final Pattern CHANGE = Pattern.compile("(?i)\\b(INSERT|DELETE)\\b");

    /** How long this node may take to hear of a table that another request has just created. */
    private static final double CATALOG_SECONDS = 2;

    private static final int MOST_TENANTS_STATEMENTS = 50;

    /** Has the placer serve a request. */
    interface ToPlacer extends BiConsumer<Control.Request, Consumer<Control.Response>> {}

    private record Edit(KeyedTable table, List<TableChange> changes) {}

    private final ApiContext context;
    private final ToPlacer placer;
    private final PlanningQueue work;
    private final TableAccess access;

    TableRequests(ApiContext context, ToPlacer placer, Staleness staleness) {
        this.context = context;
        this.placer = placer;
        work = PlanningQueue.ofAnyNode(context);
        access = new TableAccess(new TableAccess.Parts(
                context.loop(),
                context.ingest(),
                context.replicas(),
                context.channel(),
                () -> context.store().encoded() == null ? null : context.state().catalog(),
                staleness::hasJustWoken,
                context.heapBytes()));
    }

    static boolean mayChangeRows(Call script) {
        return !script.isDryRun()
                && CHANGE.matcher(new String(script.request().body(), StandardCharsets.ISO_8859_1))
                        .find();
    }

    /** The placer first applies a script's other statements, and in doing so checks them all. */
    void script(Call call) {
        String sql = PlanningQueue.scriptOf(call);
        work.run(call, () -> context.planner().outline(sql), statements -> {
            List<Outline> changes = statements.stream()
                    .filter(statement -> statement.kind() == Outline.Kind.CHANGE)
                    .toList();
            if (changes.isEmpty()) placer.accept(call.request(), call.reply());
            else if (changes.size() == statements.size()) plan(call, sql, changes, emptyAnswer());
            else viaPlacer(call, call.request(), answer -> plan(call, sql, changes, answer));
        });
    }

    /** It is planned on the tenant's tables alone, so no condition or error can tell of anything else. */
    void tenantsScript(Call call) {
        String sql = PlanningQueue.scriptOf(call);
        ClusterState state = context.state();
        work.run(
                call,
                () -> editsOf(sql, tenantsDefinitions(call, sql, state), state),
                edits -> apply(call, edits, emptyAnswer(), call::answer));
    }

    private List<String> tenantsDefinitions(Call call, String sql, ClusterState state) {
        List<Outline> statements = context.planner().outline(sql);
        if (TenantScripts.problemWith(sql) instanceof String problem) throw new Refusal(403, problem);
        if (statements.size() > MOST_TENANTS_STATEMENTS)
            throw new Refusal(
                    413,
                    "a tenant's script has " + MOST_TENANTS_STATEMENTS
                            + " statements at most; one INSERT takes many rows");
        Definitions definitions = state.definitions();
        var places = new BitSet();
        for (Outline statement : statements) {
            if (statement.kind() != Outline.Kind.CHANGE)
                throw new Refusal(403, "a tenant's token may only INSERT and DELETE its own rows here");
            KeyedTable table = visibleTable(call, state, statement.name());
            places.set(definitions.find(table.name(), definitions.all().size()));
        }
        return definitions.texts(places);
    }

    private static KeyedTable visibleTable(Call call, ClusterState state, String name) {
        if (state.catalog().findTable(name) instanceof KeyedTable table
                && call.caller().sees(table.tenantColumn())) return table;
        throw new Refusal(404, "no table with a primary key is named " + name);
    }

    void list(Call call) {
        ObjectNode page = ApiJson.object();
        ArrayNode tables = page.putArray("tables");
        for (KeyedTable table : context.state().catalog().keyedTables())
            if (call.caller().sees(table.tenantColumn())) tables.add(describe(table));
        call.answer(page);
    }

    void show(Call call) {
        withTable(call, table -> call.answer(describe(table)));
    }

    void rows(Call call) {
        withTable(call, table -> read(call, table, describe(table), call::answer));
    }

    /** A PUT replaces all the rows. */
    void load(Call call) {
        withTable(
                call,
                table -> work.run(call, () -> parse(call.request().body(), table), rows -> {
                    List<TableChange> changes = call.request().method().equals("PUT")
                            ? List.of(new TableChange.Delete(table.definition().plan()), new TableChange.Insert(rows))
                            : List.of(new TableChange.Insert(rows));
                    if (call.isDryRun()) call.answer(emptyAnswer());
                    else apply(call, List.of(new Edit(table, changes)), ApiJson.object(), call::answer);
                }));
    }

    TableBackups backups() {
        return new TableBackups(context, placer, work, access);
    }

    static Rows parse(byte[] json, KeyedTable table) {
        try {
            return JsonRows.read(json, table.definition().columns());
        } catch (MalformedException e) {
            throw new Refusal(400, table.name() + " was not changed; " + e.getMessage());
        }
    }

    private void viaPlacer(Call call, Control.Request request, Consumer<ObjectNode> then) {
        placer.accept(
                request,
                response -> call.attempt(() -> {
                    if (response.status() == 200) then.accept((ObjectNode) ApiJson.parse(response.json()));
                    else call.reply().accept(response);
                }));
    }

    private static ObjectNode emptyAnswer() {
        ObjectNode answer = ApiJson.object();
        answer.putArray("queries");
        answer.putArray("definitions");
        return answer;
    }

    private void awaitTables(Call call, List<String> names, Runnable then) {
        context.await(call, () -> names.stream().allMatch(this::isDeclared), CATALOG_SECONDS, then);
    }

    private boolean isDeclared(String name) {
        Definitions definitions = context.state().definitions();
        return definitions.find(name, definitions.all().size()) >= 0;
    }

    private void withTable(Call call, Consumer<KeyedTable> then) {
        // The wait would tell a tenant which names are hidden, and which unused.
        List<String> awaited = call.caller().tenant() == null ? List.of(call.name()) : List.of();
        awaitTables(call, awaited, () -> then.accept(visibleTable(call, context.state(), call.name())));
    }

    private void plan(Call call, String sql, List<Outline> changes, ObjectNode answer) {
        awaitTables(call, changes.stream().map(Outline::name).toList(), () -> {
            ClusterState state = context.state();
            work.run(
                    call,
                    () -> editsOf(sql, state.definitions().usedBy(changes, new Outliner(context.planner())), state),
                    edits -> apply(call, edits, answer, call::answer));
        });
    }

    private List<Edit> editsOf(String sql, List<String> earlier, ClusterState state) {
        var edits = new LinkedHashMap<String, Edit>();
        for (Planner.DeclaredChange declared : context.planner().planChanges(earlier, sql))
            edits.computeIfAbsent(
                            declared.name(),
                            name -> new Edit(
                                    Objects.requireNonNull(state.catalog().findTable(name)), new ArrayList<>()))
                    .changes()
                    .add(declared.change());
        return List.copyOf(edits.values());
    }

    /** One table after the other, so a failure says which have been changed. */
    private void apply(Call call, List<Edit> edits, ObjectNode answer, Consumer<ObjectNode> then) {
        if (edits.isEmpty()) {
            then.accept(answer);
            return;
        }

        Edit edit = edits.getFirst();
        access.change(
                edit.table(),
                edit.changes(),
                call.caller(),
                call.request().body().length,
                call.arrivedNanos(),
                call.deadlineNanos(),
                outcome -> call.attempt(() -> {
                    switch (outcome) {
                        case TableAccess.Refused(Refusal refusal) -> throw afterSome(refusal, answer);
                        case TableAccess.Done done -> {
                            note(edit, done, answer);
                            apply(call, edits.subList(1, edits.size()), answer, then);
                        }
                    }
                }));
    }

    private static Refusal afterSome(Refusal refusal, ObjectNode answer) {
        var done = new ArrayList<>(answer.path("changes").findValuesAsText("table"));
        answer.path("definitions").forEach(name -> done.add(name.asText()));
        answer.path("queries").forEach(query -> done.add(query.path("name").asText()));
        return done.isEmpty()
                ? refusal
                : new Refusal(
                        refusal.status(),
                        refusal.getMessage() + ". What came before has taken effect: "
                                + String.join(", ", new LinkedHashSet<>(done)));
    }

    private static void note(Edit edit, TableAccess.Done done, ObjectNode answer) {
        int inserted = 0;
        int deleted = 0;
        for (int index = 0; index < edit.changes().size(); index++)
            if (edit.changes().get(index) instanceof TableChange.Delete)
                deleted += done.counts().get(index);
            else inserted += done.counts().get(index);

        answer.put(
                "from_window",
                Math.max(done.fromWindow(), answer.path("from_window").asLong()));
        answer.withArray("changes")
                .addObject()
                .put("table", edit.table().name())
                .put("inserted", inserted)
                .put("deleted", deleted)
                .put("from_window", done.fromWindow());
    }

    private void read(Call call, KeyedTable table, ObjectNode page, Consumer<ObjectNode> then) {
        access.read(
                table,
                call.caller(),
                call.deadlineNanos(),
                outcome -> call.attempt(() -> {
                    switch (outcome) {
                        case TableAccess.Refused(Refusal refusal) -> throw refusal;
                        case TableAccess.Done done ->
                            then.accept(page.putRawValue(
                                    "rows",
                                    new RawValue(
                                            new String(Objects.requireNonNull(done.rows()), StandardCharsets.UTF_8))));
                    }
                }));
    }

    static ObjectNode describe(KeyedTable table) {
        TableDefinition definition = table.definition();
        ObjectNode page = ApiJson.object().put("table", table.name());
        CatalogPages.putColumns(page, definition.columns());
        ApiJson.putTexts(
                page,
                "primary_key",
                definition.key().stream()
                        .map(column -> definition.columns().field(column).name())
                        .toList());
        return page.put("tenant_column", table.tenantColumn());
    }
}
