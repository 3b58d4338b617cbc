package dev.braid.replica.run;

import dev.braid.operators.vector.Limits;
import dev.braid.platform.Warning;
import dev.braid.replica.resources.MemoryBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How near a partition is to what would stop it, pause it or leave it behind: a fixed limit, the node's memory, or a second's time. */
public final class Headroom {
    private static final int NEAR_PERCENT = 75;

    /** Fewer windows than this are a burst. */
    private static final int LASTING_WINDOWS = 3;

    /** A full node is blamed on the partitions that have at least this share of its room. */
    private static final int LARGE_SHARE = 4;

    private static final long NANOS_PER_PERCENT = 10_000_000;

    private final Assignment assignment;
    private int limitPercent;
    private @Nullable String problem;
    private int nearWindows;
    private long sinceMillis;

    Headroom(Assignment assignment) {
        this.assignment = assignment;
    }

    /** The most that its last window used of a fixed limit. */
    public int limitPercent() {
        return limitPercent;
    }

    public void addWarning(List<Warning> warnings) {
        if (nearWindows < LASTING_WINDOWS) return;
        warnings.add(new Warning(
                "stage-near-limit",
                assignment + " " + problem,
                sinceMillis,
                "If that grows, " + assignment.query().name() + " will be late, paused or stopped",
                assignment.stage.splittable()
                        ? "It gets more slices by itself while there are nodes for them. Add nodes, or make the query smaller"
                        : "This stage can't be sliced. Make the query smaller, or give its nodes more memory"));
    }

    void endWindow(Limits.Strain strain) {
        limitPercent = strain.percent();
        problem = problem(strain);
        if (nearWindows == 0) sinceMillis = assignment.context.loop().wallMillis();
        nearWindows = problem == null ? 0 : Math.min(LASTING_WINDOWS, nearWindows + 1);
    }

    private @Nullable String problem(Limits.Strain strain) {
        if (strain.percent() >= NEAR_PERCENT) return "is at " + strain.percent() + "% of the limit on " + strain.what();
        MemoryBudget memory = assignment.context.memory();
        long held = memory.heldBy(assignment.partition);
        long memoryPercent = 100 * memory.heldBytes() / Math.max(1, memory.limitBytes());
        if (memoryPercent >= NEAR_PERCENT && held >= memory.limitBytes() / LARGE_SHARE)
            return "holds " + (held >> 20) + " MiB, and the queries on this node have " + memoryPercent
                    + "% of the memory for them";
        long timePercent = assignment.worker.leastNanosPerWindow() / NANOS_PER_PERCENT;
        return timePercent >= NEAR_PERCENT ? "needs " + timePercent + "% of a second for each window" : null;
    }
}
