package dev.braid.control.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.QueryCodec;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ServedRequest;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.Past;
import dev.braid.control.lifecycle.RegionalFeeds;
import dev.braid.control.lifecycle.TableSuccession;
import dev.braid.control.placement.Families;
import dev.braid.control.placer.Sizing;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, replaces and drops queries, and declares what they build on. A script takes effect whole or not at all. */
final class QueryChanges {
    private static final int MOST_QUERIES = 200;
    private static final int MOST_VERSIONS = 2000;
    private static final long MOST_CATALOG_BYTES = 12 << 20;
    private static final int MOST_WINDOWS_AHEAD = 3600;
    private static final double HANDOVER_SECONDS = 15;

    private final ApiContext context;
    private final PlanningQueue scripts;
    private final Explanations explanations;

    QueryChanges(ApiContext context, PlanningQueue scripts, Explanations explanations) {
        this.explanations = explanations;
        this.context = context;
        this.scripts = scripts;
    }

    void apply(Call call, boolean mayDeclareStreams) {
        OptionalLong from = start(call);
        Definitions basis = context.state().definitions();
        var outliner = new Outliner(context.planner());
        scripts.plan(call, from, outliner, declarations -> {
            if (!mayDeclareStreams && declarations.stream().anyMatch(this::isNewStream))
                throw new Refusal(
                        403,
                        "only an admin may declare or alter a stream: use POST /v1/sql, or `braid query create --streams`");
            List<String> names = queryNames(declarations);
            if ("true".equals(call.parameter("dry_run"))) {
                declare(new Draft(context.state()), basis, outliner, declarations, from);
                explanations.explain(call, declarations);
                return;
            }
            var refusals = new ArrayList<Refusal>();
            var firstId = new AtomicLong();
            context.change(
                    call,
                    draft -> {
                        firstId.set(draft.nextQueryId());
                        applyWhole(
                                draft,
                                declarations,
                                next -> declare(next, basis, outliner, declarations, from),
                                refusals::add);
                    },
                    () -> {
                        if (context.state().findRequest(call.id()) instanceof ServedRequest served)
                            firstId.set(served.nextQueryId());
                        context.await(call, () -> isSettled(names), HANDOVER_SECONDS, () -> {
                            if (!refusals.isEmpty()) throw refusals.getFirst();
                            report(call, declarations, firstId.get());
                        });
                    });
        });
    }

    /** A replacement takes two changes, and may be given up between them. So the rest of its script waits for the second. */
    private void applyWhole(
            Draft draft, List<Planner.Declaration> declarations, Consumer<Draft> declare, Consumer<Refusal> refused) {
        ClusterState state = context.state();
        var trial = new Draft(state);
        declare.accept(trial);
        List<String> names = queryNames(declarations);
        List<Handover> begun = trial.handovers.subList(draft.handovers.size(), trial.handovers.size());
        boolean doesMore = trial.nextQueryId() != draft.nextQueryId()
                || (names.size() < declarations.size()
                        && !trial.definitions.all().equals(draft.definitions.all()));
        for (String name : names)
            if ((doesMore || !begun.isEmpty())
                    && state.findHandover(name) instanceof Handover going
                    && going.isReplacement())
                throw new Refusal(409, name + " is being changed; try again in a few seconds");
        if (begun.isEmpty() || !doesMore) declare.accept(draft);
        else context.placer().handovers().beginScript(state, draft, begun, declare, refused);
    }

    void drop(Call call) {
        String name = call.name();
        context.change(
                call,
                draft -> {
                    Query query = Call.query(context.state(), name);
                    if (query.isRegionalFeed())
                        throw new Refusal(
                                409, name + " is a regional feed, and goes with its query's `regional_feeds`");
                    draft.sliceOrders.removeIf(order -> order.query().equals(name));
                    if (query.isOpen()) context.placer().handovers().drop(context.state(), draft, query);
                    else draft.queries.set(draft.queries.indexOf(query), query.endingAt(query.endWindow(), null));
                },
                () -> context.await(call, () -> isSettled(List.of(name)), HANDOVER_SECONDS, () -> {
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

    private void declare(
            Draft draft,
            Definitions basis,
            Outliner outliner,
            List<Planner.Declaration> declarations,
            OptionalLong from) {
        edit(draft, basis, outliner, () -> {
            for (Planner.Declaration declaration : declarations) {
                if (declaration instanceof Planner.DeclaredQuery query)
                    declareQuery(draft, query, draft.definitions.all().size(), from);
                else draft.define(declaration, outliner);
            }
        });
    }

    /** Declares something that was planned on the basis, drops the definitions that nothing needs now, and checks the limits. */
    void edit(Draft draft, Definitions basis, Outliner outliner, Runnable declare) {
        if (!draft.definitions.all().equals(basis.all()))
            throw new Refusal(409, "the views and streams changed meanwhile; try again");
        List<Query> before = List.copyOf(draft.queries);
        declare.run();
        draft.definitions = draft.definitions.keptFor(mayBeBackedUp(draft), outliner);
        if (draft.queries.stream()
                        .filter(query -> query.isOpen() && !query.isRegionalFeed())
                        .count()
                > MOST_QUERIES)
            throw new Refusal(422, "a cluster runs " + MOST_QUERIES + " queries at most; drop one first");
        long firstNewId = before.stream().mapToLong(Query::id).max().orElse(0) + 1;
        checkCost(
                draft.queries.stream().filter(query -> query.id() >= firstNewId).toList());
        if (draft.queries.size() > MOST_VERSIONS || size(draft) > MOST_CATALOG_BYTES)
            throw new Refusal(
                    422,
                    "the catalog is full: its SQL and plans may have 12 MiB, and its queries 2,000 versions. Past versions go when their windows expire");
    }

    static void checkSources(Draft draft, Planner.DeclaredQuery declared) {
        Query query = Query.of(Query.NEXT_ID, declared.name(), declared.sql(), declared.plan(), 0, draft.topology);
        for (int index = 0; index < query.plan().stages().size(); index++) {
            Stage stage = query.plan().stages().get(index);
            if (stage.scope() != Stage.Scope.SITE
                    || !Zones.of(draft.topology, query, index).isEmpty()) continue;
            boolean ingested = draft.topology.sites().stream()
                    .anyMatch(site -> site.feeds(Objects.requireNonNull(stage.stream()), Query.NEXT_ID));
            throw new Refusal(
                    422,
                    query.name() + " reads " + stage.stream() + " from no site: "
                            + (ingested
                                    ? "check its conditions on site and region; the regions are "
                                            + draft.topology.regions()
                                    : "none ingests it. Declare it in a script of its own, add it to a site's `streams`, and run `braid site add`"));
        }
        if (RegionalFeeds.problemWith(declared) instanceof String problem) throw new Refusal(422, problem);
        if (draft.triosFor(query.plan()).isEmpty())
            throw new Refusal(422, "every site that " + query.name() + " reads is suspended");
    }

    /** The newest version of each query that exists, and those that may be about to take its place. */
    private static List<Query> mayBeBackedUp(Draft draft) {
        var queries = new ArrayList<>(CatalogPages.existing(draft.toState()));
        for (Handover handover : draft.handovers) if (handover.successor() != null) queries.add(handover.successor());
        queries.removeIf(Query::isRegionalFeed);
        return queries;
    }

    /** The query was planned on the draft's definitions before this place. */
    void declareQuery(Draft draft, Planner.DeclaredQuery declared, int place, OptionalLong from) {
        declareQuery(draft, declared, from);
        for (QueryPlan plan : List.of(declared.plan(), declared.formerPlan()))
            draft.definitions = draft.definitions.binding(Definitions.key(declared.sql(), plan), place);
    }

    private void declareQuery(Draft draft, Planner.DeclaredQuery declared, OptionalLong from) {
        ClusterState state = context.state();
        String name = declared.name();
        checkSources(draft, declared);
        Query old = state.newest(name);
        boolean exists = old != null && (old.isOpen() || old.stoppedBecause() != null);
        // A script that is sent again finds its change made or under way.
        Query coming = state.findHandover(name) instanceof Handover handover ? handover.successor() : old;
        if (coming != null && coming.isOpen() && isSame(coming, declared)) return;
        if (exists && !declared.replace())
            throw new Refusal(409, "the query " + name + " exists; write CREATE OR REPLACE to change it");
        if (exists && from.isPresent())
            throw new Refusal(
                    409,
                    "the windows of " + name
                            + " have been read, so it can't start in the past; drop it first, or use a new name");
        QueryPlan plan = old != null && exists
                ? new TableSuccession(context.view(), state, old).planOf(declared)
                : declared.plan();
        if (old != null && old.isOpen()) {
            context.placer().handovers().replace(state, draft, old, declared.sql(), plan);
            return;
        }
        long first = from.orElse(context.window());
        long oldest =
                Math.max(oldestStart(), Lag.keptFrom(context.view(), state.catalog(), plan, draft.triosFor(plan)));
        if (from.isPresent() && first < oldest)
            throw new Refusal(422, "the oldest window that " + name + " can start from is " + oldest);
        // A mended query goes on where it stopped, and one that was dropped must not seem to.
        if (old != null && exists && old.endWindow() >= oldest) first = old.endWindow();
        else if (from.isEmpty()) first = clearOfEarlierVersions(state, name, first);
        var start = new TableSuccession.Start(plan, first, null);
        if (old != null && exists)
            start = switch (new TableSuccession(context.view(), state, old).to(plan, draft.triosFor(plan), first)) {
                case TableSuccession.Start possible -> possible;
                case TableSuccession.Obstacle(String reason) -> throw new Refusal(409, reason);
            };
        long inputFrom = old != null && exists && start.inputFromWindow() == Query.OPEN
                ? Past.inputFrom(context.view(), state, old, plan, first)
                : Math.min(first, start.inputFromWindow());
        Query created = draft.newVersion(name, declared.sql(), start.plan(), first, inputFrom)
                .withTables(start.origin(), null);
        if (from.isPresent() && first < draft.safeBeforeWindow) checkInputStays(state, created);
        draft.queries.add(old != null && exists ? created.following(old) : created);
        draft.keepInput(created.plan(), inputFrom);
    }

    /** A version that was dropped before it began is in nobody's way. */
    private static long clearOfEarlierVersions(ClusterState state, String name, long window) {
        long first = window;
        for (Query version : state.catalog().queries())
            if (version.name().equals(name) && version.firstWindow() <= first)
                first = Math.max(first, version.endWindow() + 1);
        return first;
    }

    /** A site that doesn't hear of the query would let its first windows expire, and its tables could never be filled. */
    private void checkInputStays(ClusterState state, Query query) {
        if (!query.hasUnboundedHistory() && LatestTable.of(query.plan()).isEmpty()) return;
        for (String name : Zones.trios(state.topology(), query.plan())) {
            Trio trio = state.topology().trio(name);
            if (trio.members().stream().filter(context.view()::isUp).count() < 2)
                throw new Refusal(
                        503,
                        trio.site() + " can't be told to keep its old input, so " + query.name()
                                + " can't start before window "
                                + state.catalog().safeBeforeWindow()
                                + " until that site is back");
        }
    }

    private static boolean isSame(Query query, Planner.DeclaredQuery declared) {
        return query.sql().equals(declared.sql())
                && Stream.of(declared.plan(), declared.formerPlan())
                        .anyMatch(plan -> QueryCodec.isSamePlan(unbounded(query.plan()), unbounded(plan)));
    }

    /** A stage that has taken over a checkpointed table has a longer history than was planned. */
    private static QueryPlan unbounded(QueryPlan plan) {
        return new QueryPlan(
                plan.encodingVersion(),
                plan.output(),
                plan.stages().stream().map(Stage::withUnboundedHistory).toList(),
                plan.options());
    }

    /** One query always gets its chance, since nodes pause what turns out to cost too much. */
    private void checkCost(List<Query> added) {
        if (added.size() < 2) return;
        ToDoubleFunction<Site> cost = Families.costInSiteStages(added);
        for (Trio trio : context.state().topology().trios()) {
            Site site = context.state().topology().site(trio.site());
            long stages = Math.round(cost.applyAsDouble(site));
            int room = trio.members().stream()
                    .map(context.view()::report)
                    .filter(Objects::nonNull)
                    .mapToInt(NodeReport::roomForSiteStages)
                    .max()
                    .orElse(Integer.MAX_VALUE);
            if (stages > room)
                throw new Refusal(
                        422,
                        "these " + added.size() + " queries would cost " + site.name() + " as much as " + stages
                                + " unshared ones, and its nodes have the time for about " + room
                                + " more; create fewer at once, drop some, or add nodes");
        }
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
        context.change(
                call,
                draft -> {
                    String name = Call.query(context.state(), call.name()).name();
                    draft.queries.replaceAll(query -> query.name().equals(name) ? query.with(priority) : query);
                },
                () -> call.confirm("The priority of " + call.name() + " is " + priority.label()));
    }

    /** The number is a floor: the placer still splits further under load. An order for all zones replaces those for single ones. */
    void orderSlices(Call call) {
        JsonNode body = call.json();
        int stage = body.path("stage").asInt(-1);
        int slices = body.path("slices").asInt();
        String zone = body.hasNonNull("zone") ? ApiJson.text(body, "zone") : null;
        context.change(
                call,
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
                    int most = Math.max(1, Sizing.mostSlices(context.state()));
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
        if (from < oldestStart())
            throw new Refusal(422, "the oldest window that a query can start from is " + oldestStart());
        if (from > context.window() + MOST_WINDOWS_AHEAD)
            throw new Refusal(
                    422, "a query can start an hour ahead at most; the present window is " + context.window());
        return OptionalLong.of(from);
    }

    private long oldestStart() {
        return context.state().oldestInput(context.window());
    }

    private boolean isNewStream(Planner.Declaration declaration) {
        return declaration instanceof Planner.DeclaredStream stream
                && !context.state().catalog().streams().contains(stream.stream());
    }

    private static List<String> queryNames(List<Planner.Declaration> declarations) {
        List<String> names = declarations.stream()
                .filter(Planner.DeclaredQuery.class::isInstance)
                .map(Planner.Declaration::name)
                .toList();
        if (new HashSet<>(names).size() < names.size()) throw new Refusal(400, "the script declares one query twice");
        return names;
    }

    private boolean isSettled(List<String> names) {
        return names.stream().allMatch(name -> context.state().findHandover(name) == null);
    }

    /** The version that a request made, or else found with its text. Other requests may have followed since. */
    private @Nullable Query outcome(Planner.DeclaredQuery declared, long firstId) {
        Query found = null;
        for (Query version : context.state().catalog().queries()) {
            if (!version.name().equals(declared.name())) continue;
            boolean same = isSame(version, declared);
            if (version.id() < firstId) found = same ? version : null;
            else if (same) return version;
        }
        return found;
    }

    private void report(Call call, List<Planner.Declaration> declarations, long firstId) {
        ObjectNode page = ApiJson.object();
        ArrayNode queries = page.putArray("queries");
        ArrayNode definitions = page.putArray("definitions");
        for (Planner.Declaration declaration : declarations) {
            if (!(declaration instanceof Planner.DeclaredQuery declared)) {
                definitions.add(declaration.name());
                continue;
            }
            Query query = outcome(declared, firstId);
            if (query == null)
                throw new Refusal(
                        503,
                        isSettled(queryNames(declarations))
                                ? "some gateway did not confirm the change in time, or the placer changed, so everything runs as before; see `braid status`, and try again"
                                : "the change is not confirmed yet, and may still take effect; see `braid status`");
            Query newest = Objects.requireNonNull(context.state().newest(query.name()));
            queries.add(CatalogPages.describe(context.state(), query).put("state", CatalogPages.stateOf(newest)));
        }
        call.answer(page);
    }

    private static long size(Draft draft) {
        long bytes = 0;
        for (Definitions.Definition definition : draft.definitions.all())
            bytes += definition.sql().getBytes(StandardCharsets.UTF_8).length;
        var queries = new ArrayList<>(draft.queries);
        for (Handover handover : draft.handovers) if (handover.successor() != null) queries.add(handover.successor());
        for (Query query : queries) {
            bytes += query.sql().getBytes(StandardCharsets.UTF_8).length;
            for (Stage stage : query.plan().stages()) bytes += stage.program().length;
        }
        return bytes;
    }
}
