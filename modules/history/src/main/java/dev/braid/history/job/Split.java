package dev.braid.history.job;

import dev.braid.history.store.Span;
import dev.braid.history.store.StoredColumn;
import java.util.List;

/**
 * A question, divided into what runs at the sites and what runs on their results.
 *
 * @param sql the latter
 */
public record Split(String sql, List<Part> parts) {
    /**
     * A SELECT over one stream, for each trio of some sites.
     *
     * @param columns the stream's
     * @param namesItsSites whether its conditions rule out every other site, known or not
     * @param namesItsColumns whether a column that the stream has gained would have no effect
     * @param bounds rows with a time outside this span have no effect
     */
    public record Part(
            String stream,
            List<StoredColumn> columns,
            String sql,
            List<String> sites,
            boolean namesItsSites,
            boolean namesItsColumns,
            Span bounds) {}
}
