package dev.braid.ingest;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.frame.StreamDefinition;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's part in every trio that it belongs to. */
public interface Ingest extends IngestCondition {
    /** The failover times that a source may declare. The least stands for 0, which here means none. */
    int LEAST_FAILOVER_MILLIS = 1, MOST_FAILOVER_MILLIS = StreamDefinition.MOST_FAILOVER_MILLIS;

    /** The loops that read and parse this node's requests. */
    interface Readers {
        /** When they read the oldest live body that has yet to reach ingest, or the present if there is none. */
        long oldestUntakenNanos();

        /** Since when requests may be waiting on new connections that no loop reads yet, if any are. Any thread may ask. */
        default OptionalLong oldestUnadmittedNanos() {
            return OptionalLong.empty();
        }

        /** Calls back once those besides the node's own have read all that has reached their sockets by now. */
        default void markOtherLoops(Runnable passed) {
            passed.run();
        }
    }

    /**
     * The name of the shard that keeps a batch. One-offs stay where their bucket began: what tells a resend from a new request isn't tied
     * to a time, so a move couldn't divide them.
     */
    static String shardOf(Buckets buckets, Batch batch) {
        if (buckets.isUndivided()) return buckets.founderOf(0);
        int bucket = buckets.bucketOf(batch.source());
        return batch.oneOff() == null ? buckets.ownerAt(bucket, batch.from()) : buckets.founderOf(bucket);
    }

    /** Saves a batch of a stream that the site ingests. The reply comes once, within a few seconds. */
    void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply);

    default void save(String site, String stream, Batch batch, Consumer<SaveOutcome> reply) {
        save(site, stream, batch, Declaration.NONE, reply);
    }

    /** Saves a batch that no window waits for, in the time that the others leave. {@code taken} runs once its shard has it. */
    default void saveBacklog(
            String site,
            String stream,
            Batch batch,
            Declaration declaration,
            Consumer<SaveOutcome> reply,
            Runnable taken) {
        save(site, stream, batch, declaration, reply);
        taken.run();
    }

    /** Passes a heads-up to every member of its source's trio. */
    default void headsUp(String site, HeadsUp headsUp) {}

    /** A witness has shown a mark that one of the cluster's nodes gave it. The reply is false until that is known to show no loss. */
    default void echoed(Mark mark, Consumer<Boolean> isAccountedFor) {
        isAccountedFor.accept(true);
    }

    /** Goes on once a node outside the trio has the mark of this member's last receipt on disk, or after a moment if that node is slow. */
    default void whenWitnessed(String trio, Runnable then) {
        then.run();
    }

    /** Runs a task once the live batches so far have reached their shards. Until then they count as waiting among the {@link Readers}. */
    default void whenTaken(Runnable task) {
        task.run();
    }

    /** Says which batch a request body with this fingerprint is, so that no member of its trio need parse it again. */
    default void noteParsed(String site, String stream, Digest fingerprint, Batch batch) {}

    /** The batch that a body with this fingerprint was lately found to be, if this node has it. */
    default void findParsed(String site, String stream, Digest fingerprint, Consumer<Optional<Batch>> found) {
        found.accept(Optional.empty());
    }

    /**
     * Finds the site's saved batches that overlap the windows from {@code first} to {@code last} inclusive.
     *
     * @param withArrivals whether to add the earlier batches whose late rows arrived in those windows
     */
    void export(String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply);

    /** Null unless this node is a member of the trio. */
    @Nullable
    SealedLog sealedLog(String trio);

    /** Whether a trio's other two members run on one machine, and this one on another. */
    default boolean standsApart(String trio) {
        return false;
    }

    /** Replies false only if every late batch of a stream that has a receipt from a trio has also arrived in a sealed window. */
    default void mayAwaitArrivals(String trio, String stream, Consumer<Boolean> reply) {
        reply.accept(true);
    }

    /** The time that most of a trio's clocks have reached. {@link Long#MAX_VALUE} if this node can't tell. */
    default void readSiteClock(String trio, Consumer<Long> reply) {
        reply.accept(Long.MAX_VALUE);
    }

    /** Whether every trio here has merged with its peers since this start. */
    boolean ready();

    List<Warning> warnings();

    default void readBy(Readers readers) {}

    /** One of the loops that read requests has given its first sign of life since then. */
    default void mayHaveStoodStill(long sinceNanos) {}

    /** How long a request now waits between reaching this machine and reaching ingest. */
    default long readLagNanos() {
        return 0;
    }

    /** The gateway has refused or dropped a request without learning its source, which may not be taken for silent. */
    default void turnedAway() {}

    /** The gateway has refused a request unparsed, but its first bytes named its source. */
    default void turnedAway(String stream, String source) {}

    /** A source has hung up before its request was parsed. */
    default void brokenOff(String stream, String source) {}

    /** Whether a source was given up on and has yet to reach the present, so that no window waits for its batches of an old window. */
    default void isCatchingUp(String stream, String source, long window, Consumer<Boolean> reply) {
        reply.accept(false);
    }

    /**
     * An operator's command: the site's trios that this node is in stop waiting for the sources that are silent now. Their
     * rows for the held windows will be late. Replies how many sources those are.
     */
    default void release(String site, Consumer<Integer> reply) {
        reply.accept(0);
    }

    /**
     * An operator's command: a restarted node goes on after merging with one peer, if the other is out of reach. Replies with
     * the peers that it does without. If this node's disk is empty or old, that can lose acknowledged batches, and seal a
     * window differently from how the missing peer did. A trio that witnesses have shown to be on old disks goes on with what those hold, and
     * for that the reply names this node itself.
     */
    default void stopWaitingForDeadMembers(Consumer<List<NodeId>> reply) {
        reply.accept(List.of());
    }

    /** The process is about to end. Its logs note that, so that copies of them can be told from backups of a node that went on. */
    default void noteStop(Runnable synced) {
        synced.run();
    }

    /**
     * Gives the action a line for each log here that lacks nothing which this node has promised, and promises no more while it runs. See
     * {@link dev.braid.platform.Releases#handOver}.
     */
    default void handOver(Consumer<List<String>> action) {
        action.accept(List.of());
    }

    /** An operator's command: the trios here whose disks lack sealed windows give up their past. Replies with their names. */
    default void acceptLoss(List<String> trios, Consumer<List<String>> reply) {
        reply.accept(List.of());
    }

    /** @param spareBytes what the disk and {@code retention_size} leave */
    record LogSpace(long usedBytes, long spareBytes) {}

    /** Of all this node's logs together. */
    default LogSpace logSpace() {
        return new LogSpace(0, 0);
    }

    /** For each trio peer that this node has had a session with since its start: how long ago that ended, or 0 while it lasts. */
    default SortedMap<NodeId, Long> peersAwayMillis() {
        return Collections.emptySortedMap();
    }

    default Seating seating() {
        return Seating.NONE;
    }

    default List<TrioState> trios() {
        return List.of();
    }
}
