package dev.braid.control.placer;

import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Fault;
import dev.braid.control.lifecycle.VersionLife;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Runs the placer's passes. Each sees a whole state, as if those before it had been agreed one by one, so any order is right.
 * The order is drawn anew for each round, so that none can come to depend on it. See journal/query-life.md.
 */
final class Passes {
    /** Compares a state with what should be, and closes some of the gap in a draft that begins as that state. */
    record Pass(String work, BiConsumer<ClusterState, Draft> step) {}

    private final RandomGenerator random;
    private final SequencedSet<Pass> due = new LinkedHashSet<>();

    Passes(RandomGenerator random) {
        this.random = random;
    }

    /** Those that are still due keep their turn. */
    void schedule(List<Pass> passes) {
        var drawn = new ArrayList<>(passes);
        Collections.shuffle(drawn, random);
        due.addAll(drawn);
    }

    boolean areDone() {
        return due.isEmpty();
    }

    /** Runs those that are due. Once one has added work that has no replicas yet, the rest wait for the next version. One that fails changes nothing. */
    void run(ClusterState base, Draft draft) {
        ClusterState state = base;
        while (!due.isEmpty()) {
            runOnly(due.removeFirst(), state, draft);
            if (draft.needsPlacing(base)) return;
            state = draft.asChanged(state);
        }
    }

    /** The others keep their turn. */
    void runOnly(Pass pass, ClusterState state, Draft draft) {
        if (draft.attempt(pass.work(), () -> runChecked(pass, state, draft)) instanceof Fault fault)
            draft.faults.add(fault);
    }

    private static void runChecked(Pass pass, ClusterState state, Draft draft) {
        pass.step().accept(state, draft);
        ClusterState changed = draft.asChanged(state);
        if (changed.catalog().equals(state.catalog())) return;
        VersionLife.checkStep(state, changed);
        CatalogSize.check(state, changed);
    }
}
