package dev.braid.overlay.stream;

/** How much of each large frame one sender should send. Small frames always go whole. Sent by ordinal. */
enum Share {
    /** A nearer sender has it covered, so the digest will do. */
    NONE,
    HALF,
    WHOLE;

    /** How many of a block's source symbols that is, for a sender that starts at its front or at its back. */
    int sources(int ofBlock, boolean fromFront) {
        return switch (this) {
            case NONE -> 0;
            case HALF -> fromFront ? (ofBlock + 1) / 2 : ofBlock / 2;
            case WHOLE -> ofBlock;
        };
    }
}
