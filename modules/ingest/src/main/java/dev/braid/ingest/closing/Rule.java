package dev.braid.ingest.closing;

/** Why a window waits for a source, or has given up on it. The log and {@code why-stale} print these. */
public enum Rule {
    GRACE("grace"),
    FAILOVER("grace and its declared failover time"),
    FAILOVER_GRACE("failover_grace, because it declares no failover time, or its requests were refused or lost"),
    SPENT("grace alone, because it has held windows for too long"),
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
