package dev.braid.control.catalog;

import org.jspecify.annotations.Nullable;

/**
 * An operator's word that a stage of a query is to have at least so many slices. It outlasts the query's versions.
 *
 * @param zone a region's name, or null for all the stage's zones
 */
public record SliceOrder(String query, int stage, @Nullable String zone, int slices) {
    public boolean covers(int otherStage, String otherZone) {
        return stage == otherStage && (zone == null || zone.equals(otherZone));
    }
}
