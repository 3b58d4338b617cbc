package dev.braid.simulator.check;

import dev.braid.catalog.Query;
import dev.braid.frame.Batch;
import dev.braid.operators.plan.Stage;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds each window's {@code missing_sources} between the least and the most that the sources' receipts allow. */
final class MissingSourcesCheck {
    private final List<SimulatedSource> sources;
    private final Map<String, Set<Long>> lateWindows = new HashMap<>();
    private final Map<String, Set<Long>> lapses = new HashMap<>();

    MissingSourcesCheck(List<SimulatedSource> sources) {
        this.sources = sources;
        for (SimulatedSource source : sources) {
            lateWindows.put(source.name, source.lateWindows());
            lapses.put(source.name, source.lapses());
        }
    }

    void check(Query query, Collection<ResultWindow> windows) {
        List<Stage> stages = query.plan().stages();
        List<SimulatedSource> read = sources.stream()
                .filter(source -> !query.leftOutSites().contains(source.site.name()))
                .filter(source -> reads(stages, stages.getLast(), source))
                .toList();
        // After its last rows, a source is given up on once. Spending the excuse that ends first leaves the most.
        var unspent = new ArrayList<>(read);
        unspent.sort(Comparator.comparingLong(SimulatedSource::lastWindowAwaited));
        for (ResultWindow got : windows) {
            long window = got.window();
            String what = query.name() + " window " + window + " misses " + got.missingSources() + " sources";
            List<SimulatedSource> lapsed = read.stream()
                    .filter(source -> has(lapses, source, window) && !hasMadeUp(source, window, query))
                    .toList();
            if (got.missingSources() < lapsed.size())
                throw new Violation("gave-up-silently", what + ", but lacks rows of the awaited " + names(lapsed));
            List<SimulatedSource> late = read.stream()
                    .filter(source -> has(lateWindows, source, window) && !hasMadeUp(source, window, query))
                    .toList();
            List<SimulatedSource> gone = unspent.stream()
                    .filter(source -> source.isGoneIn(window) && !late.contains(source))
                    .sorted(Comparator.comparing(source -> !lapsed.contains(source)))
                    .toList();
            if (got.missingSources() > late.size() + gone.size())
                throw new Violation(
                        "gave-up-wrongly",
                        what + ", but only " + names(late) + " were late and " + names(gone) + " gone");
            unspent.removeAll(gone.subList(0, Math.max(0, got.missingSources() - late.size())));
            unspent.removeIf(source -> lapsed.contains(source) && !late.contains(source));
        }
    }

    /** Whether batches that cover all of the window came within the query's allowed lateness. */
    private static boolean hasMadeUp(SimulatedSource source, long window, Query query) {
        long lateness = query.plan().latenessWindows();
        if (lateness == 0 || source.batches.getFirst().batch.from() > Windows.startMillis(window)) return false;
        Batch last = source.batches.getLast().batch;
        return (last.last() || last.until() >= Windows.endMillis(window))
                && source.batches.stream()
                        .filter(sent -> sent.firstWindow() <= window && window <= sent.lastWindow())
                        .allMatch(sent -> sent.countsIn(window, lateness));
    }

    /** Whether a window of the stage depends on the source's rows of that same second. */
    private static boolean reads(List<Stage> stages, Stage stage, SimulatedSource source) {
        if (stage.scope() == Stage.Scope.SITE)
            return source.stream.name().equals(stage.stream())
                    && stage.reach().includes(source.site.region(), source.site.name());
        return stage.inputs().stream()
                .anyMatch(edge -> edge.lagWindows() == 0 && reads(stages, stages.get(edge.from()), source));
    }

    private static boolean has(Map<String, Set<Long>> windows, SimulatedSource source, long window) {
        return windows.getOrDefault(source.name, Set.of()).contains(window);
    }

    private static List<String> names(List<SimulatedSource> sources) {
        return sources.stream().map(source -> source.name).toList();
    }
}
