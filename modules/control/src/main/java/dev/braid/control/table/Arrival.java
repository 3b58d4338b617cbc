package dev.braid.control.table;

/**
 * When a request reached its node. It may have lain in a socket while the node stood still, or served the requests before it.
 *
 * @param connection as in {@link dev.braid.control.Control.Turn}
 */
public record Arrival(long earliestNanos, long latestNanos, int connection) {
    public static Arrival at(long nanos) {
        return new Arrival(nanos, nanos, 0);
    }

    public long doubtMillis() {
        return (latestNanos - earliestNanos) / 1_000_000;
    }

    Arrival and(Arrival other) {
        return new Arrival(Math.min(earliestNanos, other.earliestNanos), Math.max(latestNanos, other.latestNanos), 0);
    }
}
