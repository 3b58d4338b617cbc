package dev.braid.operators;

import dev.braid.frame.Rows;
import dev.braid.operators.plan.LatestTable;
import java.util.List;

/** A plan that is ready to run. Any thread may use it. Compiling is slow, and happens when a stage is first used. */
public interface CompiledQuery {
    SiteRunner siteRunner(int stage, String region, String site);

    /** A runner with no history, whose first window is {@code firstWindow}. Earlier input counts as empty. */
    StageRunner stageRunner(int stage, long firstWindow);

    /** A runner in the state that {@link StageRunner#snapshot()} saw, for the same partition. */
    StageRunner restore(int stage, byte[] snapshot);

    Compactor compactor(LatestTable table);

    /** Divides a stage's frame by the hash of its keys, one part for each slice of its consumer. */
    List<byte[]> slice(int stage, byte[] frame, int slices);

    /** The rows in a frame of the final stage. */
    Rows resultRows(byte[] frame);

    /** How many rows a frame of the final stage leaves out because the result was too large. */
    default long moreRows(byte[] frame) {
        return 0;
    }
}
