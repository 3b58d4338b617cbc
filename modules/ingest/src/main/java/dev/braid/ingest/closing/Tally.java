package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How a shard's awaited sources stand at one moment. Those of a trio's shards add up, so an outage is the same however it is divided.
 * The counts are of {@link OutageDetector}'s states.
 */
public final class Tally {
    int awaited;
    int overdue;
    int running;
    int behind;
    int heldUp;
    int cutOff;
    int silent;

    /** The one peer that answers, if the other is quiet. Only a shard that is waiting for an answer can tell. */
    @Nullable
    NodeId onlyPromptPeer;

    private final Long2IntOpenHashMap byDelayMillis = new Long2IntOpenHashMap();
    private int timed;
    private int finished;
    private long finishedAt = ReadThrough.NEVER;
    /** A source that finished before then shows nothing about the last one to fall silent. */
    private long outlastedAt = ReadThrough.NEVER;
    /** The same by a clear margin, for the last two. */
    private long lastExplainedAt = ReadThrough.NEVER;

    private long nextToLastExplainedAt = ReadThrough.NEVER;

    void addDelay(long millis) {
        timed++;
        if (millis > 0) byDelayMillis.addTo(millis, 1);
    }

    /** The delay that half of the sources have at least, and no fewer than so many. */
    long delayOfHalf(int leastSources) {
        int wanted = Math.max(leastSources, (timed + 1) / 2);
        long[] delays = byDelayMillis.keySet().longStream().sorted().toArray();
        for (int i = delays.length - 1; i >= 0; i--) {
            wanted -= byDelayMillis.get(delays[i]);
            if (wanted <= 0) return delays[i];
        }
        return 0;
    }

    void addFinished(Source source) {
        finished++;
        finishedAt = Math.max(finishedAt, source.heardAt);
    }

    void addOverdue(Source source) {
        overdue++;
        long spanMillis = source.spans.expectedMillis();
        outlastedAt = Math.max(outlastedAt, source.heardAt + spanMillis / 2);
        explainedAt(source.heardAt + spanMillis + source.stream.graceMillis() / 5);
    }

    void add(Tally other) {
        awaited += other.awaited;
        overdue += other.overdue;
        running += other.running;
        behind += other.behind;
        heldUp += other.heldUp;
        cutOff += other.cutOff;
        silent += other.silent;
        if (onlyPromptPeer == null) onlyPromptPeer = other.onlyPromptPeer;
        timed += other.timed;
        other.byDelayMillis.forEach(byDelayMillis::addTo);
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
