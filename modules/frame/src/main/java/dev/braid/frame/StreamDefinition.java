package dev.braid.frame;

import java.util.List;

/**
 * A declared stream. The schema leaves out {@code source}, {@code site} and {@code region}, which every stream has. The
 * three graces say how long a site waits for a silent source.
 */
public record StreamDefinition(
        String name, Schema schema, long graceMillis, long failoverGraceMillis, long outageGraceMillis) {
    public static final List<String> IMPLICIT_COLUMNS = List.of("source", "site", "region");

    public static StreamDefinition withDefaultGraces(String name, Schema schema) {
        return new StreamDefinition(name, schema, 500, 10_000, 300_000);
    }

    public StreamDefinition with(Schema changed) {
        return new StreamDefinition(name, changed, graceMillis, failoverGraceMillis, outageGraceMillis);
    }
}
