package dev.braid.control.api;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.catalog.ServedRequest;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogDistributor;
import dev.braid.control.consensus.QuorumRead;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Reporter;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placer.Placer;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.Planner;
import dev.braid.overlay.Routes;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.wire.Windows;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The parts of a node that requests are served from.
 *
 * @param warnings control's own, on this node
 */
public record ApiContext(
        Loop loop,
        ControlChannel channel,
        CatalogStore store,
        CatalogDistributor distributor,
        CatalogAcceptor acceptor,
        QuorumRead quorumRead,
        ClusterView view,
        Reporter reporter,
        Placer placer,
        Planner planner,
        Routes routes,
        Ingest ingest,
        Replicas replicas,
        Supplier<List<Warning>> warnings) {
    private static final long LOOK_NANOS = Seconds.nanos(0.1);

    /** Well past the time for which a node sends a request again. */
    private static final long REMEMBERED_WINDOWS = 120;

    private static final int MOST_REMEMBERED = 1024;

    ClusterState state() {
        return store.state();
    }

    ScriptEditor scriptEditor() {
        return new ScriptEditor(view, state());
    }

    long window() {
        return Windows.of(view.millis());
    }

    /** Has an edit agreed, then goes on with a step that answers. An edit that an earlier placer made is not made again. */
    void change(Call call, Consumer<Draft> edit, Runnable then) {
        placer.editor().change(draft -> editOnce(call, edit, draft), () -> call.attempt(then), call::refuse);
    }

    private void editOnce(Call call, Consumer<Draft> edit, Draft draft) {
        if (state().findRequest(call.id()) != null) return;
        requireInTime(call);
        edit.accept(draft);
        if (call.id() == Call.LOCAL || !draft.differsFrom(state())) return;
        draft.servedRequests.removeIf(request -> request.window() < window() - REMEMBERED_WINDOWS);
        if (draft.servedRequests.size() == MOST_REMEMBERED) draft.servedRequests.removeFirst();
        draft.servedRequests.add(new ServedRequest(call.id(), window(), state().nextQueryId()));
    }

    void requireInTime(Call call) {
        if (loop.nanos() - call.deadlineNanos() > 0)
            throw new Refusal(503, "the change waited too long for its turn; nothing was changed, so try again");
    }

    /** Goes on once the condition holds, or the time is up. */
    void await(Call call, BooleanSupplier condition, double seconds, Runnable then) {
        if (condition.getAsBoolean() || seconds <= 0) call.attempt(then);
        else loop.schedule(LOOK_NANOS, () -> await(call, condition, seconds - LOOK_NANOS / 1e9, then));
    }

    /** Goes on with reports that were made after this call, from those of the nodes that answer. */
    void refresh(Call call, Collection<NodeId> nodes, Consumer<Predicate<NodeId>> then) {
        // A report's time is reckoned from a round trip, which is a little uncertain.
        long asked = loop.nanos() - LOOK_NANOS;
        Predicate<NodeId> answered = node -> view.reportAgeNanos(node) <= loop.nanos() - asked;
        for (NodeId node : nodes) channel.send(node, MessageKind.POLL);
        await(call, () -> nodes.stream().allMatch(answered), 1.2, () -> then.accept(answered));
    }
}
