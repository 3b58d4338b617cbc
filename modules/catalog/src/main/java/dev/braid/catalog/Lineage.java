package dev.braid.catalog;

/**
 * The versions of a query since it was created, which outlive their entries in the catalog as history. With it a node
 * can tell what it lacks, and what belongs to a dropped query of the same name.
 *
 * @param firstVersion the id of the version that was created
 * @param fromWindow earlier windows never existed, or may have expired under an earlier version's retention
 */
public record Lineage(long firstVersion, long fromWindow) {
    Lineage keptFrom(long window) {
        return new Lineage(firstVersion, Math.max(fromWindow, window));
    }
}
