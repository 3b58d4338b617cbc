package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.operators.InheritedMarks;
import dev.braid.operators.ResultMarks;
import dev.braid.operators.plan.ResultInput;
import dev.braid.platform.Loop;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a reader's windows must say because the results that they read said it. Frames don't carry that, since a stage's state has no room for the
 * marks of its history. Every console node has those results, and comes to the same answer. Windows must be asked for in order.
 */
final class InputMarks {
    /** @param missingSources the most that any input's window of the same second counts, since results don't name them */
    record Found(ResultMarks marks, int missingSources) {}

    private final class Input {
        final ResultInput read;
        final InputFeeds.Feed feed;
        final InheritedMarks marks;
        long next;
        int missingSources;
        boolean isReading;

        Input(ResultsContext context, Query reader, ResultInput read) {
            this.read = read;
            feed = context.inputs.open(reader, read.query(), retry);
            marks = new InheritedMarks(read);
            next = reader.inputFromWindow();
        }

        /** Reads on towards the newest of its windows that one of the reader's depends on, and says whether it is there. */
        boolean reaches(long window) {
            next = Math.max(next, window - read.oldest());
            long end = window - read.newest() + 1;
            while (next < end && next < feed.next() && !isReading) {
                boolean[] waits = {false};
                isReading = true;
                feed.read(
                        next,
                        windows -> {
                            isReading = false;
                            windows.stream()
                                    .filter(result -> result.window() >= next && result.window() < end)
                                    .forEach(this::add);
                            if (waits[0]) retry.run();
                        },
                        () -> loop.defer(() -> {
                            isReading = false;
                            if (isClosed) return;
                            if (feed.hasLost(next)) {
                                skipLost(end);
                                retry.run();
                            } else {
                                gone.accept(window);
                                loop.schedule(RETRY_NANOS, retry);
                            }
                        }));
                waits[0] = true;
            }
            return next >= end;
        }

        /** The reader's replicas may well have had these windows. What they said is lost with them, so any of it may be lacking. */
        private void skipLost(long end) {
            for (; next < end && feed.hasLost(next); next++)
                marks.add(next, new ResultMarks(true, List.of()), 0, read.columns());
            missingSources = 0;
        }

        private void add(ResultWindow result) {
            marks.add(result.window(), result.marks(), result.moreRows(), result.columns());
            missingSources = read.newest() == 0 ? result.missingSources() : 0;
            next = result.window() + 1;
        }
    }

    private static final long RETRY_NANOS = 100_000_000;

    private final Loop loop;
    private final Runnable retry;
    private final LongConsumer gone;
    private final List<Input> inputs;
    private boolean isClosed;

    /** {@code more} runs when it may know more, and {@code gone} gets a window whose input is no longer kept. */
    InputMarks(ResultsContext context, Query reader, Runnable more, LongConsumer gone) {
        this.gone = gone;
        loop = context.loop;
        retry = () -> loop.defer(() -> {
            if (!isClosed) more.run();
        });
        inputs = ResultInput.all(reader.plan()).stream()
                .map(read -> new Input(context, reader, read))
                .toList();
    }

    /** Null until this node has had all the results that the window depends on. */
    @Nullable
    Found of(long window) {
        ResultMarks marks = ResultMarks.NONE;
        int missingSources = 0;
        for (Input input : inputs) {
            if (!input.reaches(window)) return null;
            marks = marks.and(input.marks.of(window));
            missingSources = Math.max(missingSources, input.missingSources);
        }
        return new Found(marks, missingSources);
    }

    void close() {
        isClosed = true;
        inputs.forEach(input -> input.feed.close());
    }
}
