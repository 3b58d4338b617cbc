package dev.braid.ingest.closing;

/** Why a window waits for a source, or has given up on it. The log and {@code why-stale} print these. */
public enum Rule {
    GRACE("grace, because every ingest node is sound"),
    DECLARED_FAILOVER("grace and its declared failover time, because a node has failed or hears no source"),
    FAILOVER_GRACE("failover_grace, because it was refused, or a node has failed or hears no source"),
    OUTAGE_GRACE("outage_grace, because half of the sources are missing"),
    RELEASED("no more time, because the site is released, by an operator or by its full disks");

    private final String allowance;

    Rule(String allowance) {
        this.allowance = allowance;
    }

    /** Completes the sentence "The source gets ...". */
    public String allowance() {
        return allowance;
    }
}
