package dev.braid.gateway;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import java.util.OptionalLong;

/** What a tenant may know of a query's feed. Reasons are left out, since they may quote another's rows. */
final class TenantSeries {
    static final String PAUSED = "the cluster is short of room";
    static final String ENDED = "the query has ended, or its next window is no longer kept";

    private TenantSeries() {}

    /** The window since which every version of a query has had the same tenant column. Empty if its newest has none. */
    static OptionalLong openFrom(Catalog catalog, String name) {
        OptionalLong from = OptionalLong.empty();
        String column = null;
        for (Query version : catalog.queries()) {
            if (!version.name().equals(name)) continue;
            if (version.tenantColumn() == null) from = OptionalLong.empty();
            else if (!version.tenantColumn().equals(column)) from = OptionalLong.of(version.firstWindow());
            else from = OptionalLong.of(Math.min(from.orElseThrow(), version.firstWindow()));
            column = version.tenantColumn();
        }
        return from;
    }
}
