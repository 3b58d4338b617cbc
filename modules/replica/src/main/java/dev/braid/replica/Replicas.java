package dev.braid.replica;

import dev.braid.catalog.Partition;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stage replicas that this node runs. */
public interface Replicas {
    /**
     * How one replica is doing.
     *
     * @param nextWindow the one after the last that it has given, or where it is if it has given none
     * @param caughtUp whether its output is right and it is waiting for input, not working through a backlog
     * @param digests of its last few frames, by window
     * @param safeBeforeWindow it could restart from its own disk without input from before this window
     * @param failure why it has given up, if it has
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
            long safeBeforeWindow,
            @Nullable String failure) {
        static Report ofRetired(Partition partition, long nextWindow) {
            return idle(partition, nextWindow, 0, null);
        }

        static Report ofStopped(Partition partition, String reason) {
            return idle(partition, 0, 0, reason);
        }

        static Report ofOutgrown(Partition partition, String reason) {
            return idle(partition, 0, 1, reason);
        }

        private static Report idle(Partition partition, long nextWindow, long stateBytes, @Nullable String failure) {
            return new Report(partition, nextWindow, false, new TreeMap<>(), 0, 0, 0, stateBytes, 0, failure);
        }

        /**
         * Whether the failure is only of size, so that more slices may cure it. Only such a failure comes with a state, and a
         * placer that doesn't know of this stops the query.
         */
        public boolean outgrown() {
            return failure != null && stateBytes > 0;
        }
    }

    /** Those that run come first. Those that have left this node follow while their query runs, even if they are back. */
    List<Report> reports();

    List<Warning> warnings();
}
