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
        /** A view, table or function. */
        OTHER
    }
}
