package dev.braid.overlay.datagram;

/**
 * The version of all that nodes say to each other. Nodes of different versions exchange nothing. Every version keeps the
 * {@link Header} and its seal, so that a node can tell who it is that it refuses.
 */
public final class Protocol {
    public static final int VERSION = 6;

    private Protocol() {}
}
