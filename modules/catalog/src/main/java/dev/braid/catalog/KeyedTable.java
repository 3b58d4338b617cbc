package dev.braid.catalog;

import dev.braid.operators.plan.TableDefinition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table with a primary key. The {@linkplain Topology#tableTrio() table trio} keeps it until it is dropped, whether or not a query reads it.
 *
 * @param table its share's name is also that of its stream in the trio's log. No other table ever has it.
 */
public record KeyedTable(TableDefinition definition, Table table) {
    public String name() {
        return definition.name();
    }

    /** The column that says whose each row is. Without one, tenants see nothing of it. */
    public @Nullable String tenantColumn() {
        return definition.tenantColumn();
    }

    public String stream() {
        return Objects.requireNonNull(table.shareName());
    }
}
