package dev.braid.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.NodeId;
import dev.braid.control.ControlParts;
import dev.braid.control.ControlPlane;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.messaging.Seconds;
import dev.braid.tables.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Routes each request to its handler, on this node or on the one that must serve it. */
public final class Router implements Api {
    private static final int READ_SECONDS = 4;
    private static final int CHANGE_SECONDS = 30;

    /** All that a tenant may call. Each of their handlers shows and changes only what {@link Caller} allows. */
    private static final Set<String> TENANTS_ROUTES = Set.of(
            "GET queries",
            "GET queries/*",
            "GET table-version",
            "GET tables",
            "GET tables/*",
            "GET tables/*/rows",
            "POST tables/*/rows",
            "PUT tables/*/rows",
            "POST tables/*/swap",
            "POST sql",
            "POST queries");

    private enum Where {
        HERE,
        /** At the placer or, if it doesn't answer, here with what little is known. */
        PLACER_IF_ANY,
        PLACER,
        /** At the node that the path names. */
        NAMED_NODE
    }

    private record Route(
            String method, List<String> pattern, List<String> parameters, Where where, Consumer<Call> handler) {
        boolean isScript() {
            return method.equals("POST") && (pattern.equals(List.of("sql")) || pattern.equals(List.of("queries")));
        }

        boolean admits(Caller caller) {
            return caller.tenant() == null || TENANTS_ROUTES.contains(method + " " + String.join("/", pattern));
        }

        boolean isRestore() {
            return pattern.equals(List.of("catalog", "restore"));
        }

        boolean matches(List<String> path) {
            if (path.size() != pattern.size()) return false;
            for (int i = 0; i < path.size(); i++)
                if (!pattern.get(i).equals("*") && !pattern.get(i).equals(path.get(i))) return false;
            return true;
        }
    }

    private final ControlPlane control;
    private final ControlParts context;
    private final RpcForwarder forwarder;
    private final ChangeLine line;
    private final Staleness staleness;
    private final ArrivalClock arrivals;
    private final TableRequests tables;
    private final ChangeLog changeLog = new ChangeLog();
    private final List<Consumer<Api.Response>> ownRemovals = new ArrayList<>();
    private final List<Route> routes = new ArrayList<>();

    public Router(ControlPlane control) {
        this.control = control;
        context = control.parts();
        staleness = new Staleness(context.loop(), context.store());
        arrivals = new ArrivalClock(context.loop());
        tables = new TableRequests(context, this::dispatch, staleness);
        line = new ChangeLine(context.loop());
        forwarder = new RpcForwarder(context.loop(), context.channel(), context.store(), line, this::serveForwarded);
        control.onTick(staleness::tick);
        context.dismissal().watch(this::confirmOwnRemovals);
    }

    /** A change that may have lain here through a stall is left to its next try, which shows that its client still waits. */
    private boolean serveForwarded(long id, Api.Request request, long sendersVersion, Consumer<Api.Response> reply) {
        boolean isInDoubt =
                staleness.mayBeStale(sendersVersion) || call(id, request, reply).mayBeAbandoned();
        return (isRead(request) || !isInDoubt) && serveHere(id, request, reply);
    }

    private static boolean isRead(Api.Request request) {
        return request.method().equals("GET");
    }

    private Call call(long id, Api.Request request, Consumer<Api.Response> reply) {
        long now = context.loop().nanos();
        return new Call(
                context, id, request, reply, arrivals.date(request.turn()), now + Seconds.nanos(CHANGE_SECONDS));
    }

    @Override
    public void handle(Api.Request request, Consumer<Api.Response> reply) {
        if (control.whyItIsNoMember() instanceof String problem)
            reply.accept(ApiJson.response(503, ApiJson.object().put("error", problem + "; ask another node")));
        else if (request.method().equals("DELETE")
                && request.path()
                        .equals(List.of("nodes", context.channel().self().name())))
            admit(request, awaitOwnRemoval(reply));
        else admit(request, reply);
    }

    /** The placer can't answer a node that it has just removed. */
    private Consumer<Api.Response> awaitOwnRemoval(Consumer<Api.Response> reply) {
        var once = new Consumer<Api.Response>() {
            @Override
            public void accept(Api.Response response) {
                if (ownRemovals.remove(this)) reply.accept(response);
            }
        };
        ownRemovals.add(once);
        return once;
    }

    private void confirmOwnRemovals() {
        for (Consumer<Api.Response> reply : List.copyOf(ownRemovals))
            reply.accept(ApiJson.response(
                    200,
                    ApiJson.object()
                            .put("result", NodeChanges.removed(context.channel().self()))));
    }

    private void admit(Api.Request request, Consumer<Api.Response> reply) {
        Call call = call(Call.LOCAL, request, changeLog.record(request, reply));
        call.attempt(() -> {
            Route route = find(request);
            if (!route.admits(request.caller())) throw new Refusal(403, "a tenant's token may not do this");
            if (call.isDryRun() && request.caller().tenant() != null)
                throw new Refusal(403, "a tenant's token can't make a dry run");
            if (Parameters.problemWith(request.parameters(), route.parameters()) instanceof String problem)
                throw new Refusal(400, problem);
            if (call.parameter("version") instanceof String version && !version.matches("[0-8]?[0-9]{1,18}"))
                throw new Refusal(400, "version must be one that GET /v1/table-version gave");
            if (context.store().encoded() == null)
                throw new Refusal(503, context.warnings().get().getFirst().problem());
            int mostBytes = Api.mostBodyBytes(request.path());
            if (request.body().length > mostBytes)
                throw new Refusal(413, "the body is over " + (mostBytes >> 20) + " MiB");
            if (!isRead(request) && staleness.hasJustWoken()) throw Refusal.afterStall();
            if (route.isScript() && request.caller().tenant() != null) tables.tenantsScript(call);
            else if (route.isScript() && TableRequests.mayChangeRows(call)) tables.script(call);
            else if (route.isRestore()) tables.backups().restore(call);
            else if (request.path().getFirst().equals("tables")) route.handler().accept(call);
            else if (call.mayBeAbandoned()) throw Refusal.afterStall();
            else dispatch(request, call.reply());
        });
    }

    private void dispatch(Api.Request request, Consumer<Api.Response> reply) {
        Call call = call(Call.LOCAL, request, reply);
        Runnable serve = () -> call.attempt(() -> {
            if (!serveHere(Call.LOCAL, request, reply)) forward(find(request), call);
        });
        if (isRead(request)) serve.run();
        else if (request.abandoned() instanceof BooleanSupplier abandoned && abandoned.getAsBoolean())
            call.refuse(new Refusal(503, "the client left before its request was served"));
        else
            line.add(() -> {
                if (request.allowed().getAsBoolean()) serve.run();
                else call.refuse(new Refusal(401, "the token is no longer good"));
            });
    }

    private boolean serveHere(long id, Api.Request request, Consumer<Api.Response> reply) {
        if (context.store().encoded() == null) return false;
        Call call = call(id, request, reply);
        try {
            Route route = find(request);
            boolean here = switch (route.where()) {
                case HERE -> true;
                case PLACER, PLACER_IF_ANY -> context.placer().isInCharge();
                case NAMED_NODE -> call.name().equals(context.channel().self().name());
            };
            if (here) route.handler().accept(call);
            return here;
        } catch (Refusal refusal) {
            call.refuse(refusal);
            return true;
        }
    }

    private void forward(Route route, Call call) {
        boolean reads = isRead(call.request());
        Supplier<NodeId> to = route.where() == Where.NAMED_NODE
                ? () -> new NodeId(call.name())
                : () -> context.state().placer();
        if (route.where() == Where.NAMED_NODE) Call.node(context.state().topology(), call.name());
        int seconds = reads || route.where() == Where.NAMED_NODE ? READ_SECONDS : CHANGE_SECONDS;
        forwarder.call(
                to,
                call.request(),
                seconds,
                call.reply(),
                () -> call.attempt(() -> {
                    if (route.where() != Where.PLACER_IF_ANY)
                        throw new Refusal(
                                503,
                                to.get() + " did not answer" + (reads ? "" : ", so the outcome is open")
                                        + "; see `braid status`");
                    route.handler().accept(call);
                }));
    }

    private Route find(Api.Request request) {
        if (routes.isEmpty()) addRoutes();
        List<Route> matching =
                routes.stream().filter(route -> route.matches(request.path())).toList();
        if (matching.isEmpty()) throw new Refusal(404, "there is nothing at /v1/" + String.join("/", request.path()));
        for (Route route : matching) if (route.method().equals(request.method())) return route;
        throw new Refusal(
                405,
                "this address takes only "
                        + matching.stream().map(Route::method).collect(Collectors.joining(", ")));
    }

    /** An old copy is still given, since it may be all that is left of a cluster. */
    private void backUp(Call call, CatalogPages pages, boolean isNewest) {
        ObjectNode backup = pages.backup();
        if (!isNewest) backup.put("may_be_old", true);
        if ("false".equals(call.parameter("rows"))) call.answer(backup);
        else tables.backups().backUp(call, backup);
    }

    /** On first use, since most nodes never get a request. */
    private void addRoutes() {
        var pages = new CatalogPages(context);
        add("GET streams", Where.HERE, pages::streams);
        add("GET streams/*", Where.HERE, pages::stream);
        add("GET queries", Where.HERE, pages::queries);
        add("GET queries/*", Where.HERE, pages::query);
        add("GET revocations", Where.HERE, pages::revocations);
        add(
                "GET catalog?rows",
                Where.HERE,
                call -> context.quorumRead().confirm(isNewest -> call.attempt(() -> backUp(call, pages, isNewest))));
        add("GET tables", Where.HERE, tables::list);
        add("GET tables/*", Where.HERE, tables::show);
        add("GET tables/*/rows?page", Where.HERE, tables::rows);
        add("POST tables/*/rows?dry_run&version", Where.HERE, tables::load);
        add("PUT tables/*/rows?dry_run&version", Where.HERE, tables::load);
        add("POST tables/*/swap?version", Where.HERE, tables::swap);
        add("GET table-version", Where.HERE, tables::version);

        var status = new StatusPages(context);
        add("GET status", Where.PLACER_IF_ANY, status::status);
        add("GET why-stale?query", Where.PLACER_IF_ANY, status::whyStale);
        add("GET incidents", Where.HERE, new IncidentsPage(context, forwarder)::serve);
        add("GET nodes", Where.PLACER_IF_ANY, status::nodes);
        add("GET trios", Where.PLACER_IF_ANY, call -> call.answer(TrioPage.of(context)));
        var network = new NetworkPages(context);
        add("GET network?site", Where.PLACER_IF_ANY, network::network);
        add("GET nodes/*/routes?site", Where.NAMED_NODE, network::ownRoutes);
        add("GET routes?site", Where.PLACER_IF_ANY, network::routes);
        var stops = new StopCheck(context);
        add("GET ok-to-stop?nodes", Where.PLACER, stops::check);
        var rollout = new Rollout(context, stops);
        add("POST upgrade?dry_run&force", Where.PLACER, rollout::advance);

        var scripts = PlanningQueue.ofPlacer(context);
        var explanations = new Explanations(context, scripts);
        var queries = new QueryChanges(context, scripts, explanations);
        add(
                "POST queries?from&dry_run&force&version",
                Where.PLACER,
                rollout.unlessChecking(call -> queries.apply(call, false)));
        add(
                "POST sql?from&dry_run&force&version",
                Where.PLACER,
                rollout.unlessChecking(call -> queries.apply(call, call.caller().isAdmin())));
        add("DELETE queries/*", Where.PLACER, rollout.unlessChecking(queries::drop));
        add("PUT priorities/*", Where.PLACER, queries::setPriority);
        add("PUT slices/*", Where.PLACER, queries::orderSlices);
        add("POST explain", Where.PLACER, explanations::ofScript);
        add("GET queries/*/explain", Where.PLACER_IF_ANY, explanations::ofRunning);

        var nodes = new NodeChanges(context);
        add("POST nodes", Where.PLACER, nodes::add);
        add("POST nodes/*/drain", Where.PLACER, nodes::drain);
        add("POST nodes/*/undrain", Where.PLACER, nodes::undrain);
        add("POST nodes/*/replace?force", Where.PLACER, nodes::replace);
        add("DELETE nodes/*?force", Where.PLACER, nodes::remove);

        var sites = new SiteChanges(context);
        add("POST sites?force", Where.PLACER, sites::add);
        add("POST sites/*/suspend?force", Where.PLACER, sites::suspend);
        add("DELETE sites/*?force", Where.PLACER, sites::remove);
        add("POST sites/*/resume", Where.PLACER, sites::resume);

        var ingest = new IngestOrders(context, forwarder);
        add("POST sites/*/release", Where.HERE, ingest::releaseSite);
        add("POST nodes/*/release?site", Where.NAMED_NODE, ingest::releaseHere);
        add("POST nodes/*/stop-waiting?force", Where.NAMED_NODE, ingest::stopWaiting);
        add("POST nodes/*/accept-loss?force&trio", Where.NAMED_NODE, ingest::acceptLoss);

        var catalog = new CatalogChanges(context);
        add("POST revocations", Where.PLACER, catalog::revoke);
        add("DELETE revocations/*", Where.PLACER, catalog::reinstate);
        add("PUT retention", Where.PLACER, catalog::setRetention);
        add("POST catalog/restore?without_queries", Where.PLACER, new Restore(context, scripts, catalog)::restore);
        add("POST catalog/restore/*?continues&version", Where.HERE, tables.backups()::restorePart);
        add("POST catalog/recover?force", Where.HERE, new CatalogRecovery(context, forwarder)::recover);
    }

    /** The address ends with all the parameters that it takes, as in {@code POST sql?from&dry_run}. */
    private void add(String address, Where where, Consumer<Call> handler) {
        List<String> parts = List.of(address.split("[ ?&]"));
        routes.add(new Route(
                parts.getFirst(), List.of(parts.get(1).split("/")), parts.subList(2, parts.size()), where, handler));
    }
}
