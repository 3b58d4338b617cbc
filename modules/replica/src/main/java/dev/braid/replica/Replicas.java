package dev.braid.replica;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stage replicas that this node runs. */
public interface Replicas {
    /** Lets queries read the rows that have left the logs. Call before the loop runs anything else. */
    default void readHistoryFrom(ExpiredWindows history) {}

    /**
     * How one replica is doing.
     *
     * @param nextWindow the one after the last that it has given, or if it has given none, the present less
     *     the windows of input that it lacks
     * @param caughtUp whether its output is right and it is waiting for input, not working through a backlog
     * @param digests of its last few frames, by window
     * @param limitPercent the most that its last window used of a fixed limit, or 0 if that was little
     * @param safeBeforeWindow it could restart from its own disk without input from before this window
     * @param checkpoints the windows of the states on its disk, in order
     * @param failure why it has given up or is paused, if so
     */
    record Report(
            Partition partition,
            long nextWindow,
            boolean caughtUp,
            SortedMap<Long, Digest> digests,
            long workNanosPerWindow,
            long inputBytesPerWindow,
            long outputBytesPerWindow,
            long stateBytes,
            int limitPercent,
            long safeBeforeWindow,
            List<Long> checkpoints,
            @Nullable Failure failure) {
        /** Of a partition that doesn't run here now. */
        static Report ofIdle(
                Partition partition,
                long nextWindow,
                long stateBytes,
                List<Long> checkpoints,
                @Nullable Failure failure) {
            return new Report(
                    partition, nextWindow, false, new TreeMap<>(), 0, 0, 0, stateBytes, 0, 0, checkpoints, failure);
        }
    }

    /** Those that run come first. Those that have left this node follow while their query runs, even if they are back. */
    List<Report> reports();

    /** A checkpoint that the catalog expects on this node's disk, and which is there. */
    record Kept(Partition partition, long window) {}

    default List<Kept> keptCheckpoints() {
        return List.of();
    }

    /**
     * Fetches a table with a primary key as it stood when a window began, as frames. The reply is null if no member can give that.
     *
     * @param progress runs whenever a piece of it has come
     * @param noRoom gets a reason in place of the reply, if the frames don't fit in the heap. After a reply, the caller counts them.
     * @return gives the fetch up
     */
    default Runnable fetchTable(
            Table table,
            long window,
            Runnable progress,
            Consumer<String> noRoom,
            Consumer<@Nullable List<byte[]>> reply) {
        throw new UnsupportedOperationException();
    }

    /** Whether a member of the table trio has a table. */
    enum Custody {
        KEPT,
        NOT_YET,
        LOST
    }

    default Custody custodyOf(Table table) {
        return Custody.NOT_YET;
    }

    /** Whether it has yet to copy a trio's share of some table from the other members. */
    default boolean isCopyingTables() {
        return false;
    }

    /**
     * A share of a table that this member can't give from its log and checkpoints.
     *
     * @param key see {@link Table#shareKey}
     * @param firstWindow the share's
     * @param lostBefore if no member has it, the window from which this one could build another. It is 0 while the search goes on.
     */
    record MissingShare(String trio, String key, long firstWindow, long lostBefore) {}

    default List<MissingShare> missingShares() {
        return List.of();
    }

    List<Warning> warnings();

    /** For a node that is dying of a full heap, on any thread. See {@link Suspects}. */
    default List<Query> suspectsOfFullHeap() {
        return List.of();
    }

    /** Gives a version up on this node, now or when it comes, as if its work had failed here. For tests of what follows a failure. */
    default void fail(long query, String reason) {}

    /** How long this node's live work has lately waited for a core. */
    default FrameStreams.Strain strain() {
        return FrameStreams.Strain.NONE;
    }

    /** About how many more site stages, each with the later stages of its query, this node has the time for. */
    default int roomForSiteStages() {
        return Integer.MAX_VALUE;
    }
}
