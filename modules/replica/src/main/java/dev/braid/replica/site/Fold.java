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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A site stage's work on a window that has no seal yet. It is only a cache: {@link #end} keeps none of it unless the seal has every batch. */
final class Fold {
    /** The seal may have to wait for one task. */
    private static final int MOST_ROWS_AT_ONCE = 1 << 16;

    /** What a frame depends on besides its batches. */
    record Terms(List<KeyRange> ranges, Coverage coverage) {}

    /** What is left to do at the seal: nothing if there is a frame, and otherwise these batches, on top of what is scanned. */
    record Rest(@Nullable Frame frame, SiteWork.@Nullable Scanned scanned, List<Batch> batches) {}

    private record Guess(Terms terms, Frame frame) {}

    final long window;

    private final List<Batch> previewed;
    private final SiteWork work;
    private final Worker worker;
    private final Guessing guessing;
    private final Consumer<Frame> guessed;
    private SiteWork.@Nullable Scanned scanned;

    /** How many of the previewed batches it has scanned, and how many it should have. */
    private int taken, goal;

    private @Nullable Terms wanted;

    /** Of the batches that it has taken. */
    private @Nullable Guess guess;

    private int guesses;
    private @Nullable Runnable ending;
    private boolean busy;
    private boolean failed;

    /** @param previewed the window's batches so far, to which the caller adds */
    Fold(long window, List<Batch> previewed, SiteWork work, Worker worker, Guessing guessing, Consumer<Frame> guessed) {
        this.window = window;
        this.previewed = previewed;
        this.work = work;
        this.worker = worker;
        this.guessing = guessing;
        this.guessed = guessed;
    }

    /** Scans the batches that have come, and then guesses the frame if there are terms for it. */
    void advance(@Nullable Terms terms) {
        goal = previewed.size();
        wanted = terms;
        pump();
    }

    /** @param terms null if no guess will do */
    void end(List<Batch> sealed, @Nullable Terms terms, Consumer<Rest> then) {
        ending = () -> {
            List<Batch> rest = failed ? null : without(sealed, previewed.subList(0, taken));
            if (rest != null && rest.isEmpty() && guess != null && guess.terms.equals(terms)) {
                guessing.hit();
                Frame frame = guess.frame;
                guess = null;
                letGo();
                then.accept(new Rest(frame, null, rest));
                return;
            }
            forgetGuess();
            if (rest == null && !failed) guessing.dropped();
            if (rest == null) letGo();
            then.accept(new Rest(null, scanned, rest == null ? sealed : rest));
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
        if (busy) return;
        if (ending != null) ending.run();
        else if (failed) return;
        else if (taken < goal || scanned == null) scanSome();
        else if (wanted != null && (guess == null || !guess.terms.equals(wanted))) guess(scanned, wanted);
    }

    private void scanSome() {
        forgetGuess();
        int from = taken;
        for (long rows = 0; taken < goal && rows < MOST_ROWS_AT_ONCE; taken++)
            rows += previewed.get(taken).rowCount();
        List<Batch> some = List.copyOf(previewed.subList(from, taken));
        SiteWork.Scanned before = scanned;
        attempt(() -> work.scan(before, window, some), after -> scanned = after);
    }

    private void guess(SiteWork.Scanned all, Terms terms) {
        forgetGuess();
        if (guesses == FrameStreams.MOST_GUESSES || !guessing.isAllowed()) return;
        guesses++;
        attempt(
                () -> work.peek(all, window, terms.ranges).stream()
                        .map(rows -> new FrameEnvelope(terms.coverage, rows).encode())
                        .toList(),
                parts -> {
                    guess = new Guess(terms, Frame.of(window, terms.ranges, parts));
                    if (ending == null) guessed.accept(guess.frame);
                });
    }

    private <T> void attempt(Supplier<T> task, Consumer<T> done) {
        busy = true;
        worker.run(true, () -> Guessing.attempt(task), (Optional<T> outcome) -> {
            outcome.ifPresentOrElse(done, () -> {
                // Its runner is gone with the failure.
                scanned = null;
                failed = true;
                guessing.failed();
            });
            busy = false;
            pump();
        });
    }

    private void forgetGuess() {
        if (guess != null) guessing.missed();
        guess = null;
    }

    private void letGo() {
        if (scanned != null) work.clear(scanned);
        scanned = null;
    }
}
