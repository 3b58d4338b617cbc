package dev.braid.control;

import dev.braid.catalog.Catalog;
import dev.braid.platform.Warning;
import dev.braid.results.HistoryGaps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's view of the catalog, and its door to the cluster's operations. */
public interface Control {
    String TABLE_IN_DOUBT =
            "this node knows no such table, but can't reach most of the catalog's members; nothing was changed, so try another node";

    /**
     * An operator's request. The path is what follows {@code /v1/}, split at slashes; the body is JSON or SQL.
     *
     * @param allowed whether its token is still good, by this node's newest catalog
     * @param abandoned whether its client has hung up. Null if nothing tells.
     */
    record Request(
            String method,
            List<String> path,
            Map<String, String> parameters,
            byte[] body,
            Caller caller,
            BooleanSupplier allowed,
            Turn turn,
            @Nullable BooleanSupplier abandoned) {
        public Request(
                String method,
                List<String> path,
                Map<String, String> parameters,
                byte[] body,
                Caller caller,
                BooleanSupplier allowed) {
            this(method, path, parameters, body, caller, allowed, Turn.ALONE, null);
        }

        /** From a node, which needs no token. */
        public Request(String method, List<String> path, Map<String, String> parameters, byte[] body) {
            this(method, path, parameters, body, Caller.NODE, () -> true);
        }
    }

    /**
     * Where a request waited before it was handed over.
     *
     * @param connection a random number that the requests of one connection share, or 0
     * @param waitedNanos how long ago it may have reached this machine
     */
    record Turn(int connection, long waitedNanos) {
        public static final Turn ALONE = new Turn(0, 0);
    }

    /** The answer, with an HTTP status and a JSON body. */
    record Response(int status, byte[] json) {}

    /** A backup has up to a catalog's SQL, with JSON's escapes. */
    static int mostBodyBytes(List<String> path) {
        boolean large = Collections.indexOfSubList(path, List.of("catalog", "restore")) == 0
                || (path.size() == 3 && path.getFirst().equals("tables"));
        return (large ? 16 : 4) << 20;
    }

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

    /** Serves a request whose token has been checked. The reply comes once, within a bounded time. */
    void handle(Request request, Consumer<Response> reply);
}
