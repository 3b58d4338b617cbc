package dev.braid.operators.codec;

/** How a frame's lanes are written. The ordinal is in the frame: add at the end. */
public enum Coding {
    /** The fewest bytes, for the network. */
    DENSE,
    /** The least work, for rows that stay in the process. */
    QUICK,
    /** As DENSE, but a lane that mostly repeats an earlier one is written as its difference. For shared stages' many columns. */
    RELATIVE;

    LaneCoder newCoder() {
        return switch (this) {
            case DENSE -> new DenseLanes();
            case QUICK -> new QuickLanes();
            case RELATIVE -> new RelativeLanes();
        };
    }
}
