package dev.braid.control.catalog;

/**
 * A request that changed the catalog lately. Its node sends it again until it is answered, perhaps to the next placer.
 *
 * @param window when it was served
 * @param nextQueryId the versions that it made have this id or a later one
 */
public record ServedRequest(long id, long window, long nextQueryId) {}
