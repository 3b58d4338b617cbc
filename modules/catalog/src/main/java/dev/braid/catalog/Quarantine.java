package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import java.util.List;

/**
 * Silent nodes that the others give no frames, and from which they take none but trios' own, until the placer has heard them again. So whoever
 * they meet meanwhile, they can't have or pass on a window behind the placer's back. See journal/quarantines.md.
 *
 * @param version of the catalog that imposed it. Nodes that fell silent together still serve each other, as in a region that is cut off.
 * @param firstWindow by the clock. All other nodes knew of it before then. {@link Query#OPEN} until they do.
 */
public record Quarantine(long version, long firstWindow, List<NodeId> nodes) {
    public boolean isKnownToAll() {
        return firstWindow != Query.OPEN;
    }

    /**
     * Whether all who have a window's frames knew of it first.
     *
     * @param inputWindow the newest input, by the clock, that the window can't do without
     * @param decidedIn the version of the catalog that gave the window its sites, which a node must know to get its frames
     */
    public boolean covers(long inputWindow, long decidedIn) {
        return firstWindow <= inputWindow || version <= decidedIn;
    }
}
