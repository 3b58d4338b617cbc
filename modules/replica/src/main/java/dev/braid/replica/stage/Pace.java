package dev.braid.replica.stage;

/** How a run draws its input, and its share of the processor. */
enum Pace {
    /** On time: a few windows ahead. */
    STEADY,
    /** Just found behind a twin, and perhaps about to jump: a few windows ahead, in the bandwidth that is left over. */
    WAVERING,
    /** Behind, and somebody is waiting for it: many windows at once. */
    HURRIED,
    /** Behind, and nobody is waiting for it: many windows at once, in the bandwidth that is left over. */
    SPARE,
    /** Nobody is waiting for it, but what is left over is too little: a few windows ahead, and it insists on them. */
    STARVED;

    /** Whether it makes do with the bandwidth that is left over. */
    boolean spare() {
        return this == WAVERING || this == SPARE;
    }

    /** Whether its work may go beside that of live windows. */
    boolean urgent() {
        return this == STEADY || this == HURRIED;
    }

    boolean wide() {
        return this == HURRIED || this == SPARE;
    }
}
