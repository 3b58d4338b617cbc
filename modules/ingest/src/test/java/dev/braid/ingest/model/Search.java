package dev.braid.ingest.model;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A model with so few states that they need no packing. */
abstract class Search<S> {
    private final Map<S, S> reachedFrom = new HashMap<>();
    private final ArrayDeque<S> queue = new ArrayDeque<>();

    /** What was seen to happen, to show that the model isn't safe by being stuck. */
    final Set<String> outcomes = new TreeSet<>();

    String broken;
    private S current;

    Search(S first) {
        reach(first);
    }

    /** The first broken promise with the way to it, or null if there is none in any reachable state. */
    String explore() {
        while (broken == null && !queue.isEmpty()) {
            current = queue.remove();
            leave(current);
        }
        if (broken == null) return null;
        var way = new StringBuilder();
        for (S state = current; state != null; state = reachedFrom.get(state)) way.insert(0, "\n" + state);
        return broken + way;
    }

    abstract void leave(S state);

    final void reach(S state) {
        if (reachedFrom.containsKey(state)) return;
        reachedFrom.put(state, current);
        queue.add(state);
    }
}
