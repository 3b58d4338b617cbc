package dev.braid.operators.plan;

import java.util.Set;

/**
 * What a statement declares and may use, as far as its words show.
 *
 * @param mentions in lower case. It has every name that the statement uses, and perhaps some columns' names. {@code ALTER
 *     STREAM} uses its stream.
 */
public record Outline(Kind kind, String name, Set<String> mentions) {
    public enum Kind {
        STREAM,
        QUERY,
        /** A table with a primary key. */
        TABLE,
        /** An INSERT or a DELETE, which names its table. */
        CHANGE,
        DROP,
        /** A view, fixed table or function. */
        OTHER
    }
}
