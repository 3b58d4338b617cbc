package dev.braid.platform;

/**
 * A reading of a machine's monotonic clock, which outlasts its processes and runs on while it sleeps.
 *
 * @param boot only readings of one boot can be compared
 */
public record Uptime(long boot, long millis) {
    public boolean follows(Uptime earlier) {
        return boot == earlier.boot && millis >= earlier.millis;
    }
}
