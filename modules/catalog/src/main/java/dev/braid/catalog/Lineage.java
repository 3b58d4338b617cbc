package dev.braid.catalog;

/**
 * The versions of a query since it was created, which outlive their entries in the catalog as history. With it a node
 * can tell what it lacks, and what belongs to a dropped query of the same name.
 *
 * @param firstVersion the id of the version that was created
 * @param fromWindow earlier windows never existed, or may have expired under an earlier version's retention
 * @param recomputedBefore this version's earlier windows may also have come from a text that failed, to a console that couldn't be asked
 * @param doubtedBefore the same for the versions that follow it
 * @param tenantsFromWindow earlier windows had no tenant column or another one, so tenants can't ask about them
 */
public record Lineage(
        long firstVersion, long fromWindow, long recomputedBefore, long doubtedBefore, long tenantsFromWindow) {
    public Lineage(long firstVersion, long fromWindow) {
        this(firstVersion, fromWindow, 0, 0, 0);
    }

    /** For the next version. */
    Lineage keptFrom(long window) {
        return new Lineage(firstVersion, Math.max(fromWindow, window), doubtedBefore, doubtedBefore, tenantsFromWindow);
    }

    Lineage withTenantsFrom(long window) {
        return new Lineage(firstVersion, fromWindow, recomputedBefore, doubtedBefore, window);
    }

    /** For a version that has failed, and may have come this far at some console. */
    public Lineage doubting(long window) {
        return new Lineage(
                firstVersion, fromWindow, recomputedBefore, Math.max(doubtedBefore, window), tenantsFromWindow);
    }

    /** For one that takes over from such a version. */
    public Lineage recomputing(long window) {
        return doubting(window).keptFrom(fromWindow);
    }
}
