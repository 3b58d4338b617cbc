package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.operators.plan.KeyRange;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.Coverage;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.output.Frame;
import dev.braid.replica.resources.Guessing;
import dev.braid.replica.resources.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A scan group's work on a window that has no seal yet. It is only a cache: {@link #end} keeps none of it unless the seal has every batch. */
final class Fold {
    /** The seal may have to wait for one task. */
    private static final int MOST_ROWS_AT_ONCE = 1 << 16;

    /** What a frame depends on besides its batches. */
    record Terms(List<KeyRange> ranges, Coverage coverage) {}

    /** What is left to do at the seal: nothing for a stage whose guess has hit, and otherwise these batches, on top of what is scanned. */
    record Rest(Map<SiteStage, Frame> hits, SiteWork.@Nullable Scanned scanned, List<Batch> batches) {}

    private record Guess(Terms terms, Frame frame) {}

    final long window;

    private final List<Batch> previewed;
    private final SiteWork work;
    private final Guessing guessing;

    /** Of the batches that it has taken. */
    private final Map<SiteStage, Guess> guesses = new LinkedHashMap<>();

    private final Map<SiteStage, Integer> tries = new LinkedHashMap<>();
    private Map<SiteStage, Terms> wanted = Map.of();
    private SiteWork.@Nullable Scanned scanned;

    /** How many of the previewed batches it has scanned, and how many it should have. */
    private int taken, goal;

    private @Nullable Runnable ending;
    private int tasks;
    private boolean isSorted;
    private boolean failed;

    /**
     * @param previewed the window's batches so far, to which the caller adds
     * @param guessing is told what comes of the scan
     */
    Fold(long window, List<Batch> previewed, SiteWork work, Guessing guessing) {
        this.window = window;
        this.previewed = previewed;
        this.work = work;
        this.guessing = guessing;
    }

    /** Scans the batches that have come, and then guesses the frames that there are terms for. */
    void advance(Map<SiteStage, Terms> terms) {
        goal = previewed.size();
        wanted = terms;
        pump();
    }

    /** @param terms of the stages for which a guess will do */
    void end(List<Batch> sealed, Map<SiteStage, Terms> terms, Consumer<Rest> then) {
        ending = () -> {
            List<Batch> rest = failed ? null : without(sealed, previewed.subList(0, taken));
            var hits = new LinkedHashMap<SiteStage, Frame>();
            guesses.forEach((stage, guess) -> {
                if (rest != null && rest.isEmpty() && guess.terms.equals(terms.get(stage))) {
                    stage.guessing.hit();
                    hits.put(stage, guess.frame);
                } else stage.guessing.missed();
            });
            if (rest == null && !failed) guessing.dropped();
            if (rest == null) letGo();
            then.accept(new Rest(hits, scanned, rest == null ? sealed : rest));
        };
        pump();
    }

    /** Ends it with no seal. */
    void drop() {
        ending = this::letGo;
        pump();
    }

    /** Null if one of the others is not among them. */
    private static @Nullable List<Batch> without(List<Batch> batches, List<Batch> others) {
        Set<Batch> unmatched = Collections.newSetFromMap(new IdentityHashMap<>(others.size()));
        unmatched.addAll(others);
        var rest = new ArrayList<Batch>();
        for (Batch batch : batches) if (!unmatched.remove(batch)) rest.add(batch);
        return batches.size() - rest.size() == others.size() ? rest : null;
    }

    private void pump() {
        if (tasks > 0) return;
        if (ending != null) ending.run();
        else if (failed) letGo();
        else if (taken < goal || scanned == null || (!isSorted && !due().isEmpty())) scanSome();
        else for (SiteStage stage : due()) guess(stage, scanned, Objects.requireNonNull(wanted.get(stage)));
    }

    /** The stages that lack a guess on their terms, and may make one. */
    private List<SiteStage> due() {
        return wanted.keySet().stream()
                .filter(stage -> !(guesses.get(stage) instanceof Guess guess && guess.terms.equals(wanted.get(stage))))
                .filter(stage -> tries.getOrDefault(stage, 0) < FrameStreams.MOST_GUESSES && stage.guessing.isAllowed())
                .toList();
    }

    private void scanSome() {
        guesses.keySet().forEach(stage -> stage.guessing.missed());
        guesses.clear();
        int from = taken;
        for (long rows = 0; taken < goal && rows < MOST_ROWS_AT_ONCE; taken++)
            rows += previewed.get(taken).rowCount();
        List<Batch> some = List.copyOf(previewed.subList(from, taken));
        SiteWork.Scanned before = scanned;
        boolean sorts = taken == goal && !due().isEmpty();
        isSorted = sorts;
        scanned = null;
        attempt(work.worker, guessing, () -> work.scan(before, window, some, sorts), after -> scanned = after);
    }

    private void guess(SiteStage stage, SiteWork.Scanned all, Terms terms) {
        if (guesses.remove(stage) != null) stage.guessing.missed();
        tries.merge(stage, 1, Integer::sum);
        attempt(
                stage.worker(),
                stage.guessing,
                () -> stage.work.peek(all.holder().window(), window, terms.ranges).stream()
                        .map(rows -> new FrameEnvelope(terms.coverage, rows).encode())
                        .toList(),
                parts -> {
                    var guess = new Guess(terms, Frame.of(window, terms.ranges, parts));
                    guesses.put(stage, guess);
                    if (ending == null) stage.offer(guess.frame);
                });
    }

    private <T> void attempt(Worker worker, Guessing whose, Supplier<T> task, Consumer<T> done) {
        tasks++;
        worker.run(true, () -> Guessing.attempt(task), (Optional<T> outcome) -> {
            outcome.ifPresentOrElse(done, () -> {
                failed = true;
                whose.failed();
            });
            tasks--;
            pump();
        });
    }

    private void letGo() {
        if (scanned != null && failed) work.discard(scanned);
        else work.release(scanned);
        scanned = null;
    }
}
