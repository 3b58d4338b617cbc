package dev.braid.control.catalog;

import java.util.List;

/**
 * A script whose replacements are under way. Its other statements take effect with those, or not at all.
 *
 * @param sinceVersion the version that began the handovers of the queries that it replaces
 */
public record PendingScript(long sinceVersion, List<String> replaced, String sql) {}
