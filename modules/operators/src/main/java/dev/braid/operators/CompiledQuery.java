package dev.braid.operators;

import dev.braid.frame.Rows;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.TableBranch;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongConsumer;

/** A plan that is ready to run. Any thread may use it. Compiling is slow, and happens when a stage is first used. */
public interface CompiledQuery {
    SiteRunner siteRunner(int stage, String region, String site);

    /** A runner with no history, whose first window is {@code firstWindow}. Earlier input counts as empty. */
    StageRunner stageRunner(int stage, long firstWindow);

    /** A runner with the state of these snapshots of one window, each of which has other keys. It is {@linkplain StageRunner#meter metered} while it loads. */
    StageRunner restore(int stage, List<byte[]> snapshots, LongConsumer meter);

    default StageRunner restore(int stage, List<byte[]> snapshots) {
        return restore(stage, snapshots, _ -> {});
    }

    /** Whether a stage's state can be encoded for other slices than the one that holds it. */
    boolean dividesState(int stage);

    /** The part of some {@linkplain StageRunner#table rows of a table} that one slice of its stage holds. */
    byte[] shareOfTable(int stage, int operator, byte[] rows, int slice, int slices);

    Compactor compactor(TableBranch table);

    /** The rows of each range in a stage's frame, or in a part of one. They have the bytes that the same range of the whole has. */
    List<byte[]> slice(int stage, byte[] frame, List<KeyRange> ranges);

    /** The same for equal ranges of all keys. */
    default List<byte[]> slice(int stage, byte[] frame, int slices) {
        return slice(stage, frame, KeyRange.ALL.split(slices));
    }

    /** One frame that gives a consumer the same result as these of a site stage do, whole or of one range. */
    byte[] combine(int stage, List<byte[]> frames);

    /** The rows in a frame of the final stage. */
    Rows resultRows(byte[] frame);

    /** How many rows a frame of the final stage leaves out because the result was too large. */
    default long moreRows(byte[] frame) {
        return 0;
    }

    /** Which column of a result says whose each row is. */
    default OptionalInt tenantIndex() {
        return OptionalInt.empty();
    }
}
