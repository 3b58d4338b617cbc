package dev.braid.control.lifecycle;

import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The scripts whose replacements are under way, and whose other statements must take effect with those or not at all. Only
 * this placer knows them. A new one finds their handovers {@linkplain Handover#partOfScript marked}, and calls them off.
 */
final class WaitingScripts {
    private record Script(List<String> replaced, Consumer<Draft> declare, Consumer<Refusal> refused) {}

    /** By the version that holds their queries. */
    private final Map<Long, Script> scripts = new HashMap<>();

    void add(long version, List<Handover> group, Consumer<Draft> declare, Consumer<Refusal> refused) {
        scripts.put(version, new Script(names(group), declare, refused));
    }

    void forgetEnded(ClusterState state) {
        scripts.keySet()
                .removeIf(version -> version <= state.catalog().version()
                        && state.handovers().stream().noneMatch(handover -> handover.sinceVersion() == version));
    }

    /** Whether the group's script is known, and would still do what it did when it was sent. */
    boolean canComplete(Draft draft, List<Handover> group) {
        Script script = scripts.get(group.getFirst().sinceVersion());
        if (script == null || !script.replaced().equals(names(group))) return false;
        var trial = new Draft(draft.toState());
        try {
            script.declare().accept(trial);
            if (trial.handovers.size() == draft.handovers.size()) return true;
            script.refused().accept(new Refusal(409, "the script's queries changed meanwhile; try again"));
        } catch (Refusal refusal) {
            script.refused().accept(refusal);
        }
        return false;
    }

    /** Call just before the group ends. Its replacements are then found under way, so only the rest is added. */
    void complete(Draft draft, List<Handover> group) {
        if (scripts.get(group.getFirst().sinceVersion()) instanceof Script script)
            script.declare().accept(draft);
    }

    private static List<String> names(List<Handover> group) {
        return group.stream().map(Handover::name).toList();
    }
}
