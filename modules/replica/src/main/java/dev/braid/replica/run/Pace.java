package dev.braid.replica.run;

/** How a run draws its input, and its share of the processor. */
public enum Pace {
    /** On time: a few windows ahead. */
    LIVE,
    /** Just found behind a twin, and perhaps about to jump: a few windows ahead, in the bandwidth that is left over. */
    PROBING,
    /** Behind, and somebody is waiting for it: many windows at once. */
    URGENT_CATCH_UP,
    /** Behind, and nobody is waiting for it: many windows at once if they are small, in the bandwidth that is left over. */
    BACKGROUND_CATCH_UP;

    /** Whether it makes do with the bandwidth that is left over. */
    public boolean background() {
        return this == PROBING || this == BACKGROUND_CATCH_UP;
    }

    /** Whether its work may go beside that of live windows. */
    boolean urgent() {
        return this == LIVE || this == URGENT_CATCH_UP;
    }

    boolean wide() {
        return this == URGENT_CATCH_UP || this == BACKGROUND_CATCH_UP;
    }
}
