package dev.braid.operators.codec;

/** How a frame's lanes are written. The ordinal is in the frame: add at the end. */
public enum Coding {
    /** Few bytes. What is stored has this coding or the next, so neither may change. */
    DENSE,
    /** The least work, for rows that stay in the process. */
    QUICK,
    /** For groups on their way between stages, in the order of their keys. States are sent as they differ from a forecast. */
    GROUPS;

    LaneCoder newCoder() {
        return switch (this) {
            case DENSE -> new DenseLanes();
            case QUICK -> new QuickLanes();
            case GROUPS -> new BitLanes();
        };
    }
}
