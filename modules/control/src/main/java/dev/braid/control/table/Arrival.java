package dev.braid.control.table;

/** When a request reached its node. If the node stood still, it may have lain in a socket for all of that time. */
public record Arrival(long earliestNanos, long latestNanos) {
    public static Arrival at(long nanos) {
        return new Arrival(nanos, nanos);
    }

    public long doubtMillis() {
        return (latestNanos - earliestNanos) / 1_000_000;
    }

    Arrival and(Arrival other) {
        return new Arrival(Math.min(earliestNanos, other.earliestNanos), Math.max(latestNanos, other.latestNanos));
    }
}
