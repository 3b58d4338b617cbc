package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** How a shard's awaited sources stand at one moment. Those of a trio's shards add up, so an outage is the same however it is divided. */
public final class Tally {
    /** How much longer than usual running sources have sent nothing, and how much later than usual their next batches are, if at all. */
    final LongArrayList silences = new LongArrayList(), delays = new LongArrayList();

    int running;

    /** The one peer that answers, if the other is quiet. Only a shard that is waiting for an answer can tell. */
    @Nullable
    NodeId onlyPromptPeer;

    private int finished;
    private long finishedAt = ReadThrough.NEVER;

    /** A source that finished before then shows nothing about the last one to fall silent. */
    private long outlastedAt = ReadThrough.NEVER;

    /** The same by a clear margin, for the last two. */
    private long lastExplainedAt = ReadThrough.NEVER, nextToLastExplainedAt = ReadThrough.NEVER;

    void addFinished(Source source) {
        finished++;
        finishedAt = Math.max(finishedAt, source.heardAt);
    }

    void addOverdue(Source source) {
        long spanMillis = source.spans.expectedMillis();
        outlastedAt = Math.max(outlastedAt, source.heardAt + spanMillis / 2);
        explainedAt(source.heardAt + spanMillis + source.stream.graceMillis() / 5);
    }

    void add(Tally other) {
        silences.addAll(other.silences);
        delays.addAll(other.delays);
        if (onlyPromptPeer == null) onlyPromptPeer = other.onlyPromptPeer;
        running += other.running;
        finished += other.finished;
        finishedAt = Math.max(finishedAt, other.finishedAt);
        outlastedAt = Math.max(outlastedAt, other.outlastedAt);
        explainedAt(other.lastExplainedAt);
        explainedAt(other.nextToLastExplainedAt);
    }

    /**
     * The value that half of the sources reach, of those that don't exceed another. Those that have finished show that the site could be reached, except about sources that
     * fell silent as they finished, or later. A single one of those has died, if they outlasted it.
     */
    long ofHalf(LongArrayList values, long most) {
        int witnesses = finishedAt < Math.max(outlastedAt, nextToLastExplainedAt) ? 0 : finished;
        int count = 0;
        for (int i = 0; i < values.size(); i++) if (values.getLong(i) <= most) count++;
        int half = (running - (values.size() - count) + witnesses + 1) / 2;
        if (half == 0 || half > count) return 0;
        values.unstableSort(null);
        return values.getLong(count - half);
    }

    private void explainedAt(long at) {
        nextToLastExplainedAt = Math.max(nextToLastExplainedAt, Math.min(lastExplainedAt, at));
        lastExplainedAt = Math.max(lastExplainedAt, at);
    }
}
