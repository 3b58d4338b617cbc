package dev.braid.frame;

import java.util.List;

/**
 * A declared stream. The schema leaves out {@code source}, {@code site} and {@code region}, which every stream has. The
 * three graces say how long a site waits for a silent source.
 *
 * @param failoverMillis the failover time of sources that declare none themselves, or 0
 */
public record StreamDefinition(
        String name,
        Schema schema,
        long graceMillis,
        long failoverGraceMillis,
        long outageGraceMillis,
        int failoverMillis) {
    public static final List<String> IMPLICIT_COLUMNS = List.of("source", "site", "region");

    /** The longest failover time that a source may declare. */
    public static final int MOST_FAILOVER_MILLIS = 5000;

    public static StreamDefinition withDefaultGraces(String name, Schema schema) {
        return new StreamDefinition(name, schema, 500, 10_000, 300_000, 0);
    }

    public StreamDefinition with(Schema changed) {
        return new StreamDefinition(name, changed, graceMillis, failoverGraceMillis, outageGraceMillis, failoverMillis);
    }

    public StreamDefinition withFailover(int millis) {
        return new StreamDefinition(name, schema, graceMillis, failoverGraceMillis, outageGraceMillis, millis);
    }
}
