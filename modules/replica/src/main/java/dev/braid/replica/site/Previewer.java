package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks at a trio's open window now and then, and tells its stages when to fold and when to guess. Times count from the window's end. */
final class Previewer {
    /** A cheaper stage gains less by folding than the further tasks cost. */
    private static final long HEAVY_NANOS = 3_000_000;

    /** Folding begins so long before the end, when even a window that was held has reached the consoles, or by twice its cost. */
    private static final long LEAST_LEAD_MILLIS = 200;

    /** A site whose stages are all light begins once a source can be overdue, and folds only if the window is held. */
    private static final long FIRST_LOOK_MILLIS = 80, HELD_MILLIS = 400;

    private static final long OPEN_GAP_MILLIS = 100, FOLD_GAP_MILLIS = 40, LEAST_GAP_MILLIS = 20;

    private final Loop loop;
    private final SealedLog log;
    private final Collection<SiteStage> stages;
    private final ScanGroups groups;
    private final Map<String, List<Batch>> previewed = new HashMap<>();
    private Loop.@Nullable Timer timer;
    private long window;

    Previewer(Loop loop, SealedLog log, Collection<SiteStage> stages, ScanGroups groups) {
        this.groups = groups;
        this.loop = loop;
        this.log = log;
        this.stages = stages;
    }

    /** Call whenever more has been sealed. */
    void follow() {
        if (window == log.sealedBefore()) return;
        window = log.sealedBefore();
        previewed.clear();
        long nanos = heaviestNanos();
        long firstMillis =
                nanos < HEAVY_NANOS ? FIRST_LOOK_MILLIS : -Math.max(LEAST_LEAD_MILLIS, 2 * nanos / 1_000_000);
        lookIn(Math.clamp(firstMillis - sinceEndMillis(), FOLD_GAP_MILLIS, 2 * Windows.LENGTH_MILLIS));
    }

    private void lookIn(long millis) {
        if (timer != null) timer.cancel();
        timer = stages.isEmpty() ? null : loop.schedule(millis * 1_000_000, this::look);
    }

    private void look() {
        long open = window;
        stages.stream()
                .filter(stage -> stage.mayBeginEarly(open))
                .map(stage -> stage.stream)
                .distinct()
                .toList()
                .forEach(stream -> log.preview(open, stream, preview -> {
                    if (open == log.sealedBefore()) take(stream, preview);
                }));
    }

    private void take(String stream, SealedLog.Preview preview) {
        List<Batch> batches = previewed.computeIfAbsent(stream, _ -> new ArrayList<>());
        batches.addAll(preview.batches());
        long since = sinceEndMillis();
        boolean guesses = since >= 0 && preview.isWaiting() && preview.dueInMillis() == 0;
        // Windows that are sealed go first.
        if (stages.stream().noneMatch(stage -> stage.live.isBusy())) {
            var begun = new LinkedHashMap<ScanGroup, Map<SiteStage, Fold.Terms>>();
            for (SiteStage stage : stages) {
                if (!stage.stream.equals(stream) || !stage.mayBeginEarly(window)) continue;
                if (!guesses && since < HELD_MILLIS && nanosOf(stage) < HEAVY_NANOS) continue;
                Map<SiteStage, Fold.Terms> terms = begun.computeIfAbsent(groups.of(stage), _ -> new LinkedHashMap<>());
                if (guesses) terms.put(stage, stage.termsWithout(preview.absent()));
            }
            begun.forEach((group, terms) -> group.advance(window, batches, terms));
        }
        long gap = preview.dueInMillis();
        if (heaviestNanos() >= HEAVY_NANOS) gap = since < 0 ? OPEN_GAP_MILLIS : Math.min(FOLD_GAP_MILLIS, gap);
        lookIn(Math.max(gap, Math.clamp(since / 10, LEAST_GAP_MILLIS, 10 * Windows.LENGTH_MILLIS)));
    }

    private long heaviestNanos() {
        return stages.stream().mapToLong(this::nanosOf).max().orElse(0);
    }

    private long nanosOf(SiteStage stage) {
        return groups.of(stage).nanosPerWindow();
    }

    private long sinceEndMillis() {
        return loop.wallMillis() - Windows.endMillis(window);
    }
}
