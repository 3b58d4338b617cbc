package dev.braid.history.store;

import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import java.util.List;

/** A column of a query's results, with the type that it has in history, as DuckDB spells that. */
public record StoredColumn(String name, String type) {
    public static final String TIMESTAMP = "TIMESTAMP WITH TIME ZONE";

    public static List<StoredColumn> of(Schema schema) {
        return schema.fields().stream()
                .map(field -> new StoredColumn(field.name(), typeOf(field.type())))
                .toList();
    }

    private static String typeOf(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, BIGINT, DOUBLE -> type.kind().name();
            // Any long fits.
            case DECIMAL -> "DECIMAL(19," + type.scale() + ")";
            case TIMESTAMP -> TIMESTAMP;
            case VARCHAR, INET, CIDR -> "VARCHAR";
        };
    }
}
