package dev.braid.lab.demo;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.run.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Notices when an analyst replaces or drops one of the checked queries, whose answers the oracle then no longer knows. */
final class AnalystChanges {
    private static final long LOOK_EVERY_MILLIS = 1000;

    private final Run run;
    private final Consumer<String> say;
    private final Map<String, String> firstIds = new HashMap<>();
    private final Map<String, Long> unchangedThrough = new HashMap<>();
    private final Set<String> changed = new HashSet<>();
    private long lookedMillis;

    AnalystChanges(Run run, Consumer<String> say) {
        this.run = run;
        this.say = say;
    }

    void lookIfDue() {
        if (System.currentTimeMillis() - lookedMillis < LOOK_EVERY_MILLIS) return;
        lookedMillis = System.currentTimeMillis();
        // Read first: what had arrived before a query was seen unchanged is surely its first version's.
        Map<String, Long> reached = run.watch.reachedByAll();
        run.nodes.getFromAny("/v1/queries", run.tokens.read()).ifPresent(page -> compare(ids(page), reached));
    }

    private void compare(Map<String, String> ids, Map<String, Long> reached) {
        if (firstIds.isEmpty()) firstIds.putAll(ids);
        reached.forEach((query, window) -> {
            if (changed.contains(query)) return;
            if (ids.containsKey(query) && ids.get(query).equals(firstIds.get(query))) {
                unchangedThrough.put(query, window);
                return;
            }
            changed.add(query);
            run.watch.noteChange(query, unchangedThrough.getOrDefault(query, run.clock.firstWindow() - 1));
            say.accept(query + " was " + (ids.containsKey(query) ? "replaced" : "dropped")
                    + ", so the closing check covers only its earlier windows.");
        });
    }

    private static Map<String, String> ids(byte[] page) {
        try {
            var ids = new HashMap<String, String>();
            for (JsonNode query : LabFiles.MAPPER.readTree(page).path("queries"))
                ids.put(query.path("name").asText(), query.path("id").asText());
            return ids;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
