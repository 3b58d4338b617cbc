package dev.braid.overlay.geography;

/** How far away a peer is, which decides what is worth spending on it. */
public enum Nearness {
    SITE,
    REGION,
    /** Over cables that are dear, shared with other flows, and cut for whole regions at once. */
    WORLD
}
