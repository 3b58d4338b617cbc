package dev.braid.agent;

import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.RowRules;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Throws for a row that a site would reject. A sender that is told of each row needs that beforehand, since a receipt lists only its first
 * rejections, and is lost with a killed agent.
 */
final class SiteRules {
    /** Packing refuses whatever a site would of these, and reading them twice would take a tenth of the agent's time. */
    private static final List<Type> SURE = List.of(Type.VARCHAR, Type.INET);

    private final Schema columns;
    private final Rows checked;

    /** @param columns the rows' own, with the stream's {@code NOT NULL} */
    SiteRules(Schema columns) {
        this.columns = columns;
        checked = new Rows(new Schema(columns.fields().stream()
                .filter(field -> !SURE.contains(field.type()))
                .toList()));
    }

    void check(List<@Nullable Object> values) {
        var others = new ArrayList<@Nullable Object>(values.size());
        for (int c = 0; c < values.size(); c++) {
            Field field = columns.field(c);
            if (values.get(c) == null && !field.nullable())
                throw new MalformedException(field.name() + ": a value is needed");
            if (!SURE.contains(field.type())) others.add(values.get(c));
        }
        checked.truncate(0);
        RowValues.append(checked, others);
        RowRules.check(checked, Long.MIN_VALUE, Long.MAX_VALUE, (_, problem) -> {
            throw new MalformedException(problem);
        });
    }
}
