package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.TableChange;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.script.TenantScripts;
import dev.braid.tables.ChangeOutcome;
import dev.braid.tables.TableAccess;
import dev.braid.tables.TablePages;
import dev.braid.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves what reads or changes the rows of tables with a primary key, at the node that took the request. */
final class TableRequests {
    private static final Pattern CHANGE = Pattern.compile("(?i)\\b(INSERT|DELETE)\\b");

    /** How long this node may take to hear of a table that another request has just created. */
    private static final double CATALOG_SECONDS = 2;

    /** Longer than a new writer takes to begin, and shorter than the command line waits for a read. */
    private static final double VERSION_SECONDS = 7;

    private static final int MOST_TENANTS_STATEMENTS = 50;

    /** Has the placer serve a request. */
    interface ToPlacer extends BiConsumer<Api.Request, Consumer<Api.Response>> {}

    private record Edit(KeyedTable table, List<TableChange> changes) {}

    private final ControlParts context;
    private final ToPlacer placer;
    private final PlanningQueue work;
    private final TableAccess access;

    TableRequests(ControlParts context, ToPlacer placer, Staleness staleness) {
        this.context = context;
        this.placer = placer;
        work = PlanningQueue.ofAnyNode(context);
        access = new TableAccess(new TableAccess.Parts(
                context.loop(),
                context.ingest(),
                context.replicas(),
                context.channel(),
                () -> context.store().encoded() == null ? null : context.state().catalog(),
                staleness::revokedInVersion));
    }

    static boolean mayChangeRows(Call script) {
        return !script.isDryRun()
                && CHANGE.matcher(new String(script.request().body(), StandardCharsets.ISO_8859_1))
                        .find();
    }

    void script(Call call) {
        String sql = PlanningQueue.scriptOf(call);
        work.run(call, () -> context.planner().outline(sql), statements -> {
            List<Outline> needed = Outline.neededByChanges(statements).stream()
                    .mapToObj(statements::get)
                    .toList();
            boolean declares = statements.stream().anyMatch(statement -> statement.kind() != Outline.Kind.CHANGE);
            if (declares && call.mayBeAbandoned()) throw Refusal.afterStall();
            if (needed.isEmpty()) placer.accept(call.request(), call.reply());
            else
                awaitTables(
                        call,
                        undeclared(needed),
                        () -> onceLevel(call, needed, declares, () -> plan(call, sql, needed, declares)));
        });
    }

    /** The tables that a script changes, and doesn't create. */
    private static List<String> undeclared(List<Outline> statements) {
        var names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Outline statement : statements.reversed())
            if (statement.kind() == Outline.Kind.CHANGE) names.add(statement.name());
            else names.remove(statement.name());
        return List.copyOf(names);
    }

    /** A table is checked as it is changed. What else a script reads must be known to be current before. */
    private void onceLevel(Call call, List<Outline> needed, boolean declares, Runnable then) {
        Catalog catalog = context.state().catalog();
        boolean readsDefinitions = declares
                || needed.stream()
                        .flatMap(statement -> statement.mentions().stream())
                        .distinct()
                        .anyMatch(name -> catalog.findTable(name) == null && isDeclared(name));
        if (!readsDefinitions || catalog.keyedTables().isEmpty()) then.run();
        else
            access.levelCatalog(
                    () -> call.attempt(() -> {
                        for (String name : undeclared(needed)) requireSame(catalog.findTable(name), name);
                        then.run();
                    }),
                    call::refuse);
    }

    /** A request that was held up may be meant for a table that has gone since. */
    private void requireSame(@Nullable KeyedTable meant, String name) {
        if (meant != null
                && !(context.state().catalog().findTable(name) instanceof KeyedTable table
                        && table.stream().equals(meant.stream())))
            throw new Refusal(503, name + " has been dropped meanwhile, and was not changed; try again");
    }

    /** It is planned on the tenant's tables alone, so no condition or error can tell of anything else. */
    void tenantsScript(Call call) {
        Consumer<Api.Response> reply = response -> {
            if (response.status() == 404) onceCurrent(call, () -> planForTenant(call));
            else call.reply().accept(response);
        };
        planForTenant(new Call(context, call.id(), call.request(), reply, call.arrival(), call.deadlineNanos()));
    }

    private void planForTenant(Call call) {
        String sql = PlanningQueue.scriptOf(call);
        ClusterState state = context.state();
        work.run(
                call,
                () -> editsOf(context.planner().planChanges(tenantsDefinitions(call, sql, state), sql), state),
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

    private static @Nullable KeyedTable findVisible(Call call, ClusterState state, String name) {
        KeyedTable table = state.catalog().findTable(name);
        return table != null && call.caller().sees(table.tenantColumn()) ? table : null;
    }

    private static KeyedTable visibleTable(Call call, ClusterState state, String name) {
        if (findVisible(call, state, name) instanceof KeyedTable table) return table;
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
        String page = call.parameter("page");
        boolean isFirst = "first".equals(page), isTenants = call.caller().tenant() != null;
        if (page != null && !isFirst && isTenants) throw new Refusal(403, "a tenant's rows come in one page");
        withTable(call, table -> {
            BiConsumer<byte[], TablePages.@Nullable Cursor> answer = (rows, next) -> {
                ObjectNode json =
                        describe(table).putRawValue("rows", new RawValue(new String(rows, StandardCharsets.UTF_8)));
                call.answer(next == null ? json : json.put("next_page", next.toString()));
            };
            if (page != null && !isFirst)
                access.pages.read(table, TablePages.Cursor.parse(page, table), call::isAwaited, answer, call::refuse);
            else
                access.reads.read(
                        table,
                        call.caller(),
                        call::isAwaited,
                        call.deadlineNanos(),
                        rows -> answer.accept(rows, null),
                        refusal -> call.attempt(() -> {
                            if (!isFirst || isTenants || refusal.status() != 422) throw refusal;
                            access.pages.begin(
                                    table,
                                    call::isAwaited,
                                    first -> answer.accept(new byte[] {'[', ']'}, first),
                                    call::refuse);
                        }));
        });
    }

    /** It is a text, since JSON's numbers can't hold it. */
    void version(Call call) {
        access.version(
                context.loop().nanos() + Seconds.nanos(VERSION_SECONDS),
                version -> call.answer(ApiJson.object().put("version", Long.toString(version))),
                call::refuse);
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

    void swap(Call call) {
        withTable(
                call,
                table -> work.run(
                        call,
                        () -> parseSwap(call.request().body(), table),
                        swap -> apply(call, List.of(new Edit(table, List.of(swap))), ApiJson.object(), call::answer)));
    }

    private static TableChange parseSwap(byte[] json, KeyedTable table) {
        try {
            List<Rows> pair = JsonRows.readEach(json, table.definition().columns(), 2);
            long keys = pair.stream()
                    .filter(row -> row.size() > 0)
                    .map(row -> SameRows.digestOf(row, 0, table.definition().key()))
                    .distinct()
                    .count();
            if (pair.size() < 2 || keys != 1)
                throw new MalformedException(
                        "give the row as it was and as it is to be, with one key, or null for one of them");
            return new TableChange.Swap(pair.getFirst(), pair.getLast());
        } catch (MalformedException e) {
            throw unreadable(table, e);
        }
    }

    private static Refusal unreadable(KeyedTable table, MalformedException cause) {
        return new Refusal(400, table.name() + " was not changed; " + cause.getMessage());
    }

    TableBackups backups() {
        return new TableBackups(context, placer, work, access);
    }

    static Rows parse(byte[] json, KeyedTable table) {
        try {
            return JsonRows.read(json, table.definition().columns());
        } catch (MalformedException e) {
            throw unreadable(table, e);
        }
    }

    private void viaPlacer(Call call, Api.Request request, Consumer<ObjectNode> then) {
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
        BooleanSupplier areKnown = () -> names.stream().allMatch(this::isDeclared);
        call.await(areKnown, CATALOG_SECONDS, () -> {
            if (areKnown.getAsBoolean()) then.run();
            else onceCurrent(call, then);
        });
    }

    /** A client that is told of no such table tries no other node. */
    private void onceCurrent(Call call, Runnable then) {
        context.quorumRead().confirm(isCurrent -> {
            if (isCurrent) call.attempt(then);
            else call.refuse(new Refusal(503, Api.TABLE_IN_DOUBT));
        });
    }

    private boolean isDeclared(String name) {
        Definitions definitions = context.state().definitions();
        return definitions.find(name, definitions.all().size()) >= 0;
    }

    private void withTable(Call call, Consumer<KeyedTable> then) {
        Runnable find = () -> then.accept(visibleTable(call, context.state(), call.name()));
        // The wait would tell a tenant which names are hidden, and which unused.
        if (call.caller().tenant() == null) awaitTables(call, List.of(call.name()), find);
        else if (findVisible(call, context.state(), call.name()) == null) onceCurrent(call, find);
        else find.run();
    }

    /** Changes are planned on what stood before the script. The placer then applies its other statements, and in doing so checks them all. */
    private void plan(Call call, String sql, List<Outline> needed, boolean declares) {
        ClusterState before = context.state();
        work.run(
                call,
                () -> context.planner()
                        .planChanges(before.definitions().usedBy(needed, new Outliner(context.planner())), sql),
                changes -> {
                    if (declares) viaPlacer(call, call.request(), answer -> applyAfter(call, changes, answer));
                    else apply(call, editsOf(changes, before), emptyAnswer(), call::answer);
                });
    }

    private void applyAfter(Call call, List<Planner.DeclaredChange> changes, ObjectNode answer) {
        try {
            apply(call, editsOf(changes, context.state()), answer, call::answer);
        } catch (Refusal refusal) {
            throw afterSome(refusal, answer);
        }
    }

    private static List<Edit> editsOf(List<Planner.DeclaredChange> changes, ClusterState state) {
        var edits = new LinkedHashMap<String, Edit>();
        for (Planner.DeclaredChange declared : changes) {
            if (!(state.catalog().findTable(declared.name()) instanceof KeyedTable table
                    && table.definition().hasShapeOf(declared.table())))
                throw new Refusal(
                        503,
                        "this node doesn't have " + declared.name()
                                + " as the script found it, so it was not changed; try again");
            edits.computeIfAbsent(declared.name(), _ -> new Edit(table, new ArrayList<>()))
                    .changes()
                    .add(declared.change());
        }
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
                call.sender(),
                outcome -> call.attempt(() -> {
                    if (outcome.refusal() instanceof Refusal refusal) throw afterSome(refusal, answer);
                    note(edit, outcome, answer);
                    apply(call, edits.subList(1, edits.size()), answer, then);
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

    private static void note(Edit edit, ChangeOutcome done, ObjectNode answer) {
        int inserted = 0;
        var deletions = new ArrayList<Integer>();
        for (int index = 0; index < edit.changes().size(); index++)
            if (edit.changes().get(index).deletes()) deletions.add(done.counts().get(index));
            else inserted += done.counts().get(index);

        answer.put(
                "from_window",
                Math.max(done.fromWindow(), answer.path("from_window").asLong()));
        ObjectNode change = answer.withArray("changes")
                .addObject()
                .put("table", edit.table().name())
                .put("inserted", inserted)
                .put("deleted", deletions.stream().mapToInt(count -> count).sum())
                .put("from_window", done.fromWindow());
        if (deletions.size() > 1) deletions.forEach(change.putArray("deleted_by_each")::add);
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
