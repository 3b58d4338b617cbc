package dev.braid.agent;

import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.RowRules;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Throws for a row that a site would reject. A sender that is told of each row needs that beforehand, since a receipt lists only its first
 * rejections, and is lost with a killed agent.
 */
final class SiteRules {
    private final Schema columns;
    private final Rows checked;

    /** @param columns the rows' own, with the stream's {@code NOT NULL} */
    SiteRules(Schema columns) {
        this.columns = columns;
        checked = new Rows(columns);
    }

    void check(List<@Nullable Object> values) {
        boolean isSure = true;
        for (int c = 0; c < values.size(); c++) {
            Field field = columns.field(c);
            if (values.get(c) instanceof Object value)
                isSure &= isSure(field.type().kind(), value);
            else if (!field.nullable()) throw new MalformedException(field.name() + ": a value is needed");
        }
        if (isSure) return;
        checked.truncate(0);
        RowValues.append(checked, values);
        RowRules.check(checked, Long.MIN_VALUE, Long.MAX_VALUE, (_, problem) -> {
            throw new MalformedException(problem);
        });
    }

    /** Whether packing refuses it just if a site would. Reading such values twice would take a sixth of the agent's time. */
    private static boolean isSure(Type.Kind kind, Object value) {
        return switch (kind) {
            case BOOLEAN, BIGINT, TIMESTAMP, VARCHAR, INET -> true;
            case DOUBLE -> value instanceof Number number && Double.isFinite(number.doubleValue());
            case DECIMAL, CIDR -> false;
        };
    }
}
