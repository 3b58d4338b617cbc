package dev.braid.ingest;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.ingest.store.CatalogMark;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps new seals from the queries of a member that may have missed the end of one. See journal/mends.md.
 *
 * <p>A query ends safely because nodes that miss the news get no more input. But seals come over TCP, and the catalog by datagram. So
 * the version in which an end last moved goes wherever seals go, and ahead of them: in each message between members, and in the log.
 */
final class CatalogFence {
    private final Loop loop;
    private final Store store;
    private Map<Long, Long> ends = Map.of();
    private long catalogVersion;
    private CatalogMark mark;
    private Runnable opened = () -> {};

    CatalogFence(Loop loop, Store store, long cluster) {
        this.loop = loop;
        this.store = store;
        mark = new CatalogMark(cluster, 0);
        raise(store.catalogMark());
    }

    void onOpening(Runnable listener) {
        opened = listener;
    }

    void configure(Catalog catalog) {
        boolean wasOpen = isOpen();
        catalogVersion = catalog.version();
        Map<Long, Long> newEnds = catalog.queries().stream()
                .collect(Collectors.toMap(Query::id, query -> Math.min(query.endWindow(), query.holdWindow())));
        if (!newEnds.equals(ends)) raise(new CatalogMark(mark.cluster(), catalogVersion));
        ends = newEnds;
        // Later, since the log's readers have yet to get this catalog.
        if (!wasOpen && isOpen()) loop.defer(opened);
    }

    CatalogMark mark() {
        return mark;
    }

    /** Call before what a peer has sent takes effect. Another cluster's node can speak before it is recognised. */
    void raise(CatalogMark other) {
        if (other.cluster() == mark.cluster() && other.version() > mark.version()) mark = other;
        if (mark.version() > 0) store.note(mark);
    }

    boolean isOpen() {
        return catalogVersion >= mark.version();
    }
}
