package dev.braid.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the versions that gave windows against the texts that operators were told would give them. {@link ResultCheck}
 * holds the windows against those versions, and by itself would accept a catalog that has rewritten its past.
 */
public final class TextCheck {
    private record Text(long id, String name, String sql, long firstWindow, long inputFromWindow) {}

    /**
     * A script that may have taken effect at any window, but only once, and only after it was sent.
     *
     * @param begun by each query's name, the version that is taken for its work
     */
    private record Unanswered(int number, String script, long newestIdBefore, Map<String, Text> begun) {}

    private final SimulatedCluster cluster;
    private final List<Text> acknowledged = new ArrayList<>();

    private final List<Unanswered> unacknowledged = new ArrayList<>();
    private int sent;

    /** Call once the cluster has formed. */
    public TextCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
        for (Query query : cluster.catalog().queries()) acknowledged.add(textOf(query));
    }

    private static Text textOf(Query query) {
        return new Text(query.id(), query.name(), query.sql(), query.firstWindow(), query.inputFromWindow());
    }

    /** Notes a script as it is sent. The result takes its answer, if that is a success. */
    public Consumer<JsonNode> sent(String script) {
        long newestId =
                cluster.catalog().queries().stream().mapToLong(Query::id).max().orElse(-1);
        var open = new Unanswered(sent++, script, newestId, new HashMap<>());
        unacknowledged.add(open);
        return answer -> {
            unacknowledged.remove(open);
            for (JsonNode query : answer.path("queries"))
                acknowledged.add(new Text(
                        query.path("id").asLong(),
                        query.path("name").asText(),
                        query.path("sql").asText(),
                        query.path("first_window").asLong(),
                        query.path("input_from_window").asLong()));
        };
    }

    public void run(Deliveries deliveries) {
        for (Query version : cluster.catalog().queries()) {
            if (version.isRegionalFeed()) continue;
            for (long window : deliveries.of(version.name()).keySet())
                if (window >= version.firstWindow() && window < version.endWindow()) check(version, window);
        }
    }

    private void check(Query version, long window) {
        if (!(breach(version, window, acknowledgedFor(version.name(), window)) instanceof Violation violation)) return;
        for (Unanswered open : unacknowledged)
            if (version.id() > open.newestIdBefore() && open.script().contains(version.sql())) {
                Text text = open.begun().computeIfAbsent(version.name(), _ -> textOf(version));
                if (breach(version, window, text) == null) return;
            }
        throw violation;
    }

    private @Nullable Violation breach(Query version, long window, @Nullable Text text) {
        String what = version.name() + " window " + window + " came from version " + version.id();
        if (text == null || !text.sql().equals(version.sql()))
            return new Violation("wrong-text", what + ", `" + version.sql() + "`, and not from " + text);
        Query original = cluster.asCreated(text.id());
        if (!tablesOf(version).equals(tablesOf(original)))
            return new Violation(
                    "wrong-history", what + ", with " + tablesOf(version) + ", and not " + tablesOf(original));
        // A version that goes on from a baseline reads its input from there, which must change no window's look-back.
        boolean hasSameInput = version.inputFromWindow() == text.inputFromWindow()
                || (version.hasUnboundedHistory()
                        && window >= Math.max(version.wholeFromWindow(), original.wholeFromWindow()));
        return hasSameInput
                ? null
                : new Violation(
                        "wrong-history",
                        what + ", with input from " + version.inputFromWindow() + ", and not from " + text);
    }

    private static List<Table> tablesOf(Query version) {
        return version.tables().stream().map(TableUse::table).toList();
    }

    private @Nullable Text acknowledgedFor(String name, long window) {
        return acknowledged.stream()
                .filter(text -> text.name().equals(name) && text.firstWindow() <= window)
                .max(Comparator.comparingLong(Text::id))
                .orElse(null);
    }
}
