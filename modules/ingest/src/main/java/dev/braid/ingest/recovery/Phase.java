package dev.braid.ingest.recovery;

import java.util.Set;

/** How far a member has come since its start. */
enum Phase {
    /** It awaits its peers' greetings, or disks that have the trio's history. It stores nothing. */
    GREETING,
    /** It has taken on what its peers have closed and voted, and fetches the live windows. */
    MERGING,
    /** It has them, and what it has learnt is on its way to the disk. */
    SYNCING,
    /** It lacks nothing. An heir stays here until the seat is its own. */
    PREPARED,
    /** It closes, votes and answers. */
    READY;

    /** Any phase goes back to greeting if history turns out to be lost, and a merge starts again if a peer's seat has changed hands. */
    Set<Phase> successors() {
        return switch (this) {
            case GREETING -> Set.of(GREETING, MERGING);
            case MERGING -> Set.of(GREETING, SYNCING);
            case SYNCING -> Set.of(GREETING, MERGING, PREPARED);
            case PREPARED -> Set.of(GREETING, MERGING, READY);
            case READY -> Set.of(GREETING);
        };
    }
}
