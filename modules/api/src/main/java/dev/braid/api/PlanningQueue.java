package dev.braid.api;

import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.lifecycle.PlannedScript;
import dev.braid.operators.plan.SqlException;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans users' SQL off the loop, one script at a time, so that no number of them can swamp the node. */
final class PlanningQueue {
    private static final Logger LOG = LoggerFactory.getLogger(PlanningQueue.class);
    private static final int MOST_WAITING = 8;
    private static final int MOST_WAITING_CHANGES = 256;
    private static final int SMALL_BYTES = 16 << 10;
    private static final int MOST_SCRIPT_BYTES = 1 << 20;

    private final ControlParts context;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final boolean needsPlacer;
    private boolean busy;

    private PlanningQueue(ControlParts context, boolean needsPlacer) {
        this.context = context;
        this.needsPlacer = needsPlacer;
    }

    static PlanningQueue ofPlacer(ControlParts context) {
        return new PlanningQueue(context, true);
    }

    /** For changes to tables, which are many and mostly quick. */
    static PlanningQueue ofAnyNode(ControlParts context) {
        return new PlanningQueue(context, false);
    }

    static String scriptOf(Call call) {
        if (call.request().body().length > MOST_SCRIPT_BYTES) throw new Refusal(413, "a script may have 1 MiB at most");
        String script = new String(call.request().body(), StandardCharsets.UTF_8);
        if (script.isBlank()) throw new Refusal(400, "the body must be SQL");
        return script;
    }

    /** Plans the call's body on top of the present definitions, for queries that start at that window or else now. */
    void plan(Call call, OptionalLong from, Consumer<PlannedScript> then) {
        String script = scriptOf(call);
        ClusterState state = context.state();
        long startMillis =
                Windows.startMillis(from.orElse(Windows.of(context.loop().wallMillis())));
        run(call, () -> PlannedScript.of(context.planner(), state, script, startMillis), then);
    }

    <T> void run(Call call, Supplier<T> work, Consumer<T> then) {
        int bytes = call.request().body().length;
        if (waiting.size() >= (needsPlacer || bytes > SMALL_BYTES ? MOST_WAITING : MOST_WAITING_CHANGES))
            throw new Refusal(429, "too many scripts are waiting to be planned; try again shortly");
        waiting.add(
                () -> context.loop().offload(Loop.Priority.PROTECTED_QUERY, () -> attempt(call, work, then), step -> {
                    busy = false;
                    call.attempt(step);
                    next();
                }));
        next();
    }

    private void next() {
        if (busy || waiting.isEmpty()) return;
        busy = true;
        waiting.remove().run();
    }

    /** Gives the step to take on the loop. No script may stop the node, even by finding a fault in the planner. */
    private <T> Runnable attempt(Call call, Supplier<T> work, Consumer<T> then) {
        try {
            T outcome = work.get();
            return () -> {
                if (needsPlacer && !context.placer().isPlacer())
                    throw new Refusal(503, "the placer changed meanwhile; try again");
                then.accept(outcome);
            };
        } catch (Refusal refusal) {
            return () -> call.refuse(refusal);
        } catch (SqlException mistake) {
            return () -> {
                // What a script has done, such as a drop, can make it fail when it is sent again to the next placer.
                if (needsPlacer && context.state().findRequest(call.id()) != null)
                    throw new Refusal(
                            503,
                            "the placer changed while it carried the script out, so the outcome is open; see `braid query list`");
                call.refuse(mistake);
            };
        } catch (RuntimeException | StackOverflowError | AssertionError fault) {
            LOG.error("Planning failed", fault);
            return () -> call.refuse(new Refusal(500, "planning failed: " + fault));
        }
    }
}
