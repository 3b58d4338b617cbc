package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ServedRequest;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.SqlException;
import dev.braid.tables.Arrival;
import dev.braid.tables.Caller;
import dev.braid.tables.TableAccess;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request that is being served, and the way to answer it. Past the deadline its caller may have given up.
 *
 * @param id the same each time that another node sends it, or {@link #LOCAL}
 */
record Call(
        ControlParts control,
        long id,
        Api.Request request,
        Consumer<Api.Response> reply,
        Arrival arrival,
        long deadlineNanos) {
    /** For a request that came to this node, and ends with it. */
    static final long LOCAL = 0;

    private static final long MOST_DOUBT_MILLIS = 2000;

    private static final long LOOK_NANOS = Seconds.nanos(0.1);

    /** Well past the time for which a node sends a request again. */
    private static final long REMEMBERED_WINDOWS = 120;

    private static final int MOST_REMEMBERED = 1024;

    /** The second part of the path, which names a query, stream, node or site. */
    String name() {
        return request.path().get(1);
    }

    @Nullable
    String parameter(String name) {
        return request.parameters().get(name);
    }

    Caller caller() {
        return request.caller();
    }

    boolean isForced() {
        return "true".equals(parameter("force"));
    }

    /** For a change to a table's rows. */
    TableAccess.Sender sender() {
        String version = parameter("version");
        return new TableAccess.Sender(
                caller(),
                request.allowed(),
                request.body().length,
                version == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(version)),
                arrival,
                deadlineNanos);
    }

    boolean isDryRun() {
        return "true".equals(parameter("dry_run"));
    }

    /** A change to rows is refused only if it would undo a later one. Others can't tell, so one that its caller may have given up is refused. */
    boolean mayBeAbandoned() {
        return !request.method().equals("GET") && arrival.doubtMillis() > MOST_DOUBT_MILLIS;
    }

    boolean isAwaited() {
        return !(request.abandoned() instanceof BooleanSupplier abandoned && abandoned.getAsBoolean());
    }

    JsonNode json() {
        return ApiJson.parse(request.body());
    }

    void answer(JsonNode body) {
        reply.accept(ApiJson.response(200, body));
    }

    /** Answers a change with what was done, in a sentence. */
    void confirm(String outcome) {
        answer(ApiJson.object().put("result", outcome));
    }

    void refuse(Refusal refusal) {
        reply.accept(ApiJson.response(refusal.status(), ApiJson.object().put("error", refusal.getMessage())));
    }

    void refuse(SqlException mistake) {
        ObjectNode body = ApiJson.object()
                .put("error", mistake.getMessage())
                .put("line", mistake.line())
                .put("column", mistake.column());
        reply.accept(ApiJson.response(400, body));
    }

    /** Runs a step, and makes its refusal the answer. */
    void attempt(Runnable step) {
        try {
            step.run();
        } catch (Refusal refusal) {
            refuse(refusal);
        }
    }

    /** Has an edit agreed, then goes on with a step that answers. An edit that an earlier placer made is not made again. */
    void change(Consumer<Draft> edit, Runnable then) {
        control.placer().editor().change(draft -> editOnce(edit, draft), () -> attempt(then), this::refuse);
    }

    private void editOnce(Consumer<Draft> edit, Draft draft) {
        if (control.state().findRequest(id) != null) return;
        requireInTime();
        // The next release has checked the catalog as it was.
        if (control.isSwitching())
            throw new Refusal(503, "the cluster is switching to another release; try again in a moment");
        edit.accept(draft);
        if (id == LOCAL || !draft.differsFrom(control.state())) return;
        draft.servedRequests.removeIf(request -> request.window() < control.window() - REMEMBERED_WINDOWS);
        if (draft.servedRequests.size() == MOST_REMEMBERED) draft.servedRequests.removeFirst();
        draft.servedRequests.add(
                new ServedRequest(id, control.window(), control.state().nextQueryId()));
    }

    void requireInTime() {
        if (control.loop().nanos() - deadlineNanos > 0)
            throw new Refusal(503, "the change waited too long for its turn; nothing was changed, so try again");
    }

    /** Goes on once the condition holds, or the time is up. */
    void await(BooleanSupplier condition, double seconds, Runnable then) {
        if (condition.getAsBoolean() || seconds <= 0) attempt(then);
        else control.loop().schedule(LOOK_NANOS, () -> await(condition, seconds - LOOK_NANOS / 1e9, then));
    }

    /** Goes on with reports that were made after this call, from those of the nodes that answer. */
    void refresh(Collection<NodeId> nodes, Consumer<Predicate<NodeId>> then) {
        // A report's time is reckoned from a round trip, which is a little uncertain.
        long asked = control.loop().nanos() - LOOK_NANOS;
        Predicate<NodeId> answered =
                node -> control.view().reportAgeNanos(node) <= control.loop().nanos() - asked;
        for (NodeId node : nodes) control.channel().send(node, MessageKind.POLL);
        await(() -> nodes.stream().allMatch(answered), 1.2, () -> then.accept(answered));
    }

    static NodeId node(Topology topology, String name) {
        var id = new NodeId(name);
        if (!topology.contains(id)) throw new Refusal(404, "no node is named " + name);
        return id;
    }

    static Site site(Topology topology, String name) {
        Site site = topology.findSite(name);
        if (site == null) throw new Refusal(404, "no site is named " + name);
        return site;
    }

    static Query query(ClusterState state, String name) {
        Query query = state.newest(name);
        if (query == null || (!query.isOpen() && query.stoppedBecause() == null)) throw noQuery(name);
        return query;
    }

    static Refusal noQuery(String name) {
        return new Refusal(404, "no query is named " + name);
    }
}
