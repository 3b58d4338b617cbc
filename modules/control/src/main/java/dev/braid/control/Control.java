package dev.braid.control;

import dev.braid.catalog.Catalog;
import dev.braid.platform.Warning;
import dev.braid.results.HistoryGaps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's view of the catalog. */
public interface Control {
    /** Null until the cluster has formed and this node has heard of it. */
    @Nullable
    Catalog catalog();

    /** Drawn at random when the cluster formed. Call it only once there is a catalog. */
    default long clusterId() {
        return 0;
    }

    /** False from a start until other nodes have shown that the catalog here is not an old one. */
    default boolean isCurrent() {
        return true;
    }

    /** Asks most of the catalog's members whether this node has every change so far. The reply comes within seconds. */
    default void confirmCatalog(Consumer<Boolean> reply) {
        reply.accept(isCurrent());
    }

    /** The time, which one wrong clock doesn't move, even if it is this node's. The reply comes within seconds. */
    void readClock(LongConsumer reply);

    /** Whether this node's trios have merged, apart from those of suspended sites to which it only lends a seat. */
    boolean isIngestReady();

    /** Calls the listener with the present version, if any, and with newer ones. Versions may be skipped. */
    void watch(Consumer<Catalog> listener);

    /** What is wrong with control here, such as why the cluster has not formed. */
    default List<Warning> warnings() {
        return List.of();
    }

    /** Adds history's state to this node's reports. A trio is not settled while its raw rows are being copied here. */
    default void reportHistory(
            Supplier<List<Warning>> warnings, Predicate<String> isCopyingRows, Supplier<@Nullable HistoryGaps> gaps) {}
}
