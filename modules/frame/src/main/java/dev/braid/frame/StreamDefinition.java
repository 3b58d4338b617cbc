package dev.braid.frame;

import java.util.List;

/**
 * A declared stream. The schema leaves out {@code source}, {@code site} and {@code region}, which every stream has. The
 * three graces say how long a site waits for a silent source.
 *
 * @param failoverMillis the failover time of sources that declare none themselves, or 0
 * @param retentionWindows how long its rows are kept as history, or 0 for as long as the log has them
 * @param keptFromWindow earlier rows may have expired before it got this retention. Only the catalog sets it.
 */
public record StreamDefinition(
        String name,
        Schema schema,
        long graceMillis,
        long failoverGraceMillis,
        long outageGraceMillis,
        int failoverMillis,
        long retentionWindows,
        long keptFromWindow) {
    public static final List<String> IMPLICIT_COLUMNS = List.of("source", "site", "region");

    /** The longest failover time that a source may declare. */
    public static final int MOST_FAILOVER_MILLIS = 5000;

    /** With no retention. */
    public StreamDefinition(
            String name,
            Schema schema,
            long graceMillis,
            long failoverGraceMillis,
            long outageGraceMillis,
            int failoverMillis) {
        this(name, schema, graceMillis, failoverGraceMillis, outageGraceMillis, failoverMillis, 0, 0);
    }

    public static StreamDefinition withDefaultGraces(String name, Schema schema) {
        return new StreamDefinition(name, schema, 500, 10_000, 300_000, 0);
    }

    public StreamDefinition with(Schema changed) {
        return new StreamDefinition(
                name,
                changed,
                graceMillis,
                failoverGraceMillis,
                outageGraceMillis,
                failoverMillis,
                retentionWindows,
                keptFromWindow);
    }

    public StreamDefinition withFailover(int millis) {
        return new StreamDefinition(
                name,
                schema,
                graceMillis,
                failoverGraceMillis,
                outageGraceMillis,
                millis,
                retentionWindows,
                keptFromWindow);
    }

    public StreamDefinition withRetention(long windows, long fromWindow) {
        return new StreamDefinition(
                name, schema, graceMillis, failoverGraceMillis, outageGraceMillis, failoverMillis, windows, fromWindow);
    }

    /** The oldest window of its raw history, or {@link Long#MAX_VALUE} if it has none. */
    public long historyFrom(long presentWindow) {
        return retentionWindows == 0 ? Long.MAX_VALUE : Math.max(keptFromWindow, presentWindow - retentionWindows);
    }

    /** As its statements declare it. */
    public StreamDefinition declared() {
        return withRetention(retentionWindows, 0);
    }
}
