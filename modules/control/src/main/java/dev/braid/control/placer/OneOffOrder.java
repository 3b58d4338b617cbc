package dev.braid.control.placer;

import dev.braid.catalog.Catalog;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.wire.Windows;

/** In a catalog that release 0.3 or an earlier one wrote, sets {@link Catalog#oneOffsSortedFrom()}. */
final class OneOffOrder {
    /** Past the newest time that a node can have accepted, with room for the news to spread. */
    private static final long NOTICE_WINDOWS = 30;

    private OneOffOrder() {}

    static void advance(Draft draft, ClusterView view) {
        if (draft.oneOffsSortedFrom == Catalog.NOT_YET)
            draft.oneOffsSortedFrom = Windows.of(view.millis()) + NOTICE_WINDOWS;
    }
}
