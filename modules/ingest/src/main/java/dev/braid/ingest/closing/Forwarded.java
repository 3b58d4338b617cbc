package dev.braid.ingest.closing;

/**
 * How a request came from a node outside the trio.
 *
 * @param delayMillis how long that keeps the source waiting: at that node, and on the way here and back
 */
public record Forwarded(long delayMillis) {}
