package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ServedRequest;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.control.lifecycle.PlannedScript;
import dev.braid.control.lifecycle.Readers;
import dev.braid.control.lifecycle.Reruns;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, replaces and drops queries, and declares what they build on. A script takes effect whole or not at all. */
final class QueryChanges {
    private static final int MOST_WINDOWS_AHEAD = 3600;
    private static final double HANDOVER_SECONDS = 15;
    private static final double SPREAD_SECONDS = 4;

    private final ControlParts context;
    private final PlanningQueue scripts;
    private final Explanations explanations;

    QueryChanges(ControlParts context, PlanningQueue scripts, Explanations explanations) {
        this.explanations = explanations;
        this.context = context;
        this.scripts = scripts;
    }

    void apply(Call call, boolean mayDeclareStreams) {
        OptionalLong from = start(call);
        scripts.plan(call, from, script -> {
            List<Planner.Declaration> declarations = script.declarations();
            if (!mayDeclareStreams && declarations.stream().anyMatch(this::isNewStream))
                throw new Refusal(
                        403,
                        "only an admin may declare or alter a stream: use POST /v1/sql, or `braid query create --streams`");
            if (!mayDeclareStreams && declarations.stream().anyMatch(this::dropsData))
                throw new Refusal(
                        403,
                        "only an admin may drop a stream, or a table with a primary key: use POST /v1/sql, or `braid query create --streams`");
            List<String> names = script.queryNames();
            if (new HashSet<>(names).size() < names.size())
                throw new Refusal(400, "the script declares one query twice");
            if ("true".equals(call.parameter("dry_run"))) {
                context.scriptEditor().declare(new Draft(context.state()), script, from);
                explanations.explain(call, declarations);
                return;
            }
            List<Table> tables = keyedTables();
            var refusals = new ArrayList<Refusal>();
            var firstId = new AtomicLong();
            call.change(
                    draft -> {
                        checkReplacements(call, draft, script);
                        firstId.set(draft.nextQueryId());
                        context.placer().scripts().apply(context.state(), draft, script, from, refusals::add);
                    },
                    () -> {
                        if (context.state().findRequest(call.id()) instanceof ServedRequest served)
                            firstId.set(served.nextQueryId());
                        call.await(() -> isSettled(names), HANDOVER_SECONDS, () -> {
                            if (!refusals.isEmpty()) throw refusals.getFirst();
                            awaitTables(call, tables, () -> report(call, script, firstId.get()));
                        });
                    });
        });
    }

    /** Sending a running query's own text again changes nothing, so anyone may. */
    private void checkReplacements(Call call, Draft draft, PlannedScript script) {
        for (Planner.Declaration declaration : script.declarations()) {
            if (!(declaration instanceof Planner.DeclaredQuery declared) || !declared.replace()) continue;
            for (Query old : context.state().existingQueries())
                if (old.name().equals(declared.name()) && !staysAsItIs(old, declared)) {
                    checkProtection(call, old);
                    if (call.isForced()) continue;
                    Reruns.checkHasItsFunctions(context.view(), context.state(), old);
                    checkKeepsItsTables(draft, old, declared);
                }
        }
    }

    private void checkKeepsItsTables(Draft draft, Query old, Planner.DeclaredQuery declared) {
        var tables = new TableChoice(context.view(), context.state(), draft, old);
        if (tables.wouldEmptyATable(declared.plan()))
            throw new Refusal(
                    409,
                    "a LATEST table of " + old.name()
                            + " would start empty, since the new text changes its columns, its key, or which rows reach it, as a filter inside it does;"
                            + " keep the table as it was, or add --force and send its rows again");
    }

    private boolean staysAsItIs(Query query, Planner.DeclaredQuery declared) {
        return query.isOpen() && isSettled(List.of(query.name())) && ScriptEditor.isSame(query, declared);
    }

    private static void checkProtection(Call call, Query query) {
        if (query.priority() == Priority.PROTECTED && !call.caller().isAdmin())
            throw new Refusal(403, query.name() + " is protected, so only an admin may drop or replace it");
    }

    private boolean dropsData(Planner.Declaration declaration) {
        Catalog catalog = context.state().catalog();
        return declaration instanceof Planner.Dropped(String name, var _)
                && (catalog.findStream(name) != null || catalog.findTable(name) != null);
    }

    private List<Table> keyedTables() {
        return context.state().catalog().keyedTables().stream()
                .map(KeyedTable::table)
                .toList();
    }

    /** Any node changes a table by its own catalog. So the running ones hear of a new or dropped table before the caller does. */
    private void awaitTables(Call call, List<Table> before, Runnable then) {
        long version = context.state().catalog().version();
        // A node that was cut off asks these before it acknowledges a change.
        BooleanSupplier trioHasHeard = () -> {
            if (keyedTables().containsAll(before)) return true;
            List<NodeId> members =
                    context.state().topology().trio(Topology.TABLES).members();
            return members.size()
                    < 2
                            * members.stream()
                                    .filter(member -> context.view().report(member) instanceof NodeReport report
                                            && report.version() >= version)
                                    .count();
        };
        BooleanSupplier heard = () -> context.state().topology().nodes().stream()
                .allMatch(node -> !(context.view().report(node.id()) instanceof NodeReport report)
                        || report.version() >= version);
        call.await(
                heard,
                before.equals(keyedTables()) ? 0 : SPREAD_SECONDS,
                () -> call.await(trioHasHeard, HANDOVER_SECONDS, () -> {
                    if (!trioHasHeard.getAsBoolean())
                        throw new Refusal(
                                503,
                                "the script has taken effect, but most of the table trio has yet to hear of its DROP; see `braid status`");
                    then.run();
                }));
    }

    void drop(Call call) {
        String name = call.name();
        call.change(
                draft -> {
                    Query query = Call.query(context.state(), name);
                    checkProtection(call, query);
                    if (query.isRegionalFeed())
                        throw new Refusal(
                                409, name + " is a regional feed, and goes with its query's `regional_feeds`");
                    new Readers(context.view(), context.state()).checkMayDrop(draft, name);
                    draft.sliceOrders.removeIf(order -> order.query().equals(name));
                    Handovers.drop(context.state(), draft, query);
                },
                () -> call.await(() -> isSettled(List.of(name)), HANDOVER_SECONDS, () -> {
                    Query ended = context.state().newest(name);
                    if (ended != null && ended.isOpen() && isSettled(List.of(name)))
                        call.confirm("Dropped " + name + ", and the name has been used again since");
                    else
                        call.confirm(
                                ended == null || ended.isOpen()
                                        ? name
                                                + " gives no more windows, and goes once every gateway has confirmed that"
                                        : "Dropped " + name + "; its windows before " + ended.endWindow()
                                                + " stay readable while they are kept, or until the name is used again");
                }));
    }

    static Priority priority(JsonNode body) {
        String text = ApiJson.text(body, "priority");
        return Arrays.stream(Priority.values())
                .filter(known -> known.label().equals(text))
                .findFirst()
                .orElseThrow(() -> new Refusal(400, "`priority` must be low, normal or protected"));
    }

    void setPriority(Call call) {
        Priority priority = priority(call.json());
        call.change(
                draft -> {
                    String name = Call.query(context.state(), call.name()).name();
                    draft.queries.replaceAll(
                            query -> query.name().equals(name) ? query.reprioritized(priority) : query);
                },
                () -> call.confirm("The priority of " + call.name() + " is " + priority.label()));
    }

    /** The number is a floor: the placer still splits further under load. An order for all zones replaces those for single ones. */
    void orderSlices(Call call) {
        JsonNode body = call.json();
        int stage = body.path("stage").asInt(-1);
        int slices = body.path("slices").asInt();
        String zone = body.hasNonNull("zone") ? ApiJson.text(body, "zone") : null;
        call.change(
                draft -> {
                    Query query = Call.query(context.state(), call.name());
                    List<Stage> stages = query.plan().stages();
                    if (stage < 0
                            || stage >= stages.size()
                            || !stages.get(stage).splittable())
                        throw new Refusal(
                                422,
                                "the stages of " + query.name() + " that can be sliced are "
                                        + IntStream.range(0, stages.size())
                                                .filter(index ->
                                                        stages.get(index).splittable())
                                                .boxed()
                                                .toList());
                    List<String> zones = Zones.of(draft.topology, query, stage);
                    if (zone != null && !zones.contains(zone))
                        throw new Refusal(422, "that stage's zones are " + zones);
                    int most = SliceOrder.most(context.state().topology());
                    if (slices < 1 || slices > most)
                        throw new Refusal(422, "`slices` must be from 1 to " + most + " in this cluster");
                    draft.sliceOrders.removeIf(order -> order.query().equals(query.name())
                            && order.stage() == stage
                            && (zone == null || zone.equals(order.zone())));
                    if (slices > 1) draft.sliceOrders.add(new SliceOrder(query.name(), stage, zone, slices));
                },
                () -> call.confirm("Stage " + stage + " of " + call.name()
                        + (slices == 1 ? " is sliced by its load" : " gets at least " + slices + " slices")
                        + (zone == null ? "" : " in " + zone) + "; see `braid query explain " + call.name() + "`"));
    }

    private OptionalLong start(Call call) {
        String text = call.parameter("from");
        if (text == null) return OptionalLong.empty();
        if (!text.matches("-?[0-9]{1,15}"))
            throw new Refusal(400, "`from` must be a window's number, or minus some seconds");
        long from = Long.parseLong(text) + (text.startsWith("-") ? context.window() : 0);

        if (from > context.window() + MOST_WINDOWS_AHEAD)
            throw new Refusal(
                    422, "a query can start an hour ahead at most; the present window is " + context.window());
        return OptionalLong.of(from);
    }

    private boolean isNewStream(Planner.Declaration declaration) {
        return declaration instanceof Planner.DeclaredStream stream
                && !context.state().catalog().streams().contains(stream.stream());
    }

    private boolean isSettled(List<String> names) {
        return names.stream().allMatch(name -> context.state().findHandover(name) == null);
    }

    /** The version that a request made, or else found with its text. Other requests may have followed since. */
    private @Nullable Query outcome(Planner.DeclaredQuery declared, long firstId) {
        Query found = null;
        for (Query version : context.state().catalog().queries()) {
            if (!version.name().equals(declared.name())) continue;
            boolean same = ScriptEditor.isSame(version, declared);
            if (version.id() < firstId) found = same ? version : null;
            else if (same) return version;
        }
        return found;
    }

    private void report(Call call, PlannedScript script, long firstId) {
        ObjectNode page = ApiJson.object();
        ArrayNode queries = page.putArray("queries");
        ArrayNode definitions = page.putArray("definitions");
        for (Planner.Declaration declaration : script.declarations()) {
            if (!(declaration instanceof Planner.DeclaredQuery declared)) {
                if (declaration instanceof Planner.Dropped)
                    page.withArray("dropped").add(declaration.name());
                else if (!(declaration instanceof Planner.DeclaredChange)) definitions.add(declaration.name());
                continue;
            }
            Query query = outcome(declared, firstId);
            if (query == null)
                throw new Refusal(
                        503,
                        isSettled(script.queryNames())
                                ? "some gateway did not confirm the change in time, so everything runs as before; see `braid status`, and try again"
                                : "the change is not confirmed yet, and may still take effect; see `braid status`");
            Query newest = Objects.requireNonNull(context.state().newest(query.name()));
            queries.add(CatalogPages.describe(context.state(), query).put("state", CatalogPages.stateOf(newest)));
        }
        call.answer(page);
    }
}
