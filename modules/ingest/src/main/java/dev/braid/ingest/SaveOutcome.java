package dev.braid.ingest;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** What became of a batch. */
public sealed interface SaveOutcome {
    /**
     * Two machines have it on disk.
     *
     * @param earlierRows how many rows were saved when its request first came, if other columns then made that another number
     */
    record Saved(
            List<Long> lateWindows,
            long openFromMillis,
            OptionalInt earlierRows,
            @Nullable Stub stub) implements SaveOutcome {
        public Saved(List<Long> lateWindows, long openFromMillis, @Nullable Stub stub) {
            this(lateWindows, openFromMillis, OptionalInt.empty(), stub);
        }

        /** The receipt of a stored batch, for another that was made of the same request. */
        public Saved of(Batch stored, Batch offered) {
            if (stored.rowCount() == offered.rowCount()) return this;
            return new Saved(lateWindows, openFromMillis, OptionalInt.of(stored.rowCount()), stub);
        }
    }

    /** It overlaps a different batch of its source, or asked {@linkplain dev.braid.frame.Batch.Kin only} for an earlier receipt, and was not saved. */
    record Overlaps(long coveredUntilMillis) implements SaveOutcome {}

    /** It is too long, too far ahead or too old, and was not saved. */
    record OutOfTime(String reason, long serverTimeMillis) implements SaveOutcome {}

    /** Too much is waiting here. The outcome is open. */
    record Overloaded(String reason) implements SaveOutcome {}

    /** This node is recovering, alone or out of disk. The outcome is open. */
    record Unavailable(String reason) implements SaveOutcome {}
}
