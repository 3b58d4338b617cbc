package dev.braid.tables;

/**
 * When a request reached its node. It may have lain in a socket while the node stood still, or served the requests before it.
 *
 * @param connection as in {@link dev.braid.control.Api.Turn}
 */
public record Arrival(long earliestNanos, long latestNanos, int connection) {
    public long doubtMillis() {
        return (latestNanos - earliestNanos) / 1_000_000;
    }
}
