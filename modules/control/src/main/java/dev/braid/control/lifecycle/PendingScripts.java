package dev.braid.control.lifecycle;

import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.PendingScript;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a script take effect whole or not at all. A replacement takes two changes, and may be given up between them, so the rest of
 * its script waits in the catalog for the second. A new placer plans that text again.
 */
public final class PendingScripts {
    private static final Logger LOG = LoggerFactory.getLogger(PendingScripts.class);

    /** What this placer has made of a pending script's text. */
    private sealed interface Reading {}

    private record Planning() implements Reading {}

    private record Unreadable() implements Reading {}

    private record Ready(PlannedScript script) implements Reading {}

    private final Loop loop;
    private final ClusterView view;
    private final Planner planner;
    private final Map<PendingScript, Reading> readings = new HashMap<>();

    /** Those who wait here to hear why their replacements were called off, by the version that began these. */
    private final Map<Long, Consumer<Refusal>> callers = new HashMap<>();

    PendingScripts(Loop loop, ClusterView view, Planner planner) {
        this.loop = loop;
        this.view = view;
        this.planner = planner;
    }

    /** Applies a script, or begins its replacements and leaves the rest pending. */
    public void apply(
            ClusterState state, Draft draft, PlannedScript script, OptionalLong from, Consumer<Refusal> refused) {
        var editor = new ScriptEditor(view, state);
        var trial = new Draft(state);
        editor.declare(trial, script, from);
        List<Handover> begun = trial.handovers.subList(draft.handovers.size(), trial.handovers.size());
        boolean doesMore = trial.nextQueryId() != draft.nextQueryId()
                || !trial.keyedTables.equals(draft.keyedTables)
                || (script.queryNames().size() < script.declarations().size()
                        && !trial.definitions.all().equals(draft.definitions.all()));
        // The replacement that it found under way may yet be given up.
        for (String name : script.queryNames())
            if ((doesMore || !begun.isEmpty()) && QueryLife.of(draft, name) == QueryLife.REPLACING)
                throw QueryLife.beingChanged(name);
        if (!begun.isEmpty()) callers.put(draft.version, refused);
        if (begun.isEmpty() || !doesMore) {
            editor.declare(draft, script, from);
            return;
        }
        for (Handover handover : begun) Handovers.begin(state, draft, handover);
        var pending = new PendingScript(draft.version, names(begun), script.sql());
        draft.scripts.add(pending);
        CatalogSize.checkScript(state, draft);
        readings.put(pending, new Ready(script));
    }

    /** Forgets the scripts that have ended, and plans those that an earlier placer began. */
    void follow(ClusterState state) {
        readings.keySet().retainAll(state.scripts());
        callers.keySet()
                .retainAll(
                        state.handovers().stream().map(Handover::sinceVersion).toList());
        for (PendingScript pending : state.scripts()) {
            if (readings.putIfAbsent(pending, new Planning()) != null) continue;
            long nowMillis = view.millis();
            loop.offload(
                    Loop.Priority.PROTECTED_QUERY,
                    () -> read(state, pending, nowMillis),
                    reading -> readings.replace(pending, reading));
        }
    }

    void refuse(List<Handover> group, Refusal reason) {
        if (callers.get(group.getFirst().sinceVersion()) instanceof Consumer<Refusal> caller) caller.accept(reason);
    }

    boolean hasOne(ClusterState state, List<Handover> group) {
        return pendingFor(state, group) != null;
    }

    boolean isBeingPlanned(ClusterState state, List<Handover> group) {
        return pendingFor(state, group) instanceof PendingScript pending && readings.get(pending) instanceof Planning;
    }

    /** Whether the group has no script, or one that would still do what it did when it was sent. */
    boolean canComplete(ClusterState state, Draft draft, List<Handover> group) {
        if (!(pendingFor(state, group) instanceof PendingScript pending)) return true;
        if (!(readings.get(pending) instanceof Ready ready)
                || !pending.replaced().equals(names(group))) return false;
        var trial = new Draft(draft.toState());
        try {
            new ScriptEditor(view, state).declare(trial, ready.script(), OptionalLong.empty());
            if (trial.handovers.size() == draft.handovers.size()) return true;
            refuse(group, new Refusal(409, "the script's queries changed meanwhile; try again"));
        } catch (Refusal refusal) {
            refuse(group, refusal);
        }
        return false;
    }

    /** Call just before the group ends. Its replacements are then found under way, so only the rest is added. */
    void complete(ClusterState state, Draft draft, List<Handover> group) {
        if (pendingFor(state, group) instanceof PendingScript pending && readings.get(pending) instanceof Ready ready)
            new ScriptEditor(view, state).declare(draft, ready.script(), OptionalLong.empty());
    }

    /** No text may stop the node, even by finding a fault in the planner. */
    private Reading read(ClusterState state, PendingScript pending, long nowMillis) {
        try {
            return new Ready(PlannedScript.of(planner, state, pending.sql(), nowMillis));
        } catch (RuntimeException | StackOverflowError | AssertionError failure) {
            LOG.warn("The script that replaces {} is called off", pending.replaced(), failure);
            return new Unreadable();
        }
    }

    private static @Nullable PendingScript pendingFor(ClusterState state, List<Handover> group) {
        for (PendingScript pending : state.scripts())
            if (pending.sinceVersion() == group.getFirst().sinceVersion()) return pending;
        return null;
    }

    private static List<String> names(List<Handover> group) {
        return group.stream().map(Handover::name).toList();
    }
}
