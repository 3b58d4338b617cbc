package dev.braid.history.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT or DELETE, as a script has it.
 *
 * @param table in lower case
 * @param head an INSERT's text before its rows
 * @param inserted how many rows, or null for a DELETE
 */
record Change(
        String table, String head, String body, @Nullable Long inserted) {
    /** Like inserts become one, since a tenant's script may have few statements. */
    static String scriptOf(List<Change> changes) {
        var script = new StringBuilder();
        String head = "";
        for (Change change : changes) {
            if (!head.isEmpty() && head.equals(change.head)) script.append(",\n");
            else script.append(script.isEmpty() ? "" : ";\n").append(change.head);
            script.append(change.body);
            head = change.head;
        }
        return script.toString();
    }

    int length() {
        return head.length() + body.length() + 2;
    }
}
