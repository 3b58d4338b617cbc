package dev.braid.agent.push;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.formats.SampleId;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One request, on its way into parcels. Its rows are made only when its turn comes, which bounds their memory. */
final class Request {
    private static final int MOST_ROWS = 200_000;

    /**
     * What became of a request.
     *
     * @param problem the first, or empty
     * @param isReadable false if none of it was saved
     */
    record Outcome(long skipped, String problem, boolean isReadable) {}

    record Sample(List<@Nullable Object> values, SampleId id) {}

    final Digest digest;
    final byte[] message;
    final long arrivedMillis = System.currentTimeMillis();
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

    private final AtomicInteger listeners = new AtomicInteger();
    private final ParcelInput.Feed feed;
    private List<Sample> samples = List.of();

    /** The samples that could be no rows. Every reading finds them again. */
    private long unreadable;

    private long newestMillis = arrivedMillis;
    private String problem = "";
    private boolean isReadable = true;
    private boolean isSorted;
    private volatile boolean wasTurnedAway;

    Request(byte[] message, ParcelInput.Feed feed) {
        this.message = message;
        this.feed = feed;
        digest = Digest.of(message);
    }

    /** One for each row. */
    List<Sample> samples() {
        return samples;
    }

    /** The log counts a request's first rows, so it knows each of the two orders by a key of its own. */
    Digest key() {
        return isSorted ? sortedKey() : digest;
    }

    Digest sortedKey() {
        return Digest.of(digest + " by time");
    }

    /** Every run finds the same order. Rows of one time keep theirs, and those with none come last. */
    void sortByTime() {
        if (isSorted) return;
        samples = samples.stream()
                .sorted(Comparator.comparingLong(each -> feed.timeOf(each.values(), Long.MAX_VALUE)))
                .toList();
        isSorted = true;
    }

    /** That of a row, or the newest if it has no more. Its last may be old, as from an exporter that gives its own times. */
    long ownMillis(int row) {
        return row < samples.size() ? feed.timeOf(samples.get(row).values(), arrivedMillis) : newestMillis;
    }

    Outcome awaitOutcome(long seconds) throws ExecutionException, InterruptedException, TimeoutException {
        listeners.incrementAndGet();
        try {
            return outcome.get(seconds, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            wasTurnedAway = true;
            throw e;
        } finally {
            listeners.decrementAndGet();
        }
    }

    /** Whether its sender has been told to send it again, and has yet to. */
    boolean isTurnedAway() {
        return wasTurnedAway && listeners.get() == 0;
    }

    void noteProblem(String another) {
        if (problem.isEmpty()) problem = another;
    }

    /** @param skippedRows of all its rows, in this try or an earlier one */
    void answer(int skippedRows) {
        samples = List.of();
        if (skippedRows > 0) noteProblem("the agent's log said why when the request first came");
        outcome.complete(new Outcome(unreadable + skippedRows, problem, isReadable));
    }

    Request parse() throws IOException {
        var found = new ArrayList<Sample>();
        try {
            feed.parse(message, new Format.Sink() {
                @Override
                public void row(List<@Nullable Object> values) {
                    throw new IllegalStateException("a request has only samples");
                }

                @Override
                public void sample(List<@Nullable Object> values, SampleId id) throws IOException {
                    if (found.size() == MOST_ROWS) throw new TooManyRows();
                    found.add(new Sample(values, id));
                }

                @Override
                public void bad(MalformedException cause) {
                    feed.skipped(cause);
                    unreadable++;
                    noteProblem(String.valueOf(cause.getMessage()));
                }
            });
            samples = found;
            newestMillis = found.stream()
                    .mapToLong(each -> feed.timeOf(each.values(), arrivedMillis))
                    .max()
                    .orElse(arrivedMillis);
        } catch (MalformedException | TooManyRows e) {
            isReadable = false;
            problem = String.valueOf(e.getMessage());
            feed.skipped(new MalformedException("a whole request: " + e.getMessage()));
        }
        return this;
    }

    private static final class TooManyRows extends IOException {
        TooManyRows() {
            super("it has over 200,000 rows");
        }
    }
}
