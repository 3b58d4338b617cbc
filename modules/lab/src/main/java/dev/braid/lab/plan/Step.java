package dev.braid.lab.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thing done to the cluster. Steps run in order, none before its time. A fault with no length lasts for good. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "do")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Step.Kill.class, name = "kill"),
    @JsonSubTypes.Type(value = Step.Pause.class, name = "pause"),
    @JsonSubTypes.Type(value = Step.Stutter.class, name = "stutter"),
    @JsonSubTypes.Type(value = Step.Impair.class, name = "impair"),
    @JsonSubTypes.Type(value = Step.CopyDisk.class, name = "copy_disk"),
    @JsonSubTypes.Type(value = Step.Restart.class, name = "restart"),
    @JsonSubTypes.Type(value = Step.Start.class, name = "start"),
    @JsonSubTypes.Type(value = Step.Braid.class, name = "braid"),
    @JsonSubTypes.Type(value = Step.MeasureHeap.class, name = "measure_heap")
})
public sealed interface Step {
    double at();

    enum Disk {
        KEPT,
        EMPTY,
        OLD
    }

    record Kill(double at, double lasting, String nodes, Disk disk) implements Step {
        public Kill {
            disk = Objects.requireNonNullElse(disk, Disk.KEPT);
        }
    }

    record Pause(double at, double lasting, String nodes) implements Step {}

    /** Pauses the nodes over and over, as a machine that limps. */
    record Stutter(double at, double lasting, String nodes, long stoppedMs, long runningMs) implements Step {}

    record Impair(double at, double lasting, Condition paths) implements Step {}

    /** Makes the copy that a later kill restarts from, as an old disk. */
    record CopyDisk(double at, String nodes) implements Step {}

    /** Stops each node politely and starts it again, one at a time, each once the command {@code after} succeeds. */
    record Restart(double at, String nodes, @Nullable String after) implements Step {}

    /** Starts nodes that are down or spare. */
    record Start(double at, String nodes) implements Step {}

    /**
     * Runs {@code bin/braid}, again and again for {@code within} seconds, until it exits with {@code status} and its
     * output has a match of {@code prints} and none of {@code never}. The match's named groups become variables.
     */
    record Braid(
            double at,
            String run,
            int status,
            @Nullable String prints,
            @Nullable String never,
            double within,
            @Nullable String saveAs)
            implements Step {}

    record MeasureHeap(double at) implements Step {}
}
