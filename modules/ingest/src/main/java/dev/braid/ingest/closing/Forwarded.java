package dev.braid.ingest.closing;

/**
 * A request that another of the site's nodes has passed on.
 *
 * @param delayMillis how long ago it reached that node
 * @param stalledMillis how much longer it may have lain there, while that node stood still
 */
public record Forwarded(long delayMillis, long stalledMillis) {}
