package dev.braid.control.catalog;

/** The cluster's decision to go over to another protocol, all at once. It can't be taken back, and stays until the next. */
public record Switchover(String release, int protocol, long atMillis) {
    public static final Switchover NONE = new Switchover("", 0, 0);
}
