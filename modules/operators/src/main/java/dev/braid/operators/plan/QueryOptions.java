package dev.braid.operators.plan;

import org.jspecify.annotations.Nullable;

/**
 * What a query's {@code WITH} clause says about sites that are lost, rows that are late, its past and its readers. It changes no stage.
 *
 * @param leaveOutAfterMillis how long a site may be silent before the query goes on without it, or 0 to wait for ever
 * @param latenessWindows how far it runs behind the present, so that its windows count the rows that arrive meanwhile
 * @param retentionWindows how long its results are kept as history, or 0 for as long as consoles can read them
 * @param tenantColumn the text column that says whose each row is, spelled as the result does. Without one, tenants see nothing.
 */
public record QueryOptions(
        RegionalFeeds regionalFeeds,
        long leaveOutAfterMillis,
        long latenessWindows,
        long retentionWindows,
        @Nullable String tenantColumn) {
    public static final QueryOptions DEFAULT = new QueryOptions(RegionalFeeds.OFF, 0, 0);

    /** With no history of its own. */
    public QueryOptions(RegionalFeeds regionalFeeds, long leaveOutAfterMillis, long latenessWindows) {
        this(regionalFeeds, leaveOutAfterMillis, latenessWindows, 0);
    }

    /** With no tenants. */
    public QueryOptions(
            RegionalFeeds regionalFeeds, long leaveOutAfterMillis, long latenessWindows, long retentionWindows) {
        this(regionalFeeds, leaveOutAfterMillis, latenessWindows, retentionWindows, null);
    }

    public QueryOptions withTenantColumn(@Nullable String column) {
        return new QueryOptions(regionalFeeds, leaveOutAfterMillis, latenessWindows, retentionWindows, column);
    }

    /** When the query also runs over each region's sites alone. Stored by ordinal: add at the end. */
    public enum RegionalFeeds {
        OFF,
        /** Only while a lost site holds the query up. */
        STANDBY,
        ALWAYS
    }

    public boolean leavesSitesOut() {
        return leaveOutAfterMillis > 0;
    }
}
