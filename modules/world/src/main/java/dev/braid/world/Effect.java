package dev.braid.world;

import java.util.Locale;

/** What faults really did, as against what was set up to happen. */
public enum Effect {
    DATAGRAM_CUT_OFF,
    DATAGRAM_LOST,
    DATAGRAM_TOO_LARGE,
    DATAGRAM_OVERFLOWED_A_QUEUE,
    DATAGRAM_HELD_BACK,
    DATAGRAM_REPEATED,
    DATAGRAM_CORRUPTED,
    DATAGRAM_INJECTED,
    TIMERS_HELD_BY_A_PAUSE,
    UNSYNCED_WRITE_LOST,
    UNSYNCED_NAME_LOST,
    BIT_FLIPPED,
    WRITE_REFUSED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
