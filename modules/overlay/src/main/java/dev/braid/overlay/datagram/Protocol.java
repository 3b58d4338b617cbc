package dev.braid.overlay.datagram;

/**
 * The versions of the wire protocol that this release speaks. First contact is made in the oldest, the answer names the
 * newest, and the session uses the newest that both ends know. Every version keeps the {@link Header} and its seal, so
 * that any node can relay any datagram and tell who sent it.
 */
public final class Protocol {
    public static final int OLDEST = 2;
    public static final int NEWEST = 3;

    /** From this version on, the ends of a session name their clusters. */
    public static final int NAMES_CLUSTERS = 3;

    private Protocol() {}

    public static boolean speaks(int version) {
        return version >= OLDEST && version <= NEWEST;
    }

    public static int agree(int peersNewest) {
        return Math.clamp(peersNewest, OLDEST, NEWEST);
    }
}
