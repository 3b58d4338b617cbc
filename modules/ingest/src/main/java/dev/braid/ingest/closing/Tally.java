package dev.braid.ingest.closing;

/**
 * How a shard's awaited sources stand at one moment. Those of a trio's shards add up, so an outage is the same however it is divided.
 * The counts are of {@link OutageDetector}'s states.
 */
public final class Tally {
    int running;
    int behind;
    int heldUp;
    int cutOff;
    int silent;

    private int finished;
    private long finishedAt = ReadThrough.NEVER;
    /** A source that finished before then shows nothing about the last one to fall silent. */
    private long outlastedAt = ReadThrough.NEVER;
    /** The same by a clear margin, for the last two. */
    private long lastExplainedAt = ReadThrough.NEVER;

    private long nextToLastExplainedAt = ReadThrough.NEVER;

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
        running += other.running;
        behind += other.behind;
        heldUp += other.heldUp;
        cutOff += other.cutOff;
        silent += other.silent;
        finished += other.finished;
        finishedAt = Math.max(finishedAt, other.finishedAt);
        outlastedAt = Math.max(outlastedAt, other.outlastedAt);
        explainedAt(other.lastExplainedAt);
        explainedAt(other.nextToLastExplainedAt);
    }

    /**
     * How many sources that have sent their last batch show that the site could be reached. They show nothing about
     * sources that fell silent as they finished, or later. A single one of those has died, if they outlasted it.
     */
    int finishedWitnesses() {
        return finishedAt < Math.max(outlastedAt, nextToLastExplainedAt) ? 0 : finished;
    }

    private void explainedAt(long at) {
        nextToLastExplainedAt = Math.max(nextToLastExplainedAt, Math.min(lastExplainedAt, at));
        lastExplainedAt = Math.max(lastExplainedAt, at);
    }
}
