package dev.braid.platform;

/** Which release this is. A constant, so that a simulation gives the same bytes from classes as from jars. */
public final class Release {
    public static final String VERSION = "0.8.0";

    private Release() {}
}
