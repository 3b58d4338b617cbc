package dev.braid.platform;

/** All that protocol code may touch outside itself. A node supplies real parts, and the simulator virtual ones. */
public record Platform(Loop loop, Network network, Disk disk, Metrics metrics, Host host) {}
