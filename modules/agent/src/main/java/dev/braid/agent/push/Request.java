package dev.braid.agent.push;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    final Digest digest;
    final byte[] message;
    final long arrivedMillis = System.currentTimeMillis();
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

    private final ParcelInput.Feed feed;
    private List<List<@Nullable Object>> rows = List.of();
    private int next;
    private Outcome soFar = new Outcome(0, "", true);

    Request(byte[] message, ParcelInput.Feed feed) {
        this.message = message;
        this.feed = feed;
        digest = Digest.of(message);
    }

    int rowCount() {
        return rows.size();
    }

    /** Adds the rows from one up to another, or as many as fit. Those that an earlier call took are passed over. */
    RequestLog.Part fill(Parcel parcel, int from, int to) {
        next = Math.max(next, from);
        int first = next;
        for (; next < Math.min(to, rows.size()) && parcel.takes(arrivedMillis); next++)
            try {
                feed.add(rows.get(next), feed.timeOf(rows.get(next), parcel.packedMillis()), arrivedMillis, parcel);
            } catch (MalformedException e) {
                skip(e);
            }
        return new RequestLog.Part(digest, message, first, next);
    }

    boolean isPacked() {
        return next >= rows.size();
    }

    void answer() {
        rows = List.of();
        outcome.complete(soFar);
    }

    Request parse() throws IOException {
        var found = new ArrayList<List<@Nullable Object>>();
        try {
            feed.parse(message, new Format.Sink() {
                @Override
                public void row(List<@Nullable Object> values) throws IOException {
                    if (found.size() == MOST_ROWS) throw new TooManyRows();
                    found.add(values);
                }

                @Override
                public void bad(MalformedException cause) {
                    skip(cause);
                }
            });
            rows = found;
        } catch (MalformedException | TooManyRows e) {
            soFar = new Outcome(0, String.valueOf(e.getMessage()), false);
            feed.skipped(new MalformedException("a whole request: " + e.getMessage()));
        }
        return this;
    }

    private void skip(MalformedException cause) {
        feed.skipped(cause);
        soFar = new Outcome(
                soFar.skipped + 1, soFar.skipped == 0 ? String.valueOf(cause.getMessage()) : soFar.problem, true);
    }

    private static final class TooManyRows extends IOException {
        TooManyRows() {
            super("it has over 200,000 rows");
        }
    }
}
