package dev.braid.agent;

import dev.braid.client.RowValues;
import dev.braid.frame.RowRules;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Throws for a row that a site would reject. A sender that is told of each row needs that beforehand, since a receipt lists only its first
 * rejections, and is lost with a killed agent.
 */
final class SiteRules {
    private final Rows checked;

    /** @param columns the rows' own, with the stream's {@code NOT NULL} */
    SiteRules(Schema columns) {
        checked = new Rows(columns);
    }

    void check(List<@Nullable Object> values) {
        checked.truncate(0);
        RowValues.append(checked, values);
        RowRules.check(checked, Long.MIN_VALUE, Long.MAX_VALUE, (_, problem) -> {
            throw new MalformedException(problem);
        });
    }
}
