package dev.braid.ingest;

import dev.braid.frame.Batch;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The answer to a request for saved batches. */
public sealed interface ExportOutcome {
    /**
     * A batch, and the windows that it missed.
     *
     * @param arrived the sealed window in which its late rows arrived, if they have
     */
    record SavedBatch(Batch batch, List<Long> lateWindows, OptionalLong arrived) {
        public SavedBatch(Batch batch, List<Long> lateWindows) {
            this(batch, lateWindows, OptionalLong.empty());
        }

        /** A late try at stamping has no rows that arrive, since another takes its place. */
        public boolean hasYetToArrive() {
            return !lateWindows.isEmpty() && arrived.isEmpty() && batch.rowCount() > 0 && !batch.isStamped();
        }
    }

    /** The batches, each once, a bounded page at a time. It holds no resource, so a reader may just stop. */
    non-sealed interface Pages extends ExportOutcome {
        /** An empty page is the end. If {@code failed} is called instead, the export is incomplete. */
        void next(Consumer<List<SavedBatch>> page, Consumer<String> failed);

        /** The windows below this had all their rows when the export began, and those that were late had arrived. */
        default long sealedBefore() {
            return Long.MAX_VALUE;
        }

        /** The first window that was not sealed when the export began. A late batch never lowers it. */
        default long openFrom() {
            return sealedBefore();
        }

        /** What the site's clock showed as the export was handed out. */
        default long siteMillis() {
            return Long.MAX_VALUE;
        }
    }

    /** This node can't yet vouch for the whole range. */
    record NotYet(String reason) implements ExportOutcome {}

    /** Part of the range is no longer kept. */
    record Gone(long oldestWindow) implements ExportOutcome {}
}
