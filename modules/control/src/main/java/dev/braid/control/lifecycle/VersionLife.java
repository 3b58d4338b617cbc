package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import java.util.EnumSet;
import java.util.Set;

/** Where one version stands, as {@link QueryLife} says it of a name. The catalog alone tells. */
public enum VersionLife {
    /** It has no end. */
    OPEN,
    /** Consoles wait at its hold, until they have all said how far they got. */
    HELD,
    /** Its end is fixed, and its replicas run until the windows before that are safe. */
    FINISHING,
    /** It was stopped. Its replicas stay until what they gave is safe. */
    FAILED,
    /** It has no replicas. Its windows can still be read, and its tables mended. */
    RETIRED,
    GONE;

    /** Every transition. Only a hold leads out of {@code OPEN} or back, and nothing that has retired runs again. */
    private Set<VersionLife> next() {
        return switch (this) {
            case OPEN -> EnumSet.of(HELD);
            case HELD -> EnumSet.of(OPEN, FINISHING, FAILED, RETIRED, GONE);
            // One with no windows needs no hold to be taken back.
            case FINISHING -> EnumSet.of(HELD, FAILED, RETIRED, GONE);
            // A drop takes its reason away.
            case FAILED -> EnumSet.of(FINISHING, RETIRED);
            case RETIRED -> EnumSet.of(GONE);
            case GONE -> EnumSet.noneOf(VersionLife.class);
        };
    }

    public static VersionLife of(ClusterState state, Query version) {
        if (!version.isOpen()
                && state.catalog().placement().ofQuery(version.id()).isEmpty()) return RETIRED;
        if (version.holdWindow() != Query.OPEN) return HELD;
        if (version.isOpen()) return OPEN;
        return version.stoppedBecause() == null ? FINISHING : FAILED;
    }

    /** Stops a pass whose edit could take a window back, before that is proposed. */
    public static void checkStep(ClusterState before, ClusterState after) {
        for (Query version : before.catalog().queries()) {
            VersionLife from = of(before, version);
            VersionLife to = after.findQuery(version.id()) instanceof Query later ? of(after, later) : GONE;
            if (to != from && !from.next().contains(to))
                throw new IllegalStateException(
                        "version " + version.id() + " of " + version.name() + " went from " + from + " to " + to);
        }
    }
}
