package dev.braid.ingest.closing;

/** Why a window waits for a source, or has given up on it. The log and {@code why-stale} print these. */
public enum Rule {
    GRACE("grace, until the members that it may have used have read through that"),
    DECLARED_FAILOVER("grace and its declared failover time, because a member is out or has dropped requests"),
    FAILOVER_GRACE("failover_grace, because a member that it may have used has failed or refused it"),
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
