package dev.braid.overlay.stream;

/** Why a subscriber asks for frames that it doesn't need at once. Only the sender knows whether the cable has room for them. */
enum Need {
    /** They can wait for the catch-up lane. */
    LEFTOVERS,
    /** That lane has proved too slow. */
    INSISTS,
    /** A nearer sender is late with them, but alive. */
    HEDGES
}
