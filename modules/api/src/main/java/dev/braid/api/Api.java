package dev.braid.api;

import dev.braid.tables.Caller;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's door to the cluster's operations. */
public interface Api {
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

    /** Serves a request whose token has been checked. The reply comes once, within a bounded time. */
    void handle(Request request, Consumer<Response> reply);
}
