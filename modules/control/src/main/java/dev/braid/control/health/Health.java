package dev.braid.control.health;

/** What the placer knows of a node's life. */
public enum Health {
    UP,
    /** The nodes next to it no longer hear it. */
    DOWN,
    /** Its whole group is silent: it may be dead, or cut off and still at work. */
    UNREACHABLE,
    /** It has not been watched for long enough. */
    UNKNOWN
}
