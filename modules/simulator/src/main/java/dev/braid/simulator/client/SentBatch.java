package dev.braid.simulator.client;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.frame.Batch;
import dev.braid.ingest.SaveOutcome;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Windows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A batch that a source made, and the first receipt that it got. */
public final class SentBatch {
    public final Site site;
    public final String stream;
    public final Batch batch;
    public SaveOutcome.@Nullable Saved receipt;
    /** The window in which its late rows arrived, once that is known. */
    public long arrivedIn = Long.MAX_VALUE;

    long receiptMillis;

    @Nullable
    NodeId firstOfferedTo;

    SentBatch(Site site, String stream, Batch batch) {
        this.site = site;
        this.stream = stream;
        this.batch = batch;
    }

    public long firstWindow() {
        return Windows.of(batch.from());
    }

    public long lastWindow() {
        return Windows.of(batch.until() - 1);
    }

    /** Whether its rows count in one of its windows, for a query with this allowed lateness. */
    public boolean countsIn(long window, long lateness) {
        return arrivedIn <= window + lateness
                || !Objects.requireNonNull(receipt).lateWindows().contains(window);
    }

    /** Every receipt of a batch must say the same, and no valid batch may be refused. True if this one settles it. */
    boolean record(NodeId node, SaveOutcome outcome) {
        return switch (outcome) {
            case SaveOutcome.Saved saved -> {
                if (receipt == null) receipt = saved;
                else if (!receipt.lateWindows().equals(saved.lateWindows()))
                    throw new Violation(
                            "receipts-differ", this + " got " + receipt + ", then " + saved + " from " + node);
                yield true;
            }
            case SaveOutcome.Overlaps _, SaveOutcome.OutOfTime _ ->
                throw new Violation("refused", node + " answered " + this + " with " + outcome);
            case SaveOutcome.Overloaded _, SaveOutcome.Unavailable _ -> false;
        };
    }

    @Override
    public String toString() {
        return batch.source() + " [" + batch.from() + ", " + batch.until() + ")";
    }
}
